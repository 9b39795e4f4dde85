package turntable.dialectb;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/** Builds a Project that passes columns on where it can, and is left out if it changes nothing. */
final class Projection {
  private final Compilation compilation;
  private final Plan input;
  private final List<Column> inputColumns;
  private final Set<Integer> passable = new HashSet<>();
  private final List<Plan.Assignment> assignments = new ArrayList<>();

  Projection(Compilation compilation, Plan input) {
    this.compilation = compilation;
    this.input = input;
    inputColumns = input.output();
    inputColumns.forEach(column -> passable.add(column.id()));
  }

  /** A plan whose output is exactly these values. */
  static Plan of(Compilation compilation, Plan input, List<Typed> values) {
    Projection projection = new Projection(compilation, input);
    values.forEach(projection::add);
    return projection.plan();
  }

  Typed add(Typed value) {
    Expr expr = value.expr();
    return new Typed(
        add(expr, expr instanceof Expr.Reference ? expr.type() : value.type().inMemory()),
        value.type());
  }

  Expr add(Expr value, SqlType type) {
    Column column =
        value instanceof Expr.Reference(var own)
                && own.type().equals(type)
                && passable.remove(own.id())
            ? own
            : compilation.newColumn(type);
    assignments.add(new Plan.Assignment(column, value));
    return new Expr.Reference(column);
  }

  Plan plan() {
    Plan.Project project = new Plan.Project(input, List.copyOf(assignments));
    return project.output().equals(inputColumns) ? input : project;
  }
}
