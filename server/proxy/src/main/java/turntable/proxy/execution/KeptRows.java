package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.ValueSizes;

/** A query that runs once, and only as far as any of its readers goes. It must be closed. */
final class KeptRows implements AutoCloseable {
  private final Supplier<ValueRows> query;
  private final LongConsumer hold;
  private final List<List<@Nullable Object[]>> lots = new ArrayList<>();
  private @Nullable ValueRows running;
  private boolean ended;

  /** A reader may try again after an error, and must not then find the rows at their end. */
  private @Nullable RuntimeException failure;

  /** {@code hold} is told the size of each row that is kept. */
  KeptRows(Supplier<ValueRows> query, LongConsumer hold) {
    this.query = query;
    this.hold = hold;
  }

  ValueRows fromStart() {
    int[] next = {0};
    return new ValueRows(() -> lot(next[0]++), () -> {});
  }

  private @Nullable List<@Nullable Object[]> lot(int index) {
    if (index == lots.size() && !ended) {
      List<@Nullable Object[]> lot = nextLot();
      if (lot == null) {
        ended = true;
      } else {
        lot.forEach(
            row -> hold.accept(ValueSizes.OBJECT_BYTES + ValueSizes.of(Arrays.asList(row))));
        lots.add(lot);
      }
    }
    return index < lots.size() ? lots.get(index) : null;
  }

  private @Nullable List<@Nullable Object[]> nextLot() {
    if (failure != null) {
      throw failure;
    }
    try {
      if (running == null) {
        running = query.get();
      }
      return running.lots().get();
    } catch (RuntimeException thrown) {
      failure = thrown;
      throw thrown;
    }
  }

  @Override
  public void close() {
    if (running != null) {
      running.close();
    }
  }
}
