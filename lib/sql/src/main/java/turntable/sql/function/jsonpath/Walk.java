package turntable.sql.function.jsonpath;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.Environment;
import turntable.sql.type.Json;
import turntable.sql.type.Json.Fields;
import turntable.sql.type.Json.Items;
import turntable.sql.type.Numerics;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Evaluates steps, depth first. Each value goes to a sink, which says whether to go on.
 *
 * @param current what {@code @} stands for
 * @param last the last index of the array whose subscript is being evaluated
 * @param descents how many steps of {@code .**} are under way. What follows one may miss without
 *     error.
 */
record Walk(
    boolean lax,
    Json root,
    Fields variables,
    Environment environment,
    Json current,
    int last,
    AtomicInteger descents) {
  /** Returns false if the sink stopped it. */
  boolean each(Step step, Predicate<Json> sink) {
    environment.checkCancelled();
    return switch (step) {
      case Step.Context context ->
          sink.test(
              switch (context) {
                case ROOT -> root;
                case CURRENT -> current;
                case LAST -> number(last);
              });
      case Step.Variable(String name) -> sink.test(variable(name));
      case Step.Constant(Json value) -> sink.test(value);
      case Step.Member(Step of, String key) ->
          unwrapped(of, value -> members(value, key).stream().allMatch(sink));
      case Step.Elements(Step of, var ranges) -> each(of, value -> elements(value, ranges, sink));
      case Step.Descendants all -> each(all.of(), value -> descend(value, 0, all, sink));
      case Step.Filter(Step of, var condition) ->
          unwrapped(
              of,
              value ->
                  !Boolean.TRUE.equals(
                          new Conditions(
                                  new Walk(
                                      lax, root, variables, environment, value, last, descents))
                              .test(condition))
                      || sink.test(value));
      case Step.Method(Step of, String name) when name.equals("type") ->
          each(of, value -> sink.test(Json.string(value.typeName())));
      case Step.Method(Step of, String name) when name.equals("size") ->
          each(of, value -> isPassedOver(value) || sink.test(number(asArray(value).size())));
      case Step.Method(Step of, String name) ->
          unwrapped(
              of,
              value ->
                  sink.test(
                      name.equals("double")
                          ? asDouble(value)
                          : compute(name, numeric(value, SqlState.NON_NUMERIC_SQL_JSON_ITEM))));
      case Step.Signed(String sign, Step operand) ->
          all(operand).stream()
              .allMatch(value ->
                  sink.test(compute(sign, numeric(value, SqlState.SQL_JSON_NUMBER_NOT_FOUND))));
      case Step.Arithmetic(String operator, Step left, Step right) -> {
        List<List<Json>> sides = List.of(all(left), all(right));
        yield sink.test(
            compute(
                operator,
                sides.stream()
                    .map(side -> single(side, SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED))
                    .toArray()));
      }
      case Step.Condition condition ->
          sink.test(new Json.Literal(String.valueOf(new Conditions(this).test(condition))));
    };
  }

  private boolean descend(Json value, int depth, Step.Descendants step, Predicate<Json> sink) {
    environment.checkCancelled();
    List<Json> inside =
        switch (value) {
          case Items array -> array.items();
          case Fields object -> object.fields().stream().map(Map.Entry::getValue).toList();
          default -> null;
        };
    if (depth > step.to()) {
      return true;
    }
    if (depth >= step.from()
        || (step.from() == Integer.MAX_VALUE
            && step.to() == Integer.MAX_VALUE
            && depth > 0
            && inside == null)) {
      descents.incrementAndGet();
      try {
        if (!sink.test(value)) {
          return false;
        }
      } finally {
        descents.decrementAndGet();
      }
    }
    for (Json each : inside == null ? List.<Json>of() : inside) {
      if (!descend(each, depth + 1, step, sink)) {
        return false;
      }
    }
    return true;
  }

  /** Where an array is expected. */
  private boolean isPassedOver(Json value) {
    return !lax && descents.get() > 0 && !(value instanceof Items);
  }

  private boolean unwrapped(Step step, Predicate<Json> sink) {
    return each(
        step,
        value ->
            (lax && value instanceof Items array)
                ? array.items().stream().allMatch(sink)
                : sink.test(value));
  }

  /** An operand's values. */
  List<Json> all(Step step) {
    List<Json> values = new ArrayList<>();
    unwrapped(step, value -> keep(value, values));
    return values;
  }

  /** Subscripts can repeat a value any number of times. */
  static boolean keep(Json value, List<Json> values) {
    SqlArrays.expectElements(values.size());
    return values.add(value);
  }

  /** A strict path is followed to its end, as an error anywhere counts. */
  boolean findsAny(Step step) {
    if (lax && step instanceof Step.Signed signed) {
      // PostgreSQL does not compute the sign here, and so passes over what is no number.
      return all(signed.operand()).stream().anyMatch(value -> value.typeName().equals("number"));
    }
    List<Json> values = new ArrayList<>();
    each(step, value -> keep(value, values) && !lax);
    return !values.isEmpty();
  }

  /** Null after an error in the data. */
  static <T> @Nullable T unlessFailed(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlException e) {
      if (!e.state().code().startsWith("22")) {
        throw e;
      }
      return null;
    }
  }

  private Json variable(String name) {
    Json value = variables.get(name);
    if (value == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + '"');
    }
    return value;
  }

  private List<Json> members(Json value, @Nullable String key) {
    if (value instanceof Fields object) {
      List<Json> found =
          object.fields().stream()
              .filter(field -> key == null || field.getKey().equals(key))
              .map(Map.Entry::getValue)
              .toList();
      if (key == null || !found.isEmpty()) {
        return found;
      }
    }
    if (lax || descents.get() > 0) {
      return List.of();
    }
    throw key == null
        ? new SqlException(
            SqlState.SQL_JSON_OBJECT_NOT_FOUND,
            "jsonpath wildcard member accessor can only be applied to an object")
        : new SqlException(
            SqlState.SQL_JSON_MEMBER_NOT_FOUND,
            "JSON " + value.typeName() + " does not contain key \"" + key + '"');
  }

  private List<Json> asArray(Json value) {
    if (!lax && !(value instanceof Items)) {
      throw new SqlException(
          SqlState.SQL_JSON_ARRAY_NOT_FOUND,
          "jsonpath expects an array, not a JSON " + value.typeName());
    }
    return value instanceof Items array ? array.items() : List.of(value);
  }

  private boolean elements(Json value, List<Step.Range> ranges, Predicate<Json> sink) {
    if (isPassedOver(value)) {
      return true;
    }
    List<Json> items = asArray(value);
    Walk inside = new Walk(lax, root, variables, environment, current, items.size() - 1, descents);
    return ranges.isEmpty()
        ? items.stream().allMatch(sink)
        : ranges.stream()
            .allMatch(range -> {
              int from = inside.index(range.from());
              int to = inside.index(range.to());
              if (!lax && descents.get() == 0 && (from < 0 || from > to || to >= items.size())) {
                throw badSubscript();
              }
              return IntStream.rangeClosed(Math.max(0, from), Math.min(items.size() - 1, to))
                  .mapToObj(items::get)
                  .allMatch(sink);
            });
  }

  private int index(Step step) {
    List<Json> values = new ArrayList<>();
    each(step, value -> keep(value, values));
    BigInteger index = single(values, SqlState.INVALID_SQL_JSON_SUBSCRIPT).toBigInteger();
    if (index.bitLength() >= Integer.SIZE) {
      throw badSubscript();
    }
    return index.intValue();
  }

  private static SqlException badSubscript() {
    return new SqlException(
        SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of bounds");
  }

  private static BigDecimal single(List<Json> values, SqlState failure) {
    return numeric(values.size() == 1 ? values.getFirst() : Json.array(values), failure);
  }

  private static BigDecimal numeric(Json value, SqlState failure) {
    if (!value.typeName().equals("number")) {
      throw new SqlException(failure, "jsonpath expects a single numeric value");
    }
    return new BigDecimal(value.text());
  }

  /** A number stays as it is, if a double could hold it. */
  private Json asDouble(Json value) {
    String text =
        value instanceof Json.Text string
            ? string.value()
            : numeric(value, SqlState.NON_NUMERIC_SQL_JSON_ITEM).toString();
    Object parsed = unlessFailed(() -> Types.codec(SqlType.FLOAT8).fromText(text, environment));
    if (!(parsed instanceof Double number) || !Double.isFinite(number)) {
      throw new SqlException(
          SqlState.NON_NUMERIC_SQL_JSON_ITEM,
          "jsonpath item method .double() cannot convert " + value.text());
    }
    return value instanceof Json.Text
        ? literal(
            requireNonNull(Casts.find(SqlType.FLOAT8, SqlType.NUMERIC, Casts.Context.EXPLICIT)),
            number)
        : value;
  }

  /** By SQL's own function or operator of that name. */
  private Json compute(String name, Object... operands) {
    return literal(
        Functions.scalar(name, Collections.nCopies(operands.length, SqlType.NUMERIC)), operands);
  }

  private Json literal(ScalarFunction function, Object... operands) {
    return new Json.Literal(
        Numerics.toText(requireNonNull(function.body().apply(operands, environment))));
  }

  private static Json number(int value) {
    return new Json.Literal(Integer.toString(value));
  }
}
