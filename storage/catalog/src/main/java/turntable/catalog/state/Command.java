package turntable.catalog.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Room;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.net.Versions;
import turntable.net.codec.Since;

/** A change to the catalog, as it is stored in the log. */
public sealed interface Command {
  record Write(Commit commit) implements Command {}

  record WriteUnderLocks(Commit commit, List<LockTrace> locks) implements Command {}

  record Resolve(CommitId id) implements Command {}

  /** Leaves a table that is on {@code to} alone. Only stored logs have {@code distrust}. */
  record Flip(CommitId id, long[] tableIds, Engine to, boolean distrust) implements Command {}

  /** Distrusts all earlier work, also on a table that is on {@code to} already. */
  record ForceFlip(CommitId id, long[] tableIds, Engine to) implements Command {}

  record SwapCheckpoint(
      long tableId, byte[] expected, long version, byte[] checkpoint, long oldestFilePosition)
      implements Command {}

  record Reserve(long counter, long count) implements Command {}

  record AdvanceHorizon(long position) implements Command {}

  record UseSequence(SequenceRequest request) implements Command {}

  /** From now on, ids and keys are remembered for {@link Limits#LONGER_MEMORY} times as long. */
  record LengthenMemory() implements Command {}

  record WriteAdding(Commit commit, List<LockTrace> locks, List<Addition> additions)
      implements Command {}

  /**
   * Unlike {@link UseSequence}, it counts alterations, and refuses a sender that has lost its own.
   */
  record UseCountedSequence(SequenceRequest request) implements Command {}

  record SetRoom(Room room) implements Command {}

  /**
   * Says that every node knows this version. A build that does not cannot even read the command, so
   * as leader it refuses it, and as follower it stops before what follows.
   */
  record RaiseVersion(int version) implements Command {
    public RaiseVersion {
      Versions.THIS_BUILD.requireKnown(version);
    }
  }

  /** Takes effect only if the rules are still those of the position {@code expectedAt}. */
  record SetZoneRules(long expectedAt, byte[] rules) implements Command {}

  /** Flips only if the commit applies. {@code distrust} makes it a {@link ForceFlip}. */
  record WriteAndFlip(Commit commit, long[] tableIds, Engine to, boolean distrust)
      implements Command {}

  /** As {@link UseCountedSequence} if a commit could require these. Otherwise it gives Moved. */
  record UseSequenceIf(SequenceRequest request, List<EntryChange> conditions) implements Command {}

  /**
   * Rejects a commit, unless it has applied already, and ends its chains, which are by table. A
   * leader logs it in the commit's place.
   */
  @Since(RefuseRows.SINCE_VERSION)
  record RefuseRows(CommitId id, Map<Long, Long> chains) implements Command {
    public static final int SINCE_VERSION = 7;
  }

  @Since(Horizons.SINCE_VERSION)
  record AdvanceHorizons(Horizons wanted) implements Command {}

  /** The commit that it carries, if any. */
  default @Nullable Commit carriedCommit() {
    return switch (this) {
      case Write write -> write.commit();
      case WriteUnderLocks write -> write.commit();
      case WriteAdding write -> write.commit();
      case WriteAndFlip write -> write.commit();
      default -> null;
    };
  }

  /** What is logged while the members' disks are nearly full. */
  default Command onFullDisks() {
    Commit commit = carriedCommit();
    if (commit == null || commit.mayUseReserve()) {
      return this;
    }
    Map<Long, Long> chains = new TreeMap<>();
    commit.parts().forEach(part -> chains.put(part.tableId(), part.chain()));
    return new RefuseRows(commit.id(), chains);
  }

  /** What applying a command gave. */
  sealed interface Result {
    record Ended(Outcome outcome) implements Result {}

    record Swapped(boolean done) implements Result {}

    record Value(long value) implements Result {}

    /** The command made no sense, and changed nothing. */
    record Invalid(String why) implements Result {}

    record OfSequence(SequenceReply reply) implements Result {}

    @Since(Horizons.SINCE_VERSION)
    record Reached(Horizons horizons) implements Result {}
  }
}
