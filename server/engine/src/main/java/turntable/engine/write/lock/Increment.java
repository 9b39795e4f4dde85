package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.Layout;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;

/** What is to be added to one row, by the index of the column. */
public record Increment(RowKey key, Map<Integer, BigDecimal> amounts) {
  public byte[] toBytes() {
    List<@Nullable Object> fields = new ArrayList<>(List.of(key.values()));
    amounts.forEach((column, amount) -> fields.addAll(List.of((long) column, amount)));
    return Values.encode(fields);
  }

  public static Increment of(StagedPart part, Layout layout) {
    List<@Nullable Object> fields = Values.decode(part.expectations());
    Map<Integer, BigDecimal> amounts = new TreeMap<>();
    for (int i = 1; i < fields.size(); i += 2) {
      amounts.put(
          ((Long) requireNonNull(fields.get(i))).intValue(),
          (BigDecimal) requireNonNull(fields.get(i + 1)));
    }
    return new Increment(
        layout.key(RowKey.PRIMARY, List.copyOf((List<?>) requireNonNull(fields.getFirst()))),
        amounts);
  }

  public Increment plus(Increment other) {
    Map<Integer, BigDecimal> sums = new TreeMap<>(amounts);
    other.amounts.forEach((column, amount) -> sums.merge(column, amount, BigDecimal::add));
    return new Increment(key, sums);
  }
}
