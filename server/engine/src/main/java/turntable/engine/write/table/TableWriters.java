package turntable.engine.write.table;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Places;
import turntable.engine.write.lock.Revocations;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.Version;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.schema.Definition;

/**
 * This node's writer of each table. A new writer first takes over the locks of the one before it,
 * so neither a flip nor a node that joins loses any. Those that allow a new definition pass on to
 * it too.
 */
public final class TableWriters {
  private static final Logger LOG = LoggerFactory.getLogger(TableWriters.class);

  /**
   * Long enough for proxies to hear of a node that joined. Until then they are told to try again.
   */
  private static final Duration GIVEN_AWAY_FOR = Duration.ofMillis(500);

  /** The waiters are planned again, and one that then fails never takes up its place. */
  private static final Duration PLACES_AT_NEW_DEFINITION = Duration.ofMillis(200);

  /** Shorter than any wait for a node that gives no answer. */
  private static final Duration PROMPT_ANSWER = Duration.ofMillis(40);

  /** Forgetting a table's epoch costs one more question to the other engine. */
  private static final int MAX_KNOWN_EPOCHS = 200_000;

  /** {@code to} is null if this node had not heard of it yet. */
  private record GivenAway(@Nullable Member to, Deadline until) {}

  /** Finds or opens a transaction on this node. */
  interface Opener {
    OpenTransaction of(long transaction, Address caller);
  }

  private final Services services;
  private final Address self;
  private final Opener transactions;
  private final LongConsumer lapse;
  private final Predecessors predecessors;
  private final RisingStamps stamps;

  /** Changed under the monitor. */
  private final Map<Long, TableWriter> current = new ConcurrentHashMap<>();

  /** Those that are not ready. One that has already been asked for its locks is only here. */
  private final Set<TableWriter> opening = ConcurrentHashMap.newKeySet();

  /** The newest epoch heard of, for tables that have flipped. Guarded by the monitor. */
  private final Long2LongLinkedOpenHashMap epochs = new Long2LongLinkedOpenHashMap();

  /** Tables that another node of this engine has just taken over. */
  private final Map<Long, GivenAway> givenAway = new ConcurrentHashMap<>();

  TableWriters(Services services, Address self, Opener transactions, LongConsumer lapse) {
    this.lapse = lapse;
    this.services = services;
    this.self = self;
    this.predecessors = new Predecessors(services, self);
    this.stamps = new RisingStamps(services);
    this.transactions = transactions;
    epochs.defaultReturnValue(1);
  }

  /** Throws if the table is known to have a newer route or definition. */
  public TableWriter of(Request.Target target, Definition.Table definition) {
    TableWriter writer = current.get(target.head().id());
    if (writer == null || !writer.serves(target.head())) {
      writer = open(target, definition);
    }
    writer.touch();
    writer.ready().join();
    writer.head().catchUp(Version.of(target));
    return writer;
  }

  /** For a request whose target may be old. A writer that started from that would miss commits. */
  public TableWriter ifOpen(Request.Target target) {
    TableWriter writer = serving(target.head());
    if (writer == null) {
      throw AgainException.overtaken();
    }
    writer.touch();
    writer.head().catchUp(Version.of(target));
    return writer;
  }

  /** For when tables are about to flip to this node. */
  public void expectTables() {
    stamps.renewAhead();
  }

  /** Whether its writer is open, or is being opened. */
  public boolean has(TableHead table) {
    TableWriter writer = current.get(table.id());
    return writer != null && writer.serves(table);
  }

