package turntable.sql.function;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The functions of advisory locks. A proxy gives their meaning, as the service {@link Locks}. */
public final class AdvisoryFunctions {
  /**
   * {@code pair} says that the key was given as two integers, which name other locks than one does.
   */
  public record Lock(boolean pair, long key, boolean shared) {}

  /** A session's advisory locks. */
  public interface Locks {
    /** False if another is in the way and the caller is not {@code patient}. */
    boolean lock(Lock lock, boolean forSession, boolean patient);

    /** Undoes one locking for the session. False if there was none. */
    boolean unlock(Lock lock);

    void unlockAll();
  }

  private static final String VOID = "";

  private AdvisoryFunctions() {}

  public static boolean includes(String name) {
    return name.startsWith("pg_advisory_") || name.startsWith("pg_try_advisory_");
  }

  static void register(Registry r) {
    for (boolean shared : List.of(false, true)) {
      for (String keys : List.of("(int8)", "(int4, int4)")) {
        String rest = (shared ? "_shared" : "") + keys;
        for (boolean forSession : List.of(false, true)) {
          String name = (forSession ? "advisory_lock" : "advisory_xact_lock") + rest;
          add(
              r,
              "pg_try_" + name + ": bool",
              (locks, a) -> locks.lock(lock(a, shared), forSession, false));
          add(
              r,
              "pg_" + name + ": void",
              (locks, a) -> {
                locks.lock(lock(a, shared), forSession, true);
                return VOID;
              });
        }
        add(r, "pg_advisory_unlock" + rest + ": bool", (locks, a) -> locks.unlock(lock(a, shared)));
      }
    }
    add(
        r,
        "pg_advisory_unlock_all(): void",
        (locks, _) -> {
          locks.unlockAll();
          return VOID;
        });
  }

  /** Whether the function waits for a lock, which then lasts until the transaction ends. */
  public static boolean waitsForTransaction(String name) {
    return name.startsWith("pg_advisory_xact_lock");
  }

  /** What a call would lock. Null if an argument is. */
  public static @Nullable Lock lockOf(String name, @Nullable Object[] arguments) {
    boolean shared = name.endsWith("_shared");
    if (!(arguments[0] instanceof Long first
        && arguments[arguments.length - 1] instanceof Long last)) {
      return null;
    }
    return arguments.length == 1
        ? new Lock(false, first, shared)
        : pair(first, last.intValue(), shared);
  }

  private static Lock lock(Arguments a, boolean shared) {
    return a.count() == 1 ? new Lock(false, a.int8(0), shared) : pair(a.int8(0), a.int4(1), shared);
  }

  private static Lock pair(long high, int low, boolean shared) {
    return new Lock(true, (high << Integer.SIZE) | Integer.toUnsignedLong(low), shared);
  }

  private static void add(Registry r, String signature, BiFunction<Locks, Arguments, Object> body) {
    r.put(
        signature,
        new Registry.Scalar(
            ScalarFunction.Volatility.SESSION,
            true,
            false,
            ScalarFunction.Intrinsic.NONE,
            a -> body.apply(a.environment().service(Locks.class), a)));
  }
}
