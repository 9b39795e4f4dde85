package turntable.kernel.runtime;

import java.util.ArrayList;
import java.util.List;
import turntable.kernel.hash.Dictionary;

/**
 * Tells an operator that its reader will drop every row whose column is not one of some keys. A
 * join passes its one side's keys to the other this way, which turns a scan into seeks.
 */
public record KeyHint(int column, Dictionary keys) {
  /**
   * The hints as an input sees them. {@code origins} gives each column's place in the input, or -1.
   */
  public static List<KeyHint> through(List<KeyHint> hints, int[] origins) {
    if (hints.isEmpty()) {
      return hints;
    }
    List<KeyHint> moved = new ArrayList<>();
    for (KeyHint hint : hints) {
      if (hint.column < origins.length && origins[hint.column] >= 0) {
        moved.add(new KeyHint(origins[hint.column], hint.keys));
      }
    }
    return moved;
  }
}
