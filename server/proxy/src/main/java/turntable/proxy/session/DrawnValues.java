package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.Reply;
import turntable.engineapi.Retrace;
import turntable.metadata.Item;
import turntable.net.RpcException;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.dispatch.sequence.SequenceCache;
import turntable.proxy.dispatch.sequence.SequenceUse;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/**
 * The last value that one session took of each sequence. It outlives a rollback, as in PostgreSQL.
 */
public final class DrawnValues implements Draws {
  private static final Logger LOG = LoggerFactory.getLogger(DrawnValues.class);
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

  /** Notes values that the proxy has drawn itself. */
  void drew(DrawLog.Run run) {
    transaction.get().sequences().log().noteLatest(latestSequence());
    log(run);
    drew(run.sequenceId(), run.values().last());
  }

  private void log(DrawLog.Run run) {
    DrawLog log = transaction.get().sequences().log();
    log.startAfter(run.sequenceId(), valueOf(run.sequenceId()));
    log.add(run);
  }

  @Override
  public void note(Reply.Drew reply) {
    SequenceUse use = transaction.get().sequences();
    if (use.hasLog()) {
      // Its trail may come with a later reply, when the value before it is gone.
      reply.values().forEach(it -> use.log().startAfter(it.sequenceId(), valueOf(it.sequenceId())));
    }
    Retrace.Trail trail = reply.trail();
    if (trail != null || use.hasLog()) {
      use.log().noteLatest(latestSequence());
    }
    if (trail != null && !(reply.reply() instanceof Reply.Drafted)) {
      trail.draws().forEach(this::log);
    } else if (reply.reply() instanceof Reply.Written && use.hasLog()) {
      reply.values().forEach(this::log);
    }
    Draws.super.note(reply);
    reply.unused().forEach(this::giveBack);
  }

  /** Of a write inside another statement, only the last value is known. Most draw no other. */
  private void log(Reply.LastValue last) {
    SequenceRef sequence = refOf(last.sequenceId());
    if (sequence != null) {
      log(
          new DrawLog.Run(
              sequence.id(),
              new SequenceRef.Drawn(last.value(), sequence.increment(), 1),
              last.turn()));
    }
  }

  /** It holds until the transaction ends. */
  public Map<Long, Long> mark() {
    return transaction.get().sequences().log().mark();
  }

  /** No failure gives back a value from before this mark. */
  public void keepUpTo(Map<Long, Long> mark) {
    transaction.get().sequences().log().keepUpTo(mark);
  }

  /** Nor one of a sequence that has been drawn from since this mark, up to its present value. */
  public void keepDrawnSince(Map<Long, Long> mark) {
    Map<Long, Long> moved = mark();
    moved.entrySet().removeAll(mark.entrySet());
    keepUpTo(moved);
  }

  /** For a statement that fails, and has drawn since the mark only for rows that nobody sees. */
  public void giveBackAfter(Map<Long, Long> mark) {
    DrawLog log = transaction.get().sequences().log();
    log.noteLatest(latestSequence());
    log.goTo(mark);
    giveBackAhead(log);
  }

  /** See {@link turntable.sql.type.Environment#putBack}. */
  void putBack(long sequenceId, long count) {
    DrawLog log = transaction.get().sequences().log();
    log.noteLatest(latestSequence());
    log.putBack(sequenceId, count);
    giveBackAhead(log);
  }

  private void giveBackAhead(DrawLog log) {
    for (DrawLog.Run unused : log.removeAhead()) {
      Long last = log.last(unused.sequenceId());
      if (values != null) {
        values.computeIfPresent(unused.sequenceId(), (_, _) -> last);
        values = values.isEmpty() ? null : values;
      }
      giveBack(unused);
    }
    makeLatest(log.latest());
  }

  void makeLatest(long sequenceId) {
    Long value = valueOf(sequenceId);
    if (value != null) {
      drew(sequenceId, value);
    }
  }

  /** A failure only leaves a gap, and must not take the place of the statement's own error. */
  private void giveBack(DrawLog.Run unused) {
    TransactionState own = transaction.get();
    SequenceRef sequence = refOf(unused.sequenceId());
    if (sequence == null || unused.turn() == 0) {
      return;
    }
    try {
      own.sequences()
          .withClient(
              (_, _) -> {},
              client -> {
                client.giveBack(sequence, alterationOf(sequence), unused, cache::swap);
                return unused;
              });
    } catch (RpcException | SqlException failure) {
      LOG.debug("Could not give back values of sequence {}", sequence.id(), failure);
    }
  }

  private @Nullable SequenceRef refOf(long sequenceId) {
    Item item = transaction.get().entries().byId(sequenceId);
    return item != null && item.rel().definition() instanceof Definition.Sequence sequence
        ? sequence.ref(sequenceId, item.name())
        : null;
  }

  /** The transaction's latest alteration of it, or 0. */
  long alterationOf(SequenceRef sequence) {
    List<Long> made = transaction.get().staged().alterationsOf(sequence.id());
    return made.isEmpty() ? 0 : made.getLast();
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
