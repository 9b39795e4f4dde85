package turntable.sql.function;

import java.util.Arrays;
import java.util.List;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** The null tests of a row, for an operand that cannot be repeated for each of its fields. */
public final class RowTests {
  public static final ScalarFunction IS_NULL = ofAllFields("fields are null", true);
  public static final ScalarFunction IS_NOT_NULL = ofAllFields("fields are not null", false);

  private RowTests() {}

  private static ScalarFunction ofAllFields(String name, boolean isNull) {
    return new ScalarFunction(
        name,
        List.of(SqlType.of(TypeKind.RECORD)),
        SqlType.BOOL,
        ScalarFunction.Volatility.IMMUTABLE,
        false,
        ScalarFunction.Intrinsic.NONE,
        (arguments, _) ->
            arguments[0] instanceof RowValue row
                ? Arrays.stream(row.toArray()).allMatch(field -> (field == null) == isNull)
                : isNull);
  }
}
