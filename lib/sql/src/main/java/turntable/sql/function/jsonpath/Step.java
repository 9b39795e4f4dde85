package turntable.sql.function.jsonpath;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.type.Json;

/** A part of a path, which stands for a sequence of JSON values. */
sealed interface Step {
  enum Context implements Step {
    ROOT,
    CURRENT,
    LAST
  }

  record Variable(String name) implements Step {}

  record Constant(Json value) implements Step {}

  /** With a null key, every member. */
  record Member(Step of, @Nullable String key) implements Step {}

  /** With no ranges, every element. */
  record Elements(Step of, List<Range> ranges) implements Step {}

  /**
   * A value and those inside it, between two depths. Both are the largest int for just the leaves.
   */
  record Descendants(Step of, int from, int to) implements Step {}

  record Range(Step from, Step to) {}

  record Filter(Step of, Condition condition) implements Step {}

  record Method(Step of, String name) implements Step {}

  record Signed(String sign, Step operand) implements Step {}

  record Arithmetic(String operator, Step left, Step right) implements Step {}

  /** True, false or unknown. */
  sealed interface Condition extends Step {}

  record Junction(boolean and, Condition left, Condition right) implements Condition {}

  record Not(Condition operand) implements Condition {}

  record IsUnknown(Condition operand) implements Condition {}

  record Exists(Step operand) implements Condition {}

  record Comparison(Expr.Comparison comparison, Step left, Step right) implements Condition {}

  record StartsWith(Step whole, Step prefix) implements Condition {}

  /** {@code flags} are those of {@code regexp_like}. */
  record LikeRegex(Step text, String pattern, String flags) implements Condition {}
}
