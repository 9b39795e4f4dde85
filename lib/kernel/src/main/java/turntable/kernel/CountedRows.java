package turntable.kernel;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.TableFunction;

/**
 * The rows that one step of a statement passes to another. As the argument of {@code unnest} it
 * gives them singly, and counts how many are asked for. Their end counts as one more.
 */
public final class CountedRows extends AbstractList<@Nullable Object> {
  private final List<?> rows;
  private final IntConsumer onAsked;
  private int asked;

  /** {@code onAsked} is told each new count. */
  public CountedRows(List<?> rows, IntConsumer onAsked) {
    this.rows = rows;
    this.onAsked = onAsked;
  }

  @Override
  public @Nullable Object get(int index) {
    return rows.get(index);
  }

  @Override
  public int size() {
    return rows.size();
  }

  private synchronized void ask(int count) {
    if (count > asked) {
      asked = count;
      onAsked.accept(count);
    }
  }

  public TableFunction.OnDemand unnested() {
    return new TableFunction.OnDemand() {
      private int place;

      @Override
      public boolean hasNext() {
        ask(place + 1);
        return place < rows.size();
      }

      @Override
      public @Nullable Object[] next() {
        return new Object[] {rows.get(place++)};
      }

      @Override
      public void abandon() {}
    };
  }
}
