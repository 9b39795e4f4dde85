package turntable.proxy.dispatch.call;

import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.engineapi.Values;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.sql.type.IntervalStyle;

/**
 * What differs between two runs of one statement.
 *
 * @param binary the result formats as in a Bind message: none for all text, one for all columns, or
 *     one for each
 * @param transactionTime microseconds since 1970, like {@code statementTime}
 * @param forced the engine that must run a read, or null to choose
 * @param supplied the rows of the slot with the role SUPPLIED. It is read once, maybe by another
 *     thread, and may block or throw SqlException.
 * @param asValues whether the rows are to come as Values encodes them
 * @param wantedRows after so many, a query that the proxy computes makes no more calls
 * @param ownStamps those of the rows that the statement and its routines have written so far
 */
public record Invocation(
    List<@Nullable Object> parameters,
    List<Boolean> binary,
    ZoneId zone,
    IntervalStyle intervalStyle,
    long transactionTime,
    long statementTime,
    @Nullable Engine forced,
    Cancellation cancellation,
    @Nullable Supplies supplied,
    Draws draws,
    EngineGuard guard,
    WatchedKeys watched,
    boolean asValues,
    long wantedRows,
    List<Long> ownStamps) {
  /** A run that belongs to no session. */
  public Invocation(
      List<@Nullable Object> parameters,
      List<Boolean> binary,
      ZoneId zone,
      IntervalStyle intervalStyle,
      long transactionTime,
      long statementTime,
      @Nullable Engine forced,
      Cancellation cancellation,
      @Nullable Supplies supplied) {
    this(
        parameters,
        binary,
        zone,
        intervalStyle,
        transactionTime,
        statementTime,
        forced,
        cancellation,
        supplied,
        Draws.IGNORED,
        EngineGuard.NONE,
        WatchedKeys.NONE,
        false,
        Long.MAX_VALUE,
        List.of());
  }

  /**
   * All of it that shapes the rows of a read that uses no clock, sequence or routine. The
   * parameters are encoded, as values that are equal may yet be shown differently.
   */
  public record Question(
      ByteBuffer parameters,
      List<Boolean> binary,
      ZoneId zone,
      IntervalStyle intervalStyle,
      boolean asValues) {}

  /** One such read may be given another's rows only if these are equal. */
  public Question question() {
    return new Question(
        ByteBuffer.wrap(Values.encode(parameters)), binary, zone, intervalStyle, asValues);
  }

  public Invocation guardedBy(EngineGuard other, @Nullable Engine forcedTo) {
    return with(forcedTo, cancellation, other, watched, asValues);
  }

  public Invocation with(List<@Nullable Object> others) {
    return with(others, draws, wantedRows, ownStamps);
  }

  public Invocation telling(Draws other) {
    return with(parameters, other, wantedRows, ownStamps);
  }

  public Invocation wanting(long rows) {
    return with(parameters, draws, rows, ownStamps);
  }

  public Invocation after(List<Long> stamps) {
    return with(parameters, draws, wantedRows, stamps);
  }

  private Invocation with(List<@Nullable Object> others, Draws told, long rows, List<Long> stamps) {
    return new Invocation(
        others,
        binary,
        zone,
        intervalStyle,
        transactionTime,
        statementTime,
        forced,
        cancellation,
        supplied,
        told,
        guard,
        watched,
        asValues,
        rows,
        stamps);
  }

  public Invocation watching(WatchedKeys keys) {
    return with(forced, cancellation, guard, keys, asValues);
  }

  public Invocation forValues() {
    return with(forced, cancellation, guard, watched, true);
  }

  public Invocation unforced() {
    return guardedBy(guard, null);
  }

  public Invocation under(Cancellation other) {
    return with(forced, other, guard, watched, asValues);
  }

  private Invocation with(
      @Nullable Engine forcedTo,
      Cancellation under,
      EngineGuard other,
      WatchedKeys keys,
      boolean values) {
    return new Invocation(
        parameters,
        binary,
        zone,
        intervalStyle,
        transactionTime,
        statementTime,
        forcedTo,
        under,
        supplied,
        draws,
        other,
        keys,
        values,
        wantedRows,
        ownStamps);
  }
}
