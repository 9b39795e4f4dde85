package turntable.engine.batch;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.StatementText;
import turntable.engineapi.Terms;
import turntable.engineapi.Values;
import turntable.engineapi.witness.Answer;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;

/**
 * Has the Spark cluster run one query. It takes in the whole answer before it passes any on, so
 * that it can start over, and so that a slow client holds nothing of the cluster's.
 */
public final class BatchCall {
  /**
   * For a batch node that was lost under a job that may run nowhere else. With the last call, it is
   * under ten seconds.
   */
  private static final Duration WAIT_FOR_RESTART = Duration.ofSeconds(8);

  private static final Duration LAST_CALL_WAIT = Duration.ofSeconds(1);

  private static final Duration WAIT_FOR_ANY = Duration.ofSeconds(5);
  private static final Duration CALL_WAIT = Duration.ofSeconds(3);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final long CANCEL_CHECK_NANOS = Duration.ofMillis(10).toNanos();

  /** What the cluster made of a query. */
  public sealed interface Outcome {}

  public record Computed(BatchStream rows) implements Outcome {}

  /** A run of files from each task that had rows. */
  public record Written(List<byte[]> runs) implements Outcome {}

  /** A few of a write's rows, at which the executors stopped. They may break a constraint. */
  public record Doubted(List<Batch> rows) implements Outcome {}

  private final Execution execution;
  private final PlannedQuery query;
  private final Services services;
  private final Job job;
  private Deadline patience = Deadline.after(WAIT_FOR_ANY);

  /** The end of the patience with the batch node's last silence. */
  private Deadline awaitedUntil = Deadline.after(Duration.ZERO);

  /** The batch node that first took the job. */
  private @Nullable Member begunOn;

  public BatchCall(Execution execution, PlannedQuery query) {
    this.execution = execution;
    this.query = query;
    services = execution.services();
    job = execution.job();
  }

  static @Nullable Member node(Services services) {
    List<Member> nodes = services.catalog().fleet().withRole(Member.Role.BATCH);
    return nodes.isEmpty() ? null : nodes.getLast();
  }

  /** Has the proxy send the request again if it relies on this node's caches. */
  static Rewritten text(Execution execution) {
    if (execution.call().isEarly()) {
      throw AgainException.overtaken();
    }
    if (execution.call().text() instanceof StatementText.Spark(Rewritten text)
        && execution.call().tables().stream().allMatch(table -> table.cachedPart() == 0)) {
      return text;
    }
    throw new AgainException(Reply.Why.NOT_CACHED);
  }

  public BatchStream rows() {
    return ((Computed) run(0)).rows();
  }

