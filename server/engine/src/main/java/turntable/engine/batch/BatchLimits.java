package turntable.engine.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.dialectb.DialectB;
import turntable.kernel.operator.Pace;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Ties;

/** What cannot run on the Spark cluster, where any task may run twice. */
public final class BatchLimits {
  private BatchLimits() {}

  /** Why the statement must stay on one node, or null. */
  static @Nullable String refusal(Rewritten statement) {
    if (statement.program() instanceof Program.Write<String> write) {
      if (write.command().locksOnly() || write.subqueryLock() != null) {
        return "it has a locking clause";
      }
    }
    Ties ties = new Ties(statement.sources());
    Program<Plan> program = DialectB.compile(statement);
    List<Plan> nodes = new ArrayList<>();
    for (Plan query : queriesOnCluster(program)) {
      if (Plans.anyExpression(query, Pace::hasEffect)) {
        return "it calls a function with an effect, such as nextval";
      }
      Plans.forEach(query, nodes::add);
    }
    // A round's rows are one array, which would come in another order each time it is computed.
    if (nodes.stream().anyMatch(node -> node instanceof Plan.Recursive union && !union.all())) {
      return "it has a recursive UNION";
    }
    return queriesOnCluster(program).stream().anyMatch(query -> mayCopyVaryingRows(query, ties))
        ? "Spark may compute twice some rows that depend on the order of their input"
        : null;
  }

  /** Whether a correlated subquery or a recursion takes rows that depend on their input's order. */
  public static boolean mayCopyVaryingRows(Plan query, Ties ties) {
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(query, nodes::add);
    return nodes.stream()
        .filter(BatchLimits::mayRunInputTwice)
        .flatMap(node ->
            node instanceof Plan.Join join ? Stream.of(join.left()) : Plans.children(node).stream())
        .anyMatch(ties::mayVaryAnywhere);
  }

  /** A read's query, or a write's changes and saved queries. The writer runs the others. */
  public static <Q> List<Q> queriesOnCluster(Program<Q> program) {
    return program instanceof Program.Write<Q> write
        ? Stream.concat(Stream.of(write.changes()), write.saved().stream()).toList()
        : program.queries();
  }

  /** Spark joins the outer rows of a correlated subquery with a second copy of them. */
  private static boolean mayRunInputTwice(Plan node) {
    return node instanceof Plan.Recursive
        || (node instanceof Plan.Join join && !Plans.freeColumns(join.right()).isEmpty())
        || Plans.expressions(node).stream()
            .anyMatch(expr -> Exprs.any(expr, BatchLimits::isCorrelated));
  }

  private static boolean isCorrelated(Expr node) {
    Plan subquery = Exprs.subquery(node);
    return subquery != null && !Plans.freeColumns(subquery).isEmpty();
  }
}
