package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement. Writes are in {@link Modification}, and schema changes in {@link SchemaChange}.
 */
public sealed interface Statement
    permits Statement.Plannable,
        Statement.TransactionControl,
        Statement.SessionCommand,
        Statement.CursorCommand,
        Statement.CopyFrom,
        Statement.CopyTo,
        Statement.Explain,
        Statement.Vacuum,
        Statement.CallProcedure,
        Statement.Do,
        Statement.SubscriptionChange,
        Statement.AlterSystem,
        Statement.LockTable,
        SchemaChange,
        AccessChange {
  /** What the binder turns into a plan. */
  sealed interface Plannable extends Statement permits Query, Modification {}

  /**
   * An option of COPY, EXPLAIN, VACUUM, a table or a role. Older keyword forms arrive in the newer
   * form, so {@code CSV} is {@code format csv}.
   *
   * @param values empty for a bare name or for all columns, and several for a list of them
   */
  record Option(String name, List<String> values) {
    public String valueOrTrue() {
      return values.isEmpty() ? "true" : values.getFirst();
    }
  }

  sealed interface TransactionControl extends Statement {}

  enum Isolation {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** A null means that the mode was not stated. */
  record TransactionModes(
      @Nullable Isolation isolation, @Nullable Boolean readOnly, @Nullable Boolean deferrable) {}

  /** {@code start} is set for START TRANSACTION, whose command tag differs. */
  record Begin(TransactionModes modes, boolean start) implements TransactionControl {
    public String tag() {
      return start ? "START TRANSACTION" : "BEGIN";
    }
  }

  record Commit(boolean chain) implements TransactionControl {}

  record Rollback(boolean chain) implements TransactionControl {}

  record Savepoint(String name) implements TransactionControl {}

  record ReleaseSavepoint(String name) implements TransactionControl {}

  record RollbackToSavepoint(String name) implements TransactionControl {}

  /** {@code session} is set for SET SESSION CHARACTERISTICS. */
  record SetSnapshot(String name) implements TransactionControl {}

  record SetTransaction(TransactionModes modes, boolean session) implements TransactionControl {}

  sealed interface SessionCommand extends Statement {}

  /**
   * The name is in lower case, and no values means DEFAULT. TIME ZONE, NAMES, SCHEMA and ROLE
   * arrive as their settings.
   */
  record SetSetting(String name, List<String> values, boolean local) implements SessionCommand {}

  /** A null name means ALL. */
  record Reset(@Nullable String name) implements SessionCommand {}

  /** A null name means ALL. */
  record Show(@Nullable String name) implements SessionCommand {}

  enum Discarded {
    ALL,
    PLANS,
    SEQUENCES,
    TEMP
  }

  record Discard(Discarded what) implements SessionCommand {}

  record Listen(String channel) implements SessionCommand {}

  /** With null, every channel. */
  record Unlisten(@Nullable String channel) implements SessionCommand {}

  record Notify(String channel, String payload) implements SessionCommand {}

  /** No names means ALL. */
  record SetConstraints(List<QualifiedName> names, boolean deferred) implements SessionCommand {}

  record Prepare(String name, List<TypeName> parameters, Sourced<Plannable> statement)
      implements SessionCommand {}

  record Execute(String name, List<Sourced<Expression>> arguments) implements SessionCommand {}

  /** A null name means ALL. */
  record Deallocate(@Nullable String name) implements SessionCommand {}

  sealed interface CursorCommand extends Statement {}

  /** {@code scroll} is null if neither SCROLL nor NO SCROLL was stated. */
  record Declare(
      String name, boolean binary, @Nullable Boolean scroll, boolean hold, Sourced<Query> query)
      implements CursorCommand {}

  enum Direction {
    FORWARD,
    BACKWARD,
    ABSOLUTE,
    RELATIVE
  }

  /**
   * FETCH or MOVE. ALL is a count of {@link Long#MAX_VALUE}; FIRST and LAST are ABSOLUTE 1 and -1.
   */
  record Fetch(String name, Direction direction, long count, boolean move)
      implements CursorCommand {}

  /** A null name means ALL. */
  record Close(@Nullable String name) implements CursorCommand {}

  /** COPY FROM STDIN. No columns means all of them. */
  record CopyFrom(QualifiedName table, List<String> columns, List<Option> options)
      implements Statement {}

  /** COPY TO STDOUT, of a table or else of a query. */
  record CopyTo(
      @Nullable QualifiedName table,
      List<String> columns,
      @Nullable Sourced<Query> query,
      List<Option> options)
      implements Statement {}

  record Explain(List<Option> options, Sourced<Statement> statement) implements Statement {}

  /** VACUUM, or ANALYZE alone. */
  record Vacuum(boolean analyzeOnly, List<Option> options, List<TableColumns> tables)
      implements Statement {}

  record TableColumns(QualifiedName table, List<String> columns) {}

  /** ALTER SYSTEM SET or RESET. A null name means ALL, and no values means the default. */
  record AlterSystem(@Nullable String name, List<String> values) implements Statement {}

  /** {@code mode} is in lower case, such as {@code access share}. */
  record LockTable(List<QualifiedName> tables, String mode, boolean nowait) implements Statement {}

  /** {@code text} is all that follows the word CALL. */
  record CallProcedure(QualifiedName name, List<Expression> arguments, String text)
      implements Statement {}

  /** CREATE, ALTER or DROP SUBSCRIPTION. What the action does not take is empty. */
  record SubscriptionChange(
      Action action,
      String name,
      String connection,
      List<String> publications,
      List<Option> options)
      implements Statement {
    public enum Action {
      CREATE,
      ENABLE,
      DISABLE,
      REFRESH,
      CONNECTION,
      GIVE_UP_SLOT,
      DROP,
      DROP_IF_EXISTS
    }
  }

  /** A block of PL/pgSQL. */
  record Do(String body) implements Statement {}
}
