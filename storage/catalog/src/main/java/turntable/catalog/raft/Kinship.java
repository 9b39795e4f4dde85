package turntable.catalog.raft;

import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Origin;
import turntable.catalog.host.Disk;
import turntable.catalog.protocol.Standing;
import turntable.catalog.raft.Message.Envelope;
import turntable.catalog.store.OriginFile;
import turntable.net.Address;

/**
 * Keeps apart members whose disks are from different clusters. They do not hear each other, and one
 * that has just started stops if a leader or a majority is of another origin.
 */
final class Kinship {
  private static final Logger LOG = LoggerFactory.getLogger(Kinship.class);

  /** Where a restored founder's log ends. */
  static final long FOUNDERS_INDEX = 1;

  private final Disk disk;
  private final Suspicion suspicion;
  private final boolean startedWithLog;
  private final boolean newFounder;
  private volatile Origin origin;
  private List<Address> reported = List.of();

  Kinship(Disk disk, Suspicion suspicion, boolean startedWithLog, boolean newFounder)
      throws IOException {
    this.newFounder = newFounder;
    this.startedWithLog = startedWithLog;
    this.disk = disk;
    this.suspicion = suspicion;
    origin = OriginFile.read(disk);
  }

  /** For any thread. */
  Origin origin() {
    return origin;
  }

  /** A member takes on its sender's origin before it takes anything else from it. */
  boolean admits(Envelope envelope) throws IOException {
    Origin theirs = envelope.origin();
    if (isForeign(theirs)) {
      if (envelope.message() instanceof Message.Append
          || envelope.message() instanceof Message.Offer) {
        giveWayTo(List.of(envelope.from()));
      }
      return false;
    }
    switch (envelope.message()) {
      case Message.PreVote vote -> refuseEarlierFounding(envelope.from(), theirs, vote.lastIndex());
      case Message.Vote vote -> refuseEarlierFounding(envelope.from(), theirs, vote.lastIndex());
      default -> {}
    }
    if (theirs != null) {
      learn(theirs);
    }
    return true;
  }

  /**
   * A log grows only once every founder has voted. So one that grew without this member is from an
   * earlier restore of the same backup, which only the draw would tell apart.
   */
  private void refuseEarlierFounding(Address member, @Nullable Origin theirs, long lastIndex) {
    if (newFounder
        && origin.lacksOnlyDraw()
        && !suspicion.trusted()
        && theirs != null
        && theirs.draw() != 0
        && lastIndex > FOUNDERS_INDEX) {
      throw new IllegalStateException(
          "this member's directory is newly made or restored, and that of "
              + member
              + " has run before; restore on every machine, or if that one is right, start this member empty");
    }
  }

  private void learn(Origin parts) throws IOException {
    Origin known = origin.completedBy(parts);
    if (!known.equals(origin)) {
      OriginFile.write(disk, known);
      origin = known;
    }
  }

  /**
   * A cluster from an earlier release has no draw. One member makes it, once all are trusted and
   * can store it.
   */
  void drawIfDue(Standing self, List<Standing> others, RandomGenerator random) throws IOException {
    if (awaitsDraw(self)
        && others.size() == self.members().size() - 1
        && others.stream()
            .allMatch(other ->
                awaitsDraw(other)
                    && other.address().toString().compareTo(self.address().toString()) > 0)) {
      learn(new Origin(0, random.nextLong(1, Long.MAX_VALUE)));
    }
  }

  private static boolean awaitsDraw(Standing member) {
    return member.trust() == Standing.Trust.TRUSTED
        && member.origin() != null
        && member.origin().lacksOnlyDraw();
  }

  /** Those of the answering members that are of this cluster. */
  List<Standing> among(List<Standing> answering, int majority) {
    List<Address> foreign =
        answering.stream().filter(each -> isForeign(each.origin())).map(Standing::address).toList();
    if (!reported.containsAll(foreign)) {
      LOG.warn("the disks of {} and of this member are from different clusters", foreign);
    }
    reported = foreign;
    if (foreign.size() >= majority) {
      giveWayTo(foreign);
    }
    List<Standing> kin =
        answering.stream().filter(each -> !foreign.contains(each.address())).toList();
    if (kin.stream().allMatch(each -> each.leader() == null)) {
      kin.forEach(each -> refuseEarlierFounding(each.address(), each.origin(), each.lastIndex()));
    }
    return kin;
  }

  /** An earlier release names no origin. A log from before the draw may be any cluster's. */
  private boolean isForeign(@Nullable Origin theirs) {
    boolean unproven = startedWithLog && origin.lacksOnlyDraw() && !suspicion.trusted();
    return theirs != null && (origin.contradicts(theirs) || (unproven && theirs.draw() != 0));
  }

  private void giveWayTo(List<Address> others) {
    if (!suspicion.trusted()) {
      throw new IllegalStateException(
          "this member's directory is from another cluster than those of "
              + others
              + ", or from the other side of a restore; if theirs are right, move it aside and start the member empty");
    }
  }
}
