package turntable.catalog.api;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * What changed among the entries up to {@code definitionsAt}. If {@code complete}, {@code put} is
 * every entry there is.
 */
public record EntryUpdates(long definitionsAt, boolean complete, List<Entry> put, long[] dropped) {
  /** The ids to remove from a copy that has these. */
  public long[] idsGoneFrom(Collection<Long> known) {
    if (!complete) {
      return dropped;
    }
    long[] present = put.stream().mapToLong(Entry::id).sorted().toArray();
    return known.stream()
        .mapToLong(id -> id)
        .filter(id -> Arrays.binarySearch(present, id) < 0)
        .toArray();
  }
}
