package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import turntable.engineapi.KeyReport;
import turntable.engineapi.Values;
import turntable.proxy.transaction.KeyChange;

/** A turn is what one row of a write did to one side of one key. */
final class KeyTurns {
  private KeyTurns() {}

  /** The turns of one write: row by row, and for each row in the order of the sides. */
  static List<KeyChange> of(List<KeyChange> sides) {
    List<KeyChange> turns = new ArrayList<>();
    for (KeyChange side : sides) {
      KeyReport all = side.report();
      ByteBuffer keys = ByteBuffer.wrap(all.keys());
      for (int i = 0; keys.hasRemaining(); i++) {
        int start = keys.position();
        var _ = Values.decodeRows(keys, 1);
        // A writer of cluster version 7 does not number its rows.
        long turn = all.turns() == null ? i : all.turns()[i];
        byte[] key = Arrays.copyOfRange(all.keys(), start, keys.position());
        turns.add(side.with(new KeyReport(key, all.partitions(), null, new long[] {turn})));
      }
    }
    turns.sort(
        Comparator.comparingInt(each -> KeyReport.rowOf(requireNonNull(each.report().turns())[0])));
    return turns;
  }
}
