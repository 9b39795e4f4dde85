package turntable.proxy.execution;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.proxy.session.Circumstances;
import turntable.proxy.session.StatementHost;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.RoutineCall;

/**
 * What each stable function last returned on one snapshot. PostgreSQL calls it again for each row,
 * which shows only if the call has drawn or changed something.
 */
public final class StableResults {
  private record Known(
      RoutineCall call,
      List<@Nullable Object> arguments,
      long effects,
      Circumstances circumstances,
      @Nullable Object value) {}

  private final Map<Long, Known> last = new HashMap<>(0);

  public @Nullable Object of(
      RoutineCall call,
      @Nullable Object[] arguments,
      StatementHost host,
      Supplier<@Nullable Object> run) {
    List<@Nullable Object> given = Arrays.asList(arguments.clone());
    long effects = host.nesting().effects();
    Known known = last.get(call.id());
    if (known != null
        && known.effects() == effects
        && known.arguments().equals(given)
        && known.call().equals(call)
        && known.circumstances().arePresent()) {
      return known.value();
    }
    Object value = run.get();
    // Equal lists may differ in their bounds, or in their fields' names.
    if (given.stream().noneMatch(List.class::isInstance)
        && ValueSizes.of(given) + ValueSizes.of(value) < WorkMemory.LARGE_BYTES) {
      last.put(call.id(), new Known(call, given, effects, host.circumstances(), value));
    }
    return value;
  }
}
