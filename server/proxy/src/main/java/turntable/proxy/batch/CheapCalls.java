package turntable.proxy.batch;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.ValueSizes;

/**
 * The calls that a network thread may make. {@link BriefWork} cannot end one that never pauses, so
 * any call that is not known to be quick is left to its session's thread.
 */
final class CheapCalls {
  /** Reading a number of this many digits takes about a millisecond. */
  private static final long MAX_ARGUMENT_BYTES = 8 << 10;

  /** Each is quick for short values, or pauses as it goes, as the match of a pattern does. */
  private static final Set<String> NAMES =
      Set.of(
          "cast",
          "assignment_cast",
          "+",
          "-",
          "*",
          "/",
          "%",
          "||",
          "~",
          "~~",
          "->",
          "->>",
          "[]",
          "array",
          "abs",
          "ceil",
          "floor",
          "round",
          "trunc",
          "greatest",
          "least",
          "length",
          "char_length",
          "lower",
          "upper",
          "btrim",
          "ltrim",
          "rtrim",
          "left",
          "right",
          "substr",
          "substring",
          "md5",
          "encode",
          "decode",
          "date_trunc",
          "make_date",
          "make_interval",
          "pg_key_part",
          "pg_without_collation",
          "comparison_cast");

  private CheapCalls() {}

  static void require(ScalarFunction function, @Nullable Object[] arguments) {
    if (function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY) {
      return;
    }
    long bytes = 0;
    for (Object argument : arguments) {
      bytes += ValueSizes.of(argument);
    }
    if (bytes > MAX_ARGUMENT_BYTES || !NAMES.contains(function.name())) {
      throw new MissedException(Miss.SIZE);
    }
  }
}
