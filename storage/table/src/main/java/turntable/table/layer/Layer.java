package turntable.table.layer;

import java.util.List;

/** Rows sorted by key, with each key once. A newer layer's row or delete hides an older layer's. */
public sealed interface Layer permits MemoryLayer, Run {
  /** Deletes count too. */
  long rows();

  List<Integer> keyIds();

  default boolean isForeign() {
    return false;
  }
}
