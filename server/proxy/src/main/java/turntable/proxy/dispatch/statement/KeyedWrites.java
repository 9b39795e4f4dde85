package turntable.proxy.dispatch.statement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.type.TypeKind;

/**
 * Tells the writes that can touch only rows which they name by a key, and that read nothing else.
 */
final class KeyedWrites {
  /** The types of exact numbers, narrowest first. */
  static final List<TypeKind> EXACT =
      List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8, TypeKind.NUMERIC);

  private KeyedWrites() {}

  /** One with a volatile call, such as an insert with a serial column, counts too. */
  static boolean isKeyed(BoundStatement bound) {
    if (!(bound.program() instanceof Program.Write<Plan> write)
        || write.subqueryLock() != null
        || write.enclosed()
        || write.fires() != null
        || write.command() == Program.Command.MERGE
        || bound.sources().stream()
            .anyMatch(source ->
                source.role() == Source.Role.TABLE || source.role() == Source.Role.SUPPLIED)
        || write.queries().stream()
            .anyMatch(query -> Plans.anyExpression(query, expr -> Exprs.subquery(expr) != null))) {
      return false;
    }
    Plan rows = write.changes();
    while (rows instanceof Plan.Project project) {
      rows = project.input();
    }
    if (write.command() == Program.Command.INSERT) {
      return rows instanceof Plan.Values;
    }
    if (!(rows instanceof Plan.Filter(Plan.Scan scan, Expr condition))) {
      return false;
    }
    Definition.Table table = (Definition.Table) bound.relations().get(write.target()).definition();
    Set<Integer> fixed = new HashSet<>();
    Exprs.conjuncts(condition).forEach(term -> fixed.add(columnFixedBy(term, scan, table)));
    return Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
        .anyMatch(key -> key.computed() == null && fixed.containsAll(key.columnIds()));
  }

  /** The id of the column that a condition equates with one value, or -1. */
  static int columnFixedBy(Expr term, Plan.Scan scan, Definition.Table table) {
    if (term instanceof Expr.Compare(var how, Expr left, Expr right)
        && how == Expr.Comparison.EQUAL) {
      Expr column =
          Exprs.freeColumns(right).isEmpty()
              ? left
              : Exprs.freeColumns(left).isEmpty() ? right : term;
      if (widened(column) instanceof Expr.Reference(Column stored)) {
        int field = scan.fields().get(scan.output().indexOf(stored));
        return field < table.columns().size() ? table.columns().get(field).id() : -1;
      }
    }
    return -1;
  }

  /** Without any casts that keep all values apart and in order. */
  static Expr widened(Expr expr) {
    if (expr instanceof Expr.Call(ScalarFunction cast, List<Expr> arguments)
        && arguments.size() == 1) {
      int from = EXACT.indexOf(arguments.getFirst().type().kind());
      boolean widens = from >= 0 && EXACT.indexOf(cast.result().kind()) > from;
      boolean sameText =
          cast.result().kind() == TypeKind.TEXT
              && arguments.getFirst().type().kind() == TypeKind.VARCHAR;
      if ((widens || sameText) && isCast(cast) && cast.result().typmod() < 0) {
        return widened(arguments.getFirst());
      }
    }
    return expr;
  }

  static boolean isCast(ScalarFunction function) {
    return function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY
        || function.intrinsic() == ScalarFunction.Intrinsic.CONVERT;
  }
}
