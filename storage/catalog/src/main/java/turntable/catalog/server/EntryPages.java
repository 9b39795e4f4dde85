package turntable.catalog.server;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Room;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.CatalogState;

/**
 * Hands out large updates of the entries page by page. Sent whole to hundreds of proxies at once,
 * they would hold up the leader's other messages until it lost its place.
 */
final class EntryPages {
  private static final long PAGE_BYTES = 256 << 10;
  private static final long ENTRY_BYTES = 64;

  /** A copy holds only references. There can be one for each proxy. */
  private static final int MAX_COPIES = 256;

  /** Copies keep entries alive that have since been replaced. */
  private static final long MAX_KEPT_BYTES = 2L * Room.COMMIT_BYTES;

  private static final Duration KEPT = Duration.ofSeconds(30);

  /** Quiet entries add to the count alone. */
  private record Source(long since, long definitionsAt, int count) {}

  /** {@code bytes} is 0 for a copy of all entries, most of which the state still holds. */
  private record Kept(Request.Copy name, List<EntryUpdates> pages, long bytes) {}

  private final Scheduler scheduler;
  private final long incarnation;

  /** Guarded by this. */
  private final SequencedMap<Source, Kept> copies = new LinkedHashMap<>();

  private long copiesMade;

  EntryPages(Scheduler scheduler, long incarnation) {
    this.scheduler = scheduler;
    this.incarnation = incarnation;
  }

  Reply first(CatalogState state, long since) {
    EntryUpdates updates = state.entriesSince(since);
    // Those who lack a good part of the entries all get the same copy, which relays can share.
    boolean farBehind =
        !updates.complete()
            && updates.put().size()
                > Math.max(PAGE_BYTES / ENTRY_BYTES, state.totals().tables() / 4);
    EntryUpdates chosen = farBehind ? state.entriesSince(0) : updates;
    List<EntryUpdates> pages = split(chosen);
    return pages.size() == 1
        ? new Reply.Updates(chosen)
        : keep(
            new Source(chosen.complete() ? 0 : since, chosen.definitionsAt(), chosen.put().size()),
            pages);
  }

  private synchronized Reply keep(Source source, List<EntryUpdates> pages) {
    Kept kept = copies.get(source);
    if (kept == null) {
      Kept made =
          new Kept(
              new Request.Copy(incarnation, ++copiesMade),
              pages,
              source.since() == 0
                  ? 0
                  : pages.stream()
                      .flatMap(page -> page.put().stream())
                      .mapToLong(Room::bytesOf)
                      .sum());
      copies.put(source, made);
      while (copies.size() > MAX_COPIES
          || (copies.size() > 1
              && copies.values().stream().mapToLong(Kept::bytes).sum() > MAX_KEPT_BYTES)) {
        copies.pollFirstEntry();
      }
      scheduler.schedule(() -> drop(made.name()), KEPT);
      kept = made;
    }
    return new Reply.Paged(kept.name(), kept.pages().size());
  }

  private synchronized void drop(Request.Copy name) {
    copies.values().removeIf(kept -> kept.name().equals(name));
  }

  synchronized Reply page(Request.EntryPage wanted) {
    return copies.values().stream()
        .filter(kept -> kept.name().equals(wanted.copy()))
        .findFirst()
        .<Reply>map(kept -> new Reply.Updates(kept.pages().get(wanted.index())))
        .orElse(new Reply.NoSuchCopy());
  }

  /** The first page has the dropped ids. */
  private static List<EntryUpdates> split(EntryUpdates updates) {
    List<EntryUpdates> pages = new ArrayList<>();
    List<Entry> put = updates.put();
    int to = 0;
    do {
      int from = to;
      for (long bytes = 0; to < put.size() && bytes < PAGE_BYTES; to++) {
        bytes += ENTRY_BYTES + put.get(to).definition().length;
      }
      pages.add(
          new EntryUpdates(
              updates.definitionsAt(),
              updates.complete(),
              put.subList(from, to),
              from == 0 ? updates.dropped() : new long[0]));
    } while (to < put.size());
    return pages;
  }
}
