package turntable.kernel.eval;

import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.Expr.Comparison;

/** A comparison, other than IS DISTINCT FROM, of each row's value with one that reads no row. */
record FixedComparison(Comparer comparer, Evaluator varying, Invariant fixed) implements Evaluator {
  /** The longs from {@code least} to {@code greatest}, or all the others. */
  private record Interval(long least, long greatest, boolean inside) {
    static Interval of(Comparison comparison, long value) {
      return switch (comparison) {
        case EQUAL, NOT_DISTINCT -> new Interval(value, value, true);
        case NOT_EQUAL, DISTINCT -> new Interval(value, value, false);
        case LESS_OR_EQUAL -> new Interval(Long.MIN_VALUE, value, true);
        case GREATER -> new Interval(Long.MIN_VALUE, value, false);
        case GREATER_OR_EQUAL -> new Interval(value, Long.MAX_VALUE, true);
        case LESS -> new Interval(value, Long.MAX_VALUE, false);
      };
    }

    /** One or zero, by arithmetic alone, since a branch here would be mispredicted. */
    int test(long value) {
      long offset = value - least;
      long width = greatest - least;
      int beyond =
          (int) (((~width & offset) | (~(width ^ offset) & (width - offset))) >>> (Long.SIZE - 1));
      return inside ? beyond ^ 1 : beyond;
    }

    /** A source that has sought a range returns only such rows. */
    boolean holdsAll(long[] values, int size) {
      if (test(values[0]) == 0 || test(values[size - 1]) == 0) {
        return false;
      }
      long low = Long.MAX_VALUE;
      long high = Long.MIN_VALUE;
      for (int row = 0; row < size; row++) {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
      return inside ? low >= least && high <= greatest : low > greatest || high < least;
    }
  }

  @Override
  public Vector evaluate(Rows rows, Run run) {
    return compare(varying.evaluate(rows, run), rows, run);
  }

  @Override
  public Rows filter(Rows rows, Run run) {
    Vector vector = varying.evaluate(rows, run);
    long[] values = Vectors.longs(vector);
    Interval wanted = values == null ? null : interval(vector, run);
    if (values == null || wanted == null) {
      return Selection.keep(rows, Selection.isTrue(compare(vector, rows, run)), true);
    }
    boolean[] nulls = Vectors.nulls(vector);
    if (nulls == null && wanted.holdsAll(values, rows.size())) {
      return rows;
    }
    int[] passed = rows.scratch().ints(rows.size());
    int count = 0;
    for (int row = 0, size = rows.size(); row < size; row++) {
      passed[count] = row;
      count += wanted.test(values[row]) & (nulls != null && nulls[row] ? 0 : 1);
    }
    return rows.keep(passed, count);
  }

  @Override
  public boolean cannotFail() {
    return varying.cannotFail() && fixed.cannotFail();
  }

  private Vector compare(Vector vector, Rows rows, Run run) {
    if (vector instanceof Vector.Boxed boxed
        && boxed.codes() != null
        && boxed.dictionary().length < rows.size()) {
      int entries = boxed.dictionary().length;
      return Vectors.decode(
          comparer.compare(
              new Vector.Boxed(boxed.dictionary(), entries), fixed.repeated(entries, run)),
          boxed.codes(),
          rows.size());
    }
    long[] values = Vectors.longs(vector);
    Interval wanted = values == null ? null : interval(vector, run);
    if (values == null || wanted == null) {
      return comparer.compare(vector, fixed.evaluate(rows, run));
    }
    boolean[] results = new boolean[rows.size()];
    for (int row = 0; row < results.length; row++) {
      results[row] = wanted.test(values[row]) != 0;
    }
    return new Vector.Booleans(results, Vectors.nulls(vector), results.length);
  }

  /** Null unless the fixed value has the same form as the vector's. */
  private @Nullable Interval interval(Vector vector, Run run) {
    Vector known = fixed.repeated(1, run);
    long[] value = known.isNull(0) ? null : Vectors.longs(known);
    if (value != null
        && vector instanceof Vector.Decimals column
        && known instanceof Vector.Decimals one) {
      value =
          one.scale() <= column.scale()
              ? LongLoops.rescale(value, one.scale(), column.scale(), 1)
              : null;
    }
    return value == null || Form.of(known) != Form.of(vector)
        ? null
        : Interval.of(comparer.comparison(), value[0]);
  }
}
