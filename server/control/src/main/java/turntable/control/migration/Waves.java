package turntable.control.migration;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Fleet;
import turntable.sql.schema.StoredObject;

/**
 * Cuts tables into waves that start small and double, keeping tables that are used together in one.
 */
final class Waves {
  static final int FIRST = 16;
  static final int LARGEST = 1_000;

  /** The rest after a full wave, once each node is about to get this many statements a second. */
  private static final Duration LONGEST_REST = Duration.ofMillis(500);

  private static final double BUSY_RATE = 15_000;

  private static final int LEAST_ONTO_COLD_ENGINE = 32;

  private Waves() {}

  /** A rehearsal reaches no lock or commit, so a cold engine gets its writes a little at a time. */
  static int largestForColdEngine(int tables) {
    return Math.clamp(tables / LEAST_ONTO_COLD_ENGINE, FIRST, LARGEST);
  }

  /**
   * A table's first statements cost its new node extra. The busier the nodes, the sooner those
   * come, and the less room there is for them.
   */
  static Duration restAfter(int tables, double ratePerNode) {
    double share = Math.min(1, ratePerNode / BUSY_RATE) * tables / LARGEST;
    return Duration.ofNanos((long) (share * LONGEST_REST.toNanos()));
  }

  /** Pairs of tables that share a writer, or that a foreign key joins. */
  static Stream<long[]> writtenTogether(Collection<Entry> entries, Fleet fleet) {
    return Stream.concat(
        fleet.homes().keySet().stream().map(table -> new long[] {table, fleet.homeOf(table)}),
        entries.stream()
            .filter(entry -> entry.kind() == Entry.Kind.CONSTRAINT)
            .map(entry -> (StoredObject.ForeignKey) StoredObject.fromBytes(entry.definition()))
            .map(key -> new long[] {key.child().tableId(), key.parent().tableId()}));
  }

  static List<List<Long>> plan(List<Long> tables, List<long[]> usedTogether, int largest) {
    Map<Long, List<Long>> groupOf = new HashMap<>();
    tables.forEach(table -> groupOf.put(table, new ArrayList<>(List.of(table))));
    for (long[] use : usedTogether) {
      for (long other : use) {
        merge(groupOf, use[0], other);
      }
    }
    List<List<Long>> waves = new ArrayList<>();
    List<Long> wave = new ArrayList<>();
    int size = FIRST;
    for (List<Long> group :
        tables.stream()
            .filter(table -> table.equals(requireNonNull(groupOf.get(table)).getFirst()))
            .map(table -> requireNonNull(groupOf.get(table)))
            .sorted(Comparator.comparingInt(List::size))
            .toList()) {
      if (!wave.isEmpty() && wave.size() + group.size() > size) {
        waves.add(wave);
        wave = new ArrayList<>();
        size = Math.min(largest, size * 2);
      }
      wave.addAll(group);
    }
    if (!wave.isEmpty()) {
      waves.add(wave);
    }
    return waves;
  }

  /** Joins can link every table in the end, so a group stops growing at the largest wave. */
  private static void merge(Map<Long, List<Long>> groupOf, long one, long other) {
    List<Long> kept = groupOf.get(one);
    List<Long> joining = groupOf.get(other);
    if (kept == null
        || joining == null
        || kept.getFirst().equals(joining.getFirst())
        || kept.size() + joining.size() > LARGEST) {
      return;
    }
    kept.addAll(joining);
    joining.forEach(table -> groupOf.put(table, kept));
  }
}
