package turntable.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engine.write.Writer;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.WriteBatch;
import turntable.engineapi.WriteBatch.Answer;
import turntable.engineapi.WriteBatch.Answers;
import turntable.net.EagerThreads;
import turntable.net.Loop;
import turntable.net.Share;
import turntable.net.Transport;

/**
 * Runs the writes of each {@link WriteBatch} one after another on one thread, so that their commits
 * leave in one submit. If a write waits or takes long, the thread stays with it and a new one takes
 * the rest.
 */
final class WriteBatches {
  /** How long a thread may hold up a network thread. */
  private static final long SLICE_NANOS = 1_000_000;

  /** Even a proxy that was frozen needs the answers, as not all can be read back from a table. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Services services;
  private final Jobs jobs;
  private final Writer writer;
  private final Costs costs;
  private final BatchReplies<Answer, Answers> replies = new BatchReplies<>(Answers::new, PATIENCE);

  WriteBatches(Services services, Jobs jobs, Writer writer, Costs costs) {
    this.services = services;
    this.jobs = jobs;
    this.writer = writer;
    this.costs = costs;
  }

  void serve(Transport transport) {
    transport.serve(WriteBatch.RUN, batch -> new Run(batch).start());
    transport.serve(WriteBatch.REST, replies::rest);
  }

  private record Write(Job job, KeyedWrite request, boolean confirmed) {}

  private final class Run {
    private final List<Write> writes = new ArrayList<>();
    private final AtomicInteger taken = new AtomicInteger();
    private final BatchReplies<Answer, Answers>.OfBatch answers;
    private final Executor loop = Loop.currentOrCaller();

    Run(WriteBatch batch) {
      this.answers = replies.open(batch.id(), batch.writes().size());
      // A cancel may follow at once, and must find those whose turn has not come.
      for (int place = 0; place < batch.writes().size(); place++) {
        Request request = batch.requestAt(place);
        writes.add(
            new Write(
                jobs.register(request), (KeyedWrite) request.work(), batch.isConfirmed(place)));
      }
    }

    CompletableFuture<Answers> start() {
      CompletableFuture<Answers> first = answers.next();
      new Worker(this).start();
      return first;
    }

    void write(int place) {
      Write write = writes.get(place);
      EagerThreads.setShare(write.job().terms().share());
      jobs.runHere(
          write.job(),
          job -> {
            job.throwIfCancelled();
            Execution execution = new Execution(services, job, write.request().call());
            return writer.writeUnlessLocked(job, write.request(), execution, write.confirmed());
          },
          reply -> answer(place, reply.withoutTimes()));
    }

    private void answer(int place, Reply reply) {
      if (reply instanceof Reply.Written) {
        costs.countStatement();
      }
      // As a task, behind those that bring the other outcomes of the same submit.
      if (answers.add(new Answer(place, reply))) {
        loop.execute(answers::tell);
      }
    }
  }

  private final class Worker {
    private final Run run;
    private final AtomicBoolean takesMore = new AtomicBoolean(true);

    /** Whether the end of a turn now means that a write waits, or is long. */
    private volatile boolean writing;

    Worker(Run run) {
      this.run = run;
    }

    void start() {
      int next = run.taken.get();
      if (next < run.writes.size()) {
        Share share = run.writes.get(next).job().terms().share();
        EagerThreads.unstarted("writes", this::work, this::afterTurn, false, share).start();
      }
    }

    private void work() {
      long sliceStart = System.nanoTime();
      while (takesMore.get()) {
        int place = run.taken.getAndIncrement();
        if (place >= run.writes.size()) {
          return;
        }
        if (System.nanoTime() - sliceStart > SLICE_NANOS) {
          EagerThreads.giveWayIfDue();
          sliceStart = System.nanoTime();
        }
        writing = true;
        run.write(place);
        writing = false;
      }
    }

    /** The next turn may have begun, so this can leave the rest too soon, which does no harm. */
    private void afterTurn(long nanos) {
      costs.addStatementNanos(nanos);
      if (writing && takesMore.compareAndSet(true, false)) {
        new Worker(run).start();
      }
    }
  }
}
