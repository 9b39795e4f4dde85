package turntable.kernel.window;

import turntable.kernel.spill.Shelf;
import turntable.sql.plan.WindowCall.Exclusion;

/** Every row's frame. */
record Frames(Shelf starts, Shelf ends, Exclusion exclusion, Spans peers) {
  /**
   * The frame as ascending ranges of rows: a start and an end for each. A range may be empty, with
   * its end before its start.
   */
  int[] ranges(int row) {
    int start = starts.intAt(row);
    int end = ends.intAt(row);
    return switch (exclusion) {
      case NO_OTHERS -> new int[] {start, end};
      case CURRENT_ROW -> new int[] {start, Math.min(end, row), Math.max(start, row + 1), end};
      case GROUP ->
          new int[] {start, Math.min(end, peers.start(row)), Math.max(start, peers.end(row)), end};
      case TIES ->
          new int[] {
            start,
            Math.min(end, peers.start(row)),
            Math.max(start, row),
            Math.min(end, row + 1),
            Math.max(start, peers.end(row)),
            end
          };
    };
  }

  /** The frame's row at an index from zero, or -1. */
  int nth(int row, long index) {
    int[] ranges = ranges(row);
    long rest = index;
    for (int i = 0; i < ranges.length; i += 2) {
      int length = Math.max(0, ranges[i + 1] - ranges[i]);
      if (rest < length) {
        return ranges[i] + (int) rest;
      }
      rest -= length;
    }
    return -1;
  }

  /** The frame's last row, or -1. */
  int last(int row) {
    int[] ranges = ranges(row);
    for (int i = ranges.length - 2; i >= 0; i -= 2) {
      if (ranges[i + 1] > ranges[i]) {
        return ranges[i + 1] - 1;
      }
    }
    return -1;
  }
}
