package turntable.engine.write.piece;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.write.apply.KeyLog;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Ending;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.kernel.vector.Batch;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;
import turntable.table.Row;
import turntable.table.Snapshot;

/** What a step that writes or locks would do. Its locks are yet to be taken. */
record StepWrite(
    long count,
    List<Batch> returned,
    LockedRows.Effect effect,
    String operation,
    List<KeyReport> keys) {
  /** Says which changes a step makes. */
  interface Proposer {
    Proposer WHOLE_STATEMENT = (run, _, _) -> run.proposals(run.open());

    List<Proposal> propose(WriteRun run, LockedRows rows, RowWrite write);
  }

  static StepWrite of(
      Services services,
      Job job,
      Piece.Step step,
      Execution execution,
      PieceTable table,
      Function<RowKey, @Nullable Row> finder,
      long stamp,
      Proposer proposer) {
    Program.Write<PlannedQuery> program =
        (Program.Write<PlannedQuery>) execution.statement().program();
    if (program.changes().isReadSingly()
        || program.lateTies() != null
        || program.saved().stream().anyMatch(PlannedQuery::draws)) {
      throw AgainException.stepByStep();
    }
    TableWriter writer = table.writer();
    Snapshot committed = writer.head().snapshot();
    Request.Attempt attempt = new Request.Attempt(step.call(), table.target(), 0, 0);
    try (KeyLog log = new KeyLog(step.checks().stream().map(Piece.KeyCheck::watch).toList())) {
      WriteRun run =
          new WriteRun(
              services,
              job,
              new KeyedWrite(attempt, List.of(), Ending.STAGE),
              execution,
              program,
              writer.layout(),
              writer.changes(),
              new Execution.View(committed, committed, false),
              stamp,
              log);
      LockedRows rows = LockedRows.over(run, finder);
      RowWrite write = new RowWrite(run, rows);
      List<Proposal> proposals = List.of();
      try {
        proposals = proposer.propose(run, rows, write);
        if (proposals.size() > Changes.MAX_LISTED_ROWS) {
          throw AgainException.stepByStep();
        }
        List<Batch> returned = run.returned(write.apply(proposals));
        return new StepWrite(
            write.count(), returned, rows.effect(), run.operation(), log.reports());
      } catch (SqlException error) {
        if (program.changes().draws() && proposals.size() != 1) {
          // It may have drawn for rows after the bad one.
          throw AgainException.stepByStep();
        }
        // PostgreSQL might have waited for one of these rows, and then found no error.
        rows.taken().forEach(table::doubtUnlessFree);
        throw error;
      }
    }
  }
}
