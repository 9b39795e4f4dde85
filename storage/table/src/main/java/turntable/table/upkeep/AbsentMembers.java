package turntable.table.upkeep;

import java.util.List;
import turntable.catalog.api.CatalogStatus;

/**
 * Keeps the files that a catalog member which is down or behind may name, since a forced recovery
 * may go on from its log. Later files are not kept, so waiting costs no more room as time passes.
 * One thread uses it.
 */
final class AbsentMembers {
  private List<CatalogStatus.Seat> behind = List.of();
  private long newestIndex;
  private long position;

  /** Files that are named by this position or an earlier one must stay. */
  long keptThrough(CatalogStatus status) {
    List<CatalogStatus.Seat> now =
        status.members().stream()
            .filter(seat ->
                seat.health() == CatalogStatus.Health.DOWN || seat.lastLogIndex() < newestIndex)
            .toList();
    if (!now.isEmpty() && status.leader() == null) {
      return Long.MAX_VALUE;
    }
    // A seat is as it was only if its member has taken no entry since.
    if (!behind.containsAll(now)) {
      position = status.position();
    }
    behind = now;
    newestIndex =
        status.members().stream().mapToLong(CatalogStatus.Seat::lastLogIndex).max().orElse(0);
    return now.isEmpty() ? -1 : position;
  }
}
