package turntable.engine.write;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import turntable.engine.run.AgainException;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.BulkDraft;
import turntable.engine.write.bulk.ChunkedWrite;
import turntable.engine.write.bulk.SingleRows;
import turntable.engine.write.rows.RowMemory;
import turntable.engineapi.EngineProtocol;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DrawLog;

/**
 * Finds which of its sequence values a failed write would not have drawn in PostgreSQL, where no
 * row is made before the last is written. It leaves them ahead in the job's {@link DrawLog}.
 */
final class UnusedDraws {
  private UnusedDraws() {}

  /** {@code badRow} is the number of rows before the first that fails, if that is known. */
  static void find(WriteRun run, SqlException error, OptionalLong badRow) {
    DrawLog draws = run.job().draws();
    if (!isOfOneRow(error)
        || !draws.isWorthRetracing()
        || run.program().changes().isReadSingly()
        || run.program().subqueryLock() != null) {
      return;
    }
    OptionalLong row = run.isSupplied() ? EngineProtocol.Supply.blamed(error) : badRow;
    Map<Long, Long> perRow = row.isEmpty() ? null : run.program().changes().drawsPerRow();
    if (perRow != null) {
      long rows =
          run.isSupplied() && error.state() == SqlState.UNIQUE_VIOLATION
              ? BulkDraft.endOfCopyBuffer(row.getAsLong())
              : row.getAsLong() + 1;
      Map<Long, Long> kept = new HashMap<>(draws.mark());
      perRow.forEach((sequenceId, count) -> kept.put(sequenceId, count * rows));
      draws.goTo(kept);
    } else if (!run.isSupplied()) {
      Map<Long, Long> all = draws.mark();
      draws.goTo(Map.of());
      if (!failsAgain(run, error)) {
        draws.goTo(all);
      }
    }
  }

  static boolean isOfOneRow(SqlException error) {
    return error.code().matches("(2[123]|44)...");
  }

  /**
   * Takes the rows one by one, at the write's snapshot. It locks nothing, and keeps nothing.
   * Another error may come before the row whose values the client is shown, so it does not count.
   */
  private static boolean failsAgain(WriteRun run, SqlException first) {
    try (RowMemory memory = new RowMemory();
        BatchStream changes = run.execution().retrace(run.program().changes())) {
      LockedRows rows = new LockedRows(run, null);
      RowWrite write = new RowWrite(run, rows);
      SingleRows each = new SingleRows(run, changes, memory);
      List<Batch> returned = each.applyTo(write, _ -> true, ChunkedWrite.suits(run.program()));
      if (!each.hasEnded()) {
        var _ = new ChunkedWrite(run, null, memory).goOn(rows, write, returned, each);
      }
      return false;
    } catch (SqlException error) {
      return error.saysTheSameAs(first);
    } catch (AgainException _) {
      return false;
    }
  }
}
