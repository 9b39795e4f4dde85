package turntable.engine.write.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.net.EagerThreads;
import turntable.sql.memory.Futures;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * A table's newest state as its writer knows it: a committed snapshot, under the chain of commits
 * that are still on their way. Nothing in the snapshot conflicts with the chain, so each new link
 * can be based on it.
 */
public final class Head {
  private static final Logger LOG = LoggerFactory.getLogger(Head.class);

  /**
   * A read point may show the writer's own commit just before its outcome arrives. Waiting this
   * long beats fetching it.
   */
  private static final long OUTCOME_WAIT_NANOS = 500_000;

  private static final int STRIPES = 32;

  /** What is at a key, and the link that put it there if that may not be committed. */
  record Seen(@Nullable Row row, @Nullable Link link) {}

  /** What a statement asks to commit. {@code rows} has null for a key that it frees. */
  public record Append(
      CommitId id,
      long stamp,
      Change change,
      Map<RowKey, @Nullable Row> rows,
      Expectations expectations,
      Sight sight,
      LockTrace locks,
      List<EntryChange> conditions,
      Sealer sealer) {}

  /** One table's share of a commit. Its rows have {@code stamps}, and its sealer may throw. */
  public record Share(
      Head head,
      LongPredicate stamps,
      Change change,
      Map<RowKey, @Nullable Row> rows,
      Sealer sealer) {}

  public interface Sealer {
    Part seal(long baseVersion, long chain, long link);
  }

  /** What one statement has seen of the head. */
  public final class Sight {
    private final long disturbancesAtStart = disturbances.get();
    private long linksAtFirstLook = Long.MAX_VALUE;
    private @Nullable Link newest;

    public @Nullable Row find(RowKey key) {
      linksAtFirstLook = Math.min(linksAtFirstLook, links);
      Seen seen = look(key);
      if (seen.link() != null) {
        dependOn(seen.link());
      }
      return seen.row();
    }

    private void dependOn(Link link) {
      if (newest != null && newest.chain() != link.chain()) {
        newest.awaitCommit();
      }
      if (newest == null || newest.chain() != link.chain() || newest.number() < link.number()) {
        newest = link;
      }
    }

    /** Whether the table has changed only through the chain since the statement began. */
    public boolean undisturbed() {
      return disturbancesAtStart % 2 == 0 && disturbancesAtStart == disturbances.get();
    }

    /** Returns once all that was seen is committed, so that it may be shown to a client. */
    public void awaitCommitted() {
      if (newest != null) {
        newest.awaitCommit();
      }
    }
  }

  private record Committed(Snapshot rows, Version version) {}

  private final Services services;
  private final Layout layout;
  private final Changes changes;
  private final Runnable onLostLinks;

  /** Guards the chain's id and links, and all that disturbs them. */
  private final BriefLock appending = new BriefLock();

  private final AtomicReference<@Nullable CompletableFuture<Void>> turn = new AtomicReference<>();

  /** Readers take no lock: a link's rows stay here until the snapshot shows them. */
  private final Map<RowKey, Seen> overlay = new ConcurrentHashMap<>();

  private final Deque<Link> pending = new ConcurrentLinkedDeque<>();
  private final AtomicBoolean settlingSoon = new AtomicBoolean();

  /** Rises as rows may change other than through the chain, and is odd while they do. */
  private final AtomicLong disturbances = new AtomicLong();

  /** For each stripe of keys, the value of {@code links} once a link last wrote there. */
  private final long[] lastLinked = new long[STRIPES];

  /** How many links have reached the overlay, in any chain. */
  private volatile long links;

  private volatile Committed committed;
  private long chain;
  private long nextLink;

  /** {@code onLostLinks} is told before the head forgets links that may yet commit. */
  public Head(
      Services services, Layout layout, Changes changes, Version version, Runnable onLostLinks) {
    this.onLostLinks = onLostLinks;
    this.services = services;
    this.layout = layout;
    this.changes = changes;
    this.committed = new Committed(changes.at(version), version);
    this.chain = services.ids().next();
  }

  public Version version() {
    return committed.version();
  }

  /** The committed state under the chain. */
  public Snapshot snapshot() {
    return committed.rows();
  }

  public boolean quiet() {
    return pending.isEmpty();
  }

