package turntable.proxy.dispatch.fleet;

import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engineapi.BatchReply;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Strand;
import turntable.net.TimeLimits;

/** One batch on one node, until each statement has its answer. Only its strand uses it. */
public final class BatchExchange<A extends BatchReply.Placed, R extends BatchReply<A>> {
  private static final long TICK_NANOS = Strand.TICK.toNanos();

  /** Outlasts any wait for a late answer. A silent node is noticed long before. */
  private static final Duration LONGEST_CALL = TimeLimits.PROMISED.multipliedBy(2);

  /** Hears of each statement's answer or failure once. */
  public interface Listener<A> {
    void answered(A answer);

    /** Only the reason NOT_SENT says that the node never had the statement. */
    void failed(int place, RpcException why);

    /** The node has fallen silent. It may answer yet. */
    void isOverdue(int place);
  }

  private final Links links;
  private final Member node;
  private final Nodes.Health health;
  private final Method<EngineProtocol.Id, R> rest;
  private final long id;
  private final int size;
  private final Strand strand;
  private final Listener<A> listener;
  private final BitSet answered = new BitSet();
  private long heardAtLastTick;

  /**
   * Counted in ticks and not by the clock, so that a proxy which was itself frozen blames no one.
   */
  private int silentTicks;

  private boolean isTended = true;

  /** {@code rest} asks for further answers to the batch with this id. */
  public BatchExchange(
      Links links,
      Member node,
      Method<EngineProtocol.Id, R> rest,
      long id,
      int size,
      Strand strand,
      Listener<A> listener) {
    this.links = links;
    this.node = node;
    this.health = links.nodes().health(node);
    this.rest = rest;
    this.id = id;
    this.size = size;
    this.strand = strand;
    this.listener = listener;
    this.heardAtLastTick = health.lastHeard();
  }

  public <Q> BatchExchange<A, R> start(Method<Q, R> method, Q batch) {
    health.sent();
    ask(method, batch);
    return this;
  }

  private <Q> void ask(Method<Q, R> method, Q request) {
    var _ =
        links
            .transport()
            .call(node.address(), method, request, Deadline.after(LONGEST_CALL))
            .whenCompleteAsync(this::take, strand);
  }

  private void take(@Nullable R reply, @Nullable Throwable failure) {
    if (reply == null || reply.ready().isEmpty()) {
      fail(failure instanceof CompletionException ? failure.getCause() : failure);
      return;
    }
    health.heard();
    reply.ready().forEach(each -> answered.set(each.place()));
    if (answered.cardinality() < size) {
      ask(rest, new EngineProtocol.Id(id));
    } else {
      stopTending();
    }
    reply.ready().forEach(listener::answered);
  }

  private void fail(@Nullable Throwable cause) {
    RpcException.Reason reason =
        cause instanceof RpcException rpc ? rpc.reason() : RpcException.Reason.HANDLER_FAILED;
    if (isTended && reason != RpcException.Reason.HANDLER_FAILED) {
      links.nodes().suspect(node);
    }
    stopTending();
    // A node that has answered in part had the whole batch, though the next request was not sent.
    RpcException why =
        new RpcException(
            reason == RpcException.Reason.NOT_SENT && !answered.isEmpty()
                ? RpcException.Reason.DISCONNECTED
                : reason,
            node.name() + " did not answer a batch");
    forEachUnanswered(place -> listener.failed(place, why));
  }

  /** For each tick. Returns whether it needs no more of them. */
  public boolean tend() {
    long heard = health.lastHeard();
    silentTicks = heard == heardAtLastTick ? silentTicks + 1 : 0;
    heardAtLastTick = heard;
    if (isTended && silentTicks == Exchange.FIRST_PROBE_NANOS / TICK_NANOS) {
      var _ = links.nodes().probe(node, Deadline.after(TimeLimits.SILENCE)).thenRun(health::heard);
    } else if (isTended && silentTicks >= Exchange.HEDGE_AFTER_NANOS / TICK_NANOS) {
      links.nodes().noteLagging(node);
      stopTending();
      forEachUnanswered(listener::isOverdue);
    }
    return !isTended;
  }

  private void stopTending() {
    if (isTended) {
      isTended = false;
      health.ended();
    }
  }

  private void forEachUnanswered(IntConsumer visitor) {
    for (int place = answered.nextClearBit(0);
        place < size;
        place = answered.nextClearBit(place + 1)) {
      visitor.accept(place);
    }
  }
}
