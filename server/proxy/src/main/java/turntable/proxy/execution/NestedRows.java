package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.sql.type.Environment;
import turntable.sql.type.RowShape;

/**
 * The whole result of a statement inside a routine.
 *
 * @param shape null if it returns no rows
 * @param count how many rows it gave or changed
 * @param bytes about what the rows take
 * @param failure what came in place of the next row
 */
public record NestedRows(
    @Nullable RowShape shape,
    List<@Nullable Object[]> rows,
    long count,
    long bytes,
    @Nullable SqlException failure) {
  public NestedRows(
      @Nullable RowShape shape, List<@Nullable Object[]> rows, long count, long bytes) {
    this(shape, rows, count, bytes, null);
  }

  /** Throws its failure, if it has one. */
  public NestedRows whole() {
    if (failure != null) {
      throw failure;
    }
    return this;
  }

  /**
   * Runs a query or a write, and keeps its first rows.
   *
   * @param keepsWritten whether even a write that fails gives the rows from before that
   * @param snapshot null for one of the statement's own
   */
  public static NestedRows of(
      Planned statement,
      Authority authority,
      List<@Nullable Object> arguments,
      long most,
      boolean keepsWritten,
      @Nullable CallerSnapshot snapshot,
      StatementHost host,
      Executor executor) {
    CachedPlan plan = requireNonNull(statement.plan());
    // Locks and effects must end with the last row that is wanted.
    boolean stops =
        most != Long.MAX_VALUE
            && (statement.isQuery()
                || (plan.bound().program() instanceof Program.Write<?> inWith && inWith.enclosed()))
            && (plan.writes()
                ? !plan.statement().isKeyedWrite()
                : plan.hasEffects()
                    || plan.bound().volatility() == ScalarFunction.Volatility.VOLATILE);
    List<@Nullable Object[]> early = new ArrayList<>(0);
    Call call =
        new Call(
            arguments,
            List.of(true),
            PlaceInTransaction.FOLLOWED,
            stops ? most : Long.MAX_VALUE,
            true,
            snapshot,
            keepsWritten && plan.writes() && !plan.fields().isEmpty() ? early::addAll : null);
    // It belongs to the transaction of the statement around it.
    host.transaction().work();
    Execution execution = Execution.of(statement, call, new Execution.Whole()).as(authority);
    Outcome outcome;
    try {
      outcome = executor.run(execution);
    } catch (SqlException error) {
      ValueRows rows = ValueRows.endingIn(early, error);
      return first(most, plan.fields(), _ -> rows.lots().get());
    }
    try (Answer answer = outcome.answer()) {
      NestedRows rows = of(answer, true, most, host);
      return outcome instanceof Outcome.Changed write
          ? new NestedRows(rows.shape, rows.rows, write.result().count(), rows.bytes, rows.failure)
          : rows;
    }
  }

  /** Runs a query that reads no table, and so needs no read point. */
  public static NestedRows here(
      CachedPlan plan,
      List<@Nullable Object> arguments,
      long most,
      Environment environment,
      StatementHost host,
      Executor executor) {

    Confirmed confirmed =
        new Confirmed(plan, host.transaction().work(), null, host.transaction().entries());
    try (ValueRows rows =
        new LocalQuery(host, executor.engines(), confirmed).values(arguments, environment)) {
      return first(most, plan.fields(), _ -> rows.lots().get());
    }
  }

  public static NestedRows of(Answer answer, boolean asValues, long most, StatementHost host) {
    List<Field> fields = answer.fields();
    if (fields == null) {
      return new NestedRows(null, List.of(), 0, 0);
    }
    return first(
        most,
        fields,
        wanted -> {
          Chunk chunk = asValues ? answer.rows().readUncut(wanted) : answer.rows().read(wanted);
          return chunk == null
              ? null
              : asValues
                  ? Values.decodeRows(chunk.dataRows())
                  : answer.hasRecordsAsValues()
                      ? ZoneChanges.decode(chunk, fields, host)
                      : new RowFormat(fields, host.environment()).decode(chunk);
        });
  }

  private static NestedRows first(
      long most, List<Field> fields, LongFunction<@Nullable List<@Nullable Object[]>> lots) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    long bytes = 0;
    SqlException failure = null;
    try {
      for (List<@Nullable Object[]> lot;
          rows.size() < most && (lot = lots.apply(most - rows.size())) != null; ) {
        for (@Nullable Object[] row :
            lot.subList(0, (int) Math.min(lot.size(), most - rows.size()))) {
          rows.add(row);
          bytes += ValueSizes.of(Arrays.asList(row));
        }
        WorkMemory.expect(bytes);
      }
    } catch (SqlException error) {
      if (rows.isEmpty() || error.origin() == SqlException.Origin.TURNTABLE) {
        throw error;
      }
      failure = error;
    }
    return new NestedRows(shapeOf(fields), rows, rows.size(), bytes, failure);
  }

  public static RowShape shapeOf(List<Field> fields) {
    return new RowShape(
        fields.stream().map(Field::name).toList(), fields.stream().map(Field::type).toList());
  }
}
