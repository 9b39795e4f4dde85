package turntable.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import turntable.engine.run.BatchedRead;
import turntable.engine.run.Services;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.engineapi.ReadBatch.Answers;
import turntable.kernel.Resources;
import turntable.net.EagerThreads;
import turntable.net.Share;
import turntable.net.Transport;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

/**
 * Runs the reads of each {@link ReadBatch} one after another, on one thread. If a read waits or
 * takes long, the thread stays with it and a new one takes the rest. Answers that are ready then
 * leave without it.
 */
final class ReadBatches {
  /** How long a thread keeps its processor, and so how long it may hold up a network thread. */
  private static final long SLICE_NANOS = 400_000;

  /** For how long one read may keep the later ones of a heavy batch waiting. */
  private static final long HEAVY_TURN_NANOS = 3_000_000;

  /** Processor time. A longer read gains little here, and needs helpers and a way to cancel it. */
  private static final long MOST_WORK_NANOS = 25_000_000;

  /** By then its proxy has given the read up. */
  private static final Duration LONGEST = Duration.ofSeconds(3);

  private final Services services;
  private final Costs costs;

  private final BatchReplies<Answer, Answers> replies = new BatchReplies<>(Answers::new, LONGEST);

  ReadBatches(Services services, Costs costs) {
    this.services = services;
    this.costs = costs;
  }

  /** An engine that computes on threads of its own declines them all. */
  void serve(Transport transport, boolean declines) {
    transport.serve(ReadBatch.RUN, batch -> declines ? decline(batch) : new Run(batch).start());
    transport.serve(ReadBatch.REST, replies::rest);
  }

  private static CompletableFuture<Answers> decline(ReadBatch batch) {
    return completedFuture(
        new Answers(
            IntStream.range(0, batch.reads().size())
                .mapToObj(place -> Answer.declined(place, ReadBatch.Outcome.TOO_LARGE))
                .toList()));
  }

  private final class Run {
    private final ReadBatch batch;
    private final AtomicInteger taken = new AtomicInteger();
    private volatile boolean isSplit;

    private final BatchReplies<Answer, Answers>.OfBatch answers;

    Run(ReadBatch batch) {
      this.batch = batch;
      this.answers = replies.open(batch.id(), batch.reads().size());
    }

    CompletableFuture<Answers> start() {
      CompletableFuture<Answers> first = answers.next();
      new Worker(this).start();
      return first;
    }

    Share shareAt(int place) {
      return batch.manners().get(batch.reads().get(place).manner()).share();
    }
  }

  private final class Worker {
    private final Run run;
    private final AtomicBoolean takesMore = new AtomicBoolean(true);
    private final AtomicLong cpuNanos = new AtomicLong();
    private final WorkMemory memory =
        new WorkMemory(
            MemoryAccount.ofHeap(),
            () -> {},
            _ -> {
              throw new BatchedRead.TooLargeException();
            });
    private LongSupplier worked = () -> 0;

    /** Whether the end of a turn now means that a read waits for something. */
    private volatile boolean reading;

    private long sliceStart;
    private long readStart;
    private long workedBefore;
    private long cpuBefore;

    Worker(Run run) {
      this.run = run;
    }

    void start() {
      int next = run.taken.get();
      if (next < run.batch.reads().size()) {
        EagerThreads.unstarted("reads", this::work, this::afterTurn, true, run.shareAt(next))
            .start();
      }
    }

    private void work() {
      if (run.batch.heavy()) {
        EagerThreads.giveWay();
      }
      worked = EagerThreads.workWatch();
      memory.pauseBy(this::pause);
      sliceStart = System.nanoTime();
      boolean _ = Resources.withoutHelpers(() -> memory.computing(this::readInTurn));
      run.answers.tell();
    }

    private boolean readInTurn() {
      Runnable pause = this::pause;
      LongSupplier ofRead = () -> worked.getAsLong() - workedBefore;
      while (takesMore.get()) {
        int place = run.taken.getAndIncrement();
        if (place >= run.batch.reads().size()) {
          break;
        }
        EagerThreads.setShare(run.shareAt(place));
        memory.setShare(run.shareAt(place));
        readStart = System.nanoTime();
        workedBefore = worked.getAsLong();
        cpuBefore = cpuNanos.get();
        if (readStart - sliceStart > SLICE_NANOS) {
          endSlice();
        }
        reading = true;
        Answer answer = new BatchedRead(services, run.batch, place, pause).run(ofRead);
        reading = false;
        memory.finish();
        if (answer.outcome() == ReadBatch.Outcome.ANSWERED) {
          costs.countRead(run.batch.position() == 0);
        }
        run.answers.add(answer);
      }
      return true;
    }

    private void pause() {
      long now = System.nanoTime();
      if (now - sliceStart <= SLICE_NANOS) {
        return;
      }
      long took = now - readStart;
      if (took > (run.batch.heavy() ? HEAVY_TURN_NANOS : SLICE_NANOS)) {
        leaveTheRest();
      }
      reading = false;
      if (took > MOST_WORK_NANOS) {
        // Processor time is counted as a turn ends.
        EagerThreads.giveWay();
        if (cpuNanos.get() - cpuBefore > MOST_WORK_NANOS || took > LONGEST.toNanos()) {
          throw new BatchedRead.TooLargeException();
        }
      }
      endSlice();
      reading = true;
    }

    private void endSlice() {
      EagerThreads.giveWayIfDue();
      sliceStart = System.nanoTime();
    }

    /** The next turn may have begun, so this can leave the rest too soon, which does no harm. */
    private void afterTurn(long nanos) {
      cpuNanos.addAndGet(nanos);
      costs.addStatementNanos(nanos);
      if (reading) {
        leaveTheRest();
      }
      if (!run.batch.heavy() || run.isSplit) {
        run.answers.tell();
      }
    }

    private void leaveTheRest() {
      if (takesMore.compareAndSet(true, false)) {
        run.isSplit = true;
        run.answers.tell();
        new Worker(run).start();
      }
    }
  }
}
