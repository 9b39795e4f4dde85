package turntable.catalog.server;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;

/**
 * The leader's groups of tables that share a writer. A move is announced before it takes effect, so
 * that both writers know of it before any proxy acts on it, and no lock is lost. Not thread-safe.
 */
final class Homes {
  /** Foreign keys can link every table in the end, and one node should not write them all. */
  static final int MAX_GROUP = 16;

  /** Every node is sent the whole list when it changes. Past this, the oldest tables go back. */
  static final int MAX_TABLES = 2_048;

  /** Long enough for every node to hear of a change, even through a relay. */
  static final int NOTICE_TICKS = 20;

  private final SequencedMap<Long, Fleet.Home> byTable = new LinkedHashMap<>();

  /** By table, the tick at which its move takes effect. It is left alone for as long again. */
  private final Map<Long, Long> moving = new HashMap<>();

  private @Nullable Map<Long, Fleet.Home> published;

  /** The same object until something changes. */
  Map<Long, Fleet.Home> all() {
    if (published == null) {
      published = new HashMap<>(byTable);
    }
    return published;
  }

  boolean haveChanged() {
    return published == null;
  }

  /** Takes over what an earlier leader had arranged. */
  void adopt(Map<Long, Fleet.Home> known) {
    known.forEach((table, home) -> {
      if (!byTable.containsKey(table)) {
        set(table, home);
      }
    });
  }

  /** The other tables join the largest of their groups. It does nothing while any is moving. */
  void join(long[] tableIds, long tick) {
    Map<Long, Set<Long>> groups = new TreeMap<>();
    for (long table : tableIds) {
      groups.computeIfAbsent(keyOf(table), this::groupOf);
    }
    List<Long> tables = groups.values().stream().flatMap(Set::stream).toList();
    if (groups.size() < 2
        || tables.size() > MAX_GROUP
        || tables.stream().anyMatch(moving::containsKey)) {
      return;
    }
    long key =
        Collections.max(groups.entrySet(), Comparator.comparingInt(each -> each.getValue().size()))
            .getKey();
    tables.forEach(table -> announce(table, key, tick));
    byTable.keySet().stream()
        .limit(Math.max(0, byTable.size() - MAX_TABLES))
        .filter(table -> !moving.containsKey(table))
        .toList()
        .forEach(table -> announce(table, table, tick));
  }

  private long keyOf(long table) {
    Fleet.Home home = byTable.get(table);
    return home == null ? table : home.key();
  }

  private Set<Long> groupOf(long key) {
    return Stream.concat(Stream.of(key), byTable.keySet().stream())
        .filter(table -> keyOf(table) == key)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void announce(long table, long key, long tick) {
    if (keyOf(table) != key) {
      set(table, new Fleet.Home(keyOf(table), key));
      moving.put(table, tick + NOTICE_TICKS);
    }
  }

  void tick(long tick) {
    moving.forEach((table, due) -> {
      Fleet.Home home = requireNonNull(byTable.get(table));
      if (tick == due) {
        set(table, new Fleet.Home(home.other(), home.key()));
      } else if (tick == due + NOTICE_TICKS && home.key() == table) {
        byTable.remove(table);
        published = null;
      }
    });
    moving.values().removeIf(due -> tick >= due + NOTICE_TICKS);
  }

  private void set(long table, Fleet.Home home) {
    byTable.put(table, home);
    published = null;
  }
}
