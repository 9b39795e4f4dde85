package turntable.sql.function.jsonpath;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.type.Json;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Tests a path's conditions. Null is unknown, which is also what an error in an operand gives. */
record Conditions(Walk walk) {
  @Nullable Boolean test(Step.Condition condition) {
    return switch (condition) {
      case Step.Junction(boolean and, var left, var right) -> {
        Boolean first = test(left);
        Boolean second = Objects.equals(first, !and) ? first : test(right);
        yield Objects.equals(second, and) ? first : second;
      }
      case Step.Not(var operand) -> {
        Boolean holds = test(operand);
        yield holds == null ? null : Boolean.valueOf(!holds);
      }
      case Step.IsUnknown(var operand) -> test(operand) == null;
      case Step.Exists(Step operand) -> Walk.unlessFailed(() -> walk.findsAny(operand));
      case Step.Comparison(var comparison, Step left, Step right) ->
          anyPair(left, () -> walk.all(right), (one, other) -> compare(comparison, one, other));
      case Step.StartsWith(Step whole, Step prefix) ->
          anyPair(
              whole,
              () -> whole(prefix),
              (one, other) ->
                  (one instanceof Json.Text text && other instanceof Json.Text start)
                      ? Boolean.valueOf(text.value().startsWith(start.value()))
                      : null);
      case Step.LikeRegex(Step operand, String pattern, String flags) ->
          anyPair(
              operand,
              () -> List.of(Json.Literal.NULL),
              (one, _) ->
                  one instanceof Json.Text text
                      ? (Boolean)
                          Functions.scalar("regexp_like", Collections.nCopies(3, SqlType.TEXT))
                              .body()
                              .apply(
                                  new Object[] {text.value(), pattern, flags}, walk.environment())
                      : null);
    };
  }

  private List<Json> whole(Step step) {
    List<Json> values = new ArrayList<>();
    walk.each(step, values::add);
    return values;
  }

  /** In lax mode one true pair decides, and in strict mode one unknown pair. */
  private @Nullable Boolean anyPair(
      Step left, Supplier<List<Json>> right, BiFunction<Json, Json, @Nullable Boolean> test) {
    List<Json> ones = Walk.unlessFailed(() -> walk.all(left));
    List<Json> others = ones == null ? null : Walk.unlessFailed(right);
    if (ones == null || others == null) {
      return null;
    }
    boolean found = false;
    boolean unknown = false;
    for (Json one : ones) {
      walk.environment().checkCancelled();
      for (Json other : others) {
        Boolean holds = test.apply(one, other);
        found |= Boolean.TRUE.equals(holds);
        unknown |= holds == null;
      }
    }
    return (unknown && !(found && walk.lax())) ? null : Boolean.valueOf(found);
  }

  private static @Nullable Boolean compare(Expr.Comparison comparison, Json one, Json other) {
    if (!one.typeName().equals(other.typeName())) {
      return (one.equals(Json.Literal.NULL) || other.equals(Json.Literal.NULL))
          ? Boolean.valueOf(comparison == Expr.Comparison.NOT_EQUAL)
          : null;
    }
    return (one instanceof Json.Items || one instanceof Json.Fields)
        ? null
        : Boolean.valueOf(
            comparison.holds(
                Types.codec(SqlType.of(TypeKind.JSONB)).compare(one.text(), other.text())));
  }
}
