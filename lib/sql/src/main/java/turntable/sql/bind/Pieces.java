package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.CallOrder;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.JoinedDraws;
import turntable.sql.plan.LiveSettings;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.RowsByTurns;
import turntable.sql.plan.SavedSources;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.plan.SourceConditions;
import turntable.sql.type.SqlType;

/**
 * A statement that calls stored routines or fires triggers, which only a proxy can run, as the
 * pieces that go to engines and the rest. An engine works out the same pieces from the statement's
 * text.
 *
 * <p>After the statement's own parameters, each piece has those of {@code steady}, then an array of
 * rows of changes, and then the name of a check that they break.
 *
 * @param steady literals, and operands of conditions, that have one value in the whole statement
 * @param here what the proxy computes. A write's queries are null where an engine runs them.
 * @param saved the queries that the proxy runs once for all of {@code here}; see {@link
 *     SavedSources}
 * @param turns the parameters whose rows the proxy asks for one by one; see {@link TurnRows}
 * @param sources the statement's own slots, one for each of {@code turns} and of {@code saved}, and
 *     one for each of the first pieces, which only read
 * @param sent after those that read come {@link #lock} and {@link #write}
 */
public record Pieces(
    List<Expr> steady,
    Here here,
    List<Plan> saved,
    List<Integer> turns,
    List<Source> sources,
    List<BoundStatement> sent) {
  /**
   * The queries that the proxy runs.
   *
   * @param rows the query, or a write's changes
   * @param recheck the changes to the newest states of some rows
   * @param onConflict what DO UPDATE does to a row that is in the way
   */
  public record Here(
      @Nullable Plan rows,
      @Nullable Plan recheck,
      @Nullable Plan violations,
      @Nullable Plan returning,
      @Nullable Plan onConflict,
      @Nullable KeyShift shift) {}

  static final Set<Source.Role> STORED = Set.of(Source.Role.TABLE, Source.Role.TARGET);

  public static boolean areNeeded(BoundStatement statement) {
    if (statement.program().fires() != null) {
      return true;
    }
    return statement.volatility().compareTo(ScalarFunction.Volatility.SESSION) >= 0
        && any(
            statement.program().queries(),
            node ->
                node instanceof Expr.Call call
                    && call.function().body() instanceof ScalarFunction.ProxyBody);
  }

  /** A volatile function in RETURNING sees only the rows that have been written so far. */
  public static boolean returnsRowByRow(Program.Write<Plan> write) {
    return !write.enclosed()
        && !write.command().locksOnly()
        && write.subqueryLock() == null
        && RoutineCall.anyVolatileIn(write.returning());
  }

  /** Whether two of its queries draw from one sequence, which they must do by turns. */
  public static boolean drawsByTurns(Program.Write<Plan> write) {
    return !write.command().locksOnly()
        && write.subqueryLock() == null
        && SharedDraws.among(write.forEachRow());
  }

  private static boolean any(List<? extends @Nullable Plan> queries, Predicate<Expr> test) {
    return queries.stream().anyMatch(query -> query != null && Plans.anyExpression(query, test));
  }

  /** For a write with triggers and a locking subquery, the piece that returns its changes. */
  public int pick() {
    return sent.size() - 3;
  }

  /** For a write with triggers and DO UPDATE, the piece that updates a row that is in the way. */
  public int update() {
    return sent.size() - 3;
  }

  /**
   * The piece that locks the rows of some changes, and returns their newest columns, ids and
   * stamps.
   */
  public int lock() {
    return sent.size() - 2;
  }

  public int write() {
    return sent.size() - 1;
  }

  public static Pieces of(BoundStatement bound, Division division) {
    BoundStatement statement = StoredBodies.chosenIn(bound, division.isThird());
    List<Integer> turns =
        division == Division.THIRD_IN_PROXY ? TurnRows.readBy(statement) : List.of();
    BoundStatement merged = division.isThird() ? InsertDefaults.amongColumns(statement) : statement;
    BoundStatement own = turns.isEmpty() ? merged : TurnRows.inSlots(merged);
    BoundStatement split =
        SavedSources.splitForProxy(division.isInProxy() ? LateRows.askedFor(own) : own);
    return new Maker(WriteDivider.canShare(split) ? split : own, division).make(turns);
  }

  private static final class Maker {
    private final BoundStatement whole;
    private final Division division;
    private final List<Expr> steady = new ArrayList<>();
    private final PlanCutter cutter;

    Maker(BoundStatement whole, Division division) {
      this.whole = whole;
      this.division = division;

      this.cutter = new PlanCutter(whole.sources());
    }

    Pieces make(List<Integer> turns) {
      Program<Plan> divided =
          whole
              .program()
              .map(query ->
                  CallOrder.forEachRow(
                      SourceConditions.atCutJoins(
                          withSteadyOperands(withLiveSettings(withPlacedDraws(query))))));
      List<Plan> saved =
          divided instanceof Program.Write<Plan> write
              ? write.saved().stream().map(query -> cutter.cut(query, STORED)).toList()
              : List.of();
      WriteDivider divider =
          new WriteDivider(whole, cutter, whole.parameters().size() + steady.size(), division);
      Here here =
          switch (divided) {
            case Program.Read<Plan>(Plan query) ->
                new Here(cutter.cut(query, STORED), null, null, null, null, null);
            case Program.Write<Plan> write -> divider.divide(write);
          };
      List<SqlType> parameters =
          Stream.of(
                  whole.parameters(),
                  Coercions.types(steady),
                  List.of(WriteSteps.ROWS, SqlType.TEXT))
              .flatMap(List::stream)
              .toList();
      return new Pieces(
          steady,
          here,
          saved,
          turns,
          Stream.concat(
                  whole.sources().stream(),
                  cutter.parts().stream()
                      .map(part -> Slots.keyless(Source.Role.TABLE, part.output())))
              .toList(),
          Stream.concat(cutter.parts().stream().map(Program.Read::new), divider.writes().stream())
              .map(program -> WriteSteps.alone(program, divider.widened(), parameters))
              .toList());
    }

    /** A query that needs no pieces by itself has them because it is read bit by bit. */
    private Plan withLiveSettings(Plan query) {
      return (!division.isInProxy() && !areNeeded(whole)) || LiveSettings.mayChangeIn(whole)
          ? LiveSettings.marked(query, whole)
          : query;
    }

    private Plan withPlacedDraws(Plan query) {
      return division.isThird()
          ? RowsByTurns.whereNoticed(JoinedDraws.placedInPieces(query, whole), false)
          : query;
    }

    /** PostgreSQL works these out while it plans, so they may fail even if no row needs them. */
    private Plan withSteadyOperands(Plan written) {
      Plan plan = CallOrder.testedAfterSort(written, whole);
      UnaryOperator<Expr> inTurn = RoutineCall.inTurnAmong(Plans.expressions(plan));
      Plan node =
          Plans.mapExpressions(
              Plans.mapChildren(plan, this::withSteadyOperands),
              expr -> inTurn.apply(withSteadyLiterals(inSubqueries(expr))));
      boolean overTable =
          (node instanceof Plan.Filter || node instanceof Plan.Join)
              && IntStream.range(0, whole.sources().size())
                  .anyMatch(slot ->
                      STORED.contains(whole.sources().get(slot).role())
                          && JoinedPairs.scans(node, slot));
      return overTable ? Plans.mapExpressions(node, this::inCondition) : node;
    }

    private Expr inSubqueries(Expr expr) {
      return Exprs.mapSubquery(
          Exprs.mapChildren(expr, this::inSubqueries), this::withSteadyOperands);
    }

    /** An engine has one time zone for a run: the one that the statement's triggers have left. */
    private Expr withSteadyLiterals(Expr expr) {
      if (whole.program().fires() == null) {
        return expr;
      }
      return expr instanceof Expr.Call(var read, var operands)
              && read.parameters().equals(List.of(SqlType.UNKNOWN))
              && operands.getFirst() instanceof Expr.Constant
              && !SessionValues.isSessionCall(expr)
          ? asParameter(expr)
          : Exprs.mapChildren(expr, this::withSteadyLiterals);
    }

    private Expr inCondition(Expr condition) {
      return switch (condition) {
        case Expr.And _ -> Exprs.mapChildren(condition, this::inCondition);
        case Expr.Compare _, Expr.CompareArray _, Expr.InList _ ->
            Exprs.mapChildren(condition, this::asParameterIfSteady);
        default -> condition;
      };
    }

    private Expr asParameterIfSteady(Expr value) {
      if (!Exprs.any(value, SessionValues::isSessionCall) || Exprs.any(value, Maker::varies)) {
        return value;
      }
      return asParameter(value);
    }

    private Expr asParameter(Expr value) {
      if (!steady.contains(value)) {
        steady.add(value);
      }
      return new Expr.Parameter(whole.parameters().size() + steady.indexOf(value), value.type());
    }

    private static boolean varies(Expr node) {
      return node instanceof Expr.Reference
          || Exprs.subquery(node) != null
          || (node instanceof Expr.Call call
              && (call.function().hasEffect()
                  || call.function().volatility() == ScalarFunction.Volatility.VOLATILE));
    }
  }
}
