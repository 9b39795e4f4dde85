package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.table.Row;

/**
 * All that one step has looked at, and what it made of that. A later run of its piece looks again,
 * and computes the step only if it finds something else.
 */
final class StepMemo {
  private static final byte[] NONE = {};

  private record Look(Function<PieceRun, @Nullable Object> again, @Nullable Object seen) {}

  private final byte[] parameters;
  private final List<Look> looks = new ArrayList<>(4);
  private @Nullable StepResult result;

  StepMemo(Map<Integer, ?> given, List<@Nullable Object> variables) {
    parameters = given.isEmpty() && variables.isEmpty() ? NONE : encode(given, variables);
  }

  /** Values that are equal in SQL, such as 1.0 and 1.00, may give different results. */
  private static byte[] encode(Map<Integer, ?> given, List<@Nullable Object> variables) {
    List<@Nullable Object> all = new ArrayList<>(variables);
    new TreeMap<>(given)
        .forEach((index, value) -> {
          all.add(index.longValue());
          all.add(value);
        });
    return Values.encode(all);
  }

  <T extends @Nullable Object> T look(PieceRun run, Function<PieceRun, T> look) {
    T seen = look.apply(run);
    looks.add(new Look(look::apply, seen));
    return seen;
  }

  /** For an input that is never the same again. */
  void noteClock() {
    looks.add(new Look(_ -> false, true));
  }

  void keep(StepResult computed) {
    result = computed;
  }

  /** Null unless it still holds for a step with the other's parameters. */
  @Nullable StepResult resultFor(StepMemo other, PieceRun run) {
    if (result == null || !Arrays.equals(parameters, other.parameters)) {
      return null;
    }
    for (Look look : looks) {
      if (!isSame(look.seen(), look.again().apply(run))) {
        return null;
      }
    }
    return result;
  }

  private static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return (one instanceof Row row && other instanceof Row now)
        ? (row.id() == now.id() && row.stamp() == now.stamp())
        : Objects.deepEquals(one, other);
  }
}
