package turntable.proxy.routine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.Variables;

/** What a trigger's EXECUTE can name: its arguments, and the transition tables. */
record DynamicVariables(Locals frame, List<Value> using) implements Variables {
  boolean hasTables() {
    Found tables = frame.find(List.of(TABLES));
    return tables != null && !requireNonNull(tables.fields()).isEmpty();
  }

  @Override
  public @Nullable Found find(List<String> name) {
    if (name.getFirst().equals(TABLES)) {
      return frame.find(name);
    }
    return argument(name).map(value -> new Found(value.type(), null)).orElse(null);
  }

  @Nullable Object valueOf(List<String> name) {
    return name.getFirst().equals(TABLES)
        ? frame.valueOf(name)
        : argument(name).orElseThrow().value();
  }

  private Optional<Value> argument(List<String> name) {
    return IntStream.range(0, using.size())
        .filter(i -> name.equals(List.of("$" + (i + 1))))
        .mapToObj(using::get)
        .findFirst();
  }

  @Override
  public boolean areSame(List<String> one, List<String> other) {
    return one.equals(other);
  }

  @Override
  public Conflict conflict() {
    return Conflict.USE_COLUMN;
  }
}
