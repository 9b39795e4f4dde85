package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.table.Row;

/**
 * All that one step has looked at, and what it made of that. A later run of its piece looks again,
 * and computes the step only if it finds something else.
 */
final class StepMemo {
  private record Look(Function<PieceRun, @Nullable Object> again, @Nullable Object seen) {}

  private final Map<Integer, ?> given;
  private final List<@Nullable Object> variables;
  private final List<Look> looks = new ArrayList<>(4);
  private @Nullable StepResult result;
  private boolean draws;

  /** It keeps both, so neither may change. */
  StepMemo(Map<Integer, ?> given, List<@Nullable Object> variables) {
    this.given = given;
    this.variables = variables;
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

  void noteDraw() {
    draws = true;
  }

  boolean draws() {
    return draws;
  }

  void keep(StepResult computed) {
    result = computed;
  }

  /** Null unless it still holds for a step with the other's parameters. */
  @Nullable StepResult resultFor(StepMemo other, PieceRun run) {
    if (result == null || !hasInputsOf(other)) {
      return null;
    }
    for (Look look : looks) {
      if (!isSame(look.seen(), look.again().apply(run))) {
        return null;
      }
    }
    return result;
  }

  private boolean hasInputsOf(StepMemo other) {
    if (!given.keySet().equals(other.given.keySet())
        || variables.size() != other.variables.size()) {
      return false;
    }
    for (int i = 0; i < variables.size(); i++) {
      if (!isSameValue(variables.get(i), other.variables.get(i))) {
        return false;
      }
    }
    for (Map.Entry<Integer, ?> each : given.entrySet()) {
      if (!isSameValue(each.getValue(), other.given.get(each.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** Values that are equal in SQL, such as 1.0 and 1.00, may give different results. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameValue(@Nullable Object one, @Nullable Object other) {
    if (one == other || one == null || one instanceof Long || one instanceof byte[]) {
      return Objects.deepEquals(one, other);
    }
    return Arrays.equals(
        Values.encode(Collections.singletonList(one)),
        Values.encode(Collections.singletonList(other)));
  }

  static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return (one instanceof Row row && other instanceof Row now)
        ? (row.id() == now.id() && row.stamp() == now.stamp())
        : Objects.deepEquals(one, other);
  }
}
