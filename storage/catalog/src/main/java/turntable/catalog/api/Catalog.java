package turntable.catalog.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import turntable.net.Deadline;
import turntable.net.Versions;

/**
 * The catalog as other nodes use it. Each call finds the leader and retries until its deadline,
 * then fails with RpcException. Futures complete on network threads.
 */
public interface Catalog {
  /** Callers that wait together share one request. */
  CompletableFuture<ReadPoint> readPoint(long[] tableIds, Deadline deadline);

  /** Every table's head, at a confirmed position. */
  CompletableFuture<ReadPoint> allTables(Deadline deadline);

  /** The entry with this name, at a confirmed position. */
  CompletableFuture<Optional<Entry>> entry(Entry.Name name, Deadline deadline);

  /** The changes after {@code definitionsAt}, up to at least {@code minPosition}. */
  CompletableFuture<EntryUpdates> entriesSince(
      long definitionsAt, long minPosition, Deadline deadline);

  /**
   * The table's log as of {@code minPosition} or later, without versions up to {@code
   * afterVersion}. Empty if there is no such table.
   */
  CompletableFuture<Optional<TableLog>> tableLog(
      long tableId, long afterVersion, long minPosition, Deadline deadline);

  /** Where the log stood at this time. */
  CompletableFuture<Earlier> find(long millis, Deadline deadline);

  /**
   * The definitions of that position which have since been replaced or dropped. Empty if they are
   * forgotten. If {@code onlyLasting} ones are needed, temporary ones may be missing instead.
   */
  CompletableFuture<Optional<List<Entry>>> formerEntries(
      long position, boolean onlyLasting, Deadline deadline);

  /**
   * The table's log, without its definition, just before the first remembered drop or redefinition
   * after that position.
   */
  CompletableFuture<Optional<TableLog>> formerLog(long tableId, long position, Deadline deadline);

  /**
   * Except on a proxy, commits from one thread reach the log in order. Never fails: past the
   * deadline the outcome is Unknown.
   */
  CompletableFuture<Outcome> commit(Commit commit, List<LockTrace> locks, Deadline deadline);

  /** With notices. In one process there is no leader to send them. */
  default CompletableFuture<Outcome> commit(
      Commit commit, List<LockTrace> locks, List<Notice> notices, Deadline deadline) {
    return commit(commit, locks, deadline);
  }

  /** For one that a busy row's next holder is waiting for. It does not sit out the log's turn. */
  default CompletableFuture<Outcome> commitAwaited(
      Commit commit, List<LockTrace> locks, Deadline deadline) {
    return commit(commit, locks, deadline);
  }

  /** For a commit that holds no locks. */
  default CompletableFuture<Outcome> commit(Commit commit, Deadline deadline) {
    return commit(commit, List.of(), deadline);
  }

  /** Gives the id's outcome, cancelling it if it has none. Never fails either. */
  CompletableFuture<Outcome> resolve(CommitId id, Deadline deadline);

  /**
   * Flips in one entry those tables that are not on {@code to}. With {@code distrust}, every one of
   * them gets a new epoch, and earlier work can never commit.
   */
  CompletableFuture<Outcome> flip(
      CommitId id, long[] tableIds, Engine to, boolean distrust, Deadline deadline);

  /** As {@link #flip}, in the same entry as a commit, and only if that applies. */
  CompletableFuture<Outcome> commitAndFlip(
      Commit commit, long[] tableIds, Engine to, boolean distrust, Deadline deadline);

  /**
   * Swaps the checkpoint if it is still {@code expected} and the files are not behind the horizon,
   * and trims the tail.
   */
  CompletableFuture<Boolean> swapCheckpoint(
      long tableId,
      byte[] expected,
      long version,
      byte[] checkpoint,
      long oldestFilePosition,
      Deadline deadline);

  /**
   * Adds to a counter that starts at zero, and returns its value before. A retry may leave a gap.
   * Counter 0 is IdSource's.
   */
  CompletableFuture<Long> reserve(long counter, long count, Deadline deadline);

  default CompletableFuture<SequenceReply> useSequence(SequenceRequest request, Deadline deadline) {
    return useSequence(request, List.of(), deadline);
  }

  /** Gives Moved, and does nothing, unless the entries meet the conditions. */
  CompletableFuture<SequenceReply> useSequence(
      SequenceRequest request, List<EntryChange> conditions, Deadline deadline);

  /** The first announcements after a position that the log has reached. */
  CompletableFuture<Announcements> announcementsAfter(long position, Deadline deadline);

  /** The newest version of the cluster that this node has heard of. Never blocks. */
  default int version() {
    return Versions.THIS_BUILD.newest();
  }

  /** The tables whose tails most need flushing, largest first. */
  CompletableFuture<Tails> largestTails(int limit, Deadline deadline);

  /**
   * Moves each database's clean-up horizon toward {@code position}, staying behind the work that is
   * open in it, and returns them.
   */
  CompletableFuture<Horizons> advanceHorizons(long position, Deadline deadline);

  /** The same, but returns only the least. */
  default CompletableFuture<Long> advanceHorizon(long position, Deadline deadline) {
    return advanceHorizons(position, deadline).thenApply(Horizons::least);
  }

  /**
   * For upkeep that names its files by this position. It takes effect with the node's next
   * heartbeat, and only saves work: a swap is refused if the horizon has passed all the same.
   */
  Hold holdHorizons(long position);

  /** Asks each member, so it works without a leader. In one process there are none. */
  default CompletableFuture<CatalogStatus> status(Deadline deadline) {
    return CompletableFuture.completedFuture(
        new CatalogStatus(null, 0, 0, 0, 0, 0, Map.of(), List.of(), Absences.NONE));
  }

  /** Starts this node's heartbeats, which carry its oldest open position, or Long.MAX_VALUE. */
  default void join(Member self, LongSupplier oldestOpenPosition) {
    joinHolding(self, () -> Horizons.allAt(oldestOpenPosition.getAsLong()));
  }

  /** The same for a node that knows which database each piece of its work reads. */
  void joinHolding(Member self, Supplier<Horizons> open);

  /** The newest fleet heard of. Never blocks. */
  Fleet fleet();

  /** Asks for the fleet, since the one last heard of is up to a heartbeat old. */
  default CompletableFuture<Fleet> currentFleet(Deadline deadline) {
    return CompletableFuture.completedFuture(fleet());
  }

  /**
   * Tells the leader whether this node is cut off from another, which then gives up its tables.
   * With no leader, as in one process, there is no one to tell.
   */
  default void setUnreachable(Member node, boolean unreachable) {}

  /** Leaves the rest of this engine node's tables to its peers, while they can take them. */
  default void askForShare(int sixteenths) {}

  /**
   * Asks that these tables share a writer from now on. The fleet shows it soon, unless it is lost.
   */
  default void askForOneWriter(long[] tableIds) {}

  /**
   * The quickest of the last seconds' heartbeats, which shows how far apart the nodes are, or 0.
   */
  default long roundTripNanos() {
    return 0;
  }

  /** Whether this process has been stopped again and again in the last seconds. */
  default boolean keepsStalling() {
    return false;
  }

  /** The quickest of all its heartbeats, which no later fault can raise, or 0. */
  default long leastRoundTripNanos() {
    return 0;
  }
}
