package turntable.kernel.join;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.SqlType;

/**
 * What a join computes. Pairs have the probe side's columns, then the build side's; a semi or anti
 * join returns one side's.
 *
 * @param nullsMatch whether keys are compared by IS NOT DISTINCT FROM
 * @param residual a further condition on a pair
 */
public record JoinSpec(
    JoinMode mode,
    List<SqlType> keyTypes,
    boolean nullsMatch,
    List<SqlType> probeTypes,
    List<SqlType> buildTypes,
    @Nullable Evaluator residual) {
  /** Tells the other side which keys can match. */
  List<KeyHint> hints(KeyTable keys, List<KeyHint> others) {
    List<KeyHint> hints = new ArrayList<>(others);
    for (int key = 0; key < keyTypes.size() && !nullsMatch; key++) {
      hints.add(new KeyHint(key, keys.column(key)));
    }
    return hints;
  }

  public static Batch nullRows(List<SqlType> types, int size) {
    return new Batch(
        types.stream().map(type -> Vectors.constant(type, null, size)).toArray(Vector[]::new),
        size);
  }
}
