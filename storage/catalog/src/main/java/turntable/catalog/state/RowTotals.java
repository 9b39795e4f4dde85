package turntable.catalog.state;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Corrected;

/**
 * What the latest additions made of their rows. It is bounded by a count, so every member forgets
 * at the same moment.
 */
final class RowTotals {
  /** A busy row is never the oldest, and forgetting any other costs at most one more seal. */
  private static final int MAX_ROWS = 50_000;

  record RowId(long tableId, long id) {}

  record Total(int column, long version, String number) {}

  /** The version and the transaction are those of the last addition. */
  record Row(RowId id, long version, long transaction, List<Total> totals) {}

  /** A row, its index in the list below, and how many additions came before its last. */
  private record Kept(Row row, int place, long age) {}

  /** The last one added to comes last. */
  private final LinkedHashMap<RowId, Kept> rows = new LinkedHashMap<>();

  /** The same in no order, but quick to copy. */
  private final List<Kept> places = new ArrayList<>();

  private long additions;

  /**
   * Nothing but additions may have written the row since {@code base}. Returns its columns that are
   * not as the part has them.
   */
  List<Corrected.Value> add(Addition addition, long base, long version) {
    RowId id = new RowId(addition.tableId(), addition.rowId());
    Row known = get(id);
    Map<Integer, Total> totals = new TreeMap<>();
    if (known != null) {
      known.totals().forEach(total -> totals.put(total.column(), total));
    }
    List<Integer> newer =
        totals.values().stream()
            .filter(total -> total.version() > base)
            .map(Total::column)
            .toList();
    for (Addition.Amount amount : addition.amounts()) {
      Total last = totals.get(amount.column());
      String number =
          last != null && last.version() > base
              ? new BigDecimal(last.number()).add(new BigDecimal(amount.amount())).toPlainString()
              : amount.result();
      totals.put(amount.column(), new Total(amount.column(), version, number));
    }
    put(new Row(id, version, addition.transaction(), List.copyOf(totals.values())));
    return newer.stream()
        .map(column ->
            new Corrected.Value(id.id(), column, requireNonNull(totals.get(column)).number()))
        .toList();
  }

  boolean isInOrder(Addition addition) {
    if (addition.follows() == 0) {
      return true;
    }
    Row known = get(new RowId(addition.tableId(), addition.rowId()));
    return known != null && known.transaction() == addition.follows();
  }

  private @Nullable Row get(RowId id) {
    Kept kept = rows.get(id);
    return kept == null ? null : kept.row();
  }

  void put(Row row) {
    Kept old = rows.get(row.id());
    Kept kept = new Kept(row, old == null ? places.size() : old.place(), additions++);
    rows.putLast(row.id(), kept);
    if (old == null) {
      places.add(kept);
    } else {
      places.set(kept.place(), kept);
    }
  }

  /** Null if there is room. The caller must raise the table's floor to the row's version. */
  @Nullable Row forgetOneTooMany() {
    if (rows.size() <= MAX_ROWS) {
      return null;
    }
    Kept oldest = rows.pollFirstEntry().getValue();
    Kept last = places.removeLast();
    if (last.place() != oldest.place()) {
      Kept moved = new Kept(last.row(), oldest.place(), last.age());
      places.set(moved.place(), moved);
      rows.replace(moved.row().id(), moved);
    }
    return oldest.row();
  }

  /** As they are now, oldest first. Any thread may read them later. */
  Stream<Row> all() {
    return new ArrayList<>(places)
        .stream().sorted(Comparator.comparingLong(Kept::age)).map(Kept::row);
  }
}
