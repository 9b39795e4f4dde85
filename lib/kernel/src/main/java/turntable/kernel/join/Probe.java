package turntable.kernel.join;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.Selection;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batches;

/** Joins one batch with a table, a bounded number of pairs at a time and in the batch's order. */
final class Probe implements RowStream {
  private final JoinTable table;
  private final JoinMode mode;
  private final @Nullable Evaluator residual;
  private final Rows probes;
  private final Run run;

  /** For each probe row, the next build row to pair it with. */
  private final int[] cursors;

  private final boolean[] matched;

  /** The first probe row that may have more pairs. */
  private int row;

  /** Pairs of a probe row and a build row. */
  private record Pairs(int[] probe, int[] build, int count) {}

  Probe(JoinTable table, Rows probes, Run run) {
    this.table = table;
    this.mode = table.spec.mode();
    this.residual = table.spec.residual();
    this.probes = probes;
    this.run = run;
    cursors = table.keys.ids(probes, false);
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] = cursors[i] < 0 ? JoinTable.END : table.first[cursors[i]];
    }
    matched = new boolean[mode == JoinMode.INNER ? 0 : cursors.length];
  }

  @Override
  public @Nullable Rows next() {
    while (row < cursors.length) {
      int from = row;
      run.environment().checkCancelled();
      Pairs pairs = passing(candidates());
      if (mode != JoinMode.INNER) {
        mark(pairs);
      }
      Rows result =
          switch (mode) {
            case INNER, BUILD_OUTER -> rowsOf(pairs);
            case PROBE_OUTER, FULL -> rowsOf(padded(pairs, from));
            case PROBE_SEMI, PROBE_ANTI ->
                row < cursors.length
                    ? null
                    : Selection.where(matched, mode == JoinMode.PROBE_SEMI, row).of(probes);
            case BUILD_SEMI, BUILD_ANTI -> null;
          };
      if (result != null && result.size() > 0) {
        return result;
      }
    }
    return null;
  }

  /** Whether a probe row has met a build row so far. An inner join does not keep track. */
  boolean hasMatched(int probe) {
    return matched[probe];
  }

  private Pairs candidates() {
    int capacity =
        (int)
            Math.min(
                (long) cursors.length * table.size,
                Math.clamp(cursors.length, Batches.ROWS, 4 * Batches.ROWS));
    int[] probeRows = new int[capacity];
    int[] buildRows = new int[capacity];
    int[] next = table.next;
    boolean onePairEach =
        residual == null && (mode == JoinMode.PROBE_SEMI || mode == JoinMode.PROBE_ANTI);
    int count = 0;
    for (int probe = row; probe < cursors.length; probe++) {
      int build = cursors[probe];
      if (build != JoinTable.END && !mode.returnsPairs() && isSettled(probe, build)) {
        continue;
      }
      for (; build != JoinTable.END; build = onePairEach ? JoinTable.END : next[build]) {
        if (count == capacity) {
          cursors[probe] = build;
          row = probe;
          return new Pairs(probeRows, buildRows, count);
        }
        probeRows[count] = probe;
        buildRows[count++] = build;
      }
    }
    row = cursors.length;
    return new Pairs(probeRows, buildRows, count);
  }

  /**
   * Whether more pairs can no longer change a semi or anti join's answer. Without a residual,
   * whoever marks a chain's head marks it all.
   */
  private boolean isSettled(int probe, int build) {
    return mode.tracksBuildRows()
        ? residual == null && !matched[probe] && table.matched[build]
        : matched[probe];
  }

  private Pairs passing(Pairs pairs) {
    if (residual == null || pairs.count == 0) {
      return pairs;
    }
    Selection passed = Selection.whereTrue(residual.evaluate(rowsOf(pairs), run));
    return new Pairs(passed.of(pairs.probe), passed.of(pairs.build), passed.count());
  }

  private void mark(Pairs pairs) {
    for (int i = 0; i < pairs.count; i++) {
      matched[pairs.probe[i]] = true;
    }
    for (int i = 0; i < pairs.count && mode.tracksBuildRows(); i++) {
      table.matched[pairs.build[i]] = true;
    }
  }

  /**
   * The pairs, with the row of NULLs in its place for each probe row that has finished without a
   * match.
   */
  private Pairs padded(Pairs pairs, int from) {
    int[] probeRows = new int[pairs.count + row - from];
    int[] buildRows = new int[probeRows.length];
    int count = 0;
    for (int probe = from, pair = 0; probe <= row; probe++) {
      if (probe < row && !matched[probe]) {
        probeRows[count] = probe;
        buildRows[count++] = table.size;
      }
      for (; pair < pairs.count && pairs.probe[pair] == probe; pair++) {
        probeRows[count] = probe;
        buildRows[count++] = pairs.build[pair];
      }
    }
    return new Pairs(probeRows, buildRows, count);
  }

  private Rows rowsOf(Pairs pairs) {
    boolean eachOnce =
        pairs.count == cursors.length
            && Arrays.equals(
                pairs.probe, 0, pairs.count, Rows.sequence(0, pairs.count), 0, pairs.count);
    return (eachOnce ? probes : probes.pick(pairs.probe, pairs.count))
        .beside(Rows.of(table.rows).pick(pairs.build, pairs.count));
  }
}
