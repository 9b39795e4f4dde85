package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.check.Expectation;
import turntable.bench.data.LedgerTable;

/**
 * A dashboard's answer, computed from every row of its range. Each group has a slot, in the order
 * of their keys, so that a row takes a few nanoseconds.
 */
final class Tally {
  /** A slot with all bits set, so that it can be merged with any other by {@code |}. */
  static final int LEFT_OUT = 127;

  private static final int NULL_SLOT = LEFT_OUT - 1;
  private static final int ROWS_AT_ONCE = 256;
  private static final int FEW_ROWS = 20;

  private final Dashboard board;
  private final long leastKey;
  private final byte[] slots;
  private final Measure.Totals totals = new Measure.Totals();
  private final Expectation[] written = new Expectation[LEFT_OUT + 1];

  Tally(Dashboard board, ZoneId zone, Books.Writes writes) {
    this.board = board;
    LedgerTable table = board.table();
    Grouping grouping = board.shape().grouping();
    leastKey = grouping.least(table.bookedAt(board.first()));
    slots = new byte[Math.toIntExact(board.last() - board.first() + 1)];
    Cycle groups =
        new Cycle(
            grouping.period(table),
            row -> grouping.isByTime() ? 0 : slotOf(grouping.of(row, table, board.joined())));
    if (grouping.isByTime()) {
      slotByTime(grouping, grouping.clock(zone));
    }
    int[] noise = new int[ROWS_AT_ONCE];
    for (int from = 0; from < slots.length; from += ROWS_AT_ONCE) {
      int count = Math.min(ROWS_AT_ONCE, slots.length - from);
      table.noises(board.first() + from, noise, count);
      groups.markIn(slots, from, noise, count);
      board.shape().condition().leftOut.markIn(slots, from, noise, count);
      board.shape().measure().add(totals, slots, from, noise, count);
    }
    writes.addTo(id -> writtenIn(slots[(int) (id - board.first())]));
  }

  /** Rows are a minute apart, so a few whose first and last share a group are all in it. */
  private void slotByTime(Grouping grouping, Grouping.WallClock clock) {
    IntUnaryOperator slotAt =
        i -> slotOf(grouping.ofTime(clock.at(board.table().bookedAt(board.first() + i))));
    for (int from = 0; from < slots.length; ) {
      int slot = slotAt.applyAsInt(from);
      int end = Math.min(from + FEW_ROWS, slots.length);
      while (slotAt.applyAsInt(end - 1) != slot) {
        end--;
      }
      Arrays.fill(slots, from, end, (byte) slot);
      from = end;
    }
  }

  private int slotOf(long key) {
    return key == NULL ? NULL_SLOT : (int) Objects.checkIndex(key - leastKey, NULL_SLOT);
  }

  private Expectation writtenIn(int slot) {
    if (written[slot] == null) {
      written[slot] = new Expectation();
    }
    return written[slot];
  }

  /** Those of the groups that have rows, in ascending order. */
  LongList keys() {
    LongList keys = new LongArrayList();
    for (int slot = 0; slot <= NULL_SLOT; slot++) {
      if (totals.rows[slot] > 0) {
        keys.add(slot == NULL_SLOT ? NULL : leastKey + slot);
      }
    }
    return keys;
  }

  @Nullable BigDecimal measure(long key) {
    return board.shape().measure().result(totals, slotOf(key));
  }

  /** The group's rows as they were loaded. */
  Effect loaded(long key) {
    return new Effect(totals.rows[slotOf(key)], 0, totals.balance[slotOf(key)]);
  }

  Expectation written(long key) {
    return writtenIn(slotOf(key));
  }
}
