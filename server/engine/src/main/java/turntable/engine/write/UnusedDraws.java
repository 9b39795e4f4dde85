package turntable.engine.write;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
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
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;

/**
 * Finds which of its sequence values a failed write would not have drawn in PostgreSQL, where no
 * row is made before the last is written. It leaves them ahead in the job's {@link DrawLog}.
 */
final class UnusedDraws {
  /** Second runs, if each has other values by chance. */
  private static final int MAX_TRIES = 8;

  private UnusedDraws() {}

  /**
   * Returns the error to report.
   *
   * @param badRow the number of rows before the first that fails, if that is known
   */
  static SqlException find(WriteRun run, SqlException error, OptionalLong badRow) {
    DrawLog draws = run.job().draws();
    if (!isOfOneRow(error)
        || !draws.isWorthRetracing()
        || run.program().changes().isReadSingly()
        || run.program().subqueryLock() != null) {
      return error;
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
      SqlException again = failAgain(run, error);
      if (again != null) {
        return again;
      }
      draws.goTo(all);
    }
    return error;
  }

  static boolean isOfOneRow(SqlException error) {
    return error.code().matches("(2[123]|44)...");
  }

  /**
   * The error at which a second run has left the log, or null. Another error may come before the
   * row whose values the first one shows, so it does not count. But Spark keeps no {@link
   * ChanceLog}. A run on other random values then stands in for the first, with its own detail.
   */
  private static @Nullable SqlException failAgain(WriteRun run, SqlException first) {
    List<ChanceLog.Entry> known = run.job().chances().entries();
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      run.job().draws().goTo(Map.of());
      ChanceLog chances = ChanceLog.repeating(known);
      SqlException error = null;
      try {
        runSingly(run, chances);
      } catch (SqlException own) {
        error = own;
      } catch (AgainException _) {
        return null;
      }
      if (error != null && error.saysTheSameAs(first)) {
        return first;
      }
      if (!known.isEmpty() || chances.entries().isEmpty()) {
        return null;
      }
      if (error != null) {
        return Objects.equals(error.getMessage(), first.getMessage()) ? error : null;
      }
    }
    return null;
  }

  /** Takes the rows one by one, at the write's snapshot. It locks nothing, and keeps nothing. */
  static void runSingly(WriteRun run, ChanceLog chances) {
    try (RowMemory memory = new RowMemory();
        BatchStream changes = run.execution().retrace(run.program().changes(), chances)) {
      LockedRows rows = new LockedRows(run, null);
      RowWrite write = new RowWrite(run, rows);
      SingleRows each = new SingleRows(run, changes, memory);
      List<Batch> returned = each.applyTo(write, _ -> true, ChunkedWrite.suits(run.program()));
      if (!each.hasEnded()) {
        var _ = new ChunkedWrite(run, null, memory).goOn(rows, write, returned, each);
      }
    }
  }
}
