package turntable.proxy.dispatch.read;

import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.ReadBatch;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Strand;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.fleet.SlowReads;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;

/** The way from a batch of reads to the catalog and the engines. Nothing here waits. */
public final class BatchLinks {
  /** Between machines, a round trip costs a read more than running twice now and then. */
  private static final long ONE_MACHINE_NANOS = 300_000;

  private final Links links;

  public BatchLinks(Links links) {
    this.links = links;
  }

  /** The longer the queues, the more early reads are overtaken by writes and must run twice. */
  public boolean mayStartEarly(Strand strand) {
    return !strand.isBusy() || links.catalog().leastRoundTripNanos() >= ONE_MACHINE_NANOS;
  }

  public CompletableFuture<ReadPoint> readPoint(long[] asked) {
    return links
        .catalog()
        .readPoint(asked, Deadline.after(TimeLimits.STATEMENT))
        .thenApply(point -> {
          links.positions().note(point);
          links.written().forgetMoved(asked, point);
          return point;
        });
  }

  public @Nullable Member reader(Engine engine, long tableId) {
    return links.nodes().reader(engine, tableId, List.of());
  }

  public boolean anyReadIsSlow() {
    return links.nodes().anyReadIsSlow();
  }

  public SlowReads slowReads(Member node) {
    return links.nodes().slowReads(node);
  }

  /** Null if B cannot run it. This may take long, unlike the rest. */
  public @Nullable Shipment shipment(Statement read, Engine engine, ZoneId zone) {
    return engine == Engine.A
        ? links.shipments().forA(read)
        : links.shipments().forB(read, zone).shipment();
  }

  public boolean hasSparkCluster() {
    return !links.catalog().fleet().withRole(Member.Role.BATCH).isEmpty();
  }

  public long newId() {
    return links.newId();
  }

  public BatchExchange<?, ?> send(
      Member node,
      ReadBatch batch,
      Strand strand,
      BatchExchange.Listener<ReadBatch.Answer> listener) {
    return new BatchExchange<>(
            links, node, ReadBatch.REST, batch.id(), batch.reads().size(), strand, listener)
        .start(ReadBatch.RUN, batch);
  }

  /** For rows that went to no client, so that they do not count as a statement. */
  public void discarded(Member node) {
    links.transport().send(node.address(), EngineProtocol.DISCARDED, Method.NOTHING);
  }
}
