package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.protocol.Reply;
import turntable.net.Deadline;
import turntable.net.Trace;

/**
 * Sends requests in order, a few batches at a time; whatever arrives meanwhile shares the next
 * batch. When a batch fails, it and all later ones are sent again, in order. Its lock guards the
 * queues. Nothing is encoded under it, no future completes under it, and a caller never waits for
 * it.
 */
final class Batcher<I, O> {
  /** Several seconds of a busy node's requests. */
  private static final int MAX_WAITING = 200_000;

  private static final long MAX_BATCH_WEIGHT = 256 << 10;

  interface Exchange<I, O> {
    /**
     * Gives Unavailable if the batch should be sent again. After the {@code last}, no other can
     * leave until one is answered.
     */
    CompletableFuture<Reply> send(List<I> batch, boolean last);

    /** Called before it sends a batch that has no other in flight ahead of it. */
    default void startOver() {}

    O result(Reply reply, int index);

    /** Roughly the request's bytes. */
    long weight(I request);

    /** For how long after it left a batch that is still unanswered holds the next one back. */
    default long gapNanos() {
      return 0;
    }
  }

  private record Waiter<I, O>(
      I request,
      Deadline deadline,
      CompletableFuture<O> result,
      @Nullable Trace trace,
      long since) {}

  private static final class Batch<I, O> {
    final List<Waiter<I, O>> waiters = new ArrayList<>();

    boolean first;
    boolean last;

    /** Null unless one of its requests is traced. */
    @Nullable Trace trace;
  }

  private final LeaderLink link;
  private final int maxInFlight;

  private final Exchange<I, O> exchange;

  /** Callers may hold a table's own lock, so they leave their requests here without taking ours. */
  private final Queue<Waiter<I, O>> arrived = new ConcurrentLinkedQueue<>();

  /**
   * Above zero while one thread sends, which then also does the work of those who have asked since.
   */
  private final AtomicInteger sendsAskedFor = new AtomicInteger();

  private volatile boolean full;
  private final Deque<Waiter<I, O>> waiting = new ArrayDeque<>();
  private final List<Batch<I, O>> inFlight = new ArrayList<>();
  private boolean paused;
  private final Pace pace = new Pace();
  private boolean awaitingSlot;
  private long lastSent;

  Batcher(LeaderLink link, int maxInFlight, Exchange<I, O> exchange) {

    this.link = link;
    this.maxInFlight = maxInFlight;
    this.exchange = exchange;
  }

  CompletableFuture<O> add(I request, Deadline deadline) {
    return add(request, deadline, Runnable::run);
  }

  /** {@code sender} may hold the batch back, for requests that are about to follow. */
  CompletableFuture<O> add(I request, Deadline deadline, Executor sender) {
    Trace trace = Trace.current();
    Waiter<I, O> waiter =
        new Waiter<>(
            request, deadline, new CompletableFuture<>(), trace, trace == null ? 0 : trace.nanos());
    if (full || link.isClosed()) {
      return CompletableFuture.failedFuture(link.unanswered());
    }
    arrived.add(waiter);
    if (link.isClosed()) {
      expire();
    }
    sender.execute(this::sendWhatFits);
    return waiter.result();
  }

  private void sendWhatFits() {
    if (sendsAskedFor.getAndIncrement() > 0) {
      return;
    }
    try {
      for (int asked = 1; asked > 0; asked = sendsAskedFor.addAndGet(-asked)) {
        for (Batch<I, O> batch = nextBatch(); batch != null; batch = nextBatch()) {
          Batch<I, O> sent = batch;
          var _ = send(sent).whenComplete((reply, failure) -> answered(sent, reply, failure));
        }
      }
    } catch (RuntimeException | Error e) {
      // As when the heap is full. The next caller must be able to send.
      sendsAskedFor.set(0);
      throw e;
    }
  }

