package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.KnownShape;
import turntable.controlapi.NeedNote;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Runs;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;

/**
 * Commits a need of engine A before its statement runs. Only the first of a steady stream is noted,
 * as the list then has a row for that shape and caller.
 */
final class NeedNotes {
  /** A proxy that was frozen for longer may have missed a dismissal. */
  private static final Duration STEADY = Duration.ofSeconds(1);

  private final Cache<Long, Boolean> streams =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterAccess(STEADY).build();
  private final RecordWriter records;
  private final RunCounts counts;

  NeedNotes(RecordWriter records, RunCounts counts) {
    this.records = records;
    this.counts = counts;
  }

  /** Returns whether a note now counts this run. With no statement, it stands for all tables. */
  boolean note(KnownShape shape, Caller caller, @Nullable Statement statement) {
    long stream = new Runs(shape.key(), caller, 0, 0, null).id();
    if (streams.getIfPresent(stream) != null) {
      return false;
    }
    Runs.Target target = statement == null ? null : counts.targetOf(statement);
    NeedNote note =
        new NeedNote(
            shape,
            target == null ? new long[0] : target.tableIds(),
            new Runs(shape.key(), caller, 1, System.currentTimeMillis(), target));
    try (RetryBudget budget = RetryBudget.resume()) {
      boolean noted = records.createUnlessThere(NeedNote.TYPE, stream, note, budget.deadline());
      streams.put(stream, true);
      return noted;
    }
  }

  /** Call it before rows may be dismissed. */
  void startAfresh() {
    streams.invalidateAll();
  }
}
