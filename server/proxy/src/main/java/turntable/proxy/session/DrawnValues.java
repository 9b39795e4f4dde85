package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.dispatch.sequence.SequenceCache;
import turntable.proxy.dispatch.sequence.SequenceUse;
import turntable.proxy.transaction.TransactionState;

/**
 * The last value that one session took of each sequence. It outlives a rollback, as in PostgreSQL.
 */
public final class DrawnValues implements Draws {
  private static final long NONE = 0;

  /** The latest comes last. Null until the first, since most sessions never draw. */
  private @Nullable LinkedHashMap<Long, Long> values;

  private final Supplier<TransactionState> transaction;

  private final SequenceCache cache = new SequenceCache();

  DrawnValues(Supplier<TransactionState> transaction) {
    this.transaction = transaction;
  }

  @Override
  public SequenceUse use() {
    return transaction.get().sequences().drawingFrom(cache);
  }

  SequenceCache cache() {
    return cache;
  }

  @Override
  public List<EntryChange> requirements() {
    return transaction.get().sequenceRequirements();
  }

  @Override
  public void drew(long sequenceId, long value) {
    if (values == null) {
      values = new LinkedHashMap<>();
    }
    values.putLast(sequenceId, value);
  }

  /** Makes a value the current one without making its sequence the latest, as setval does. */
  void set(long sequenceId, long value) {
    if (values == null) {
      drew(NONE, 0);
    }
    if (requireNonNull(values).replace(sequenceId, value) == null) {
      values.putFirst(sequenceId, value);
    }
  }

  @Override
  public void lost() {
    values = null;
    cache.clear();
  }

  /** Runs work as if these values had just been drawn, by sequence. */
  public <T> T asIfDrawn(Map<Long, Long> pretended, Supplier<T> work) {
    LinkedHashMap<Long, Long> real = values;
    values = real == null ? null : new LinkedHashMap<>(real);
    try {
      pretended.forEach(this::drew);
      return work.get();
    } finally {
      values = real;
    }
  }

  @Nullable Long valueOf(long sequenceId) {
    return values == null ? null : values.get(sequenceId);
  }

  long latestSequence() {
    return values == null ? NONE : values.lastEntry().getKey();
  }

  record Last(long sequenceId, long value) {}

  /** The latest comes last. */
  record Carried(List<Last> values, Map<Long, SequenceCache.InHand> cache) {}

  Carried carry() {
    return new Carried(
        values == null
            ? List.of()
            : values.entrySet().stream()
                .map(each -> new Last(each.getKey(), each.getValue()))
                .toList(),
        cache.carry());
  }

  void resume(Carried carried) {
    carried.values().forEach(last -> drew(last.sequenceId(), last.value()));
    cache.resume(carried.cache());
  }
}
