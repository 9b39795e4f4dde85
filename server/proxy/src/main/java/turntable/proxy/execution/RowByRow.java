package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.SteppedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementHost;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.bind.RowSteps;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Query;

/** Runs the queries whose clients could tell if all their rows were made and locked in one go. */
public record RowByRow(StatementHost host, EngineCalls engines, Writes writes) {
  public static SteppedPlan stepsOf(CachedPlan plan, StatementHost host, Entries entries) {
    return plan.stepped(() ->
        SteppedPlan.of(
            plan,
            (Query) Parser.parse(plan.statement().text(), host.databaseName()).getFirst().tree(),
            host.names(entries, List.of()).dependingOn(plan.parameters())));
  }

  /**
   * Null unless it shows how the caller takes the rows. {@code own} has the values of the
   * statement's parameters.
   */
  @Nullable Outcome asFetched(
      Frame frame, List<@Nullable Object> own, List<Field> fields, Call call) {
    Confirmed confirmed = frame.snapshot();
    CachedPlan plan = confirmed.plan();
    boolean inParts = call.firstRows() != Long.MAX_VALUE;
    if (call.early() != null
        && RowSteps.showInFetches(plan.bound())
        && (plan.hasEffects() || RowSteps.areNeeded(plan.bound()))) {
      return new Outcome.Rows(
          fields, stepped(confirmed, own, encoding(fields, call, false)).upToFailure(true));
    }
    if (inParts && showsSteps(plan, own, call)) {
      SteppedRows rows = stepped(confirmed, own, encoding(fields, call, true));
      return new Outcome.Rows(
          fields,
          call.firstRows() == 0 ? rows : RowSource.started(rows, call.firstRows()),
          !call.asValues());
    }
    // The proxy opens a table only as rows are taken, maybe after the transaction's next write.
    boolean opensLate = frame.staysInProxy() && plan.statement().tableIds().length > 0;
    return inParts && !plan.writes() && (call.firstRows() == 0 || opensLate)
        ? new Outcome.Rows(fields, new OpenQuery(host, engines, confirmed, own).rows(fields, call))
        : null;
  }

  /** For a locking read whose rows are all wanted. */
  Outcome whole(Confirmed confirmed, List<@Nullable Object> own, List<Field> fields, Call call) {
    Result rows =
        writes.inTransaction(
            call.place(), true, _ -> held(stepped(confirmed, own, encoding(fields, call, false))));
    return new Outcome.Rows(fields, RowSource.of(rows));
  }

  /** For a locking read without effects that has failed in one go. It does not wait again. */
  void showRowsBeforeFailure(
      Confirmed confirmed, List<@Nullable Object> own, Consumer<List<@Nullable Object[]>> early) {
    try (SteppedRows rows =
        stepped(
            confirmed,
            own,
            lot -> {
              early.accept(lot);
              return ValueRows.encode(lot, null);
            })) {
      var _ = rows.upToFailure(false).count();
    } catch (SqlException again) {
      if (!FailingRow.mayCause(again)) {
        throw again;
      }
    }
  }

  private boolean showsSteps(CachedPlan plan, List<@Nullable Object> own, Call call) {
    if (call.place().isAlone()) {
      // Its locks and its portal end at once, but what it draws is gone.
      return !plan.writes()
          && (plan.hasEffects() || plan.bound().volatility() == Volatility.VOLATILE)
          && RowSteps.showInFetches(plan.bound());
    }
    return RowSteps.showInFetches(plan.sessionValues().statement())
        && (call.firstRows() == 0
            || RowSteps.areNeeded(plan.bound())
            || !(plan.statement().isKeyedWrite()
                || RowSteps.mostRows(plan.bound(), own) <= call.firstRows()));
  }

  /** With {@code forCursor}, records are left for {@link ZoneChanges} to show. */
  private Function<List<@Nullable Object[]>, Chunk> encoding(
      List<Field> fields, Call call, boolean forCursor) {
    return (List<@Nullable Object[]> lot) ->
        call.asValues()
            ? ValueRows.encode(lot, null)
            : forCursor
                ? ZoneChanges.encode(lot, fields, host.environment())
                : new RowFormat(fields, host.environment()).encode(lot);
  }

  private SteppedRows stepped(
      Confirmed confirmed,
      List<@Nullable Object> own,
      Function<List<@Nullable Object[]>, Chunk> encoding) {
    SteppedPlan steps = stepsOf(confirmed.plan(), host, confirmed.entries());
    steps.locks().forEach(writes::requireWritable);
    OpenQuery query = new OpenQuery(host, engines, confirmed, own);
    try {
      steps.locks().forEach(query::lockTable);
    } catch (RuntimeException failure) {
      query.close();
      throw failure;
    }
    return new SteppedRows(host, query, steps, encoding);
  }

  /** As with a write, an error in any row comes before the first is sent. */
  private static Result held(RowSource rows) {
    List<Chunk> chunks = new ArrayList<>();
    long bytes = 0;
    try (rows) {
      for (Chunk chunk = rows.next(); chunk != null; chunk = rows.next()) {
        chunks.add(chunk);
        bytes += chunk.dataRows().length;
        WorkMemory.expect(bytes);
      }
    }
    return new HeldResult(chunks, 0, Engine.A);
  }
}
