package turntable.kernel.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.plan.Ties;
import turntable.sql.type.Environment;
import turntable.sql.type.TypeKind;

/**
 * Accumulators that keep a few exact totals, as that of a numeric variance does. They can be
 * merged.
 */
final class Summaries extends Accumulators implements States.Mergeable {
  Summaries(AggregateFunction function, Environment environment) {
    super(function, environment);
  }

  /** Totals of floats depend on the order of the rows. */
  static boolean suit(AggregateFunction function) {
    return function.result().kind() == TypeKind.NUMERIC
        && !function.result().array()
        && !Ties.dependsOnOrder(function)
        && function.accumulator().get() instanceof Summary;
  }

  @Override
  public void merge(Mergeable other, int[] theirs, int[] groups, int groupCount) {
    mergeSaved(((Summaries) other).save(theirs), groups, groupCount);
  }

  @Override
  public Vector save(int start, int end) {
    return save(Rows.sequence(start, end - start));
  }

  private Vector save(int[] groups) {
    @Nullable Object[] saved = new Object[groups.length];
    Arrays.setAll(saved, i -> ((Summary) peek(groups[i])).save());
    return new Vector.Boxed(saved, saved.length);
  }

  @Override
  public void mergeSaved(Vector saved, int[] groups, int groupCount) {
    makeRoom(groupCount);
    countValues(Vectors.bytes(saved), saved.size(), groupCount);
    for (int row = 0; row < saved.size(); row++) {
      ((Summary) of(groups[row])).merge((List<?>) requireNonNull(saved.get(row)));
    }
  }
}
