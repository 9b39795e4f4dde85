package turntable.proxy.dispatch.read;

import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.WriteBatch;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Strand;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.fleet.SlowReads;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.dispatch.write.SentWrite;

/** The way from a batch to the catalog and the engines. Nothing here waits, unless it says so. */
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
  public @Nullable Shipment shipment(Statement statement, Engine engine, ZoneId zone) {
    return engine == Engine.A
        ? links.shipments().forA(statement)
        : links.shipments().forB(statement, zone).shipment();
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

  public BatchExchange<?, ?> send(
      Member node,
      WriteBatch batch,
      Strand strand,
      BatchExchange.Listener<WriteBatch.Answer> listener) {
    return new BatchExchange<>(
            links, node, WriteBatch.REST, batch.id(), batch.writes().size(), strand, listener)
        .start(WriteBatch.RUN, batch);
  }

  public Address self() {
    return links.self();
  }

  public @Nullable Member writer(Engine engine, long tableId) {
    return links.nodes().writer(engine, tableId);
  }

  /** Null unless the table was lately written, and a commit id can be made without a read point. */
  public Request.@Nullable Target recentTarget(long tableId) {
    Request.Target target = links.written().of(tableId);
    return target != null && links.positions().keepFresh() != 0 ? target : null;
  }

  public void noteTarget(Request.Target target) {
    links.written().note(target);
  }

  public void forgetTarget(long tableId) {
    links.written().forget(tableId);
  }

  /** The id of a new lone write, for which this proxy vouches until {@link #closeWrite}. */
  public CommitId openWrite(long position) {
    long id = links.newId();
    links.open().open(id, position);
    return new CommitId(Math.max(position, links.positions().fresh()), id);
  }

  public void closeWrite(CommitId id) {
    links.open().close(id.unique());
  }

  /** This waits; see {@link SentWrite#settle}. */
  public Reply.@Nullable Written settle(
      SentWrite sent, Statement statement, Invocation invocation, ReadPoint point) {
    return sent.settle(links, statement, invocation, point);
  }

  /** For rows that went to no client, so that they do not count as a statement. */
  public void discarded(Member node) {
    links.transport().send(node.address(), EngineProtocol.DISCARDED, Method.NOTHING);
  }
}
