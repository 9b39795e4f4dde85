package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Routine;
import turntable.sql.type.Environment;

/**
 * The rows as a statement saw them when it began. All its pieces read those, and so do the stable
 * functions that it calls, whatever its volatile ones write meanwhile. It must be closed.
 */
public final class CallerSnapshot implements AutoCloseable {
  /** The environment of the statement's expressions. */
  public record Around(Environment base, CallerSnapshot snapshot)
      implements Environment.Forwarding {
    @Override
    public Environment forLiterals() {
      return base.forLiterals();
    }
  }

  private final TransactionState transaction;
  private final @Nullable Supplier<QueryView> given;
  private @Nullable QueryView view;
  private final StableResults results = new StableResults();

  /** It is taken by the first statement that needs it. */
  public CallerSnapshot(TransactionState transaction) {
    this(transaction, null);
  }

  /** It is a copy of any {@code given} one, which is asked for only if a table is read. */
  public CallerSnapshot(TransactionState transaction, @Nullable Supplier<QueryView> given) {
    this.transaction = transaction;
    this.given = given;
  }

  /**
   * Computes queries that name no table, and so have no read point. Their stable functions share
   * one snapshot. It is taken at once if anything could write or wait before the first of them
   * reads.
   *
   * @param outer that of the stable function which the queries are in, if any
   */
  public static <T extends @Nullable Object> T around(
      List<BoundStatement> queries,
      StatementHost host,
      @Nullable CallerSnapshot outer,
      Function<Environment, T> work) {
    try (CallerSnapshot own = new CallerSnapshot(host.transaction())) {
      CallerSnapshot snapshot = outer != null ? outer : own;
      if (!snapshot.isTaken()
          && (anyCall(queries, CallerSnapshot::writesOrWaits)
              || (host.transaction().entries().hasMarks()
                  && anyCall(queries, CallerSnapshot::isDeclaredStable)))
          && (outer != null || anyCall(queries, CallerSnapshot::isStable))) {
        host.nesting().beforeStatementOn(_ -> true);
        snapshot.view = host.transaction().work().viewOfPresent();
      }
      return work.apply(new Around(new PresentSettings(host.environment(), host), snapshot));
    }
  }

  private static boolean anyCall(List<BoundStatement> queries, Predicate<ScalarFunction> test) {
    return queries.stream()
        .flatMap(each -> each.program().queries().stream())
        .anyMatch(query ->
            Plans.anyExpression(
                query, node -> node instanceof Expr.Call call && test.test(call.function())));
  }

  private static boolean writesOrWaits(ScalarFunction function) {
    return function.body() instanceof RoutineCall call
        ? call.routine().isVolatile()
        : AdvisoryFunctions.includes(function.name()) || function.name().startsWith("pg_sleep");
  }

  /** Its first read may wait for a table that another has marked. */
  private static boolean isDeclaredStable(ScalarFunction function) {
    return function.body() instanceof RoutineCall call
        && call.routine().traits().volatility() == Routine.Volatility.STABLE;
  }

  private static boolean isStable(ScalarFunction function) {
    return function.body() instanceof RoutineCall call && !call.routine().isVolatile();
  }

  /** A view of the statement's own snapshot, or of the one that it was given. */
  static QueryView viewFor(Confirmed statement, TransactionState transaction) {
    return statement.runner() instanceof QueryView given
        ? given.copy()
        : transaction
            .work()
            .viewFor(statement.plan().statement(), requireNonNull(statement.point()));
  }

  public StableResults results() {
    return results;
  }

  public boolean isTaken() {
    return view != null || given != null;
  }

  /** The same read, on this snapshot. */
  Confirmed applyTo(Confirmed read) {
    ReadPoint point = read.point();
    if (point == null) {
      return read;
    }
    if (view == null && given != null) {
      view = given.get().copy();
    }
    if (view == null) {
      view = viewFor(read, transaction);
    } else if (!transaction.modes().repeatable()) {
      for (long id : read.plan().statement().tableIds()) {
        TableHead head = point.tables().get(id);
        if (head != null
            && head.definedAt() > view.position()
            && !transaction.view().suitsRowsAt(view.position(), read.plan())) {
          throw Conflicts.definitionChanged();
        }
      }
    }
    return new Confirmed(read.plan(), view, point, read.entries());
  }

  @Override
  public void close() {
    if (view != null) {
      view.close();
      view = null;
    }
  }
}
