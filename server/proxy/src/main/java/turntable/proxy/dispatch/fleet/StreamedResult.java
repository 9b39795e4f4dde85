package turntable.proxy.dispatch.fleet;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.engineapi.Reply;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Charge;
import turntable.sql.memory.Futures;
import turntable.sql.memory.MemoryAccount;

/**
 * An answer whose later rows are fetched from the engine as the client takes the earlier ones. If
 * that node is about to stop, they are fetched at once, so that it need not wait for the client.
 */
public final class StreamedResult implements Result {
  private final Cancellation cancellation;
  private final Engine engine;
  private final Runnable onClose;
  private final Charge memory = MemoryAccount.ofHeap().open("rows from a node that stops");
  private long count;

  // Guarded by this. While the client waits for an exchange, that is not among these.
  private final Queue<Reply.Rows> inHand = new ArrayDeque<>();
  private @Nullable Exchange coming;
  private boolean over;

  public StreamedResult(
      Exchange exchange,
      Reply.Rows first,
      Cancellation cancellation,
      Engine engine,
      Runnable onClose) {
    this.cancellation = cancellation;
    this.engine = engine;
    this.onClose = onClose;
    keep(exchange, first);
    watchNodeSoon();
  }

  private synchronized void keep(Exchange exchange, Reply.Rows rows) {
    inHand.add(rows);
    over = !rows.more();
    coming = over ? null : exchange.fetch();
  }

  private void watchNodeSoon() {
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
        .execute(() -> Thread.startVirtualThread(this::watchNode));
  }

  private void watchNode() {
    Exchange next = drainOne();
    while (next != null && Futures.awaitFor(next.reply(), TimeLimits.SILENCE.toNanos())) {
      next = drainOne();
    }
    synchronized (this) {
      if (!over) {
        watchNodeSoon();
      }
    }
  }

  /** Returns the exchange to wait for, if any. A failure is left for the client to come to. */
  private synchronized @Nullable Exchange drainOne() {
    Exchange exchange = coming;
    if (exchange == null || !exchange.isWorthDraining()) {
      return null;
    }
    if (!exchange.reply().isDone()) {
      return exchange;
    }
    if (exchange.reply().isCompletedExceptionally()
        || !(exchange.reply().join().withoutTimes() instanceof Reply.Rows rows)
        || !memory.addOrSpill(rows.dataRows().length)) {
      return null;
    }
    keep(exchange, rows);
    return coming;
  }

  @Override
  public @Nullable Chunk next() {
    Exchange awaited = takeComing();
    if (awaited != null) {
      try {
        keep(awaited, receive(awaited));
      } catch (RuntimeException failure) {
        putBack(awaited);
        throw failure;
      }
    }
    return takeChunk();
  }

  private synchronized @Nullable Exchange takeComing() {
    if (!inHand.isEmpty()) {
      return null;
    }
    Exchange awaited = coming;
    coming = null;
    return awaited;
  }

  private synchronized void putBack(Exchange exchange) {
    coming = exchange;
  }

  private synchronized @Nullable Chunk takeChunk() {
    Reply.Rows rows = inHand.poll();
    if (rows == null) {
      return null;
    }
    memory.remove(rows.dataRows().length);
    count += rows.count();
    return new Chunk(rows.dataRows(), rows.count());
  }

  private Reply.Rows receive(Exchange exchange) {
    cancellation.throwIfCancelled();
    Reply reply;
    try (RetryBudget budget = RetryBudget.resume()) {
      reply = exchange.await(cancellation, budget);
    } catch (RpcException _) {
      reply = new Reply.Again(Reply.Why.UNAVAILABLE);
    }
    if (reply instanceof Reply.Rows rows) {
      return rows;
    }
    cancellation.throwIfCancelled();
    // Another node might give the rows in another order, so it cannot carry on where this one
    // stopped.
    throw reply instanceof Reply.Again
        ? RetryBudget.refusal("the engine failed part way through the rows")
        : Exchange.errorOf(reply, cancellation);
  }

  @Override
  public long count() {
    return count;
  }

  @Override
  public Engine engine() {
    return engine;
  }

  @Override
  public void close() {
    synchronized (this) {
      if (coming != null) {
        coming.cancel();
      }
      coming = null;
      over = true;
      inHand.clear();
      memory.close();
    }
    onClose.run();
  }
}
