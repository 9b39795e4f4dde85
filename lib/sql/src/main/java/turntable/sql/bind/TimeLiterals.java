package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.Expr;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Finds the literals of one text whose values depend on the session's zone or clock, such as {@code
 * '2024-01-01'} as a timestamptz, or {@code 'today'}; and the labels of enums, which may be
 * renamed.
 */
final class TimeLiterals {
  private final IdentityHashMap<Expr, Integer> positions = new IdentityHashMap<>();
  private final Map<Integer, Expr.Constant> values = new HashMap<>();
  private final Map<Integer, SqlType> converted = new HashMap<>();
  private final Environment session;

  TimeLiterals(Environment session) {
    this.session = session;
  }

  void written(Expr literal, int position) {
    positions.put(literal, position);
  }

  /** Notes that a value, which may be a literal, is given another type. */
  void convert(Expr value, SqlType type) {
    Integer position = positions.get(value);
    if (position != null && value instanceof Expr.Constant && !value.type().equals(type)) {
      converted.putIfAbsent(position, type);
    }
  }

  Map<Integer, SqlType> converted() {
    return new HashMap<>(converted);
  }

  void read(Expr literal, String text, SqlType type) {
    Integer position = positions.get(literal);
    if (position != null) {
      values.put(position, new Expr.Constant(Types.codec(type).fromText(text, session), type));
    }
  }

  /** For each one's position, a literal of the same value in every session. */
  Map<Integer, String> fixed(BiPredicate<Integer, SqlType> needsCast) {
    Map<Integer, String> fixed = new HashMap<>();
    values.forEach((position, constant) ->
        fixed.put(
            position,
            Identifiers.literal(
                    Types.codec(constant.type())
                        .toText(requireNonNull(constant.value()), FixedZone.UTC))
                + (needsCast.test(position, constant.type())
                    ? "::" + Types.sqlName(constant.type())
                    : "")));
    return fixed;
  }
}
