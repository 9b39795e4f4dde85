package turntable.catalog.raft;

import io.microraft.RaftNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Standing;
import turntable.catalog.store.Operation;
import turntable.catalog.store.SightingFiles;

/**
 * Holds the log against what the other nodes have seen, since most members may have come back with
 * old disks. The nodes are asked before a recovery election, while the right disks can still be put
 * back. One that is heard only later raises an objection, which each member stores, and under which
 * none serves. A forced recovery overrules both.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

  private static final String ADVICE =
      "stop all members and put their right disks back, or run: turntable catalog recover --accept-loss";

  private static final Comparator<Sighting> NEWEST =
      Comparator.comparingInt(Sighting::term).thenComparingLong(Sighting::index);

  private final Machine machine;
  private final RaftThread thread;
  private final RaftNode node;
  private final Kinship kinship;
  private final Supplier<Reigns> reigns;
  private @Nullable CompletableFuture<List<Sighting>> hearing;
  private @Nullable Sighting newest;
  private boolean confirming;
  private volatile @Nullable Sighting objection;

  Witnesses(
      Machine machine, RaftThread thread, RaftNode node, Kinship kinship, Supplier<Reigns> reigns)
      throws IOException {
    this.reigns = reigns;
    this.machine = machine;
    this.thread = thread;
    this.node = node;
    this.kinship = kinship;
    objection = SightingFiles.readObjection(machine.disk()).orElse(null);
  }

  /**
   * Whether the catalog may go on from this member's log. False while the nodes are being asked.
   */
  boolean allowRecovery(Standing self) {
    if (newest != null && lacks(self, newest)) {
      return false;
    }
    if (hearing == null) {
      hearing = machine.witnesses().get();
    }
    if (!hearing.isDone()) {
      return false;
    }
    newest =
        hearing.join().stream()
            .filter(seen -> !seen.origin().contradicts(kinship.origin()) && lacks(self, seen))
            .max(NEWEST)
            .orElse(null);
    hearing = null;
    if (newest != null) {
      LOG.error(
          "the catalog waits: a node has seen commits that no member's disk holds; {}", ADVICE);
    }
    return newest == null;
  }

  private boolean lacks(Standing self, Sighting seen) {
    return !seen.isGivenUpIn(self.term())
        && Math.min(self.lastIndex(), reigns.get().endOf(seen)) < seen.index();
  }

  /**
   * Says that the leader of {@code term} lacks what a node has seen. If it can still commit, it has
   * not been deposed, so the commits are lost.
   */
  void doubt(int term, Sighting seen) {
    if (!confirming && node.getTerm().getTerm() == term) {
      confirming = true;
      var _ =
          node.replicate(new Operation.Rejoin(0))
              .whenComplete((_, failure) -> {
                confirming = false;
                if (failure == null) {
                  thread.runOrThrow(() -> object(seen));
                }
              });
    }
  }

  void shareObjections(List<Standing> others) throws IOException {
    for (Standing other : others) {
      if (other.objection() != null) {
        object(other.objection());
      }
    }
  }

  private void object(Sighting lost) throws IOException {
    if (objection() == null && !lost.isGivenUpIn(node.getTerm().getTerm())) {
      objection = lost;
      SightingFiles.writeObjection(machine.disk(), lost);
      LOG.error("the catalog stops serving: a node has seen commits that it lacks; {}", ADVICE);
    }
  }

  /** The one in force. For any thread. */
  @Nullable Sighting objection() {
    Sighting lost = objection;
    return lost == null || lost.isGivenUpIn(node.getTerm().getTerm()) ? null : lost;
  }

  boolean holdTheCatalogBack() {
    return newest != null || objection() != null;
  }

  /** A forced recovery must leap from here to overrule them. */
  int highestTerm() {
    return Stream.of(newest, objection)
        .filter(Objects::nonNull)
        .mapToInt(Sighting::term)
        .max()
        .orElse(0);
  }
}
