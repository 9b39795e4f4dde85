package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.table.Row;

/**
 * What is to be added to one row, by the index of the column.
 *
 * @param turn its place in the order in which the row's increments must commit
 */
public record Increment(RowKey key, Map<Integer, BigDecimal> amounts, long turn) {
  public byte[] toBytes() {
    List<@Nullable Object> fields = new ArrayList<>(List.of(key.values(), turn));
    amounts.forEach((column, amount) -> fields.addAll(List.of((long) column, amount)));
    return Values.encode(fields);
  }

  /** The parts' sums for each row, in an order that keeps those who lock them from deadlocking. */
  public static List<Increment> sumsOf(List<StagedPart> parts, Layout layout) {
    Map<RowKey, Increment> sums = new HashMap<>();
    for (StagedPart part : parts) {
      Increment increment = of(part, layout);
      sums.merge(increment.key, increment, Increment::plus);
    }
    return sums.values().stream().sorted(Comparator.comparingLong(sum -> sum.key.hash())).toList();
  }

  public static Increment of(StagedPart part, Layout layout) {
    List<@Nullable Object> fields = Values.decode(part.expectations());
    Map<Integer, BigDecimal> amounts = new TreeMap<>();
    for (int i = 2; i < fields.size(); i += 2) {
      amounts.put(
          ((Long) requireNonNull(fields.get(i))).intValue(),
          (BigDecimal) requireNonNull(fields.get(i + 1)));
    }
    return new Increment(
        layout.key(RowKey.PRIMARY, List.copyOf((List<?>) requireNonNull(fields.getFirst()))),
        amounts,
        (Long) requireNonNull(fields.get(1)));
  }

  private Increment plus(Increment other) {
    Map<Integer, BigDecimal> sums = new TreeMap<>(amounts);
    other.amounts.forEach((column, amount) -> sums.merge(column, amount, BigDecimal::add));
    return new Increment(key, sums, turn);
  }

  /** The row with the amounts added. Null if a column cannot hold its sum. */
  public @Nullable Row addedTo(Row row, long stamp, Layout layout) {
    @Nullable Object[] values = row.values().clone();
    for (Map.Entry<Integer, BigDecimal> amount : amounts.entrySet()) {
      int column = amount.getKey();
      values[column] = sum(values[column], amount.getValue(), layout.fieldTypes().get(column));
      if (values[column] == null) {
        return null;
      }
    }
    return new Row(row.id(), stamp, false, values);
  }

  /** Null for a null, a NaN or an infinity. */
  public static @Nullable BigDecimal exact(@Nullable Object value) {
    return value instanceof Long whole
        ? BigDecimal.valueOf(whole)
        : value instanceof BigDecimal decimal ? decimal : null;
  }

  private static @Nullable Object sum(@Nullable Object value, BigDecimal amount, SqlType type) {
    BigDecimal before = exact(value);
    if (before == null) {
      return null;
    }
    BigDecimal sum = before.add(amount);
    if (type.kind() == TypeKind.NUMERIC) {
      BigDecimal scaled = sum.setScale(type.scale(), RoundingMode.UNNECESSARY);
      return scaled.precision() <= type.precision() ? scaled : null;
    }
    int bits =
        type.kind() == TypeKind.INT2
            ? Short.SIZE
            : type.kind() == TypeKind.INT4 ? Integer.SIZE : Long.SIZE;
    return sum.toBigIntegerExact().bitLength() < bits ? sum.longValueExact() : null;
  }
}
