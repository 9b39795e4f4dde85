package turntable.engine.batch;

import org.jspecify.annotations.Nullable;
import turntable.dialectb.DialectB;
import turntable.kernel.operator.Pace;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;

/** What cannot run on the Spark cluster, where any task may run twice. */
final class BatchLimits {
  private BatchLimits() {}

  /** Why the statement must stay on one node, or null. */
  static @Nullable String refusal(Rewritten statement) {
    if (statement.program() instanceof Program.Write<String> write) {
      if (write.command().locksOnly() || write.subqueryLock() != null) {
        return "it has a locking clause";
      }
      if (!write.saved().isEmpty()) {
        return "its writer must keep the rows of a subquery or WITH query";
      }
    }
    return Plans.anyExpression(DialectB.compile(statement).queries().getFirst(), Pace::hasEffect)
        ? "it calls a function with an effect, such as nextval"
        : null;
  }
}
