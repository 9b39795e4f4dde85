package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;

/**
 * How far the increments that transactions have yet to commit could move each row, down and up. An
 * increment is taken only if the row would be valid at both ends, and so whichever of them commit.
 * The monitor of the table's {@link Locks} guards it.
 */
public final class Headroom {
  /** The sums of a column's negative amounts, and of its positive ones. */
  public record Reach(BigDecimal down, BigDecimal up) {
    private static Reach of(BigDecimal amount) {
      return new Reach(amount.min(BigDecimal.ZERO), amount.max(BigDecimal.ZERO));
    }

    public BigDecimal toward(boolean top) {
      return top ? up : down;
    }

    private Reach plus(Reach other) {
      return new Reach(down.add(other.down), up.add(other.up));
    }

    private Reach minus(Reach other) {
      return new Reach(down.subtract(other.down), up.subtract(other.up));
    }
  }

  record Reserved(int step, Increment increment) {}

  private record Turn(long number, Holder holder) {}

  private static final class Pending {
    final Map<Integer, Reach> byColumn = new HashMap<>(2);
    int increments;

    /**
     * The row's id, and the first position at which one of an unbroken run of increments found it.
     */
    long rowId;

    long foundAt;

    final List<Turn> turns = new ArrayList<>(0);
  }

  private final Map<RowKey, Pending> rows = new HashMap<>(0);

  /** Returns the reach of the row's columns, this increment included. */
  Map<Integer, Reach> reserve(Holder holder, int step, Increment increment) {
    Pending row = rows.computeIfAbsent(increment.key(), _ -> new Pending());
    row.increments++;
    row.turns.add(new Turn(increment.turn(), holder));
    increment
        .amounts()
        .forEach((column, amount) -> row.byColumn.merge(column, Reach.of(amount), Reach::plus));
    holder.reserved.add(new Reserved(step, increment));
    return Map.copyOf(row.byColumn);
  }

  void free(Holder holder, int first, int last) {
    holder.reserved.removeIf(each -> {
      boolean freed = each.step() >= first && each.step() <= last;
      if (freed) {
        Pending row = requireNonNull(rows.get(each.increment().key()));
        each.increment()
            .amounts()
            .forEach(
                (column, amount) -> row.byColumn.merge(column, Reach.of(amount), Reach::minus));
        row.turns.remove(new Turn(each.increment().turn(), holder));
        if (--row.increments == 0) {
          rows.remove(each.increment().key());
        }
      }
      return freed;
    });
  }

  long nextTurn(Holder holder, RowKey key) {
    Turn last = lastTurnBefore(key, Long.MAX_VALUE);
    return last == null ? 1 : last.holder() == holder ? last.number() : last.number() + 1;
  }

  /** The one whose turn came before this increment's, and who has not ended. */
  @Nullable Holder predecessor(Increment increment) {
    Turn last = lastTurnBefore(increment.key(), increment.turn());
    return last == null ? null : last.holder();
  }

  private @Nullable Turn lastTurnBefore(RowKey key, long number) {
    Pending row = rows.get(key);
    return row == null || row.turns.isEmpty()
        ? null
        : row.turns.stream()
            .filter(turn -> turn.number() < number)
            .max(Comparator.comparingLong(Turn::number))
            .orElse(null);
  }

  long noteFound(RowKey key, long rowId, long position) {
    Pending row = rows.get(key);
    if (row != null && row.rowId != rowId) {
      row.rowId = rowId;
      row.foundAt = position;
    }
    return row == null ? position : row.foundAt;
  }

  boolean isReservedByOthers(Holder holder, RowKey key) {
    Pending row = rows.get(key);
    return row != null
        && row.increments
            > holder.reserved.stream().filter(each -> each.increment().key().equals(key)).count();
  }
}
