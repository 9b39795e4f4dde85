package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.rows.RowSource;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/** What came of a query or a write. It must be closed, or made an {@link Answer} that is. */
public sealed interface Outcome extends AutoCloseable {
  /** Reads it to its end, and returns how many rows it gave or changed. */
  long count();

  Answer answer();

  @Override
  void close();

  /**
   * The rows of a query, which may yet have to be made. With {@code recordsAsValues} they are from
   * {@link ZoneChanges#encode}.
   */
  record Rows(List<Field> fields, RowSource rows, boolean recordsAsValues) implements Outcome {
    Rows(List<Field> fields, RowSource rows) {
      this(fields, rows, false);
    }

    @Override
    public long count() {
      return rows.count();
    }

    @Override
    public Answer answer() {
      return new Answer(fields, rows, sent -> "SELECT " + sent, recordsAsValues);
    }

    @Override
    public void close() {
      rows.close();
    }
  }

  /** A write that is staged or committed. {@code fields} is null if it returns no rows. */
  record Changed(Program.Command command, @Nullable List<Field> fields, Result result)
      implements Outcome {
    @Override
    public long count() {
      RowSource.of(result).count();
      return result.count();
    }

    @Override
    public Answer answer() {
      return new Answer(
          fields,
          RowSource.of(result),
          // Of a write that is fetched in parts, PostgreSQL counts only the last.
          sent -> tagBeforeCount(command) + (fields == null ? result.count() : sent));
    }

    @Override
    public void close() {
      result.close();
    }
  }

  static String tagBeforeCount(Program.Command command) {
    return command.name() + (command == Program.Command.INSERT ? " 0 " : " ");
  }

  /** To its client, a SELECT that locks rows or has writes in WITH is a query like any other. */
  static Outcome of(CachedPlan plan, @Nullable List<Field> fields, Result result) {
    return plan.bound().program() instanceof Program.Write<Plan> write
            && !write.enclosed()
            && !write.command().locksOnly()
        ? new Changed(write.command(), fields, result)
        : new Rows(requireNonNull(fields), RowSource.of(result));
  }
}
