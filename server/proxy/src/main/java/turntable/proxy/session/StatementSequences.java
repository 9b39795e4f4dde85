package turntable.proxy.session;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engineapi.LockMode;
import turntable.engineapi.SequenceClient;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.sequence.SequenceUse;
import turntable.proxy.plan.NameContext;
import turntable.proxy.spi.SessionSequences;
import turntable.proxy.transaction.RelationLocks;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/**
 * @param drawnLater the relations of a statement whose session values are worked out before an
 *     engine runs it
 */
record StatementSequences(Session session, List<Relation> drawnLater) implements SessionSequences {
  /** The catalog keeps each of them until the transaction ends. */
  private static final int MAX_ALTERATIONS = 1000;

  @Override
  public SequenceRef.Drawn draw(SequenceRef sequence, int count) {
    Entries entries = session.transaction().entries();
    Item item = entries.byId(sequence.id());
    if (item == null || !entries.schemaName(item).startsWith(NameContext.TEMP_PREFIX)) {
      session.transaction().modes().requireWritable("nextval()");
    }
    DrawLog.Run drawn =
        withClient(client ->
            client.draw(sequence, alteration(sequence), count, session.drawn().cache()::swap));
    session.drawn().drew(drawn);
    return drawn.values();
  }

  @Override
  public SequenceState state(SequenceRef sequence) {
    return send(sequence, new SequenceRequest.Read());
  }

  @Override
  public @Nullable Long current(long sequenceId) {
    requireSettled(relation -> relation.id() == sequenceId);
    session.transaction().sequences().noteLook();
    return session.drawn().valueOf(sequenceId);
  }

  @Override
  public void set(SequenceRef sequence, long value, boolean called) {
    send(
        sequence,
        new SequenceRequest.SetValue(
            session.services().dispatcher().sequences().newCommitId(), value, called));
    forget(sequence.id());
    if (called) {
      session.drawn().set(sequence.id(), value);
    }
  }

  @Override
  public long latest() {
    requireSettled(_ -> true);
    return session.drawn().latestSequence();
  }

  private void requireSettled(Predicate<Relation> matters) {
    if (drawnLater.stream()
        .anyMatch(relation ->
            relation.definition() instanceof Definition.Sequence && matters.test(relation))) {
      throw SqlException.unsupported(
          "currval or lastval in a statement on a table that also draws from the sequence");
    }
  }

  @Override
  public SequenceState alter(
      SequenceRef sequence, Definition.Sequence options, @Nullable Long restart) {
    return session
        .transaction()
        .sequences()
        .inQueueFor(sequence.id(), () -> alterInTurn(sequence, options, restart));
  }

  private SequenceState alterInTurn(
      SequenceRef sequence, Definition.Sequence options, @Nullable Long restart) {
    awaitTurn(sequence);
    return hold(
        sequence,
        (holder, unused) ->
            new SequenceRequest.Alter(
                holder, options.increment(), options.min(), options.max(), restart, unused));
  }

  /**
   * Those who wait for a sequence poll, so alterations queue for a lock first. One who has used it
   * goes ahead, as the others wait for it. The mode is a row's, so that the lock is in the way of
   * no drop or rename that such a user may come to.
   */
  private void awaitTurn(SequenceRef sequence) {
    TransactionState transaction = session.transaction();
    Entries entries = transaction.entries();
    Item item = entries.byId(sequence.id());
    if (item != null
        && RelationLocks.isLasting(item, entries)
        && !transaction.sequences().hasUsed(item.id())) {
      transaction
          .locks()
          .takeLoosely(item, entries, LockMode.FOR_UPDATE, false, session.cancellation());
    }
  }

  @Override
  public void lock(SequenceRef sequence) {
    hold(sequence, SequenceRequest.Lock::new);
  }

  @Override
  public void forget(long sequenceId) {
    session.drawn().cache().forget(sequenceId);
  }

  private interface Hold {
    SequenceRequest.Action of(SequenceRequest.Holder holder, @Nullable SequenceState unused);
  }

  private SequenceState hold(SequenceRef sequence, Hold hold) {
    if (session.transaction().staged().alterationsOf(sequence.id()).size() >= MAX_ALTERATIONS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can alter one sequence at most " + MAX_ALTERATIONS + " times");
    }
    SequenceUse use = session.transaction().sequences();
    SequenceRequest.Holder holder = use.beginAlteration();
    try {
      SequenceReply.Done done = withClient(client -> hold(client, sequence, holder, hold));
      use.noteAltered(sequence.id(), done.alterations());
      session
          .transaction()
          .staged()
          .add(new EntryChange.KeepSequence(sequence.id(), holder.alteration()));
      return done.state();
    } catch (RuntimeException failure) {
      use.endAlteration(holder.alteration());
      throw failure;
    }
  }

  /**
   * Whoever draws between the claim and the alteration moves the sequence, and is waited for too.
   */
  private SequenceReply.Done hold(
      SequenceClient client, SequenceRef sequence, SequenceRequest.Holder holder, Hold hold) {
    long own = alteration(sequence);
    long since = System.nanoTime();
    while (true) {
      SequenceState unused =
          own != 0
              ? null
              : session.transaction().sequences().awaitUsers(client, sequence, holder, since);
      if (client.send(sequence, own, hold.of(holder, unused), since)
          instanceof SequenceReply.Done done) {
        return done;
      }
    }
  }

  private SequenceState send(SequenceRef sequence, SequenceRequest.Action action) {
    return withClient(client -> client.send(sequence, alteration(sequence), action).state());
  }

  private long alteration(SequenceRef sequence) {
    return session.drawn().alterationOf(sequence);
  }

  private <T> T withClient(Function<SequenceClient, T> work) {
    session.transaction().settleLocks();
    return session
        .transaction()
        .sequences()
        .withClient(
            (pause, since) -> {
              session.settings().values().terms().checkLockTimeout(since);
              new StatementContext(session).pause(pause);
            },
            work);
  }
}
