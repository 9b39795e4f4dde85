package turntable.sql.function;

import java.util.Collections;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.SqlType;

/** Turns the steps that the catalog counts for a sequence into its values. */
final class Sequences {
  static final ScalarFunction NEXT_VALUE =
      bind(Signature.parse("nextval(int8, int8, int8, int8, int8, text): int8"));

  private Sequences() {}

  private static ScalarFunction bind(Signature signature) {
    List<SqlType> untyped = Collections.nCopies(signature.parameters().size(), SqlType.UNKNOWN);
    return new Registry.Scalar(Volatility.VOLATILE, true, false, Intrinsic.NONE, Sequences::next)
        .bind(signature.name(), signature.instantiate(untyped));
  }

  private static Object next(Arguments a) {
    long steps = a.environment().takeFromSequence(a.int8(0), 1);
    long increment = a.int8(2);
    long limit = a.int8(increment > 0 ? 4 : 3);
    long room = increment > 0 ? limit - a.int8(1) : a.int8(1) - limit;
    if (Long.compareUnsigned(steps, Long.divideUnsigned(room, Math.abs(increment))) > 0) {
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached "
              + (increment > 0 ? "maximum" : "minimum")
              + " value of sequence \""
              + a.text(5)
              + "\" ("
              + limit
              + ")");
    }
    return a.int8(1) + steps * increment;
  }
}
