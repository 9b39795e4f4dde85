package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.schema.Namespace;
import turntable.sql.type.SqlType;

/**
 * A statement that calls stored routines, which only a proxy can run, as the pieces that go to
 * engines and the rest. An engine works out the same pieces from the statement's text.
 *
 * <p>After the statement's own parameters, each piece has those of {@code steady}, then an array of
 * rows of changes, and then the name of a check that they break.
 *
 * @param steady operands of conditions that have one value in the whole statement
 * @param here what the proxy computes. A write's queries are null where an engine runs them.
 * @param sources the statement's own slots, and one for each of the first pieces, which only read
 * @param sent after those that read come {@link #lock} and {@link #write}
 */
public record Pieces(
    List<Expr> steady, Here here, List<Source> sources, List<BoundStatement> sent) {
  /**
   * The queries that the proxy runs.
   *
   * @param rows the query, or a write's changes
   * @param recheck the changes to the newest states of some rows
   */
  public record Here(
      @Nullable Plan rows,
      @Nullable Plan recheck,
      @Nullable Plan violations,
      @Nullable Plan returning) {}

  private static final Set<Source.Role> STORED = Set.of(Source.Role.TABLE, Source.Role.TARGET);

  public static boolean areNeeded(BoundStatement statement) {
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

  private static boolean any(List<? extends @Nullable Plan> queries, Predicate<Expr> test) {
    return queries.stream().anyMatch(query -> query != null && Plans.anyExpression(query, test));
  }

  private static boolean needProxy(@Nullable Plan... queries) {
    return any(Arrays.asList(queries), SessionValues::isSessionCall);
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

  public static Pieces of(BoundStatement statement) {
    return new Maker(statement).make();
  }

  private static final class Maker {
    private final BoundStatement whole;
    private final List<Expr> steady = new ArrayList<>();
    private final PlanCutter cutter;
    private final List<Program<Plan>> writes = new ArrayList<>();

    /** With one more slot, for the rows that are locked or written. */
    private BoundStatement widened;

    Maker(BoundStatement whole) {
      this.whole = whole;
      this.widened = whole;
      this.cutter = new PlanCutter(whole.sources());
    }

    Pieces make() {
      Here here =
          switch (whole.program().map(this::withSteadyOperands)) {
            case Program.Read<Plan>(Plan query) ->
                new Here(cutter.cut(query, STORED), null, null, null);
            case Program.Write<Plan> write -> divide(write);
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
          Stream.concat(
                  whole.sources().stream(),
                  cutter.parts().stream()
                      .map(part -> Slots.keyless(Source.Role.TABLE, part.output())))
              .toList(),
          Stream.concat(cutter.parts().stream().map(Program.Read::new), writes.stream())
              .map(program -> WriteSteps.alone(program, widened, parameters))
              .toList());
    }

    /** PostgreSQL works these out while it plans, so they may fail even if no row needs them. */
    private Plan withSteadyOperands(Plan plan) {
      UnaryOperator<Expr> inTurn = RoutineCall.inTurnAmong(Plans.expressions(plan));
      Plan node =
          Plans.mapExpressions(
              Plans.mapChildren(plan, this::withSteadyOperands),
              expr -> inTurn.apply(inSubqueries(expr)));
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

    private Here divide(Program.Write<Plan> write) {
      Program.OnConflict<Plan> onConflict = write.onConflict();
      if (onConflict != null && needProxy(onConflict.update())) {
        throw SqlException.unsupported(
            "calling a stored or session function in DO UPDATE, in a statement with stored functions,");
      }
      boolean checks = needProxy(write.violations());
      boolean computes = checks || returnsRowByRow(write) || needProxy(write.changes());
      if (computes && write.subqueryLock() != null) {
        throw SqlException.unsupported(
            "calling a stored function in a write that has a locking subquery");
      }
      boolean returns =
          checks
              || (computes && onConflict != null && onConflict.update() != null)
              || write.enclosed()
              || needProxy(write.returning());
      boolean locks = computes && write.command() != Program.Command.INSERT;
      Binding binding = new Binding(Namespace.EMPTY, List.of());
      int given = whole.parameters().size() + steady.size();
      if (returns
          && whole.sources().stream().noneMatch(each -> each.role() == Source.Role.CHANGED)) {
        List<Column> row = scanOf(Source.Role.TARGET, binding).output();
        addChanged(row.subList(0, row.size() - 2), write);
      }
      Plan changed = returns ? scanOf(Source.Role.CHANGED, binding) : null;
      if (locks) {
        writes.add(lockOf(write, binding));
      }
      writes.add(
          new Program.Write<>(
              write.command(),
              write.target(),
              computes
                  ? WriteSteps.rowsAs(
                      given, binding.copies(withoutJoined(write.changes())), binding)
                  : write.changes(),
              onConflict,
              checks
                  ? brokenCheck(requireNonNull(changed), given + 1, binding)
                  : write.violations(),
              changed != null
                  ? binding.project(changed, Field.of(changed.output()))
                  : write.returning(),
              computes ? null : write.recheck(),
              List.of(),
              write.subqueryLock(),
              write.lateTies(),
              write.strength(),
              false));
      return new Here(
          computes ? cutter.cut(write.changes(), STORED) : null,
          locks
              ? cutter.cut(
                  Objects.requireNonNullElse(write.recheck(), write.changes()),
                  Set.of(Source.Role.TABLE))
              : null,
          checks ? write.violations() : null,
          returns && write.returning() != null ? cutter.cut(write.returning(), STORED) : null);
    }

    private void addChanged(List<Column> columns, Program.Write<Plan> write) {
      widened =
          whole.withSlot(
              Slots.keyless(Source.Role.CHANGED, columns), whole.relations().get(write.target()));
    }

    private List<Column> withoutJoined(Plan changes) {
      int joined =
          whole.sources().stream()
              .filter(each -> each.role() == Source.Role.JOINED)
              .mapToInt(each -> each.types().size() - 2)
              .sum();
      return changes.output().subList(0, changes.output().size() - joined);
    }

    /** The writer words the error, after its own tests of the row. */
    private static Plan brokenCheck(Plan changed, int parameter, Binding binding) {
      Expr name = new Expr.Parameter(parameter, SqlType.TEXT);
      return binding.project(
          new Plan.Filter(changed, new Expr.Not(new Expr.IsNull(name))),
          List.of(new Field("constraint", name)));
    }

    /** Reads the last slot with this role. */
    private Plan scanOf(Source.Role role, Binding binding) {
      int slot = widened.sources().stream().map(Source::role).toList().lastIndexOf(role);
      Source source = widened.sources().get(slot);
      return Slots.scan(
          slot,
          IntStream.range(0, source.types().size())
              .mapToObj(i -> binding.column(source.names().get(i), source.types().get(i)))
              .toList());
    }

    /**
     * It finds no rows by itself, but is offered their ids, stamps and keys. Its second test passes
     * all.
     */
    private Program<Plan> lockOf(Program.Write<Plan> write, Binding binding) {
      Source target = whole.sources().get(write.target());
      Plan stored = scanOf(Source.Role.TARGET, binding);
      List<Field> row = Field.of(stored.output());
      List<Field> changes = new ArrayList<>(row.subList(row.size() - 2, row.size()));
      changes.addFirst(new Field("_action", WriteTarget.action(Program.Action.LOCK)));
      target.key().forEach(place -> changes.add(row.get(place)));
      changes.addAll(row);
      Plan newest = binding.project(stored, changes);
      addChanged(stored.output(), write);
      return new Program.Write<>(
          Program.Command.LOCK,
          write.target(),
          binding.project(new Plan.Filter(stored, Exprs.FALSE), changes),
          null,
          null,
          scanOf(Source.Role.CHANGED, binding),
          newest,
          List.of(),
          null,
          null,
          write.command() == Program.Command.DELETE
              ? Program.Strength.UPDATE
              : Program.Strength.NO_KEY_UPDATE,
          false);
    }
  }
}
