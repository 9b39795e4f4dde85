package turntable.proxy.execution;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Circumstances;
import turntable.proxy.session.StatementHost;

/**
 * The locking steps of a statement that are put off until their rows are asked for. A step would
 * see the statement's own changes, so it is taken anyway before any is made to one of its tables.
 */
final class LateLocks {
  private record Waiting(CachedPlan plan, Runnable take) {}

  private final StatementHost host;
  private final Map<Integer, Waiting> byParameter = new LinkedHashMap<>(0);

  /** A query may try a row again after an error, and must not then find the lock empty. */
  private @Nullable RuntimeException failure;

  LateLocks(StatementHost host) {
    this.host = host;
  }

  void putOff(CachedPlan.Step step, Runnable take) {
    Circumstances own = host.circumstances();
    byParameter.put(step.step().feeds(), new Waiting(step.plan(), () -> own.resume(take)));
  }

  boolean anyWaitsFor(CachedPlan reader) {
    return reader.lateParameters().stream().anyMatch(byParameter::containsKey);
  }

  /** Runs the step that fills a parameter, unless it has run. */
  void take(int parameter) {
    Waiting waiting = failure == null ? byParameter.remove(parameter) : null;
    try {
      if (waiting != null) {
        waiting.take().run();
      }
    } catch (RuntimeException thrown) {
      failure = thrown;
    }
    if (failure != null) {
      throw failure;
    }
  }

  void takeAllOn(long tableId) {
    for (int parameter : List.copyOf(byParameter.keySet())) {
      Waiting waiting = byParameter.get(parameter);
      if (waiting != null && tablesOf(waiting).anyMatch(id -> id == tableId)) {
        take(parameter);
      }
    }
  }

  /** Runs a step whose routines may write those tables. */
  void around(Runnable step) {
    long calls = host.nesting().calls();
    Runnable watched = step;
    for (long id :
        byParameter.values().stream().flatMapToLong(LateLocks::tablesOf).distinct().toArray()) {
      Runnable inner = watched;
      Runnable take = () -> takeAllOn(id);
      Runnable onChange =
          () -> {
            if (host.nesting().calls() > calls) {
              take.run();
            }
          };
      watched = () -> host.nesting().whileWriting(id, () -> {}, take, onChange, inner);
    }
    watched.run();
  }

  private static LongStream tablesOf(Waiting waiting) {
    return LongStream.of(waiting.plan().statement().tableIds());
  }
}
