package turntable.kernel.scan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.Run;
import turntable.sql.function.LikePrefix;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.type.DateTimes;
import turntable.sql.type.SqlArrays;

/** What a condition implies about one field, once the values in it are known. */
@FunctionalInterface
public interface Bound {
  /** The restriction, or null if the field may have any value. */
  @Nullable Restriction resolve(Run run, Field field);

  static Bound compare(Comparison comparison, Evaluator value) {
    return (run, field) -> {
      Object end = value.value(run);
      if (end == null) {
        return field.oneOf(List.of());
      }
      return switch (comparison) {
        case EQUAL -> field.oneOf(List.of(end));
        case LESS, LESS_OR_EQUAL ->
            new Restriction.Range(
                field.index(), null, false, end, comparison == Comparison.LESS_OR_EQUAL);
        case GREATER, GREATER_OR_EQUAL ->
            new Restriction.Range(
                field.index(), end, comparison == Comparison.GREATER_OR_EQUAL, null, false);
        case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> null;
      };
    };
  }

  /**
   * For a date or a timestamp that is widened, and then compared with the value. If that makes it
   * {@code zoned}, a day's slack covers the offset of any time zone.
   */
  static Bound widened(Comparison comparison, Evaluator value, boolean ofDates, boolean zoned) {
    long unit = ofDates ? DateTimes.DAY : 1;
    long slack = zoned ? DateTimes.DAY : 0;
    return (run, field) -> {
      // Values near the ends of the range widen to those ends.
      if (!(value.value(run) instanceof Long micros)
          || micros < Long.MIN_VALUE / 2
          || micros > Long.MAX_VALUE / 2) {
        return null;
      }
      Long low = Math.floorDiv(micros - slack, unit);
      Long high = Math.floorDiv(micros + slack, unit);
      return switch (comparison) {
        case EQUAL -> new Restriction.Range(field.index(), low, true, high, true);
        case LESS, LESS_OR_EQUAL -> new Restriction.Range(field.index(), null, false, high, true);
        case GREATER, GREATER_OR_EQUAL ->
            new Restriction.Range(field.index(), low, true, null, false);
        case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> null;
      };
    };
  }

  static Bound inList(List<Evaluator> values) {
    return (run, field) ->
        field.oneOfAny(values.stream().<@Nullable Object>map(value -> value.value(run)).toList());
  }

  static Bound inArray(Evaluator array) {
    return (run, field) ->
        field.oneOfAny(
            array.value(run) instanceof List<?> elements ? SqlArrays.flatten(elements) : List.of());
  }

  /** The strings that start with the literal prefix of a pattern. */
  static Bound like(Evaluator pattern, boolean regularExpression) {
    return (run, field) -> {
      if (!(pattern.value(run) instanceof String text)) {
        return null;
      }
      String like = regularExpression ? LikePrefix.covering(text) : text;
      LikePrefix start = LikePrefix.of(like);
      String prefix = start.literal();
      if (start.rest().isEmpty()) {
        return field.oneOf(List.of(prefix));
      }
      if (prefix.isEmpty()) {
        return null;
      }
      char last = prefix.charAt(prefix.length() - 1);
      String beyond =
          last < Character.MIN_SURROGATE - 1
              ? prefix.substring(0, prefix.length() - 1) + (char) (last + 1)
              : null;
      return new Restriction.Range(field.index(), prefix, true, beyond, false, like);
    };
  }

  static Bound allOf(List<Bound> bounds) {
    return (run, field) -> {
      Restriction all = null;
      for (Bound bound : bounds) {
        all = field.intersect(all, bound.resolve(run, field));
      }
      return all;
    };
  }

  /** Unites halves, as adding one bound at a time would sort a long list again for each. */
  static Bound anyOf(List<Bound> bounds) {
    if (bounds.size() <= 1) {
      return bounds.isEmpty() ? (_, field) -> field.oneOf(List.of()) : bounds.getFirst();
    }
    Bound first = anyOf(bounds.subList(0, bounds.size() / 2));
    Bound second = anyOf(bounds.subList(bounds.size() / 2, bounds.size()));
    return (run, field) -> {
      Restriction left = first.resolve(run, field);
      return left == null ? null : field.union(left, second.resolve(run, field));
    };
  }
}
