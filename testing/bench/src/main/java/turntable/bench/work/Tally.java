package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.ZoneId;
import java.util.Objects;
import turntable.bench.check.Books;
import turntable.bench.check.Expectation;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

/**
 * A dashboard's answer, computed from every row of its range. Each group has a slot, in the order
 * of their keys, so that a row takes a few nanoseconds.
 */
final class Tally {
  /** A slot with all bits set, so that it can be merged with any other by {@code |}. */
  static final int LEFT_OUT = 127;

  private static final int NULL_SLOT = LEFT_OUT - 1;
  private static final int ROWS_AT_ONCE = 256;

  private final Dashboard board;
  private final long leastKey;
  private final byte[] slots;
  private final Measure.Totals[] totals = new Measure.Totals[LEFT_OUT + 1];
  private final Expectation[] written = new Expectation[LEFT_OUT + 1];

  Tally(Dashboard board, ZoneId zone, Books.Writes writes) {
    this.board = board;
    LedgerTable table = board.table();
    Grouping grouping = board.shape().grouping();
    Grouping.WallClock clock = grouping.clock(zone);
    leastKey = grouping.least(table.bookedAt(board.first()));
    slots = new byte[Math.toIntExact(board.last() - board.first() + 1)];
    Cycle groups =
        new Cycle(
            grouping.period(table),
            row -> grouping.isByTime() ? 0 : slotOf(grouping.of(row, table, board.joined())));
    int[] noise = new int[ROWS_AT_ONCE];
    for (int from = 0; from < slots.length; from += ROWS_AT_ONCE) {
      int count = Math.min(ROWS_AT_ONCE, slots.length - from);
      table.noises(board.first() + from, noise, count);
      if (grouping.isByTime()) {
        for (int i = from; i < from + count; i++) {
          slots[i] = (byte) slotOf(grouping.ofTime(clock.at(table.bookedAt(board.first() + i))));
        }
      }
      add(noise, from, count, groups);
    }
    writes.addTo(id -> writtenIn(slots[(int) (id - board.first())]));
  }

  private void add(int[] noise, int from, int count, Cycle groups) {
    Cycle leftOut = board.shape().condition().leftOut;
    Measure measure = board.shape().measure();
    for (int i = 0; i < count; i++) {
      int slot = slots[from + i] | groups.at(noise[i]) | leftOut.at(noise[i]);
      slots[from + i] = (byte) slot;
      if (totals[slot] == null) {
        totals[slot] = new Measure.Totals();
      }
      measure.add(totals[slot], new Row(noise[i]));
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
      if (totals[slot] != null) {
        keys.add(slot == NULL_SLOT ? NULL : leastKey + slot);
      }
    }
    return keys;
  }

  /** The group's rows as they were loaded. */
  Measure.Totals loaded(long key) {
    return totals[slotOf(key)];
  }

  Expectation written(long key) {
    return writtenIn(slotOf(key));
  }
}
