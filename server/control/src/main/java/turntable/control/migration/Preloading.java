package turntable.control.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import turntable.catalog.api.Engine;
import turntable.catalog.api.TableHead;
import turntable.control.entries.EntryCache;
import turntable.controlapi.Pace;
import turntable.net.Deadline;
import turntable.sql.schema.Relation;

/** Brings one move's tables into engine B's caches, in the time that the move waits anyway. */
final class Preloading {
  private static final int TABLES_PER_NODE_AT_ONCE = 50;

  /** Enough for large tables, since giving up leaves the rest of a node's share cold. */
  private static final Duration LONGEST_LOAD = Duration.ofSeconds(8);

  /** A way back is wanted in a hurry. */
  private static final Duration LONGEST_CATCH_UP = Duration.ofMillis(500);

  private final EntryCache entries;
  private final Warmer warmer;
  private final Pace pace;
  private final Iterator<List<Long>> ahead;
  private final Map<Long, Long> loadedVersions = new HashMap<>();

  /** {@code tables} are in the order in which they will move. */
  Preloading(EntryCache entries, Warmer warmer, Pace pace, List<Long> tables, int nodes) {
    this.entries = entries;
    this.warmer = warmer;
    this.pace = pace;
    ahead =
        tables.stream()
            .gather(Gatherers.windowFixed(TABLES_PER_NODE_AT_ONCE * Math.max(1, nodes)))
            .iterator();
  }

  /** Takes at least that long, even if nothing is left to load. */
  void loadAheadFor(Duration time) {
    Deadline end = Deadline.after(time);
    while (pace.isCalm() && ahead.hasNext() && !end.passed()) {
      load(ahead.next());
    }
    LockSupport.parkNanos(end.remainingNanos());
  }

  /**
   * Loading a table costs a request to the catalog, so one that is still at the version last loaded
   * is left out.
   */
  void load(List<Long> tables) {
    List<Relation> changed = new ArrayList<>();
    Map<Long, TableHead> heads = entries.heads(tables);
    for (long table : tables) {
      TableHead head = heads.get(table);
      if (head != null
          && !Objects.equals(loadedVersions.put(table, head.version()), head.version())) {
        entries.table(table).ifPresent(changed::add);
      }
    }
    warmer.warm(changed, Engine.B, entries.refresh(), LONGEST_LOAD);
  }

  /**
   * For busy tables, just before they flip either way. Their clients then wait only while the new
   * writer replays the last few commits.
   */
  void catchUp(List<Long> tables, Engine to) {
    if (!tables.isEmpty()) {
      warmer.warm(
          tables.stream().flatMap(table -> entries.table(table).stream()).toList(),
          to,
          entries.refresh(),
          LONGEST_CATCH_UP);
    }
  }
}
