package turntable.control.subscription;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlState;

/**
 * Tells which columns a change had, if some were renamed or dropped since. A change has only their
 * names, in the order of their numbers, and can have passed over none but those that are now gone.
 * Of the numberings that fit, it takes the one that explains the most names, by the stamp or by the
 * present definition.
 */
record FormerColumns(String stamp, Table theirs) {
  /** The present names of the first fields. It is not {@code sure} if others fit as well. */
  private record Reading(List<@Nullable String> names, int explained, boolean sure) {
    Reading then(@Nullable String name, boolean explains) {
      List<@Nullable String> longer = new ArrayList<>(names);
      longer.add(name);
      return new Reading(longer, explained + (explains ? 1 : 0), sure);
    }

    Reading orBetter(Reading other) {
      if (explained != other.explained) {
        return explained > other.explained ? this : other;
      }
      return new Reading(names, explained, sure && other.sure && names.equals(other.names));
    }
  }

  /** Null for a column that the source has dropped since. */
  List<@Nullable String> presentNames(List<String> sent) throws SQLException {
    TreeMap<Integer, Table.Column> present = new TreeMap<>();
    theirs.columns().values().forEach(column -> present.put(column.number(), column));
    List<Integer> stamped = sent.stream().map(name -> Published.numberIn(stamp, name)).toList();
    int lastKnown = stamped.stream().reduce(present.isEmpty() ? 0 : present.lastKey(), Math::max);
    Map<Integer, Reading> byLength = new HashMap<>(Map.of(0, new Reading(List.of(), 0, true)));
    for (int number = 1; number <= lastKnown + sent.size(); number++) {
      Table.Column column = present.get(number);
      if (column == null ? wasDropped(number) : column.generated()) {
        continue;
      }
      String name = column == null ? null : column.name();
      Map<Integer, Reading> next = new HashMap<>();
      for (Reading reading : byLength.values()) {
        int field = reading.names().size();
        if (column == null || field == sent.size()) {
          next.merge(field, reading, Reading::orBetter);
        }
        if (field < sent.size()) {
          boolean explains = stamped.get(field) == number || sent.get(field).equals(name);
          next.merge(field + 1, reading.then(name, explains), Reading::orBetter);
        }
      }
      byLength = next;
    }
    Reading best = byLength.get(sent.size());
    if (best == null || !best.sure()) {
      throw Sql.refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a change to %s has the columns %s, and which they are now cannot be told; empty the table to have it copied again",
          theirs.name(),
          String.join(", ", sent));
    }
    return best.names();
  }

  private boolean wasDropped(int number) {
    return Published.numberIn(stamp, "........pg.dropped." + number + "........") == number;
  }
}
