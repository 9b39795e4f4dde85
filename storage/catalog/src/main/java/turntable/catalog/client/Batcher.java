package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.protocol.Reply;
import turntable.net.Deadline;
import turntable.net.Trace;

/**
 * Sends requests in order, a few batches at a time; whatever arrives meanwhile shares the next
 * batch. When a batch fails, it and all later ones are sent again, in order. Its lock guards the
 * queues, and no future completes under it.
 */
final class Batcher<I, O> {
  /** Several seconds of a busy node's requests. */
  private static final int MAX_WAITING = 200_000;

  private static final long MAX_BATCH_WEIGHT = 256 << 10;

  interface Exchange<I, O> {
    /** Gives Unavailable if the batch should be sent again. */
    CompletableFuture<Reply> send(List<I> batch);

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

    /** Null unless one of its requests is traced. */
    @Nullable Trace trace;
  }

  private final LeaderLink link;
  private final int maxInFlight;

  private final Exchange<I, O> exchange;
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
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING || link.isClosed()) {
        return CompletableFuture.failedFuture(link.unanswered());
      }
      waiting.add(waiter);
    }
    sender.execute(this::sendWhatFits);
    return waiter.result();
  }

  private void sendWhatFits() {
    while (true) {
      Batch<I, O> batch;
      CompletableFuture<Reply> sent;
      synchronized (this) {
        if (paused
            || waiting.isEmpty()
            || inFlight.size() >= maxInFlight
            || isTooSoon()
            || !takeSlot()) {
          return;
        }
        lastSent = link.scheduler().nanoTime();
        batch = new Batch<>();
        inFlight.add(batch);
        sent = fillAndSend(batch);
      }
      var _ = sent.whenComplete((reply, failure) -> answered(batch, reply, failure));
    }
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

  private synchronized CompletableFuture<Reply> fillAndSend(Batch<I, O> batch) {
    try {
      List<I> requests = new ArrayList<>();
      for (long weight = 0;
          weight < MAX_BATCH_WEIGHT && !waiting.isEmpty();
          weight += exchange.weight(requests.getLast())) {
        batch.waiters.add(waiting.remove());
        requests.add(batch.waiters.getLast().request());
        if (batch.trace == null && batch.waiters.getLast().trace() != null) {
          batch.trace = new Trace();
        }
      }
      return batch.trace == null
          ? exchange.send(requests)
          : batch.trace.during(() -> exchange.send(requests));
    } catch (RuntimeException unencodable) {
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
      Stream.concat(inFlight.stream().flatMap(batch -> batch.waiters.stream()), waiting.stream())
          .filter(isLate)
          .forEach(late::add);
      waiting.removeIf(isLate);
    }
    late.forEach(waiter -> waiter.result().completeExceptionally(link.unanswered()));
  }
}
