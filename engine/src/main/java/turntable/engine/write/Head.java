package turntable.engine.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * A table's newest state as its writer knows it: a committed snapshot, under the chain of commits
 * that are still on their way. Nothing in the snapshot conflicts with the chain, so each new link
 * can be based on it. The monitor guards every mutable field.
 */
final class Head {
  private static final Logger LOG = LoggerFactory.getLogger(Head.class);

  /** What is at a key, and the link that put it there if that may not be committed. */
  record Seen(@Nullable Row row, @Nullable Link link) {}

  /** What a statement asks to commit. {@code rows} has null for a key that it frees. */
  record Append(
      CommitId id,
      long stamp,
      Change change,
      Map<RowKey, @Nullable Row> rows,
      Expectations expectations,
      Sight sight,
      Sealer sealer) {}

  interface Sealer {
    Part seal(long baseVersion, long chain, long link);
  }

  /** What one statement has seen of the head. */
  final class Sight {
    private final long disturbancesAtStart = disturbances();
    private @Nullable Link newest;

    @Nullable Row find(RowKey key) {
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

    /** Returns once all that was seen is committed, so that it may be shown to a client. */
    void awaitCommitted() {
      if (newest != null) {
        newest.awaitCommit();
      }
    }
  }

  private final Services services;
  private final Layout layout;
  private final Changes changes;
  private final Map<RowKey, Seen> overlay = new HashMap<>();
  private final Deque<Link> pending = new ArrayDeque<>();
  private final AtomicBoolean settlingSoon = new AtomicBoolean();
  private Snapshot committed;
  private long position;
  private long chain;
  private long nextLink;

  /** Counts the times that a row may have changed other than through the chain. */
  private long disturbances;

  Head(Services services, Layout layout, Changes changes, Version version) {
    this.services = services;
    this.layout = layout;
    this.changes = changes;
    this.committed = changes.at(version);
    this.position = version.position();
    this.chain = services.ids().next();
  }

  synchronized Version version() {
    return new Version(committed.version(), position);
  }

  synchronized boolean quiet() {
    return pending.isEmpty();
  }

  private synchronized long disturbances() {
    return disturbances;
  }

  /** The rows of the chain's links. */
  synchronized List<Row> pendingRows() {
    return overlay.values().stream().map(Seen::row).filter(Objects::nonNull).toList();
  }

  private Seen look(RowKey key) {
    Snapshot snapshot;
    synchronized (this) {
      Seen written = overlay.get(key);
      if (written != null) {
        return written;
      }
      snapshot = committed;
    }
    return new Seen(key.findIn(snapshot), null);
  }

  /** Sends a commit as the chain's next link, without waiting for the links before it. */
  synchronized CompletableFuture<Outcome> append(Append append) {
    Sight sight = append.sight();
    if (sight.disturbancesAtStart != disturbances) {
      boolean sawLostLink =
          sight.newest != null && sight.newest.chain() != chain && !sight.newest.committed();
      if (sawLostLink || !append.expectations().holdIn(key -> look(key).row())) {
        throw AgainException.overtaken();
      }
    }
    Part part = append.sealer().seal(committed.version(), chain, nextLink);
    CompletableFuture<Outcome> outcome =
        services
            .catalog()
            .commit(new Commit(append.id(), List.of(part), List.of()), Services.catalogDeadline());
    Link link =
        new Link(
            chain, nextLink++, append.stamp(), append.change(), append.rows().keySet(), outcome);
    pending.add(link);
    append.rows().forEach((key, row) -> overlay.put(key, new Seen(row, link)));
    return outcome;
  }

  /**
   * Takes in the outcomes that have arrived, off the caller's thread, so that reads find their
   * versions cached.
   */
  void settleSoon() {
    if (settlingSoon.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> {
        settlingSoon.set(false);
        try {
          settle();
        } catch (RuntimeException failure) {
          LOG.debug("The next statement will take in the outcomes", failure);
        }
      });
    }
  }

  /** Waits for the outcomes of the links sent so far, and takes them in. */
  void drain() {
    Link last;
    synchronized (this) {
      last = pending.peekLast();
    }
    if (last != null) {
      last.outcome().join();
    }
    settle();
  }

  /** Makes the head at least as new as a version that is known to be committed. */
  void catchUp(Version version) {
    settle();
    advanceTo(version);
  }

  void settle() {
    for (Version gap = settleUntilGap(); gap != null; gap = settleUntilGap()) {
      advanceTo(gap);
    }
  }

  /** Returns the version that must be read before the next link can be taken in. */
  private synchronized @Nullable Version settleUntilGap() {
    Version reached = version();
    Version gap = null;
    for (Link link = pending.peek();
        link != null && link.outcome().isDone();
        link = pending.peek()) {
      if (!(link.outcome().join() instanceof Outcome.Committed outcome)) {
        endChain();
        break;
      }
      Version version = new Version(outcome.versions()[0], outcome.position());
      if (version.number() > reached.number() + 1) {
        gap = new Version(version.number() - 1, version.position());
        break;
      }
      if (version.number() > reached.number()) {
        changes.committed(version, link.change());
        reached = version;
      }
      forget(pending.remove());
    }
    if (reached.number() > committed.version()) {
      try {
        moveTo(changes.at(reached), reached);
      } catch (RuntimeException failure) {
        // The catalog does not check a chain against itself, so it must not go on without those
        // links.
        endChain();
        throw failure;
      }
    }
    return gap;
  }

  @SuppressWarnings("ReferenceEquality")
  private void forget(Link link) {
    for (RowKey key : link.keys()) {
      overlay.computeIfPresent(key, (_, seen) -> seen.link() == link ? null : seen);
    }
  }

  private void advanceTo(Version version) {
    if (version().number() >= version.number()) {
      return;
    }
    Snapshot newer = changes.at(version);
    synchronized (this) {
      if (committed.version() < version.number()) {
        if (!pending.isEmpty() && chainConflictsThrough(version)) {
          endChain();
        }
        moveTo(newer, version);
        disturbances++;
      }
    }
  }

  private boolean chainConflictsThrough(Version version) {
    Set<Long> ownStamps = pending.stream().map(Link::stamp).collect(Collectors.toSet());
    return changes.anyBetween(
        committed.version(),
        version,
        row ->
            !ownStamps.contains(row.stamp())
                && layout.keys(row).stream().anyMatch(overlay::containsKey));
  }

  private void moveTo(Snapshot snapshot, Version version) {
    committed = snapshot;
    position = Math.max(position, version.position());
  }

  /**
   * Links that are still on their way may commit, and the catalog then checks the new chain against
   * them.
   */
  private void endChain() {
    pending.clear();
    overlay.clear();
    chain = services.ids().next();
    nextLink = 0;
    disturbances++;
  }
}
