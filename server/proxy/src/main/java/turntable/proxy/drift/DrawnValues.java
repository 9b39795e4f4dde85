package turntable.proxy.drift;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.kernel.eval.Compiler;
import turntable.sql.bind.DomainCast;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

/**
 * Tells whether a comparison with fixed volatile values speaks for the real run. It does if they
 * are only passed on, as a default is. One that is tested or computed with may lead the real run to
 * other rows and values.
 */
final class DrawnValues {
  private final Set<Integer> drawn = new HashSet<>();

  private DrawnValues() {}

  static boolean areOnlyPassedOn(BoundStatement statement) {
    if (statement.volatility() != ScalarFunction.Volatility.VOLATILE) {
      return true;
    }
    return followedElsewhere(statement.program())
            .noneMatch(query -> Plans.anyExpression(query, Compiler::isVolatile))
        && statement.program().queries().stream()
            .allMatch(query -> new DrawnValues().passOn(query));
  }

  /**
   * The queries whose rows decide what other queries change: saved ones, and an upsert's proposals.
   */
  private static Stream<Plan> followedElsewhere(Program<Plan> program) {
    if (!(program instanceof Program.Write<Plan> write)) {
      return Stream.empty();
    }
    Program.OnConflict<Plan> onConflict = write.onConflict();
    return onConflict == null || onConflict.update() == null
        ? write.saved().stream()
        : Stream.concat(write.saved().stream(), Stream.of(write.changes()));
  }

  private boolean passOn(Plan node) {
    if (!Plans.children(node).stream().allMatch(this::passOn)) {
      return false;
    }
    return switch (node) {
      case Plan.Project project ->
          project.assignments().stream().allMatch(each -> assign(each.column(), each.value()));
      case Plan.Values(var rows, var output) ->
          rows.stream()
              .allMatch(row ->
                  IntStream.range(0, row.size()).allMatch(i -> assign(output.get(i), row.get(i))));
      case Plan.With with -> hasNone(with.definition());
      case Plan.SetOperation _, Plan.Recursive _ ->
          Plans.children(node).stream().allMatch(this::hasNone);
      default -> Plans.expressions(node).stream().noneMatch(this::usesOne);
    };
  }

  private boolean hasNone(Plan rows) {
    return rows.output().stream().noneMatch(column -> drawn.contains(column.id()));
  }

  private boolean assign(Column column, Expr value) {
    if (!usesOne(value)) {
      return true;
    }
    drawn.add(column.id());
    Expr bare = value;
    while (bare instanceof Expr.Call(var function, var operands)
        && operands.size() == 1
        && (function.name().equals("cast") || function.name().equals(DomainCast.NAME))) {
      bare = operands.getFirst();
    }
    return isOne(bare) && Exprs.children(bare).stream().noneMatch(this::usesOne);
  }

  private boolean usesOne(Expr expr) {
    return Exprs.any(expr, this::isOne);
  }

  private boolean isOne(Expr expr) {
    return Compiler.isVolatile(expr)
        || (expr instanceof Expr.Reference(var column) && drawn.contains(column.id()));
  }
}
