package turntable.engine.write.table;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.rows.Version;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Releases;
import turntable.engineapi.Tenures;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/**
 * The transactions that hold locks on this node, and the ways in which they let go. Calls block.
 */
public final class Transactions {
  private static final Logger LOG = LoggerFactory.getLogger(Transactions.class);

  /** A finish that has arrived may wait some seconds for the catalog. */
  private static final int SWEEPS_FOR_A_FINISH = 25;

  private final Services services;
  private final Address self;
  private final TableWriters writers;
  private final Map<Long, OpenTransaction> open = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<Void>> finishing = new ConcurrentHashMap<>();

  public Transactions(Services services, Address self) {
    this.services = services;
    this.self = self;
    this.writers = new TableWriters(services, self, this::of, this::lapse);
  }

  public TableWriters writers() {
    return writers;
  }

  public OpenTransaction of(long id, Address caller) {
    return open.computeIfAbsent(id, _ -> new OpenTransaction(id, caller));
  }

  public EngineProtocol.HandOver handOver(EngineProtocol.Successor successor) {
    return writers.handOver(successor);
  }

  public void forwarded(EngineProtocol.Forwarded word) {
    EngineProtocol.Successor to = word.to();
    writers.awaitReady(to.tableId());
    switch (word.freeing()) {
      case EngineProtocol.Finish finish -> free(finish);
      case EngineProtocol.Lapse(long owner) -> {
        // It may be the former writer that is cut off.
        OpenTransaction transaction = open.get(owner);
        if (transaction != null && !transaction.wasJustVouchedFor()) {
          lapse(owner, writer -> writer.id() == to.writerId());
        }
      }
      case EngineProtocol.Release release ->
          release(
              release,
              writer ->
                  to.address().equals(self)
                      ? writer.id() == to.writerId()
                      : writer.tableId() == to.tableId() && writer.successor() == null);
    }
  }

  public void release(EngineProtocol.Release release) {
    release(release, _ -> true);
  }

  private void release(EngineProtocol.Release release, Predicate<TableWriter> where) {
    OpenTransaction transaction = open.get(release.transaction());
    if (transaction != null) {
      Map<TableWriter, Holder> holders = transaction.holders(where);
      holders.forEach((writer, holder) -> {
        writer.locks().release(holder, release.first(), release.last());
        writer.gate().leave(transaction.id());
      });
      forward(release, holders.keySet());
    }
  }

  /**
   * The proxy may not have heard of a flip. Call it after freeing here, so no hand-over slips
   * between.
   */
  private void forward(EngineProtocol.Freeing freeing, Set<TableWriter> from) {
    for (TableWriter writer : from) {
      EngineProtocol.Successor to = writer.successor();
      if (to != null) {
        Deadline patience = Deadline.after(TimeLimits.RELEASE);
        boolean gone = writer.hasOutlived(to);
        // Whoever has the address now must not take the word to mean one writer of its own.
        EngineProtocol.Successor meant =
            gone
                ? new EngineProtocol.Successor(
                    to.tableId(), to.epoch(), to.writerId(), to.engine(), self)
                : to;
        (gone ? possibleHeirs() : Stream.of(to.address()))
            .map(node -> tell(node, new EngineProtocol.Forwarded(meant, freeing)))
            .toList()
            .forEach(told -> Futures.awaitFor(told, patience.remainingNanos()));
      }
    }
  }

  /** A writer that has left the fleet may have passed the locks on to any node. */
  private Stream<Address> possibleHeirs() {
    return services.catalog().fleet().engines().stream()
        .map(Member::address)
        .filter(node -> !node.equals(self));
  }

  private CompletableFuture<?> tell(Address node, EngineProtocol.Forwarded word) {
    return Releases.deliver(
        services.transport(),
        node,
        EngineProtocol.FORWARD,
        word,
        () -> open.containsKey(word.freeing().transaction()) && isInFleet(node));
  }

  private boolean isInFleet(Address node) {
    return services.catalog().fleet().members().stream()
        .map(Member::address)
        .anyMatch(node::equals);
  }

  /**
   * Its proxy says that it is still open. Those who wait behind a stalled transaction are not
   * waiting for its client.
   */
  public void noteOpen(long owner, boolean stalled) {
    OpenTransaction transaction = open.get(owner);
    if (transaction != null) {
      transaction.noteVouchedFor();
      for (Holder holder : transaction.holders().values()) {
        holder.revive();
        holder.setStalled(stalled);
      }
    }
  }

