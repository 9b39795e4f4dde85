package turntable.sql.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Effort;
import turntable.sql.type.Environment;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * The body of a call of a stored aggregate. Its argument is the array of a group's inputs, which an
 * engine has gathered.
 *
 * @param state the type of the state, and {@code initial} the text of its first value
 * @param packed whether each element is a record of a row's inputs, and not its only one
 */
public record AggregateFold(
    SqlType state,
    @Nullable String initial,
    ScalarFunction transition,
    @Nullable ScalarFunction finish,
    boolean packed)
    implements ScalarFunction.ProxyBody {

  public Stream<ScalarFunction> functions() {
    return Stream.concat(Stream.of(transition), Stream.ofNullable(finish));
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
    Object value = initial == null ? null : Types.codec(state).fromText(initial, environment);
    // A strict function would never get past a NULL, so the first input takes its place.
    boolean unset = value == null && transition.strict();
    for (Object element : arguments[0] instanceof List<?> all ? all : List.of()) {
      Effort.pause();
      List<@Nullable Object> given = new ArrayList<>();
      if (packed) {
        given.addAll((RowValue) requireNonNull(element));
      } else if (transition.parameters().size() > 1) {
        given.add(element);
      }
      if (transition.strict() && given.contains(null)) {
        continue;
      }
      given.addFirst(value);
      value = unset ? given.get(1) : call(transition, given, environment);
      unset = false;
    }
    return finish == null ? value : call(finish, Collections.singletonList(value), environment);
  }

  private static @Nullable Object call(
      ScalarFunction function, List<@Nullable Object> given, Environment environment) {
    return function.strict() && given.contains(null)
        ? null
        : function.body().apply(given.toArray(), environment);
  }
}
