package turntable.proxy.dispatch;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;

/**
 * What differs between two runs of one statement.
 *
 * @param binary the result formats as in a Bind message: none for all text, one for all columns, or
 *     one for each
 * @param transactionTime microseconds since 1970, like {@code statementTime}
 * @param forced the engine that must run a read, or null to choose
 * @param supplied the rows of the slot with the role SUPPLIED. It is read once, maybe by another
 *     thread, and may block or throw SqlException.
 */
public record Invocation(
    List<@Nullable Object> parameters,
    List<Boolean> binary,
    ZoneId zone,
    long transactionTime,
    long statementTime,
    @Nullable Engine forced,
    Cancellation cancellation,
    @Nullable Supplies supplied,
    Draws draws,
    EngineGuard guard,
    WatchedKeys watched,
    @Nullable LockingCursor cursor) {
  /** A run that belongs to no session. */
  public Invocation(
      List<@Nullable Object> parameters,
      List<Boolean> binary,
      ZoneId zone,
      long transactionTime,
      long statementTime,
      @Nullable Engine forced,
      Cancellation cancellation,
      @Nullable Supplies supplied) {
    this(
        parameters,
        binary,
        zone,
        transactionTime,
        statementTime,
        forced,
        cancellation,
        supplied,
        Draws.IGNORED,
        EngineGuard.NONE,
        WatchedKeys.NONE,
        null);
  }

  public Invocation guardedBy(EngineGuard other, @Nullable Engine forcedTo) {
    return with(forcedTo, other, watched, cursor);
  }

  public Invocation watching(WatchedKeys keys) {
    return with(forced, guard, keys, cursor);
  }

  public Invocation fetching(LockingCursor from) {
    return with(forced, guard, watched, from);
  }

  private Invocation with(
      @Nullable Engine forcedTo,
      EngineGuard other,
      WatchedKeys keys,
      @Nullable LockingCursor from) {
    return new Invocation(
        parameters,
        binary,
        zone,
        transactionTime,
        statementTime,
        forcedTo,
        cancellation,
        supplied,
        draws,
        other,
        keys,
        from);
  }
}