  /** Its session has gone to another proxy, which answers for it from now on. */
  public void noteMoved(long owner, Address proxy) {
    OpenTransaction transaction = open.get(owner);
    if (transaction != null) {
      transaction.moveTo(proxy);
    }
  }

  /** Confirms only locks that have been here all along. Any others must be reclaimed. */
  public long[] renew(EngineProtocol.Renewal renewal) {
    OpenTransaction transaction = open.get(renewal.transaction());
    if (transaction == null) {
      return new long[0];
    }
    Map<TableWriter, Holder> holders = transaction.holders();
    return renewal.tables().stream()
        .filter(tenure -> {
          TableWriter writer = writers.serving(tenure.table());
          Holder holder = writer == null ? null : holders.get(writer);
          return writer != null && holder != null && stillHolds(holder, writer, tenure.id());
        })
        .mapToLong(tenure -> tenure.table().id())
        .toArray();
  }

  private static boolean stillHolds(Holder holder, TableWriter writer, long tenure) {
    try {
      return holder.revive() && writer.locks().tenureOf(holder) == tenure;
    } catch (AgainException _) {
      return false;
    }
  }

  /** Says at once, without blocking, that {@link #finish} is about to be called. */
  public void expectFinish(long owner) {
    OpenTransaction transaction = open.get(owner);
    if (transaction != null) {
      transaction.holders().values().forEach(Holder::leave);
    }
  }

  /**
   * The catalog's leader and the proxy may both tell of one commit. The later word waits for the
   * earlier, since the proxy takes the answer to mean that the locks are free.
   */
  public void finish(EngineProtocol.Finish finish) {
    CompletableFuture<Void> freed = new CompletableFuture<>();
    CompletableFuture<Void> earlier = finishing.put(finish.transaction(), freed);
    try {
      if (earlier != null) {
        earlier.join();
      }
      free(finish);
    } finally {
      finishing.remove(finish.transaction(), freed);
      freed.complete(null);
    }
  }

  /**
   * Locks are freed only once the head shows what they guarded, so that the next holder builds on
   * it.
   */
  private void free(EngineProtocol.Finish finish) {
    OpenTransaction transaction = open.get(finish.transaction());
    if (transaction == null) {
      return;
    }
    if (finish.position() == EngineProtocol.Finish.IN_DOUBT) {
      abandon(transaction.id());
    } else {
      try {
        if (finish.position() != 0) {
          Set<TableWriter> redefined = new HashSet<>(0);
          transaction
              .holders()
              .forEach((writer, holder) -> {
                if (holder.mayRedefine()) {
                  redefined.add(writer);
                } else {
                  takeIn(finish, transaction, writer);
                }
              });
          if (!redefined.isEmpty()) {
            followCatalog(redefined);
          }
        }
        end(transaction, finish.position());
      } catch (RuntimeException failure) {
        LOG.debug("Freeing the locks of {} without its changes", transaction.id(), failure);
        revoke(transaction);
      }
    }
    forward(finish, transaction.holders().keySet());
  }

  private void takeIn(
      EngineProtocol.Finish finish, OpenTransaction transaction, TableWriter writer) {
    EngineProtocol.Made made = finish.made().get(writer.tableId());
    if (made != null && !writer.locks().retired()) {
      Version version = new Version(made.version(), finish.position());
      OpenTransaction.Seal seal = transaction.seal(writer, made.seal());
      writer.head().settle();
      if (seal != null) {
        writer.changes().committed(version, seal.change());
      }
      writer.head().catchUp(version);
      if (!finish.unbroken().isEmpty()) {
        writer.note(new Tenures(finish.position(), finish.unbroken()));
      }
      if (seal != null) {
        writer.locks().noteFencePassed();
      }
    }
  }

  /**
   * For a transaction that its proxy no longer has. Its finish is most likely on its way, and
   * taking its locks away would end the tenure for all, so it gets until the proxy is next asked.
   */
  public void disown(long owner) {
    OpenTransaction transaction = open.get(owner);
    if (transaction != null) {
      boolean finishing = transaction.holders().values().stream().anyMatch(Holder::isLeaving);
      if (transaction.disown() > (finishing ? SWEEPS_FOR_A_FINISH : 1)) {
        abandon(owner);
      }
    }
  }

