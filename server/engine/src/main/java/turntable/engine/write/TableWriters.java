package turntable.engine.write;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Regrant;
import turntable.engine.write.lock.Waiting;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Futures;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.sql.schema.Definition;

/**
 * This node's writer of each table. A writer for a new epoch first takes over the locks of the one
 * before it, so a flip loses none and still waits for no one.
 */
final class TableWriters {
  private static final Logger LOG = LoggerFactory.getLogger(TableWriters.class);

  /**
   * Longer than a collection. A node that is silent for longer has failed, and holders reclaim
   * their locks. It counts once for each silence, however many tables are asked about meanwhile.
   */
  private static final Duration HAND_OVER_WAIT = Duration.ofSeconds(1);

  private static final long FLEET_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  /** Forgetting a table's epoch costs one more question to the other engine. */
  private static final int MAX_KNOWN_EPOCHS = 200_000;

  /** Finds or opens a transaction on this node. */
  interface Opener {
    OpenTransaction of(long transaction, Address caller);
  }

  private final Services services;
  private final Address self;
  private final Opener transactions;

  /** Changed under the monitor. */
  private final Map<Long, TableWriter> current = new ConcurrentHashMap<>();

  /** The newest epoch heard of, for tables that have flipped. Guarded by the monitor. */
  private final Long2LongLinkedOpenHashMap epochs = new Long2LongLinkedOpenHashMap();

  /** For each node that owes an answer, when it counts as failed. */
  private final Map<Address, Deadline> silent = new ConcurrentHashMap<>();

  TableWriters(Services services, Address self, Opener transactions) {
    this.services = services;
    this.self = self;
    this.transactions = transactions;
    epochs.defaultReturnValue(1);
  }

  /** Throws if the table is known to have a newer route or definition. */
  TableWriter of(Request.Target target, Definition.Table definition) {
    TableWriter writer = current.get(target.head().id());
    if (writer == null || !writer.serves(target.head())) {
      writer = open(target, definition);
    }
    writer.touch();
    writer.ready().join();
    writer.head().catchUp(Version.of(target));
    return writer;
  }

  private TableWriter open(Request.Target target, Definition.Table definition) {
    TableHead table = target.head();
    long epoch = table.route().epoch();
    requireNewest(table);
    TableWriter made = new TableWriter(services, target, definition);
    TableWriter last;
    boolean flipped;
    synchronized (this) {
      requireNewest(table);
      last = current.get(table.id());
      if (last != null && last.serves(table)) {
        return last;
      }
      flipped = hear(table.id(), epoch) < epoch;
      current.put(table.id(), made);
    }
    try {
      EngineProtocol.Successor successor = new EngineProtocol.Successor(table.id(), epoch, self);
      EngineProtocol.TableLocks own = last == null ? null : last.handOver(successor);
      if (flipped && table.route().trustedSince() < epoch) {
        takeOver(made, table, own, askOtherEngine(successor));
      }
    } catch (RuntimeException failure) {
      LOG.warn(
          "Locks on table {} must be reclaimed, as they could not be taken over",
          table.id(),
          failure);
    } finally {
      made.ready().complete(null);
    }
    return made;
  }

  private synchronized void requireNewest(TableHead table) {
    TableWriter writer = current.get(table.id());
    if (table.route().epoch() < epochs.get(table.id())
        || (writer != null
            && (table.route().epoch() < writer.epoch()
                || table.definedAt() < writer.definedAt()))) {
      throw AgainException.overtaken();
    }
  }

  /** Notes an epoch, and returns the newest that was known before. */
  private synchronized long hear(long tableId, long epoch) {
    long known = epochs.get(tableId);
    if (epoch > known) {
      epochs.putAndMoveToLast(tableId, epoch);
      if (epochs.size() > MAX_KNOWN_EPOCHS) {
        epochs.removeFirstLong();
      }
    }
    return known;
  }

  private EngineProtocol.HandOver askOtherEngine(EngineProtocol.Successor successor) {
    Member node =
        services
            .catalog()
            .fleet()
            .writer(services.engine() == Engine.A ? Engine.B : Engine.A, successor.tableId());
    EngineProtocol.HandOver nothing = new EngineProtocol.HandOver(0, null);
    if (node == null) {
      return nothing;
    }
    Deadline giveUp = silent.computeIfAbsent(node.address(), _ -> Deadline.after(HAND_OVER_WAIT));
    CompletableFuture<EngineProtocol.HandOver> reply =
        services
            .transport()
            .call(node.address(), EngineProtocol.HAND_OVER, successor, Services.catalogDeadline())
            .whenComplete((_, _) -> silent.remove(node.address()))
            .exceptionally(_ -> nothing);
    while (!Futures.awaitFor(reply, FLEET_CHECK_NANOS)) {
      if (giveUp.passed() || !services.catalog().fleet().members().contains(node)) {
        return nothing;
      }
    }
    return reply.join();
  }

  /** The locks are still here, in {@code own}, if nothing was written between two flips. */
  private void takeOver(
      TableWriter writer,
      TableHead table,
      EngineProtocol.@Nullable TableLocks own,
      EngineProtocol.HandOver other) {
    EngineProtocol.TableLocks locks = other.locks();
    if (locks == null || (own != null && own.epoch() > locks.epoch())) {
      locks = own;
    }
    if (locks == null && other.newestEpoch() > writer.epoch()) {
      writer.locks().retire();
    } else if (locks != null
        && locks.definedAt() == table.definedAt()
        && locks.epoch() >= table.route().trustedSince()) {
      boolean whole = true;
      for (EngineProtocol.Holding holding : locks.holdings()) {
        whole &= regrant(writer, holding);
      }
      if (whole) {
        writer.locks().continueTenure(locks.tenure());
      }
    }
  }

  private boolean regrant(TableWriter writer, EngineProtocol.Holding holding) {
    OpenTransaction transaction = transactions.of(holding.transaction(), holding.caller());
    try {
      return new Regrant(writer, transaction.holderIn(writer), holding.parts())
          .grant(Waiting.NEVER);
    } catch (AgainException _) {
      // It has just ended here. Unless that was at its own word, it may yet try to commit.
      return transaction.finished();
    }
  }

  /** Only a writer of an older epoch is waited for, so two nodes never wait for each other. */
  EngineProtocol.HandOver handOver(EngineProtocol.Successor successor) {
    long known;
    TableWriter writer;
    synchronized (this) {
      known = hear(successor.tableId(), successor.epoch());
      writer = current.get(successor.tableId());
      if (writer == null || writer.epoch() >= successor.epoch()) {
        return new EngineProtocol.HandOver(known, null);
      }
      current.remove(successor.tableId());
    }
    return new EngineProtocol.HandOver(known, writer.handOver(successor));
  }

  /** Returns once any locks that are on their way to this table's writer have arrived. */
  void awaitReady(long tableId) {
    TableWriter writer = current.get(tableId);
    if (writer != null) {
      writer.ready().join();
    }
  }

  void dropIdle() {
    current.forEach((id, writer) -> {
      if (writer.retireIfIdle()) {
        drop(id, writer);
      }
    });
  }

  private synchronized void drop(long tableId, TableWriter writer) {
    current.remove(tableId, writer);
  }
}
