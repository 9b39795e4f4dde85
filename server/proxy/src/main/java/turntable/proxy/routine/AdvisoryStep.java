package turntable.proxy.routine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Piece;
import turntable.metadata.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.AdvisoryTable;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.plan.Expr;

/**
 * A query that only takes an advisory lock for its transaction. The proxy computes the key, and the
 * writer of the locks' table takes it with the piece's other locks.
 */
public final class AdvisoryStep {
  /** In either format, its value is sent as that of a function which returns void. */
  private static final Recipe VOID = Recipe.of("SELECT ''", List.of());

  private AdvisoryStep() {}

  /** Null for any other statement, and until the first lock has made that table. */
  public static Piece.@Nullable KeyLock lockOf(
      CachedPlan plan, List<@Nullable Object> parameters, Entries entries, Session session) {
    if (!(Meanings.onlyValue(plan) instanceof Expr.Call call)
        || !AdvisoryFunctions.waitsForTransaction(call.function().name())
        || plan.callsRoutines()
        || !call.arguments().stream().allMatch(BareCall::isHarmless)
        || !session.services().dispatcher().courier().carriesGuards()) {
      return null;
    }
    AdvisoryFunctions.Lock lock =
        AdvisoryFunctions.lockOf(
            call.function().name(),
            RoutineRunner.argumentsOf(call, parameters, new StatementContext(session)));
    return lock == null ? null : AdvisoryTable.inPiece(lock, session.databaseId(), entries);
  }

  /** What gives the query's row. */
  public static CachedPlan answer(Planning planning) {
    return planning.current(planning.plan(VOID));
  }
}
