package turntable.proxy.plan;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.syntax.Statement;

/** The statements that can be planned, but not run. Both the executor and the dry run ask here. */
public final class Refusals {
  private Refusals() {}

  /** For a write, or a statement that has several. */
  public static void ofWrite(CachedPlan plan) {
    if (plan.steps().isEmpty()
        ? plan.readsSystemView()
        : plan.steps().stream().anyMatch(step -> step.plan().readsSystemView())) {
      throw SqlException.unsupported("reading a system view in a write");
    }
  }

  public static void ofExplained(CachedPlan plan) {
    if (!plan.steps().isEmpty()) {
      throw SqlException.unsupported("explaining a statement with several writes");
    }
  }

  /** For a statement that gives rows. */
  public static void ofDeclare(Statement.Declare declare) {
    Query query = declare.query().tree();
    ofCursor(query);
    if (!query.locking().isEmpty() && (declare.hold() || Boolean.TRUE.equals(declare.scroll()))) {
      throw SqlException.unsupported(
          (declare.hold() ? "DECLARE CURSOR WITH HOLD" : "DECLARE SCROLL CURSOR")
              + " ... FOR UPDATE");
    }
  }

  public static void ofCursor(Statement statement) {
    if (!(statement instanceof Query query)) {
      throw SqlException.unsupported("a cursor over a write");
    }
    if (Nodes.all(Modification.class, query).findAny().isPresent()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "DECLARE CURSOR must not contain data-modifying statements in WITH");
    }
    if (Nodes.all(Query.class, Spelling.components(query))
        .anyMatch(inner -> !inner.locking().isEmpty())) {
      throw SqlException.unsupported("a locking subquery in a cursor");
    }
  }

  public static void ofRoutine(Statement statement) {
    if (statement instanceof Statement.CopyFrom || statement instanceof Statement.CopyTo) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot COPY to/from client in a function or a procedure");
    }
    if (statement instanceof Statement.TransactionControl
        && !(statement instanceof Statement.SetTransaction)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported transaction command in a function or a procedure");
    }
  }

  public static void ofStableRoutine(Statement statement, @Nullable CachedPlan plan) {
    if (plan == null) {
      throw notVolatile("a utility statement");
    } else if (statement instanceof Statement.CallProcedure) {
      throw notVolatile("CALL");
    } else if (plan.bound().program() instanceof Program.Write<?> write) {
      throw notVolatile(write.command().locksOnly() ? "SELECT FOR UPDATE" : write.command().name());
    }
  }

  private static SqlException notVolatile(String command) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, command + " is not allowed in a non-volatile function");
  }
}
