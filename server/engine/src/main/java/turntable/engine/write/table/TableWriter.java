package turntable.engine.write.table;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Lineage;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Gate;
import turntable.engine.write.chain.Head;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.RightOfWay;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Version;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.engineapi.Tenures;
import turntable.net.Address;
import turntable.sql.memory.Futures;
import turntable.sql.schema.Definition;
import turntable.table.Snapshot;

/** All that a node keeps for writing one table under one route and definition. */
public final class TableWriter {

  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A whole queue waits for the answer. */
  private static final Duration ROUTE_CHECK = Duration.ofMillis(100);

  private final long id;
  private final long tableId;
  private final Engine engine;
  private final long epoch;
  private final long definedAt;
  private final Layout layout;
  private final Changes changes;
  private final Head head;
  private final Locks locks;
  private final RightOfWay rightOfWay = new RightOfWay();
  private final Gate gate = new Gate();

  /** Completes once it has the locks of the writer before it. */
  private final CompletableFuture<Void> ready = new CompletableFuture<>();

  private volatile EngineProtocol.@Nullable Successor successor;
  private final Supplier<Fleet> fleet;

  /** The nodes that had the successor's address when it took the locks. */
  private volatile List<Member> takers = List.of();

  private volatile long lastUsed = System.nanoTime();

  private volatile int chainsLost;
  private volatile @Nullable Tenures tenures;

  public TableWriter(Services services, Request.Target target, Definition.Table definition) {
    this.id = services.ids().next();
    this.fleet = services.catalog()::fleet;
    this.tableId = target.head().id();
    this.definedAt = target.head().definedAt();
    this.layout = new Layout(definition);
    this.changes = new Changes(services.tables(), tableId, layout);
    this.engine = services.engine();
    this.epoch = target.head().route().epoch();
    this.locks = new Locks(() -> Lineage.begin(services.ids()), () -> isSuperseded(services));
    this.head = new Head(services, layout, changes, Version.of(target), this::noteLostLinks);
  }

  /** Without an answer it says no, as only the order of a queue depends on it. */
  private boolean isSuperseded(Services services) {
    CompletableFuture<ReadPoint> point =
        services.catalog().readPoint(new long[] {tableId}, Services.catalogDeadline());
    TableHead table =
        Futures.awaitFor(point, ROUTE_CHECK.toNanos()) && !point.isCompletedExceptionally()
            ? point.join().tables().get(tableId)
            : null;
    return table != null && table.route().epoch() > epoch;
  }

  private synchronized void noteLostLinks() {
    locks.endTenure();
    chainsLost = chainsLost + 1;
  }

  long id() {
    return id;
  }

  public long tableId() {
    return tableId;
  }

  /** This node's, whatever a request says, so that the fence sees who has computed a part. */
  public Engine engine() {
    return engine;
  }

  public long epoch() {
    return epoch;
  }

  public long definedAt() {
    return definedAt;
  }

  boolean serves(TableHead table) {
    return epoch == table.route().epoch() && definedAt == table.definedAt();
  }

  CompletableFuture<Void> ready() {
    return ready;
  }

  /** The writer that has taken over its locks, if any has. */
  EngineProtocol.@Nullable Successor successor() {
    return successor;
  }

  /** Whether the process that took the locks has stopped, even if another now has its address. */
  boolean hasOutlived(EngineProtocol.Successor to) {
    List<Member> now = nodesAt(to.address());
    return now.isEmpty() || (!takers.isEmpty() && Collections.disjoint(now, takers));
  }

  private List<Member> nodesAt(Address address) {
    return fleet.get().members().stream().filter(node -> node.address().equals(address)).toList();
  }

  EngineProtocol.@Nullable TableLocks handOver(EngineProtocol.Successor to) {
    ready.join();
    takers = nodesAt(to.address());
    successor = to;
    int lostBefore = chainsLost;
    EngineProtocol.TableLocks given = locks.handOver(epoch, definedAt);
    if (given == null || to.epoch() != epoch) {
      return given;
    }
    // No flip fences the chain off, and a link that commits later would pass for the successor's.
    return head.awaitOutcomes() && chainsLost == lostBefore ? given : null;
  }

  public Layout layout() {
    return layout;
  }

  public Changes changes() {
    return changes;
  }

  public Head head() {
    return head;
  }

  public Locks locks() {
    return locks;
  }

  public Gate gate() {
    return gate;
  }

  /** What the last commit that others may have waited for has shown. */
  public @Nullable Tenures tenures() {
    return tenures;
  }

  /** A race may keep the older of two, which is as true. */
  void note(Tenures shown) {
    Tenures known = tenures;
    if (known == null || known.position() < shown.position()) {
      tenures = shown;
    }
  }

  /** Moves on to what a read point shows, unless that is under another definition. */
  public void follow(ReadPoint point) {
    TableHead newest = point.tables().get(tableId);
    if (newest == null || newest.definedAt() != definedAt) {
      locks.retireEarly();
    } else {
      head.catchUp(new Version(newest.version(), point.position()));
    }
  }

  void touch() {
    lastUsed = System.nanoTime();
  }

  public RightOfWay rightOfWay() {
    return rightOfWay;
  }

  boolean retireIfIdle() {
    return System.nanoTime() - lastUsed > IDLE_NANOS
        && ready.isDone()
        && head.quiet()
        && locks.retireIfUnused();
  }

  /**
   * Returns a committed version at which the expectations hold, or null if they no longer do. The
   * keys must be locked.
   */
  public @Nullable Version confirm(Expectations expectations) {
    Head.Sight sight = head.new Sight();
    expectations.keys().forEach(sight::find);
    sight.awaitCommitted();
    head.settle();
    Version version = head.version();
    Snapshot committed = changes.at(version);
    return expectations.holdIn(key -> key.findIn(committed)) ? version : null;
  }
}
