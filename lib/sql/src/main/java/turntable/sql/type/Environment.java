package turntable.sql.type;

import java.time.Duration;
import java.time.ZoneId;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** What a value's meaning may depend on besides its arguments. One for each run of a statement. */
public interface Environment {
  /** The session's time zone, or UTC on engine B. */
  ZoneId timeZone();

  default IntervalStyle intervalStyle() {
    return IntervalStyle.POSTGRES;
  }

  /** The one in which a statement's literals are read, whatever it has set since it began. */
  default Environment forLiterals() {
    return this;
  }

  /** Microseconds since 1970 at the start of the transaction. */
  long transactionTime();

  /** Microseconds since 1970 at the start of the statement. */
  long statementTime();

  /**
   * Throws if the statement was cancelled. Called between batches, where long work also gives way.
   */
  default void checkCancelled() {}

  /**
   * The bytes that one query's operators may hold together, or zero for all that the node allows.
   */
  default long memoryLimit() {
    return 0;
  }

  /**
   * In a drift check, what {@code random()} gives at every call. The other volatile functions then
   * have fixed values too, so that two engines can be compared. Otherwise null.
   */
  default @Nullable Double fixedDraw() {
    return null;
  }

  /** Null unless a second run may need the values of {@code random()} and the like. */
  default @Nullable ChanceLog chances() {
    return null;
  }

  /** Is told that a result depends on the moment at which it is computed. */
  default void noteClock() {}

  /** This environment for a drift check: nothing waits, varies or changes outside it. */
  default Environment withFixedDraw(double draw) {
    return new FixedDraws(this, draw);
  }

  /** Waits for pg_sleep, in slices so that a cancel is noticed. */
  default void sleep(Duration duration) {
    long slice = Duration.ofMillis(10).toNanos();
    long start = System.nanoTime();
    for (long left = duration.toNanos();
        left > 0;
        left = duration.toNanos() - (System.nanoTime() - start)) {
      checkCancelled();
      LockSupport.parkNanos(Math.min(left, slice));
    }
  }

  /** Takes the next {@code count} values of a sequence, or all that are left. Throws if none is. */
  default SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
    throw SqlException.unsupported("a sequence in this context");
  }

  /**
   * Says that nobody has seen the last values that were taken of a sequence, as their rows come
   * after one that has failed. They may be given out again.
   */
  default void putBack(long sequenceId, long count) {}

  /** Says which sequence was drawn from last before that failure, for {@code lastval}. */
  default void noteLatest(long sequenceId) {}

  /** The enum whose labels are shown for this one's values. A cursor may outlive a rename. */
  default NamedType.Enumeration shown(NamedType.Enumeration type) {
    return type;
  }

  /** A service that only some nodes have, such as the proxy's view of the system catalogs. */
  default <T> T service(Class<T> type) {
    throw noSession();
  }

  /** What an engine says to a function that only a proxy can run. */
  static SqlException noSession() {
    return SqlException.unsupported("a session or system catalog function in this context");
  }

  /** An environment that is another one, but for the methods that it overrides. */
  interface Forwarding extends Environment {
    Environment base();

    @Override
    default ZoneId timeZone() {
      return base().timeZone();
    }

    @Override
    default IntervalStyle intervalStyle() {
      return base().intervalStyle();
    }

    @Override
    default long transactionTime() {
      return base().transactionTime();
    }

    @Override
    default long statementTime() {
      return base().statementTime();
    }

    @Override
    default long memoryLimit() {
      return base().memoryLimit();
    }

    @Override
    default @Nullable Double fixedDraw() {
      return base().fixedDraw();
    }

    @Override
    default @Nullable ChanceLog chances() {
      return base().chances();
    }

    @Override
    default void noteClock() {
      base().noteClock();
    }

    @Override
    default void checkCancelled() {
      base().checkCancelled();
    }

    @Override
    default void sleep(Duration duration) {
      base().sleep(duration);
    }

    @Override
    default SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      return base().takeFromSequence(sequence, count);
    }

    @Override
    default void putBack(long sequenceId, long count) {
      base().putBack(sequenceId, count);
    }

    @Override
    default void noteLatest(long sequenceId) {
      base().noteLatest(sequenceId);
    }

    @Override
    default NamedType.Enumeration shown(NamedType.Enumeration type) {
      return base().shown(type);
    }

    @Override
    default <T> T service(Class<T> type) {
      return base().service(type);
    }
  }
}
