package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.WorkMemory;

/**
 * The steps of a statement that run as their readers ask for rows, so that they draw from their
 * sequences by turns. Each row has one column, which holds it as a parameter would. It must be
 * closed.
 */
final class PutOffSteps implements AutoCloseable {
  /** Stands for a step's rows among its reader's arguments. To an engine it is an empty list. */
  static final class Asked extends AbstractList<Object> {
    final Supplier<ValueRows> rows;

    private Asked(Supplier<ValueRows> rows) {
      this.rows = rows;
    }

    @Override
    public Object get(int index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    public int size() {
      return 0;
    }
  }

  private record Step(KeptRows rows, boolean writes) {}

  /** By the parameter that each feeds. Those rise in the order of the WITH queries. */
  private final NavigableMap<Integer, Step> steps = new TreeMap<>();

  private long heldBytes;

  void add(int parameter, boolean writes, Supplier<ValueRows> open) {
    steps.put(parameter, new Step(new KeptRows(open, this::hold), writes));
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    WorkMemory.expect(heldBytes);
  }

  Asked asked(int parameter) {
    return new Asked(requireNonNull(steps.get(parameter)).rows()::fromStart);
  }

  /** Runs a step to its end, for a reader that needs all its rows at once. */
  List<@Nullable Object> all(int parameter) {
    List<@Nullable Object> all = new ArrayList<>();
    asked(parameter).rows.get().all().forEach(row -> all.add(row[0]));
    return all;
  }

  /** Once the main part has ended, PostgreSQL finishes the writes from the last to the first. */
  void finishWritesAfter(int parameter) {
    for (Map.Entry<Integer, Step> each : steps.tailMap(parameter, false).reversed().entrySet()) {
      if (each.getValue().writes()) {
        var _ = all(each.getKey());
      }
    }
  }

  @Override
  public void close() {
    steps.reversed().values().forEach(step -> step.rows().close());
  }
}