  /**
   * A version that has all that the chain has written at a locked key. Unlike {@link #settle}, it
   * waits for nothing if the chain has not touched the key.
   */
  public Version versionWith(RowKey key) {
    Seen written = overlay.get(key);
    if (written != null) {
      requireNonNull(written.link()).awaitCommit();
      settle();
    }
    return version();
  }

  /** The rows of the chain's links. */
  public List<Row> pendingRows() {
    return overlay.values().stream().map(Seen::row).filter(Objects::nonNull).toList();
  }

  /** The keys that the chain's links write or free. */
  public List<RowKey> pendingKeys() {
    return List.copyOf(overlay.keySet());
  }

  /** The row at a key, which may be that of a link. */
  public @Nullable Row newest(RowKey key) {
    return look(key).row();
  }

  public boolean isPending(RowKey key) {
    return overlay.containsKey(key);
  }

  private Seen look(RowKey key) {
    Seen written = overlay.get(key);
    return written != null ? written : new Seen(key.findIn(committed.rows()), null);
  }

  /** Sends a commit as the chain's next link, without waiting for the links before it. */
  public CompletableFuture<Outcome> append(Append append) {
    return appending.call(() -> link(append));
  }

  /**
   * Makes one commit the next link of several chains, whose tables must come in the order of their
   * ids. If the catalog rejects it, it ends them all.
   */
  public static CompletableFuture<Outcome> appendAll(
      List<Share> shares, Function<List<Part>, CompletableFuture<Outcome>> send) {
    return appendFrom(shares, new ArrayList<>(shares.size()), send);
  }

  private static CompletableFuture<Outcome> appendFrom(
      List<Share> shares,
      List<Part> sealed,
      Function<List<Part>, CompletableFuture<Outcome>> send) {
    int index = sealed.size();
    if (index == shares.size()) {
      return send.apply(sealed);
    }
    Share share = shares.get(index);
    Head head = share.head();
    return head.appending.call(() -> {
      sealed.add(share.sealer().seal(head.version().number(), head.chain, head.nextLink));
      CompletableFuture<Outcome> outcome = appendFrom(shares, sealed, send);
      head.add(share, index, outcome);
      return outcome;
    });
  }

  private CompletableFuture<Outcome> link(Append append) {
    Sight sight = append.sight();
    if (!sight.undisturbed()
        || mayHaveLinkedSince(sight.linksAtFirstLook, append.rows().keySet())) {
      boolean sawLostLink =
          sight.newest != null && sight.newest.chain() != chain && !sight.newest.committed();
      if (sawLostLink || !append.expectations().holdIn(key -> look(key).row())) {
        throw AgainException.overtaken();
      }
    }
    Part part = append.sealer().seal(version().number(), chain, nextLink);
    CompletableFuture<Outcome> outcome =
        services
            .catalog()
            .commit(
                new Commit(append.id(), List.of(part), append.conditions()),
                List.of(append.locks()),
                Services.catalogDeadline());
    long stamp = append.stamp();
    add(
        new Share(this, each -> each == stamp, append.change(), append.rows(), append.sealer()),
        0,
        outcome);
    return outcome;
  }

  private void add(Share share, int part, CompletableFuture<Outcome> outcome) {
    Link link =
        new Link(
            chain,
            nextLink++,
            part,
            share.stamps(),
            share.change(),
            share.rows().keySet(),
            outcome);
    share.rows().forEach((key, row) -> overlay.put(key, new Seen(row, link)));
    pending.add(link);
    long count = links + 1;
    for (RowKey key : link.keys()) {
      lastLinked[stripeOf(key)] = count;
    }
    links = count;
  }

  /**
   * A statement can lose its locks while it runs, as when its proxy falls silent. The catalog does
   * not check a chain against itself, so that is done here.
   */
  private boolean mayHaveLinkedSince(long count, Set<RowKey> keys) {
    for (RowKey key : keys) {
      if (lastLinked[stripeOf(key)] > count) {
        return true;
      }
    }
    return false;
  }

  private static int stripeOf(RowKey key) {
    return (int) key.hash() & (STRIPES - 1);
  }

  /**
   * Takes in the outcomes that have arrived, off the caller's thread, so that reads find their
   * versions cached.
   */
  public void settleSoon() {
    if (!settlingSoon.get() && settlingSoon.compareAndSet(false, true)) {
      EagerThreads.start(() -> {
        try {
          inTurn(
              () -> false,
              () -> {
                settlingSoon.set(false);
                takeInOutcomes();
              });
        } catch (RuntimeException failure) {
          LOG.debug("The next statement will take in the outcomes", failure);
        }
      });
    }
  }

