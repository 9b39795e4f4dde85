package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Draws;

/**
 * The last step that one session took of each sequence. It outlives a rollback, as in PostgreSQL.
 */
final class DrawnValues implements Draws {
  private static final long NONE = 0;

  /** The latest comes last. Null until the first, since most sessions never draw. */
  private @Nullable LinkedHashMap<Long, Long> steps;

  @Override
  public void drew(long sequenceId, long step) {
    if (steps == null) {
      steps = new LinkedHashMap<>();
    }
    steps.putLast(sequenceId, step);
  }

  /** Makes a step the current one without making its sequence the latest, as setval does. */
  void set(long sequenceId, long step) {
    if (steps == null) {
      drew(NONE, 0);
    }
    if (requireNonNull(steps).replace(sequenceId, step) == null) {
      steps.putFirst(sequenceId, step);
    }
  }

  @Override
  public void lost() {
    steps = null;
  }

  @Nullable Long stepOf(long sequenceId) {
    return steps == null ? null : steps.get(sequenceId);
  }

  long latestSequence() {
    return steps == null ? NONE : steps.lastEntry().getKey();
  }
}
