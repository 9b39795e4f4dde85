package turntable.engine;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.SequenceProtocol;
import turntable.net.EagerThreads;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.table.Failures;

/**
 * The requests under way on this node. Each runs on a virtual thread, its own or its batch's, and
 * each failure becomes a reply.
 */
final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);

  private static final Duration LASTING = Duration.ofMillis(500);

  private final Map<Long, Job> running = new ConcurrentHashMap<>();

  CompletableFuture<Reply> start(
      Request request, @Nullable LongConsumer timer, Function<Job, CompletableFuture<Reply>> work) {
    Job job = register(request);
    Function<Job, CompletableFuture<Reply>> counted =
        _ -> job.memory().computing(() -> work.apply(job));
    if (!request.terms().traced()) {
      return run(job, timer, counted);
    }
    long start = System.nanoTime();
    request.terms().log("took " + request.summary() + " from " + request.caller());
    return run(job, timer, counted)
        .thenApply(reply -> {
          request.terms().log("request " + request.id() + ": " + reply.summary(), start);
          return reply;
        });
  }

  /** Runs a job that is registered on the calling thread, until its work leaves to a future. */
  void runHere(Job job, Function<Job, CompletableFuture<Reply>> work, Consumer<Reply> answer) {
    answer(job, _ -> job.memory().computing(() -> work.apply(job)), answer);
  }

  /** From now on it can be probed and cancelled. */
  Job register(Request request) {
    Job job = new Job(request);
    job.memory().pauseBy(job::checkCancelled);
    if (request.work() instanceof Request.Write write) {
      job.queueing().setStatementTime(write.call().statementTime());
    }
    running.put(job.id(), job);
    return job;
  }

  CompletableFuture<Reply> fetch(long id) {
    Job job = running.get(id);
    return job == null
        ? CompletableFuture.completedFuture(new Reply.Again(Reply.Why.UNAVAILABLE))
        : run(job, null, _ -> CompletableFuture.completedFuture(job.fetch()));
  }

  private CompletableFuture<Reply> run(
      Job job, @Nullable LongConsumer timer, Function<Job, CompletableFuture<Reply>> work) {
    CompletableFuture<Reply> answered = new CompletableFuture<>();
    EagerThreads.unstarted(
            "request",
            () -> answer(job, work, answered::complete),
            timer,
            job.onlyReads(),
            job.terms().share())
        .start();
    return answered;
  }

  private void answer(
      Job job, Function<Job, CompletableFuture<Reply>> work, Consumer<Reply> answer) {
    var _ =
        attempt(job, work)
            .exceptionally(Jobs::explain)
            .thenAccept(reply -> {
              if (reply instanceof Reply.Again || reply instanceof Reply.Failed) {
                job.cancel();
              }
              if (reply instanceof Reply.Again) {
                job.queueing().noteSentBack();
              }
              if (!job.hasMoreRows()) {
                running.remove(job.id());
                job.finish();
              }
              answer.accept(job.withTimes(job.withRecomputations(job.withDraws(reply))));
            });
  }

  private static CompletableFuture<Reply> attempt(
      Job job, Function<Job, CompletableFuture<Reply>> work) {
    try {
      job.runsOnThisThread();
      return work.apply(job);
    } catch (RuntimeException | Error failure) {
      return CompletableFuture.completedFuture(explain(failure));
    }
  }

  private static Reply explain(Throwable failure) {
    return switch (failure) {
      case SqlException error -> Reply.Failed.of(error);
      case Effort.Stopped stopped -> explain(stopped.reason());
      case AgainException again -> new Reply.Again(again.why());
      case BlobException e when e.reason() == BlobException.Reason.DENIED ->
          explain(Failures.forClient(e));
      case RpcException _, BlobException _ -> {
        LOG.debug("A request could not reach the catalog or storage", failure);
        yield new Reply.Again(Reply.Why.UNAVAILABLE);
      }
      case CompletionException wrapped when wrapped.getCause() != null ->
          explain(wrapped.getCause());
      case StackOverflowError _ ->
          new Reply.Failed(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", Map.of());
      case OutOfMemoryError _ ->
          new Reply.Failed(SqlState.OUT_OF_MEMORY, "out of memory", Map.of());
      default -> {
        LOG.error("A request failed", failure);
        yield new Reply.Failed(
            SqlState.INTERNAL_ERROR, "internal error in the engine: " + failure, Map.of());
      }
    };
  }

  EngineProtocol.Progress progress(EngineProtocol.Probe probe) {
    Job job = running.get(probe.request());
    return job == null ? EngineProtocol.Progress.UNKNOWN : job.progress(probe);
  }

  SequenceProtocol.Drawing drawing(SequenceProtocol.OfSequence question) {
    Job job = running.get(question.id());
    return job == null
        ? SequenceProtocol.Drawing.UNKNOWN
        : job.sequences().drawing(question.sequenceId());
  }

  void cancel(long id) {
    Job job = running.get(id);
    if (job != null) {
      stop(job, Job::cancel);
    }
  }

  /**
   * A job that is at work leaves when it notices. One that waits to be fetched has no thread to do
   * so.
   */
  private void stop(Job job, Consumer<Job> how) {
    boolean waitsForFetch = job.hasMoreRows();
    how.accept(job);
    if (waitsForFetch) {
      running.remove(job.id());
    }
  }

  void abandonAllOf(Set<Long> owners) {
    running.values().stream()
        .filter(job -> owners.contains(job.owner()))
        .forEach(job -> stop(job, Job::abandon));
  }

  void abandonAll() {
    running.values().forEach(job -> stop(job, Job::abandon));
  }

  Set<Long> ids() {
    return Set.copyOf(running.keySet());
  }

  CompletableFuture<Long> countLasting() {
    List<Long> ids = List.copyOf(running.keySet());
    return CompletableFuture.supplyAsync(
        () -> ids.stream().filter(running::containsKey).count(),
        CompletableFuture.delayedExecutor(
            ids.isEmpty() ? 0 : LASTING.toMillis(), TimeUnit.MILLISECONDS));
  }

  void forEachOlderThan(Duration age, Consumer<Job> visitor) {
    running.values().stream().filter(job -> job.olderThan(age)).forEach(visitor);
  }
}
