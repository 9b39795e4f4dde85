package turntable.spark.cluster;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.BatchProtocol.Step;
import turntable.engineapi.PlanHash;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StatementText;
import turntable.engineapi.Values;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Address;
import turntable.net.RpcException;
import turntable.spark.engine.Tasks;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;

/**
 * One statement on the batch node. Its thread makes steps, and the engine node takes them in turn.
 */
final class BatchJob {
  private static final Logger LOG = LoggerFactory.getLogger(BatchJob.class);
  private static final long WAIT_MILLIS = 500;

  /** Its engine node asks twice a second, so after this long that node has gone. */
  private static final int MAX_SILENT_SECONDS = 20;

  private final ClusterEngine cluster;
  private final BatchProtocol.Start start;
  private final Job job;
  private final String name;
  private final Events.Tally tally;
  private final long began = System.nanoTime();
  private final AtomicInteger silentSeconds = new AtomicInteger();
  private final BlockingQueue<Step> steps = new ArrayBlockingQueue<>(2);

  // Guarded by this.
  private long given;
  private Step last = new BatchProtocol.Working();

  private BatchJob(ClusterEngine cluster, BatchProtocol.Start start) {
    this.cluster = cluster;
    this.start = start;
    Request.Read work = new Request.Read(start.call(), Request.Purpose.CLIENT);
    job = new Job(new Request(start.id(), start.id(), new Address("none", 1), work, start.terms()));
    name = Long.toString(start.id());
    tally = cluster.events().follow(name);
  }

  static BatchJob start(
      ClusterEngine cluster,
      Services services,
      BatchProtocol.Start start,
      Function<PlanHash, BatchProtocol.@Nullable Verdict> verdicts) {
    BatchJob started = new BatchJob(cluster, start);
    Thread.ofPlatform()
        .daemon()
        .name("batch-job-" + start.id())
        .start(() -> started.finishWith(() -> started.run(services, verdicts)));
    return started;
  }

  private void finishWith(Supplier<Step> work) {
    Step end;
    try {
      end = job.memory().computing(() -> ClusterEngine.forJob(name, work));
    } catch (SqlException error) {
      end =
          switch (error.state()) {
            case BEYOND_ENGINE -> new BatchProtocol.Refused(error.getMessage());
            case DISK_FULL -> new BatchProtocol.Unavailable(error.getMessage());
            default -> new BatchProtocol.Failed(Reply.Failed.of(error));
          };
    } catch (ClusterEngine.UnavailableException | RpcException e) {
      end = new BatchProtocol.Unavailable(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error bug) {
      LOG.error("a job failed", bug);
      end = new BatchProtocol.Refused("the batch node failed: " + bug);
    } finally {
      job.finish();
    }
    try {
      give(end);
    } catch (SqlException _) {
      // It was ended, so nobody is asking.
    }
  }

  private Step run(
      Services services, Function<PlanHash, BatchProtocol.@Nullable Verdict> verdicts) {
    Rewritten text = ((StatementText.Spark) requireNonNull(start.call().text())).rewritten();
    Execution execution = new Execution(services, job, start.call());
    cluster.awaitExecutors(job::throwIfCancelled);
    BatchProtocol.Verdict verdict = verdicts.apply(PlanHash.of(text));
    if (verdict == null) {
      throw new SqlException(
          SqlState.UNCHECKED_FOR_BATCH, "the statement has not been checked on the Spark cluster");
    }
    if (verdict.limit() != null) {
      return new BatchProtocol.Refused(verdict.limit());
    }
    if (start.fixedDraw() != null) {
      execution.fixDraws(start.fixedDraw());
    }
    if (start.replaces()) {
      execution.loadTablesExcept(((Program.Write<String>) text.program()).target());
    } else {
      execution.loadTables();
    }
    execution.restoreSaved(start.saved());
    if (start.stamp() == 0 || !writeFiles(execution, text)) {
      try (BatchStream rows =
          open(execution, () -> new ClusterTasks(cluster.door(), cluster.cores(), List.of()))) {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
          List<@Nullable Object[]> some = Batches.rows(Batches.stream(List.of(batch)));
          give(new BatchProtocol.Rows(Values.encodeRows(some.iterator(), Integer.MAX_VALUE), true));
        }
      }
    }
    give(new BatchProtocol.Saved(execution.exportSaved()));
    return new BatchProtocol.Rows(new byte[0], false);
  }

  /** False if the executors cannot write this table's files. */
  private boolean writeFiles(Execution execution, Rewritten text) {
    WritingTasks tasks = WritingTasks.of(cluster, execution, text, start.stamp());
    if (tasks == null) {
      return false;
    }
    open(execution, () -> tasks).close();
    tasks.steps().forEach(this::give);
    return true;
  }

  private BatchStream open(Execution execution, Supplier<Tasks> tasks) {
    ClusterEngine.Query query =
        (ClusterEngine.Query) execution.statement().program().queries().getFirst();
    return query.open(
        execution::rowsIn,
        Values.decode(start.call().parameters()),
        execution.surroundings(false),
        tasks);
  }

  private void give(Step step) {
    try {
      do {
        job.throwIfCancelled();
      } while (!steps.offer(step, WAIT_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException _) {
      throw Futures.interrupted();
    }
  }

  synchronized Step next(long taken) {
    silentSeconds.set(0);
    if (taken < given) {
      return last;
    }
    try {
      Step step = steps.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS);
      if (step == null) {
        return new BatchProtocol.Working();
      }
      given++;
      last = step;
      return step;
    } catch (InterruptedException _) {
      throw Futures.interrupted();
    }
  }

  /** Whether its engine node has gone. It counts, so that a pause of this node ends no job. */
  boolean countSilentSecond() {
    return silentSeconds.incrementAndGet() > MAX_SILENT_SECONDS;
  }

  BatchProtocol.Progress progress() {
    return new BatchProtocol.Progress(
        start.terms().session(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began),
        tally.tasks().get(),
        tally.done().get(),
        tally.failed().get(),
        cluster.executors());
  }

  void end() {
    job.cancel();
    cluster.events().forget(name);
  }
}
