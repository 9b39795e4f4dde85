package turntable.proxy.dispatch.statement;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * An update or upsert that only adds to columns of the row with one primary key, and so commutes
 * with others of its kind.
 *
 * @param columns the indexes of those that it adds to
 * @param scales by parameter, the most digits after the point that it may have. With more, rounding
 *     would make the amount depend on the row.
 */
public record IncrementShape(List<Integer> columns, Map<Integer, Integer> scales) {
  /** Null for any other statement. It must be a keyed write. */
  static @Nullable IncrementShape of(BoundStatement bound) {
    Program.Write<Plan> write = (Program.Write<Plan>) bound.program();
    Definition.Table table = (Definition.Table) bound.relations().get(write.target()).definition();
    Definition.Key key = table.primaryKey();
    if (write.returning() != null || key == null) {
      return null;
    }
    if (write.command() == Program.Command.UPDATE
        && write.changes()
            instanceof Plan.Project(Plan.Filter(Plan.Scan scan, Expr condition), var outputs)) {
      Set<Integer> fixed = new HashSet<>();
      Exprs.conjuncts(condition)
          .forEach(term -> fixed.add(KeyedWrites.columnFixedBy(term, scan, table)));
      return fixed.equals(Set.copyOf(key.columnIds())) ? of(write, table, scan, outputs) : null;
    }
    Program.OnConflict<Plan> conflict = write.onConflict();
    return conflict != null
            && key.columnIds().equals(conflict.arbiter())
            && conflict.update() instanceof Plan.Project(Plan.Scan scan, var outputs)
        ? of(write, table, scan, outputs)
        : null;
  }

  /**
   * The scan's fields begin with the stored row, and go on with any row that an upsert proposes.
   */
  private static @Nullable IncrementShape of(
      Program.Write<Plan> write,
      Definition.Table table,
      Plan.Scan scan,
      List<Plan.Assignment> outputs) {
    Set<Column> proposed = new HashSet<>();
    for (int i = 0; i < scan.fields().size(); i++) {
      if (scan.fields().get(i) >= table.columns().size() + 2) {
        proposed.add(scan.output().get(i));
      }
    }
    // The action, the row's id, its stamp and its old key come first.
    int first = 3 + requireNonNull(table.primaryKey()).columnIds().size();
    IncrementShape shape = new IncrementShape(new ArrayList<>(), new HashMap<>());
    for (int index = 0; index < table.columns().size(); index++) {
      Expr old = new Expr.Reference(scan.output().get(scan.fields().indexOf(index)));
      Expr value = outputs.get(first + index).value();
      if (!value.equals(old)) {
        if (isInKey(table, index)
            || !shape.adds(value, old, proposed)
            || !allowsRanges(write.violations(), index)) {
          return null;
        }
        shape.columns.add(index);
      }
    }
    return shape.columns.isEmpty() ? null : shape;
  }

  private static boolean isInKey(Definition.Table table, int index) {
    return Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
        .anyMatch(key -> key.columnIds().contains(table.columns().get(index).id()));
  }

  private boolean adds(Expr value, Expr old, Set<Column> proposed) {
    SqlType type = old.type();
    boolean decimal = type.kind() == TypeKind.NUMERIC;
    if (!KeyedWrites.EXACT.contains(type.kind())
        || type.array()
        || (decimal && (!type.hasModifier() || type.scale() < 0))) {
      return false;
    }
    Expr sum =
        value instanceof Expr.Call call
                && KeyedWrites.isCast(call.function())
                && call.type().equals(type)
            ? call.arguments().getFirst()
            : value;
    if (!(sum instanceof Expr.Call(ScalarFunction function, List<Expr> sides))
        || !KeyedWrites.EXACT.contains(sum.type().kind())) {
      return false;
    }
    int scale = decimal ? type.scale() : 0;
    boolean adds = function.intrinsic() == ScalarFunction.Intrinsic.ADD;
    return (adds || function.intrinsic() == ScalarFunction.Intrinsic.SUBTRACT)
        && (KeyedWrites.widened(sides.getFirst()).equals(old)
            ? isAmount(sides.getLast(), scale, proposed)
            : adds
                && KeyedWrites.widened(sides.getLast()).equals(old)
                && isAmount(sides.getFirst(), scale, proposed));
  }

  private boolean isAmount(Expr expr, int scale, Set<Column> proposed) {
    Expr amount = KeyedWrites.widened(expr);
    if (amount instanceof Expr.Call(ScalarFunction function, List<Expr> arguments)
        && function.intrinsic() == ScalarFunction.Intrinsic.NEGATE) {
      return isAmount(arguments.getFirst(), scale, proposed);
    }
    if (amount instanceof Expr.Parameter parameter) {
      scales.merge(parameter.index(), scale, Math::min);
      return true;
    }
    if (amount instanceof Expr.Reference(Column column) && proposed.contains(column)) {
      SqlType type = column.type();
      return type.kind() != TypeKind.NUMERIC || (type.hasModifier() && type.scale() <= scale);
    }
    return amount instanceof Expr.Constant constant
        ? fits(constant.value(), scale)
        : amount.type().kind() != TypeKind.NUMERIC && Exprs.freeColumns(amount).isEmpty();
  }

  private static boolean fits(@Nullable Object value, int scale) {
    return value instanceof Long
        || (value instanceof BigDecimal decimal && decimal.stripTrailingZeros().scale() <= scale);
  }

  /**
   * Whether the checks only compare the column with fixed bounds, so that its valid values form one
   * range.
   */
  private static boolean allowsRanges(@Nullable Plan violations, int index) {
    if (violations == null) {
      return true;
    }
    if (!(violations instanceof Plan.Filter(Plan.Project(Plan.Scan scan, var outputs), var _)
        && outputs.getFirst().value() instanceof Expr.Case checks)) {
      return false;
    }
    Column column = scan.output().get(scan.fields().indexOf(index));
    return checks.branches().stream()
        .allMatch(check ->
            check.condition() instanceof Expr.Not(Expr holds)
                && Exprs.conjuncts(holds).stream()
                    .allMatch(term -> !Exprs.freeColumns(term).contains(column) || isBound(term)));
  }

  private static boolean isBound(Expr term) {
    return term instanceof Expr.Compare(var how, Expr left, Expr right)
        && how.holds(-1) != how.holds(1)
        && KeyedWrites.widened(
                Exprs.freeColumns(right).isEmpty()
                    ? left
                    : Exprs.freeColumns(left).isEmpty() ? right : term)
            instanceof Expr.Reference;
  }

  public boolean suits(List<@Nullable Object> parameters) {
    return scales.entrySet().stream()
        .allMatch(each -> fits(parameters.get(each.getKey()), each.getValue()));
  }
}
