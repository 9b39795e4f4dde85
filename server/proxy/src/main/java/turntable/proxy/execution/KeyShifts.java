package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.ValueSizes;

/**
 * Keys are checked row by row. Once an update would give a row a key that a later row still has,
 * the rest goes in the order of writing, as a scan in PostgreSQL does.
 */
final class KeyShifts {
  private final PiecedWrite write;
  private final ValueRows changes;
  private @Nullable Iterator<List<@Nullable Object[]>> reordered;

  private KeyShifts(PiecedWrite write, ValueRows changes) {
    this.write = write;
    this.changes = changes;
  }

  static ValueRows inWorkableOrder(PiecedWrite write, ValueRows changes) {
    return new ValueRows(new KeyShifts(write, changes)::next, changes::close);
  }

  private @Nullable List<@Nullable Object[]> next() {
    if (reordered == null) {
      List<@Nullable Object[]> lot = changes.lots().get();
      if (lot == null || !collides(lot)) {
        return lot;
      }
      List<@Nullable Object[]> rest = new ArrayList<>();
      for (; lot != null; lot = changes.lots().get()) {
        lot.forEach(change -> write.hold(ValueSizes.of(Arrays.asList(change))));
        rest.addAll(lot);
      }
      rest.sort(PiecedWrite.AS_WRITTEN);
      reordered = rest.stream().gather(Gatherers.windowFixed(PiecedWrite.LOT_ROWS)).iterator();
    }
    return reordered.hasNext() ? reordered.next() : null;
  }

  private boolean collides(List<@Nullable Object[]> lot) {
    Set<List<?>> taken = new HashSet<>();
    for (@Nullable Object[] change : lot) {
      if (!write.keepsKey(change)) {
        if (taken.contains(Arrays.asList(change).subList(PiecedWrite.KEY, write.firstColumn()))) {
          return true;
        }
        taken.add(
            write.target.key().stream().map(Arrays.asList(write.rowOf(change))::get).toList());
      }
    }
    return false;
  }
}
