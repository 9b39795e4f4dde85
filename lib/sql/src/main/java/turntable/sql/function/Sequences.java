package turntable.sql.function;

import java.util.Collections;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;

/** The nextval of a sequence that was found when the statement was bound. */
final class Sequences {
  static final ScalarFunction NEXT_VALUE =
      bind(Signature.parse("nextval(int8, int8, int8, int8, int8, text, int8): int8"));

  private Sequences() {}

  private static ScalarFunction bind(Signature signature) {
    List<SqlType> untyped = Collections.nCopies(signature.parameters().size(), SqlType.UNKNOWN);
    return new Registry.Scalar(Volatility.VOLATILE, true, false, Intrinsic.NONE, Sequences::next)
        .bind(signature.name(), signature.instantiate(untyped));
  }

  private static Object next(Arguments a) {
    SequenceRef sequence =
        new SequenceRef(
            a.int8(0), a.int8(1), a.int8(2), a.int8(3), a.int8(4), a.text(5), a.int8(6));
    if (sequence.id() == 0) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"" + sequence.name() + "\" does not exist");
    }
    return a.environment().takeFromSequence(sequence, 1).first();
  }
}