  /** With a stamp other than 0, the executors may write the rows to files. */
  public Outcome run(long stamp) {
    if (services.batchAnswers() == null) {
      return instead(refused("this cluster has no batch node"));
    }
    String refusal = BatchLimits.refusal(text(execution));
    if (refusal != null) {
      return instead(refused(refusal));
    }
    job.noteUntimedWork();
    while (true) {
      try (Attempt attempt = new Attempt()) {
        switch (attempt.run(stamp)) {
          case BatchProtocol.Failed(Reply.Failed failed) -> {
            SqlException error = failed.toException();
            if (error.state() == SqlState.UNCHECKED_FOR_BATCH) {
              throw error;
            }
            return Answer.isFault(error) ? instead(error) : attempt.endingIn(error);
          }
          case BatchProtocol.Refused(String why) -> {
            return instead(refused(why));
          }
          // A batch node that has just come back has no executor yet.
          case BatchProtocol.Unavailable _
              when insists() && (!awaitedUntil.passed() || isBeingRecovered()) -> {}
          case BatchProtocol.Unavailable(String why) -> {
            return instead(
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "the Spark cluster is unavailable: " + why));
          }
          case BatchProtocol.Unknown _ -> {}
          default -> {
            return attempt.outcome();
          }
        }
      }
    }
  }

  private static SqlException refused(String why) {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "this statement cannot run on the Spark cluster: " + why)
        .with('H', "Set turntable.batch to auto or off.");
  }

  /** This node does the work, unless the session insists on the cluster. */
  private Outcome instead(SqlException error) {
    if (insists()) {
      throw error;
    }
    return new Computed(execution.open(query));
  }

  private boolean insists() {
    return job.terms().batchRows() == Terms.ALWAYS_BATCH;
  }

  /**
   * Whether this is a write whose batch node was lost, and the successor is heard to be starting.
   * Only large writes come here, and a refusal would cost their transactions all that work. A read
   * may be short, so it is refused in time.
   */
  private boolean isBeingRecovered() {
    return execution.statement().program() instanceof Program.Write
        && begunOn != null
        && !begunOn.equals(node(services))
        && services.batchStart().isRecovering();
  }

  /** One job, and what has come of it so far. */
  private final class Attempt implements AutoCloseable {
    private final long id = services.ids().next();
    private final Run scratch =
        new Run(
            new Run.Inputs(
                execution::rowsIn,
                List.of(),
                execution.surroundings(false),
                requireNonNull(services.batchAnswers())),
            0);
    private final Spool spool = new Spool(scratch);
    private final List<byte[]> runs = new ArrayList<>();
    private boolean hasRows;
    private boolean doubtful;
    private boolean handedOn;

    /** Returns the last step. */
    BatchProtocol.Step run(long stamp) {
      BatchProtocol.Step silent = new BatchProtocol.Unavailable("the batch node does not answer");
      if (ask(
              BatchProtocol.START,
              new BatchProtocol.Start(
                  id,
                  execution.call(),
                  job.terms(),
                  stamp,
                  execution.exportSaved(),
                  execution.statement().program() instanceof Program.Write<PlannedQuery> write
                      && execution.replaces(write.target()),
                  execution.surroundings(false).fixedDraw()))
          == null) {
        return silent;
      }
      for (long taken = 0; ; ) {
        BatchProtocol.Step step = ask(BatchProtocol.NEXT, new BatchProtocol.Next(id, taken));
        if (step == null) {
          return silent;
        }
        if (!(step instanceof BatchProtocol.Working)) {
          taken++;
          if (!takeIn(step)) {
            return step;
          }
        }
      }
    }

    /** Returns whether more steps follow. */
    private boolean takeIn(BatchProtocol.Step step) {
      switch (step) {
        case BatchProtocol.Piece(byte[] run) -> runs.add(run);
        case BatchProtocol.Saved(var slots) -> execution.restoreSaved(slots);
        case BatchProtocol.Doubtful _ -> doubtful = true;
        case BatchProtocol.Rows(byte[] rows, boolean more) -> {
          for (ByteBuffer in = ByteBuffer.wrap(rows); in.hasRemaining(); ) {
            hasRows = true;
            spool.add(Rows.of(Batches.of(query.types(), Values.decodeRows(in, Batches.ROWS))));
          }
          return more;
        }
        default -> {
          return false;
        }
      }
      return true;
    }

    Outcome outcome() {
      if (!runs.isEmpty()) {
        return new Written(runs);
      }
      handedOn = true;
      BatchStream rows = new SpooledAnswer(List.of(spool), scratch);
      return doubtful ? new Doubted(Batches.drain(rows)) : new Computed(rows);
    }

    Outcome endingIn(SqlException error) {
      if (!hasRows || execution.statement().program() instanceof Program.Write) {
        throw error;
      }
      handedOn = true;
      return new Computed(new FailingAnswer(new SpooledAnswer(List.of(spool), scratch), error));
    }

    @Override
    public void close() {
      Member node = node(services);
      if (node != null) {
        services.transport().send(node.address(), BatchProtocol.END, id);
      }
      if (!handedOn) {
        scratch.close();
      }
    }
  }

  /** Asks until a batch node answers. Null once none has for too long. */
  private <Q, R> @Nullable R ask(Method<Q, R> method, Q request) {
    job.setIdle(true);
    try {
      Duration callWait = CALL_WAIT;
      do {
        Member node = node(services);
        CompletableFuture<R> reply =
            node == null
                ? null
                : services
                    .transport()
                    .call(node.address(), method, request, Deadline.after(callWait));
        if (reply != null && succeeds(reply)) {
          if (begunOn == null) {
            begunOn = node;
          }
          patience = Deadline.after(insists() ? WAIT_FOR_RESTART : WAIT_FOR_ANY);
          return reply.join();
        }
        succeeds(
            new CompletableFuture<>().orTimeout(RETRY_PAUSE.toMillis(), TimeUnit.MILLISECONDS));
        awaitedUntil = patience;
        callWait = patience.remainingNanos() < CALL_WAIT.toNanos() ? LAST_CALL_WAIT : CALL_WAIT;
      } while (!patience.passed()
          || (insists() && (services.batchStart().isUnderWay() || isBeingRecovered())));
      return null;
    } finally {
      job.setIdle(false);
    }
  }

  private boolean succeeds(CompletableFuture<?> future) {
    do {
      job.checkCancelled();
    } while (!Futures.awaitFor(future, CANCEL_CHECK_NANOS));
    return !future.isCompletedExceptionally();
  }
}
