package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.control.subscription.RowWriter.Row;

/** Gathers changes to one table, so that each row is written once however often it changed. */
final class NetChanges {
  final RowWriter writer;

  // A key that is among both the deleted and the inserted was deleted first.
  private final Map<List<@Nullable String>, Row> deleted = new HashMap<>();
  private final Map<List<@Nullable String>, Row> updated = new HashMap<>();
  private final Map<Object, Row> inserted = new LinkedHashMap<>();

  private boolean hidesAny;

  NetChanges(RowWriter writer) {
    this.writer = writer;
  }

  void add(Output.Change change) throws SQLException {
    Map<Integer, @Nullable String> before = change.before();
    Map<Integer, @Nullable String> after = change.after();
    if (before == null) {
      insert(requireNonNull(after));
    } else if (writer.key.isEmpty()
        && writer.layout.wholeRows()
        && !writer.layout.hasOwnColumns()) {
      flush();
      writer.write(new Output.Change(change.relation(), before, null));
      if (after != null) {
        hidesAny = true;
        insert(over(before, after));
      }
    } else if (writer.key.isEmpty()
        || writer.layout.keyIsPartial()
        || !(after == null ? delete(before) : update(before, after))) {
      flush();
      writer.write(change);
    }
  }

  /** Whether some change has got no statement of its own kind, since this was last asked. */
  boolean takeWhetherAnyWasHidden() {
    boolean hid = hidesAny;
    hidesAny = false;
    return hid;
  }

  /** Under a deferred key the source has two rows with one key for a while. All values tell. */
  private boolean isInserted(Map<Integer, @Nullable String> row) {
    Row pending = inserted.get(keyOf(row));
    return pending != null && (!writer.layout.wholeRows() || pending.values().equals(row));
  }

  /** False if it cannot be gathered. */
  private boolean delete(Map<Integer, @Nullable String> row) {
    if (isInserted(row)) {
      inserted.remove(keyOf(row));
      hidesAny = true;
      return true;
    }
    hidesAny |= updated.remove(keyOf(row)) != null;
    return deleted.putIfAbsent(keyOf(row), new Row(row, row)) == null;
  }

  /** False if it cannot be gathered. */
  private boolean update(
      Map<Integer, @Nullable String> before, Map<Integer, @Nullable String> after) {
    if (!keyOf(before).equals(keyOf(over(before, after)))) {
      return false;
    }
    Map<? super List<@Nullable String>, Row> rows = isInserted(before) ? inserted : updated;
    rows.merge(
        keyOf(before),
        new Row(before, after),
        (earlier, later) -> new Row(earlier.found(), over(earlier.values(), later.values())));
    // Even a lone update is written without its key's columns, which a trigger may be watching.
    hidesAny = true;
    return true;
  }

  private void insert(Map<Integer, @Nullable String> values) throws SQLException {
    Object key = writer.key.isEmpty() ? inserted.size() : keyOf(values);
    // A publication without deletes can repeat a key, which must then fail.
    if (inserted.containsKey(key)) {
      flush();
    }
    inserted.put(key, new Row(values, values));
  }

  private List<@Nullable String> keyOf(Map<Integer, @Nullable String> row) {
    return writer.key.stream().<@Nullable String>map(row::get).toList();
  }

  private static Map<Integer, @Nullable String> over(
      Map<Integer, @Nullable String> earlier, Map<Integer, @Nullable String> later) {
    Map<Integer, @Nullable String> merged = new TreeMap<>(earlier);
    merged.putAll(later);
    return merged;
  }

  void flush() throws SQLException {
    writer.delete(List.copyOf(deleted.values()));
    for (List<Row> alike :
        updated.values().stream()
            .collect(Collectors.groupingBy(row -> row.values().keySet()))
            .values()) {
      writer.update(alike);
    }
    writer.insert(List.copyOf(inserted.values()));
    deleted.clear();
    updated.clear();
    inserted.clear();
  }
}
