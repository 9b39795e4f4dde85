package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;

/**
 * Repeats pieces that the other engine has committed, and throws the runs away. A flip gives one
 * thread all of a ledger's payments at once, and code that is not compiled yet would fall seconds
 * behind. Its writers are its own, and take over no locks.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** By then the compiler has optimised a piece's path. */
  private static final long ENOUGH_RUNS = 20_000;

  private static final Duration SNAPSHOT_LIFE = Duration.ofMillis(250);

  private final PieceContext context;
  private final LongAdder runs = new LongAdder();

  // Guarded by the monitor.
  private final Map<Long, TableWriter> writers = new HashMap<>();
  private Deadline outdated = Deadline.after(Duration.ZERO);

  WarmUp(PieceContext context) {
    this.context = context;
  }

  void noteRealRun() {
    runs.increment();
  }

  /** Returns whether it wants more. */
  synchronized boolean rehearse(Request request) {
    boolean wanted = runs.sum() < ENOUGH_RUNS;
    if (!wanted || outdated.passed()) {
      writers.clear();
      outdated = Deadline.after(SNAPSHOT_LIFE);
    }
    if (wanted) {
      runs.increment();
      run(request);
    }
    return wanted;
  }

  private void run(Request request) {
    Job job = new Job(request);
    Loan loan = new Loan(context, null);
    try {
      Arrival piece = new Arrival(job, request, context.services(), false, this::writerOf);
      PieceRun run = new BatchRuns(context, loan).next(piece, Counterpart.UNHEARD);
      if (run.hasAnswers()) {
        var _ = run.answers();
        run.tables().forEach(PieceTable::keepUnwrittenLocks);
        run.tables().forEach(PieceTable::sealer);
      }
    } catch (AgainException | SqlException | RpcException failure) {
      LOG.debug("A piece could not be rehearsed", failure);
    } finally {
      loan.end();
      job.finish();
    }
  }

  private TableWriter writerOf(Piece.Table table) {
    TableWriter writer = writers.computeIfAbsent(table.id(), _ -> open(table));
    if (writer.definedAt() != table.target().head().definedAt()) {
      throw AgainException.overtaken();
    }
    return writer;
  }

  private TableWriter open(Piece.Table table) {
    Services services = context.services();
    ReadPoint point =
        Transport.await(
            services.catalog().readPoint(new long[] {table.id()}, Services.catalogDeadline()));
    TableHead head = point.tables().get(table.id());
    if (head == null || head.definedAt() != table.target().head().definedAt()) {
      throw AgainException.overtaken();
    }
    return new TableWriter(
        services, new Request.Target(head, point.position()), requireNonNull(table.definition()));
  }
}