  /** Null unless the table's writer is open and ready. */
  @Nullable TableWriter serving(TableHead table) {
    TableWriter writer = current.get(table.id());
    return writer != null && writer.serves(table) && writer.ready().isDone() ? writer : null;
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
      opening.add(made);
      current.put(table.id(), made);
    }
    // Without word from the last writer, the table may have been locked until now.
    long lockedUntil = target.position();
    try {
      EngineProtocol.Successor successor =
          new EngineProtocol.Successor(table.id(), epoch, made.id(), services.engine(), self);
      EngineProtocol.TableLocks own = last == null ? null : last.handOver(successor);
      boolean asks = flipped && table.route().trustedSince() < epoch;
      Deadline prompt = Deadline.after(PROMPT_ANSWER);
      List<EngineProtocol.HandOver> others = predecessors.ask(successor, asks);
      boolean waited = prompt.passed();
      lockedUntil = takeOver(made, target, own, others);
      stamps.follow(others, flipped && others.isEmpty());
      if (waited && newest(own, others) == null) {
        // The last writer may have fallen silent, and committed during the wait.
        catchUp(made);
      }
    } catch (RuntimeException failure) {
      LOG.warn(
          "Locks on table {} must be reclaimed, as they could not be taken over",
          table.id(),
          failure);
    } finally {
      made.locks().noteLockedUntil(lockedUntil);
      made.ready().complete(null);
      opening.remove(made);
    }
    return made;
  }

  private synchronized void requireNewest(TableHead table) {
    TableWriter writer = current.get(table.id());
    if (table.route().epoch() < epochs.get(table.id())
        || isGivenAway(table.id())
        || (writer != null
            && (table.route().epoch() < writer.epoch()
                || table.definedAt() < writer.definedAt()))) {
      throw AgainException.overtaken();
    }
  }

  private boolean isGivenAway(long tableId) {
    GivenAway given = givenAway.get(tableId);
    Fleet fleet = services.catalog().fleet();
    return given != null
        && (given.to() == null
            || (fleet.members().contains(given.to()) && !fleet.limps(given.to())));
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

  /**
   * The locks are still here, in {@code own}, if nothing was written between two flips. Returns the
   * position until which a lock on the table may have kept writers off.
   */
  private long takeOver(
      TableWriter writer,
      Request.Target target,
      EngineProtocol.@Nullable TableLocks own,
      List<EngineProtocol.HandOver> others) {
    TableHead table = target.head();
    EngineProtocol.TableLocks locks = newest(own, others);
    if (locks == null && others.stream().anyMatch(other -> other.newestEpoch() > writer.epoch())) {
      writer.locks().retire();
    } else if (locks != null && locks.epoch() >= table.route().trustedSince()) {
      boolean redefined = locks.definedAt() != table.definedAt();
      boolean whole = true;
      List<Long> batches =
          locks.holdings().stream()
              .filter(EngineProtocol.Holding::borrowed)
              .map(EngineProtocol.Holding::transaction)
              .toList();
      for (EngineProtocol.Holding holding : locks.holdings()) {
        List<StagedPart> parts = redefined ? outlasting(holding) : holding.parts();
        whole &= parts.isEmpty() || regrant(writer, holding, parts, batches, target.position());
      }
      keepPlaces(writer, locks, redefined);
      if (whole) {
        if (locks.epoch() == writer.epoch()) {
          catchUp(writer);
        }
        writer.locks().continueTenure(new Revocations(locks.tenure(), locks.revoked()));
        return redefined ? target.position() : locks.lockedUntil();
      }
    }
    return target.position();
  }

  private static void keepPlaces(
      TableWriter writer, EngineProtocol.TableLocks locks, boolean redefined) {
    Places places = writer.locks().places();
    if (!redefined) {
      places.keep(locks.places(), writer.layout(), TimeLimits.SILENCE);
      return;
    }
    Map<Boolean, List<EngineProtocol.Place>> forRows =
        locks.places().stream().collect(Collectors.partitioningBy(place -> place.key() != null));
    places.keep(requireNonNull(forRows.get(false)), writer.layout(), PLACES_AT_NEW_DEFINITION);
    // Rows have the same keys under a definition that was made beside their locks.
    if (locks.holdings().stream()
        .flatMap(holding -> outlasting(holding).stream())
        .anyMatch(part -> requireNonNull(part.grant()).table() == LockMode.ROW_SHARE)) {
      places.keep(requireNonNull(forRows.get(true)), writer.layout(), TimeLimits.SILENCE);
    }
  }

  /** One who holds more has made the new definition, or can no longer commit. */
  private static List<StagedPart> outlasting(EngineProtocol.Holding holding) {
    Function<StagedPart, LockMode> mode = part -> requireNonNull(part.grant()).table();
    return holding.parts().stream().map(mode).allMatch(LockMode::outlastsDefinition)
        ? holding.parts()
        : holding.parts().stream().filter(part -> mode.apply(part).onlyReads()).toList();
  }

  private static EngineProtocol.@Nullable TableLocks newest(
      EngineProtocol.@Nullable TableLocks own, List<EngineProtocol.HandOver> others) {
    return Stream.concat(
            Stream.ofNullable(own), others.stream().map(EngineProtocol.HandOver::locks))
        .filter(Objects::nonNull)
        .max(
            Comparator.comparingLong(EngineProtocol.TableLocks::epoch)
                .thenComparingLong(EngineProtocol.TableLocks::definedAt)
                .thenComparingInt(each -> each.holdings().size()))
        .orElse(null);
  }

  /**
   * A peer may have committed since the target that this writer started from. No later check would
   * find that out, as those commits are under the tenure that it inherits.
   */
  private void catchUp(TableWriter writer) {
    writer.follow(
        Transport.await(
            services
                .catalog()
                .readPoint(new long[] {writer.tableId()}, Services.catalogDeadline())));
  }

  /** {@code batches} of pieces may have shared their locks. */
  private boolean regrant(
      TableWriter writer,
      EngineProtocol.Holding holding,
      List<StagedPart> parts,
      List<Long> batches,
      long now) {
    OpenTransaction transaction = transactions.of(holding.transaction(), holding.caller());
    transaction.noteTakenOver();
    try {
      Holder holder = transaction.holderIn(writer);
      holder.noteKeptFor(holding.keptNanos());
      if (holding.borrowed()) {
        holder.borrow();
        holder.borrowFrom(batches);
      }
      boolean granted = new Regrant(writer, holder, parts).grant(Waiting.NEVER);
      if (holding.lapsed()) {
        lapse.accept(holding.transaction());
      }
      return granted;
    } catch (AgainException _) {
      // It has just ended here. Unless that was at its own word, it may yet try to commit.
      writer.locks().noteLockedUntil(now);
      return transaction.finished();
    }
  }

  /** No writer of a newer epoch is waited for, so two nodes do not wait for each other. */
  EngineProtocol.HandOver handOver(EngineProtocol.Successor successor) {
    long id = successor.tableId();
    boolean peer = successor.engine() == services.engine();
    long known;
    TableWriter writer;
    synchronized (this) {
      // A peer's epoch is one that this node may yet serve, and must then ask the other engine
      // about.
      known = peer ? epochs.get(id) : hear(id, successor.epoch());
      writer = current.get(id);
      if (writer != null && writer.epoch() > successor.epoch()) {
        writer = null;
      } else {
        current.remove(id);
        if (peer) {
          predecessors.noteTakenBy(successor.address(), id);
          givenAway.put(
              id,
              new GivenAway(
                  predecessors.memberAt(successor.address()), Deadline.after(GIVEN_AWAY_FOR)));
        }
      }
    }
    // Only on first hearing of the flip, so that the question never goes round.
    if (!peer && writer == null && known < successor.epoch()) {
      GivenAway given = givenAway.get(id);
      List<EngineProtocol.HandOver> others =
          predecessors.passOn(successor, given == null ? null : given.to());
      return new EngineProtocol.HandOver(
          others.stream().mapToLong(EngineProtocol.HandOver::newestEpoch).reduce(known, Math::max),
          newest(null, others),
          List.of(),
          RisingStamps.highestFloor(services.ids(), others));
    }
    return new EngineProtocol.HandOver(
        known,
        writer == null ? null : writer.handOver(successor),
        peer ? predecessors.standsInFor(successor.address(), current.keySet()) : List.of(),
        services.ids().floor());
  }

  /** Returns once any locks that are on their way to this table's writers have arrived. */
  public void awaitReady(long tableId) {
    opening.stream()
        .filter(writer -> writer.tableId() == tableId)
        .toList()
        .forEach(writer -> writer.ready().join());
  }

  void dropIdle() {
    givenAway.values().removeIf(given -> given.until().passed());
    current.forEach((id, writer) -> {
      writer.locks().places().expire();
      writer.locks().freedRows().expire();
      if (writer.retireIfIdle()) {
        drop(id, writer);
      }
    });
  }

  private synchronized void drop(long tableId, TableWriter writer) {
    current.remove(tableId, writer);
  }

  /** Those that have not been handed over. */
  public List<TableWriter> all() {
    return List.copyOf(current.values());
  }
}