  /**
   * For a transaction whose proxy is silent, and may only lack processor time. It keeps its locks
   * until another proxy's client wants one of that proxy's in one of its tables.
   */
  public void lapse(long owner) {
    lapse(owner, _ -> true);
  }

  /** A writer that has taken the locks over would otherwise wait through a silence of its own. */
  private void lapse(long owner, Predicate<TableWriter> where) {
    OpenTransaction transaction = open.get(owner);
    if (transaction == null) {
      return;
    }
    Map<TableWriter, Holder> holders = transaction.holders(where);

    holders.forEach((writer, holder) -> {
      writer
          .locks()
          .lapse(
              holder,
              () ->
                  Thread.startVirtualThread(() -> {
                    writer.locks().forfeitAllOf(transaction.caller());
                    abandon(owner);
                  }));
      writer.gate().leave(owner);
    });
    Thread.startVirtualThread(() -> forward(new EngineProtocol.Lapse(owner), holders.keySet()));
  }

  /** Frees the locks of a transaction whose proxy has gone, or does not know how it ended. */
  public void abandon(long owner) {
    OpenTransaction transaction = open.get(owner);
    if (transaction == null) {
      return;
    }
    try {
      // Its commit may still be on its way. The end of the tenure is what keeps the next holder
      // safe.
      followCatalog(transaction.holders().keySet());
    } catch (RuntimeException failure) {
      LOG.debug("Freeing the locks of {} without knowing its outcome", owner, failure);
    } finally {
      revoke(transaction);
    }
  }

  private void followCatalog(Set<TableWriter> followers) {
    ReadPoint point =
        Transport.await(
            services
                .catalog()
                .readPoint(
                    followers.stream()
                        .mapToLong(TableWriter::tableId)
                        .map(ReadPoint::withLocks)
                        .toArray(),
                    Services.catalogDeadline()));
    followers.stream()
        .filter(writer -> !writer.locks().retired())
        .forEach(writer -> {
          writer.follow(point);
          writer
              .locks()
              .noteFollowed(
                  point.position(),
                  point.locks().getOrDefault(writer.tableId(), LockHistory.EMPTY));
        });
  }

  /** For a write that commits itself. Its lock on the table may have passed to another writer. */
  public void endLone(OpenTransaction transaction) {
    end(transaction, 0);
    forwardEnd(transaction);
  }

  public void endLoneWithoutBlocking(OpenTransaction transaction) {
    end(transaction, 0);
    if (transaction.holders().keySet().stream().anyMatch(writer -> writer.successor() != null)) {
      Thread.startVirtualThread(() -> forwardEnd(transaction));
    }
  }

  private void forwardEnd(OpenTransaction transaction) {
    forward(
        new EngineProtocol.Finish(transaction.id(), 0, Map.of()), transaction.holders().keySet());
  }

  /** {@code position} is that of its commit, or 0. */
  private void end(OpenTransaction transaction, long position) {
    close(transaction, true, (locks, holder) -> locks.end(holder, position));
  }

  private void revoke(OpenTransaction transaction) {
    close(transaction, false, Locks::revoke);
  }

  private void close(
      OpenTransaction transaction, boolean atOwnWord, BiConsumer<Locks, Holder> free) {
    open.remove(transaction.id(), transaction);
    transaction
        .end(atOwnWord)
        .forEach((writer, holder) -> {
          free.accept(writer.locks(), holder);
          writer.gate().leave(transaction.id());
        });
  }

  /** Tells of each transaction older than {@code age}, with its proxy. */
  public void forEachOpen(Duration age, BiConsumer<Address, Long> visitor) {
    for (OpenTransaction transaction : open.values()) {
      if (transaction.olderThan(age)) {
        visitor.accept(transaction.caller(), transaction.id());
      }
    }
  }

  /** The tables on which any holds a lock, or waits for one. */
  public long[] lockedTables() {
    return open.values().stream()
        .flatMap(transaction -> transaction.holders().entrySet().stream())
        .filter(held -> !wasHandedOver(held.getValue(), held.getKey()))
        .mapToLong(held -> held.getKey().tableId())
        .distinct()
        .toArray();
  }

  private static boolean wasHandedOver(Holder holder, TableWriter writer) {
    return writer.locks().retired() && writer.locks().keptParts(holder).isEmpty();
  }

  public void dropIdleWriters() {
    writers.dropIdle();
  }
}
