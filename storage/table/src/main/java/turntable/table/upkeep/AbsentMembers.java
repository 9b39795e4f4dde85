package turntable.table.upkeep;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CatalogStatus;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.TableHistory;

/**
 * Keeps the files that a catalog member which is down or behind may name, since a forced recovery
 * may go on from its log. Later files are not kept, so waiting costs no more room as time passes.
 * One thread uses it.
 */
final class AbsentMembers {
  /** A sound member is only milliseconds behind. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(1);

  private static final Duration PAUSE = Duration.ofMillis(20);

  private final Catalog catalog;
  private List<CatalogStatus.Seat> behind = List.of();
  private long fleetVersion;
  private long position;

  AbsentMembers(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Of what is garbage by now, the files named by this position or an earlier one must stay. */
  long keptThrough() {
    CatalogStatus status = status();
    long newest =
        status.members().stream().mapToLong(CatalogStatus.Seat::lastLogIndex).max().orElse(0);
    Deadline patience = Deadline.after(CATCHING_UP);
    while (!behind(status, newest).stream().allMatch(AbsentMembers::isDown) && !patience.passed()) {
      LockSupport.parkNanos(PAUSE.toNanos());
      status = status();
    }
    List<CatalogStatus.Seat> now = behind(status, newest);
    if (!now.isEmpty() && status.leader() == null) {
      return Long.MAX_VALUE;
    }
    // A member that has taken entries since has another seat, or else it has come and gone.
    long version = catalog.fleet().version();
    if (!behind.containsAll(now) || version != fleetVersion) {
      position = status.position();
    }
    behind = now;
    fleetVersion = version;
    return now.isEmpty() ? -1 : position;
  }

  private CatalogStatus status() {
    return Transport.await(catalog.status(TableHistory.deadline()));
  }

  private static List<CatalogStatus.Seat> behind(CatalogStatus status, long index) {
    return status.members().stream()
        .filter(seat -> isDown(seat) || seat.lastLogIndex() < index)
        .toList();
  }

  private static boolean isDown(CatalogStatus.Seat seat) {
    return seat.health() == CatalogStatus.Health.DOWN;
  }
}
