package turntable.kernel.planning;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;

/**
 * What the planner knows or guesses about some rows.
 *
 * @param cost the work of making them, in units of one row scanned
 * @param tableRows the size of the largest table they come from
 * @param key columns that no two rows agree on, or null if none are known
 * @param seek how the rows can be fetched by key, if they can
 */
record Traits(
    double rows,
    double cost,
    double tableRows,
    @Nullable List<Column> key,
    @Nullable Seek seek,
    Order order) {
  /**
   * @param columns those that the source can seek by
   * @param scannedShare how much of the source is read without a seek
   * @param sized false if the source's size is a mere placeholder
   */
  record Seek(int slot, BitSet columns, double scannedShare, boolean sized) {}

  /**
   * @param keys what the rows are sorted by
   * @param byKey whether that is a table's key, which is never NULL and leaves no ties
   * @param fixed columns that have one value in all rows
   */
  record Order(List<SortKey> keys, boolean byKey, BitSet fixed) {
    static final Order NONE = new Order(List.of(), false, new BitSet());

    boolean satisfies(List<SortKey> wanted) {
      int matched = 0;
      for (SortKey key : wanted) {
        if (byKey && matched == keys.size()) {
          return true;
        }
        if (matched < keys.size() && same(keys.get(matched), key)) {
          matched++;
        } else if (!(key.value() instanceof Expr.Reference(var column) && fixed.get(column.id()))) {
          return false;
        }
      }
      return true;
    }

    Order reversed() {
      return new Order(
          keys.stream()
              .map(key -> new SortKey(key.value(), !key.descending(), !key.nullsFirst()))
              .toList(),
          byKey,
          fixed);
    }

    private boolean same(SortKey have, SortKey want) {
      return have.descending() == want.descending()
          && (byKey || have.nullsFirst() == want.nullsFirst())
          && have.value().equals(want.value());
    }
  }

  static Traits of(double rows, double cost) {
    return new Traits(Math.max(1, rows), cost, Math.max(1, rows), null, null, Order.NONE);
  }

  Traits scaled(double share) {
    return new Traits(Math.max(1, rows * share), cost, tableRows, key, seek, order);
  }

  Traits withoutSeek() {
    return new Traits(rows, cost, tableRows, key, null, order);
  }

  Traits ordered(Order newOrder) {
    return new Traits(rows, cost + rows, tableRows, key, null, newOrder);
  }

  /** The same rows, if the reader stops after about this many. */
  Traits stoppedAfter(double count) {
    return count >= rows
        ? this
        : new Traits(count, cost * count / rows, tableRows, key, null, order);
  }

  boolean seeksBy(List<Expr> values) {
    return seek != null && seek.columns.intersects(plainColumns(values));
  }

  boolean isUniqueOn(List<Expr> values) {
    BitSet columns = plainColumns(values);
    return key != null && key.stream().allMatch(column -> columns.get(column.id()));
  }

  private static BitSet plainColumns(List<Expr> values) {
    BitSet columns = new BitSet();
    for (Expr value : values) {
      if (value instanceof Expr.Reference(var column)) {
        columns.set(column.id());
      }
    }
    return columns;
  }
}
