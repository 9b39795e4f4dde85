package turntable.proxy.dispatch.fleet;

import java.util.BitSet;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.engineapi.ReadBatch.Answers;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Strand;
import turntable.net.TimeLimits;

/** One batch of reads on one node, until each has its answer. Only its strand uses it. */
public final class BatchExchange {
  private static final long TICK_NANOS = Strand.TICK.toNanos();

  private final Links links;
  private final Member node;
  private final Nodes.Health health;
  private final ReadBatch batch;
  private final Strand strand;
  private final Consumer<Answer> listener;
  private final Runnable lost;
  private final BitSet answered = new BitSet();
  private long heardAtLastTick;

  /**
   * Counted in ticks and not by the clock, so that a proxy which was itself frozen blames no one.
   */
  private int silentTicks;

  private boolean ended;

  /**
   * The listener hears of each read once. If the node fails, the read is declined. If it vanishes,
   * {@code lost} runs before that.
   */
  public BatchExchange(
      Links links,
      Member node,
      ReadBatch batch,
      Strand strand,
      Consumer<Answer> listener,
      Runnable lost) {
    this.lost = lost;
    this.links = links;
    this.node = node;
    this.health = links.nodes().health(node);
    this.batch = batch;
    this.strand = strand;
    this.listener = listener;
    this.heardAtLastTick = health.lastHeard();
    health.sent();
    ask(ReadBatch.RUN, batch);
  }

  private <Q> void ask(Method<Q, Answers> method, Q request) {
    var _ =
        links
            .transport()
            .call(node.address(), method, request, Deadline.after(TimeLimits.STATEMENT))
            .whenCompleteAsync(this::take, strand);
  }

  private void take(@Nullable Answers answers, @Nullable Throwable failure) {
    if (ended) {
      return;
    }
    if (answers == null || answers.ready().isEmpty()) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (cause instanceof RpcException rpc && rpc.reason() != RpcException.Reason.HANDLER_FAILED) {
        links.nodes().suspect(node);
        if (rpc.reason() == RpcException.Reason.DISCONNECTED) {
          lost.run();
        }
      }
      end();
      return;
    }
    health.heard();
    answers.ready().forEach(each -> answered.set(each.place()));
    if (answered.cardinality() < batch.reads().size()) {
      ask(ReadBatch.REST, new EngineProtocol.Id(batch.id()));
    } else {
      end();
    }
    answers.ready().forEach(listener);
  }

  /** For each tick. It gives a silent node up. Returns whether the exchange has ended. */
  public boolean tend() {
    long heard = health.lastHeard();
    silentTicks = heard == heardAtLastTick ? silentTicks + 1 : 0;
    heardAtLastTick = heard;
    if (!ended && silentTicks == Exchange.FIRST_PROBE_NANOS / TICK_NANOS) {
      var _ = links.nodes().probe(node, Deadline.after(TimeLimits.SILENCE)).thenRun(health::heard);
    } else if (!ended && silentTicks >= Exchange.HEDGE_AFTER_NANOS / TICK_NANOS) {
      links.nodes().noteLagging(node);
      end();
    }
    return ended;
  }

  private void end() {
    ended = true;
    health.ended();
    int size = batch.reads().size();
    for (int place = answered.nextClearBit(0);
        place < size;
        place = answered.nextClearBit(place + 1)) {
      listener.accept(Answer.declined(place, ReadBatch.Outcome.FAILED));
    }
  }
}
