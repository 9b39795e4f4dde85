package turntable.catalog.raft;

import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.host.Disk;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;

/** Decides when the last of the members' space is to be kept for the commits that free some. */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  /** Twice what a blob node leaves, so that on a shared disk deletions can still be flushed. */
  private static final long RESERVE_BYTES = 128 << 20;

  private static final int LOOK_EVERY_TICKS = 5;

  private final RaftThread thread;
  private final Disk disk;
  private int ticksSinceLook;
  private volatile boolean looking;
  private volatile boolean nearlyFull;
  private volatile boolean refusesRows;

  DiskSpace(RaftThread thread, Disk disk) {
    this.thread = thread;
    this.disk = disk;
  }

  /** The next snapshot holds the tails, and is written before the last one goes. */
  void tick(long tailBytes, Standing self, List<Standing> others) {
    if (!looking && ++ticksSinceLook >= LOOK_EVERY_TICKS) {
      ticksSinceLook = 0;
      looking = true;
      thread.background(() -> look(RESERVE_BYTES + tailBytes));
    }
    List<Standing> voters =
        Stream.concat(Stream.of(self), others.stream()).filter(Standing::counts).toList();
    long withSpace = voters.stream().filter(each -> !each.nearlyFull()).count();
    refusesRows =
        withSpace < voters.size() && withSpace < Protocol.majorityOf(self.members().size());
  }

  private void look(long neededBytes) {
    boolean lacks = disk.freeBytes() < neededBytes;
    if (lacks && !nearlyFull) {
      LOG.warn("this member's disk has less than {} MiB free", neededBytes >> 20);
    }
    nearlyFull = lacks;
    looking = false;
  }

  /** Of this member's own disk. For any thread. */
  boolean isNearlyFull() {
    return nearlyFull;
  }

  /** Whether every commit needs a disk that is nearly full. For any thread. */
  boolean refusesRows() {
    return refusesRows;
  }
}