  private synchronized @Nullable Batch<I, O> nextBatch() {
    takeArrivals();
    if (paused
        || waiting.isEmpty()
        || inFlight.size() >= maxInFlight
        || isTooSoon()
        || !takeSlot()) {
      return null;
    }
    lastSent = link.scheduler().nanoTime();
    Batch<I, O> batch = new Batch<>();
    batch.first = inFlight.isEmpty();
    inFlight.add(batch);
    batch.last = inFlight.size() == maxInFlight;
    for (long weight = 0; weight < MAX_BATCH_WEIGHT && !waiting.isEmpty(); ) {
      Waiter<I, O> waiter = waiting.remove();
      batch.waiters.add(waiter);
      weight += exchange.weight(waiter.request());
      if (batch.trace == null && waiter.trace() != null) {
        batch.trace = new Trace();
      }
    }
    return batch;
  }

  private synchronized void takeArrivals() {
    for (Waiter<I, O> waiter = arrived.poll(); waiter != null; waiter = arrived.poll()) {
      waiting.add(waiter);
    }
    full = waiting.size() >= MAX_WAITING;
  }

  private synchronized boolean isTooSoon() {
    return !inFlight.isEmpty() && link.scheduler().nanoTime() - lastSent < exchange.gapNanos();
  }

  private synchronized boolean takeSlot() {
    long wait = pace.take(link.scheduler().nanoTime(), link.slotNanos());
    if (wait > 0 && !awaitingSlot) {
      awaitingSlot = true;
      link.scheduler().schedule(this::slotBegan, Duration.ofNanos(wait));
    }
    return wait == 0;
  }

  private void slotBegan() {
    synchronized (this) {
      awaitingSlot = false;
      pace.waited(link.scheduler().nanoTime());
    }
    sendWhatFits();
  }

  private CompletableFuture<Reply> send(Batch<I, O> batch) {
    try {
      if (batch.first) {
        exchange.startOver();
      }
      List<I> requests = new ArrayList<>(batch.waiters.size());
      batch.waiters.forEach(waiter -> requests.add(waiter.request()));
      return batch.trace == null
          ? exchange.send(requests, batch.last)
          : batch.trace.during(() -> exchange.send(requests, batch.last));
    } catch (RuntimeException | Error unencodable) {
      return CompletableFuture.failedFuture(unencodable);
    }
  }

  private void answered(Batch<I, O> batch, Reply reply, @Nullable Throwable failure) {
    if (reply instanceof Reply.Unavailable) {
      if (takeBack(batch)) {
        link.afterPause(this::resume);
      }
      return;
    }
    synchronized (this) {
      inFlight.remove(batch);
    }
    sendWhatFits();
    if (batch.trace != null) {
      List<Trace.Step> steps = batch.trace.steps();
      for (Waiter<I, O> waiter : batch.waiters) {
        if (waiter.trace() != null) {
          waiter.trace().add(waiter.since(), "queue for batch", steps);
        }
      }
    }
    for (int i = 0; i < batch.waiters.size(); i++) {
      CompletableFuture<O> result = batch.waiters.get(i).result();
      if (failure == null) {
        result.complete(exchange.result(reply, i));
      } else {
        result.completeExceptionally(failure);
      }
    }
  }

  private synchronized boolean takeBack(Batch<I, O> failed) {
    if (!inFlight.contains(failed)) {
      return false;
    }
    while (!inFlight.isEmpty()) {
      inFlight.removeLast().waiters.reversed().forEach(waiting::addFirst);
    }
    paused = true;
    return true;
  }

  private void resume() {
    expire();
    synchronized (this) {
      paused = false;
    }
    sendWhatFits();
  }

  /** Fails the requests whose deadlines have passed. */
  void expire() {
    List<Waiter<I, O>> late = new ArrayList<>();
    long now = link.scheduler().nanoTime();
    boolean closed = link.isClosed();
    Predicate<Waiter<I, O>> isLate = waiter -> closed || waiter.deadline().nanoTime() - now <= 0;
    synchronized (this) {
      takeArrivals();
      Stream.concat(inFlight.stream().flatMap(batch -> batch.waiters.stream()), waiting.stream())
          .filter(isLate)
          .forEach(late::add);
      waiting.removeIf(isLate);
    }
    late.forEach(waiter -> waiter.result().completeExceptionally(link.unanswered()));
  }
}
