package turntable.proxy.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Result.Chunk;
import turntable.sql.SqlException;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * A position in an answer. One that scrolls or is held keeps its rows; any other only streams them.
 */
final class Cursor {

  private static final int ROW_OVERHEAD_BYTES = 48;

  private final Answer answer;
  private final Charge memory;
  private final boolean held;
  private final boolean scrolls;
  private boolean keeps;
  private final List<Chunk> kept = new ArrayList<>();

  /**
   * The row last returned, counted from one; 0 is before the first, and one past the last is after
   * it.
   */
  private long position;

  private boolean afterLast;

  Cursor(Answer answer, boolean scroll, boolean held, MemoryAccount memory) {
    this.memory = memory.open("the rows of this cursor");
    this.answer = answer;
    this.held = held;
    this.scrolls = scroll || held;
    this.keeps = scrolls;
  }

  Answer answer() {
    return answer;
  }

  boolean held() {
    return held;
  }

  boolean scrolls() {
    return scrolls;
  }

  long position() {
    return position;
  }

  /**
   * Moves forward over at least one and at most {@code max} rows and returns them; null at the end.
   */
  @Nullable Chunk forward(long max) {
    if (afterLast) {
      return null;
    }
    Chunk rows =
        !keeps
            ? answer.rows().read(max)
            : position < kept.size() || keepNext() ? kept.get((int) position) : null;
    afterLast = rows == null;
    position += rows == null ? 1 : rows.rows();
    return rows;
  }

  /** Moves back one row and returns it; null at the start. */
  @Nullable Chunk backward() {
    if (!scrolls) {
      throw SqlException.unsupported("moving backward in a cursor that was not declared SCROLL");
    }
    afterLast = false;
    position = Math.max(0, position - 1);
    return position == 0 ? null : kept.get((int) position - 1);
  }

  /** Called before the first fetch, if other statements may run before the last. */
  void keepSnapshot() {
    if (answer.readsTablesLater()) {
      keeps = true;
      readAll();
    }
  }

  void readAll() {
    while (keepNext()) {}
  }

  void close() {
    answer.close();
    kept.clear();
    memory.close();
  }

  private boolean keepNext() {
    Chunk row = answer.rows().read(1);
    if (row == null) {
      return false;
    }
    memory.add((long) row.dataRows().length + ROW_OVERHEAD_BYTES);
    return kept.add(row);
  }
}
