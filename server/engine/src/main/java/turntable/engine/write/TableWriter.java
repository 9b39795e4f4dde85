package turntable.engine.write;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Gate;
import turntable.engine.write.chain.Head;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.seal.Expectations;
import turntable.engineapi.Request;
import turntable.sql.schema.Definition;
import turntable.table.Snapshot;

/**
 * All that a node keeps for writing one table under one route and definition. A request with an
 * older route gets a writer of its own, and the catalog's fence turns its commit away.
 */
public final class TableWriter {
  record Key(long tableId, long epoch, long definedAt) {
    static Key of(TableHead head) {
      return new Key(head.id(), head.route().epoch(), head.definedAt());
    }
  }

  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private final long tableId;
  private final long definedAt;
  private final Layout layout;
  private final Changes changes;
  private final Head head;
  private final Locks locks = new Locks();
  private final Gate gate = new Gate();
  private volatile long lastUsed = System.nanoTime();

  TableWriter(Services services, Request.Target target, Definition.Table definition) {
    this.tableId = target.head().id();
    this.definedAt = target.head().definedAt();
    this.layout = new Layout(definition);
    this.changes = new Changes(services.tables(), tableId, layout);
    this.head = new Head(services, layout, changes, Version.of(target));
  }

  long tableId() {
    return tableId;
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

  /** Moves on to what a read point shows, unless that is under another definition. */
  void follow(ReadPoint point) {
    TableHead newest = point.tables().get(tableId);
    if (newest == null || newest.definedAt() != definedAt) {
      locks.retire();
    } else {
      head.catchUp(new Version(newest.version(), point.position()));
    }
  }

  void touch() {
    lastUsed = System.nanoTime();
  }

  boolean idle() {
    return System.nanoTime() - lastUsed > IDLE_NANOS && locks.isEmpty() && head.quiet();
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
