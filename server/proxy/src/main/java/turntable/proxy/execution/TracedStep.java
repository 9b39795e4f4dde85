package turntable.proxy.execution;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;

/** One run of a step, which can tell afterwards how far it had got at any of its rows. */
sealed interface TracedStep permits StepOnEngine, StepInProxy {
  /**
   * How far it had got.
   *
   * @param unneeded by sequence, how many of its values it drew only later
   * @param asked by parameter, how many rows of earlier steps it had asked for. It may have seen
   *     all of any that is left out.
   */
  record Reach(Map<Long, Long> unneeded, Map<Integer, Integer> asked) {
    static final int ALL = Integer.MAX_VALUE;
    static final Reach UNKNOWN = new Reach(Map.of(), Map.of());
  }

  /** The call to run it with. */
  Invocation invocation();

  void end();

  /** For one that has not ended. What it drew ahead of its own bad row, it has given back. */
  Reach atFailure();

  /** When it had returned just these, its first rows. */
  Reach after(List<?> rows);

  /** When it had ended. {@code rows} are all that it returned, or null if nobody has seen them. */
  Reach atEnd(@Nullable List<?> rows);
}
