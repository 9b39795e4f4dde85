package turntable.catalog.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Part;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.TableLog.Version;

/**
 * All that the catalog holds on one table. Immutable, so that snapshots are written while commits
 * go on.
 *
 * @param floor the lowest base from which conflicts can still be told
 * @param chains the most recently used chains, newest first
 */
record TableState(
    TableHead head,
    long floor,
    List<Chain> chains,
    long checkpointVersion,
    byte[] checkpoint,
    List<Version> tail,
    long tailBytes) {
  /** A table has one writer, and briefly two or three. A forgotten chain cannot be continued. */
  private static final int MAX_CHAINS = 8;

  /** About what a version takes on the heap besides its change. */
  private static final long VERSION_OVERHEAD_BYTES = 128;

  private static final long ENDED = -1;
  private static final byte[] NO_BYTES = {};

  record Chain(long id, long nextLink) {}

  static TableState created(long id, Engine engine, long position) {
    return new TableState(
        new TableHead(id, 0, position, new Route(engine, 1, 1), 0),
        0,
        List.of(),
        0,
        NO_BYTES,
        List.of(),
        0);
  }

  /** Whether the part is the next of its chain, or in none. */
  boolean expects(Part part) {
    for (Chain chain : chains) {
      if (chain.id() == part.chain()) {
        return chain.nextLink() == part.link();
      }
    }
    return part.chain() == 0 || part.link() == 0;
  }

  TableState committed(Part part, long position, long timeMillis) {
    long version = head.version() + 1;
    return appended(
        new TableHead(
            head.id(),
            version,
            head.definedAt(),
            head.route(),
            Math.max(0, head.rows() + part.rowDelta())),
        part.keys() == null ? version : floor,
        chainsWith(part.chain(), part.link() + 1),
        new Version(
            version,
            position,
            timeMillis,
            part.operation(),
            part.engine(),
            part.epoch(),
            part.computedEpoch(),
            part.shape(),
            part.change()));
  }

  TableState flipped(Engine to, boolean distrust, long position, long timeMillis) {
    long version = head.version() + 1;
    long epoch = head.route().epoch() + 1;
    Route route = new Route(to, epoch, distrust ? epoch : head.route().trustedSince());
    return appended(
        new TableHead(head.id(), version, head.definedAt(), route, head.rows()),
        floor,
        chains,
        new Version(version, position, timeMillis, "route", to, epoch, epoch, 0, NO_BYTES));
  }

  TableState redefined(long position) {
    TableHead next = new TableHead(head.id(), head.version(), position, head.route(), head.rows());
    return new TableState(next, floor, chains, checkpointVersion, checkpoint, tail, tailBytes);
  }

  TableState withChainEnded(long chain) {
    return new TableState(
        head, floor, chainsWith(chain, ENDED), checkpointVersion, checkpoint, tail, tailBytes);
  }

  TableState withFloorAtLeast(long version) {
    return new TableState(
        head, Math.max(floor, version), chains, checkpointVersion, checkpoint, tail, tailBytes);
  }

  /** A copy that does not share its tail's array, and so keeps no later version in memory. */
  TableState withOwnTail() {
    return withCheckpoint(checkpointVersion, checkpoint);
  }

  TableState withCheckpoint(long version, byte[] pointer) {
    List<Version> rest = List.copyOf(tailAfter(version));
    return new TableState(
        head,
        floor,
        chains,
        version,
        pointer,
        rest,
        rest.stream().mapToLong(TableState::bytesOf).sum());
  }

  /** The oldest version that is known to have every commit up to this position. */
  long versionCovering(long position) {
    Version probe = new Version(0, position, 0, "", Engine.A, 0, 0, 0, NO_BYTES);
    int index = Collections.binarySearch(tail, probe, Comparator.comparingLong(Version::position));
    int count = index < 0 ? -index - 1 : index + 1;
    return checkpointVersion + count;
  }

  TableLog logAt(long position, byte[] definition, long afterVersion, long horizon) {
    return new TableLog(
        head,
        position,
        definition,
        checkpointVersion,
        checkpoint,
        tailAfter(afterVersion),
        tailBytes,
        horizon);
  }

  List<Version> tailAfter(long version) {
    return tail.subList(
        (int) (Math.clamp(version, checkpointVersion, head.version()) - checkpointVersion),
        tail.size());
  }

  private TableState appended(
      TableHead nextHead, long nextFloor, List<Chain> nextChains, Version version) {
    return new TableState(
        nextHead,
        nextFloor,
        nextChains,
        checkpointVersion,
        checkpoint,
        AppendList.of(tail).plus(version),
        tailBytes + bytesOf(version));
  }

  private List<Chain> chainsWith(long id, long nextLink) {
    if (id == 0) {
      return chains;
    }
    List<Chain> next = new ArrayList<>(chains.size() + 1);
    next.add(new Chain(id, nextLink));
    for (Chain chain : chains) {
      if (chain.id() != id && next.size() < MAX_CHAINS) {
        next.add(chain);
      }
    }
    return next;
  }

  private static long bytesOf(Version version) {
    return VERSION_OVERHEAD_BYTES + version.change().length;
  }
}
