package turntable.kernel.eval;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Once;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RowVerdict;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;

/** Compiles expressions over rows of one layout. */
public final class Compiler {
  /**
   * The level of an expression that differs from row to row. Any other's is the depth of the
   * deepest scope that it reads.
   */
  private static final int ROW = Integer.MAX_VALUE;

  /** No plan has a column with an id this low. */
  private static final int OPERAND_IDS = Integer.MIN_VALUE / 2;

  private final List<Column> layout;
  private final OuterColumns scope;
  private final BiFunction<Plan, OuterColumns, Operator> subqueries;

  /** A scan's bounds and its filter ask for the same values, which should be computed once. */
  private final IdentityHashMap<Expr, Evaluator> invariants = new IdentityHashMap<>(4);

  /** {@code subqueries} plans a subquery in a scope. */
  public Compiler(
      List<Column> layout,
      OuterColumns scope,
      BiFunction<Plan, OuterColumns, Operator> subqueries) {
    this.layout = layout;
    this.scope = scope;
    this.subqueries = subqueries;
  }

  public static boolean isVolatile(Expr node) {
    return node instanceof Expr.Call call && call.function().runsEveryTime();
  }

  public List<Evaluator> compile(List<Expr> exprs) {
    List<Evaluator> compiled = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      compiled.add(compile(expr));
    }
    return compiled;
  }

  public Evaluator compile(Expr expr) {
    Evaluator evaluator = invariants.get(expr);
    if (evaluator == null) {
      evaluator = compileAnew(expr);
      if (evaluator instanceof Invariant) {
        invariants.put(expr, evaluator);
      }
    }
    return evaluator;
  }

  /**
   * For a value of no row, which is computed once in each run of this scope even if it is volatile.
   */
  public Evaluator compileOnce(Expr expr) {
    Evaluator evaluator = compile(expr);
    return evaluator instanceof Invariant
        ? evaluator
        : new Invariant(evaluator, scope.newSlot(), false);
  }

  /** The operand becomes a column after the others. */
  private Evaluator once(Expr.Call call) {
    Expr written = call.arguments().getFirst();
    Evaluator operand = compile(written);
    Column column =
        new Column(
            layout.stream().mapToInt(Column::id).reduce(OPERAND_IDS, Math::min) - 1,
            "operand",
            written.type());
    Expr reference = new Expr.Reference(column);
    if (operand instanceof Invariant) {
      invariants.put(reference, operand);
      return compile(Once.bodyOver(call, reference));
    }
    List<Column> read = new ArrayList<>(Exprs.freeColumns(call.arguments().getLast()));
    read.removeIf(each -> OuterColumns.indexOf(layout, each) < 0);
    List<Evaluator> columns = compile(Exprs.references(read));
    read.add(column);
    columns.add(operand);
    Evaluator body = new Compiler(read, scope, subqueries).compile(Once.bodyOver(call, reference));
    return (rows, run) ->
        body.evaluate(new Rows(Evaluator.evaluateAll(columns, rows, run), rows.size()), run);
  }

  private Evaluator compileAnew(Expr expr) {
    if (expr instanceof Expr.Call call && Once.is(call)) {
      return once(call);
    }
    if (RowVerdict.is(expr)) {
      List<Expr> parts = Exprs.children(expr);
      return new RowVerdicts(
          InParts.compile(parts.getFirst(), this), compile(parts.getLast()), scope.newSlot());
    }
    List<Evaluator> operands = compile(Exprs.children(expr));
    int level = isVolatile(expr) ? ROW : levelOf(operands);
    return switch (expr) {
      case Expr.Reference(var column) -> reference(column);
      case Expr.Constant(var value, var type) -> {
        Vector vector = Vectors.constant(type, value, 1);
        yield given((_, _) -> vector);
      }
      case Expr.Parameter(int index, var type) ->
          given((_, run) -> Vectors.constant(type, run.parameter(index), 1));
      case Expr.Call call -> at(level, call(call.function(), operands));
      case Expr.Compare compare ->
          at(
              level,
              compare(
                  compare.comparison(), compare.left().type(), operands.get(0), operands.get(1)));
      case Expr.And _ -> at(level, new Logic(true, operands));
      case Expr.Or _ -> at(level, new Logic(false, operands));
      case Expr.Not _ -> at(level, Logic.not(operands.getFirst()));
      case Expr.IsNull _ -> at(level, new NullTest(operands.getFirst(), true));
      case Expr.InList in ->
          at(
              level,
              inList(in.value().type(), operands.getFirst(), operands.subList(1, operands.size())));
      case Expr.CompareArray compare ->
          at(level, compareArray(compare, operands.get(0), operands.get(1)));
      case Expr.Case _, Expr.Coalesce _ -> at(level, choice(expr, operands));
      case Expr.ScalarSubquery _, Expr.Exists _, Expr.CompareSubquery _ -> subquery(expr, operands);
    };
  }

  private static int levelOf(List<Evaluator> operands) {
    int level = 0;
    for (Evaluator operand : operands) {
      level =
          Math.max(level, operand instanceof Invariant invariant ? invariant.slot().depth() : ROW);
    }
    return level;
  }

  private Evaluator at(int level, Evaluator evaluator) {
    return level == ROW
        ? evaluator
        : new Invariant(evaluator, scope.at(level).newSlot(), evaluator.cannotFail());
  }

  private Evaluator given(Evaluator value) {
    return new Invariant(value, scope.at(0).newSlot(), true);
  }

  private Evaluator reference(Column column) {
    int index = OuterColumns.indexOf(layout, column);
    if (index >= 0) {
      return new ColumnValue(index);
    }
    Slot outer = scope.find(column);
    if (outer == null) {
      throw new IllegalStateException("no input has the column " + column);
    }
    return at(
        outer.depth(), (_, run) -> Vectors.constant(column.type(), run.bound(outer.index()), 1));
  }

  private static Evaluator call(ScalarFunction function, List<Evaluator> arguments) {
    if (function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY) {
      return arguments.getFirst();
    }
    BoxedCall boxed = new BoxedCall(function, arguments);
    return Arithmetic.handles(function) ? new Arithmetic(function, arguments, boxed) : boxed;
  }

  private static Evaluator compare(
      Comparison comparison, SqlType type, Evaluator left, Evaluator right) {
    Comparer comparer = Comparer.of(comparison, type);
    if (comparison != Comparison.DISTINCT && comparison != Comparison.NOT_DISTINCT) {
      if (right instanceof Invariant fixed) {
        return new FixedComparison(comparer, left, fixed);
      }
      if (left instanceof Invariant fixed && right.cannotFail()) {
        return new FixedComparison(Comparer.of(comparison.mirrored(), type), right, fixed);
      }
    }
    return (rows, run) -> comparer.compare(left.evaluate(rows, run), right.evaluate(rows, run));
  }

  private Evaluator inList(SqlType type, Evaluator value, List<Evaluator> candidates) {
    int level = levelOf(candidates);
    if (level != ROW) {
      Slot slot = scope.at(level).newSlot();
      return (rows, run) ->
          run.once(
                  slot,
                  owner ->
                      Members.of(
                          type,
                          candidates.stream().<@Nullable Object>map(it -> it.value(owner)).toList(),
                          owner))
              .contain(single(value, rows, run));
    }
    // The value is computed once, as a column after the others.
    Evaluator computed = (rows, _) -> rows.column(rows.width() - 1);
    Evaluator any =
        new Logic(
            false,
            candidates.stream()
                .map(candidate -> compare(Comparison.EQUAL, type, computed, candidate))
                .toList());
    return (rows, run) -> any.evaluate(rows.beside(single(value, rows, run)), run);
  }

  private Evaluator compareArray(Expr.CompareArray compare, Evaluator value, Evaluator array) {
    SqlType type = compare.value().type();
    Comparer comparer = Comparer.of(compare.comparison(), type);
    Evaluator rowByRow =
        (rows, run) -> {
          Vector values = value.evaluate(rows, run);
          Vector arrays = array.evaluate(rows, run);
          VectorBuilder results = new VectorBuilder(Form.BOOLEANS, rows.size());
          Effort effort = new Effort();
          for (int row = 0; row < rows.size(); row++) {
            effort.add(ValueSizes.of(arrays.get(row)));
            results.append(
                arrays.get(row) instanceof List<?> elements
                    ? comparer.quantify(compare.all(), values.get(row), SqlArrays.flatten(elements))
                    : null);
          }
          return results.build();
        };
    if (compare.comparison() != (compare.all() ? Comparison.NOT_EQUAL : Comparison.EQUAL)
        || !(array instanceof Invariant fixed)) {
      return rowByRow;
    }
    Slot slot = scope.at(fixed.slot().depth()).newSlot();
    Evaluator in =
        (rows, run) ->
            array.value(run) instanceof List<?> elements
                ? run.once(slot, owner -> Members.of(type, SqlArrays.flatten(elements), owner))
                    .contain(single(value, rows, run))
                : Vectors.constant(SqlType.BOOL, null, rows.size());
    return compare.all() ? Logic.not(in) : in;
  }

  private static Rows single(Evaluator value, Rows rows, Run run) {
    return new Rows(new Vector[] {value.evaluate(rows, run)}, rows.size());
  }

  private static Evaluator choice(Expr expr, List<Evaluator> operands) {
    List<Choice.Branch> branches = new ArrayList<>();
    Iterator<Evaluator> rest = operands.subList(0, operands.size() - 1).iterator();
    while (rest.hasNext()) {
      branches.add(new Choice.Branch(expr instanceof Expr.Case ? rest.next() : null, rest.next()));
    }
    return new Choice(branches, operands.getLast(), Form.of(expr.type()));
  }

  private Evaluator subquery(Expr expr, List<Evaluator> compared) {
    if (expr instanceof Expr.CompareSubquery(var comparison, boolean all, var values, var query)
        && all
        && comparison == Comparison.NOT_EQUAL) {
      return Logic.not(
          subquery(new Expr.CompareSubquery(Comparison.EQUAL, false, values, query), compared));
    }
    Plan plan = requireNonNull(Exprs.subquery(expr));
    List<Column> outer =
        Plans.freeColumns(plan).stream()
            .filter(column -> OuterColumns.indexOf(layout, column) >= 0)
            .toList();
    int depth = scope.depthOf(plan);
    if (outer.isEmpty()) {
      Operator query = subqueries.apply(plan, scope.at(depth));
      Slot slot =
          Plans.anyExpression(plan, Compiler::isVolatile)
              ? scope.at(depth).slotOf(expr)
              : scope.at(depth).newSlot();
      return at(
          Math.max(depth, levelOf(compared)),
          (rows, run) ->
              run.once(slot, owner -> Subquery.summarise(expr, query, depth > 0, owner))
                  .over(compared, rows, run));
    }
    OuterColumns inner = scope.nest(outer);
    Operator query = subqueries.apply(plan, inner);
    Slot cache = Exprs.any(expr, Compiler::isVolatile) ? null : scope.at(depth).newSlot();
    return new Subquery.Correlated(
        expr, query, inner.slots(), compile(Exprs.references(outer)), compared, cache);
  }
}