  /** Waits for the outcomes of the links sent so far, and takes them in. */
  public void drain() {
    linksSent().forEach(link -> link.outcome().join());
    settle();
  }

  /** Waits for every link, even one being appended. Returns false if any may yet commit. */
  public boolean awaitOutcomes() {
    return linksSent().stream().noneMatch(link -> link.outcome().join() instanceof Outcome.Unknown);
  }

  /** Under the lock, since the rows of a link that is being appended show before it is listed. */
  private List<Link> linksSent() {
    return appending.call(() -> List.copyOf(pending));
  }

  /** Makes the head at least as new as a version that is known to be committed. */
  public void catchUp(Version version) {
    inTurn(
        () -> version().number() >= version.number() && !isBroken(),
        () -> {
          takeInOutcomes();
          Link next = pending.peek();
          if (version().number() < version.number()
              && next != null
              && Futures.awaitFor(next.outcome(), OUTCOME_WAIT_NANOS)) {
            takeInOutcomes();
          }
          advanceTo(version);
        });
  }

  private boolean isBroken() {
    Link next = pending.peek();
    return next != null && next.outcome().isDone() && !next.committed();
  }

  public void settle() {
    inTurn(pending::isEmpty, this::takeInOutcomes);
  }

  /**
   * Moves the snapshot, one thread at a time. Waiters wake together, as one turn usually does the
   * work of them all.
   */
  private void inTurn(BooleanSupplier needless, Runnable work) {
    while (!needless.getAsBoolean()) {
      CompletableFuture<Void> mine = new CompletableFuture<>();
      CompletableFuture<Void> another = turn.compareAndExchange(null, mine);
      if (another == null) {
        try {
          work.run();
          return;
        } finally {
          turn.set(null);
          mine.complete(null);
        }
      }
      another.join();
    }
  }

  private void takeInOutcomes() {
    for (Link link = pending.peek();
        link != null && link.outcome().isDone();
        link = pending.peek()) {
      if (!(link.outcome().join() instanceof Outcome.Committed outcome)) {
        appending.run(this::endChain);
        return;
      }
      Version version = new Version(outcome.versions()[link.part()], outcome.position());
      advanceTo(new Version(version.number() - 1, version.position()));
      if (version().number() < version.number()) {
        changes.committed(version, link.change());
        if (link.chain() == chain) {
          committed = new Committed(changes.at(version), version);
        } else {
          // Its chain has just ended, so readers no longer find its rows in the overlay.
          advanceTo(version);
        }
      }
      forget(link);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void forget(Link link) {
    for (RowKey key : link.keys()) {
      overlay.computeIfPresent(key, (_, seen) -> seen.link() == link ? null : seen);
    }
    if (pending.peek() == link) {
      pending.remove();
    }
  }

  /** Moves past commits that may be another writer's. */
  private void advanceTo(Version version) {
    if (version().number() >= version.number()) {
      return;
    }
    Committed newer = new Committed(changes.at(version), version);
    appending.run(() -> {
      if (!pending.isEmpty() && chainConflictsThrough(version)) {
        endChain();
      }
      disturb(() -> committed = newer);
    });
  }

  /** Readers take no lock, so one who has seen any part of the change must see a new count too. */
  private void disturb(Runnable change) {
    disturbances.incrementAndGet();
    change.run();
    disturbances.incrementAndGet();
  }

  private boolean chainConflictsThrough(Version version) {
    return changes.mayHaveBetween(
        version().number(),
        version,
        row ->
            layout.keys(row).stream().anyMatch(overlay::containsKey)
                && pending.stream().noneMatch(link -> link.stamps().test(row.stamp())));
  }

  /**
   * Links that are still on their way may commit, and the catalog then checks the new chain against
   * them.
   */
  private void endChain() {
    // This may wait, or throw.
    long nextChain = services.ids().next();
    Link first = pending.peek();
    if (first != null && !(first.outcome().getNow(null) instanceof Outcome.Rejected)) {
      onLostLinks.run();
    }
    disturb(() -> {
      pending.clear();
      overlay.clear();
      chain = nextChain;
      nextLink = 0;
    });
  }
}
