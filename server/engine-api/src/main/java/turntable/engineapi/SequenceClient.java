package turntable.engineapi;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engineapi.SequenceProtocol.Swap;
import turntable.engineapi.SequenceProtocol.Turn;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/** Uses sequences for one statement, waiting while another transaction has altered them. */
public record SequenceClient(
    Source source, CatalogWait catalogWait, UsedSequences used, Waiter waiter) {
  private static final long MAX_PAUSE_MILLIS = 50;

  /** Of a question and a pause, on a cluster that is well. */
  private static final long LONGEST_ROUND_NANOS = Duration.ofMillis(200).toNanos();

  /** Where requests go. Only a release is ever answered with Leased. */
  public interface Source {
    SequenceReply use(SequenceRequest request, List<EntryChange> premises, Deadline deadline);
  }

  /** Runs one request to the catalog, under the deadline that the statement can spare. */
  public interface CatalogWait {
    SequenceReply within(Function<Deadline, SequenceReply> request);
  }

  /** The statement, as it waits. */
  public interface Waiter {
    Turn turn(long sequenceId, SequenceReply.Held held);

    /**
     * Sleeps, or throws if it should wait no longer. {@code since} is a reading of the nanosecond
     * clock.
     */
    void pause(Duration duration, long since);

    /** Takes note of time behind a client that keeps the sequence. Throws if its own is up. */
    void excuse(long nanos);

    /** What its plan and its rights rest on, if no read point has confirmed them. */
    default List<EntryChange> premises() {
      return List.of();
    }
  }

  /** Gives at least one value. {@code cache} reaches the values that the session has in hand. */
  public DrawLog.Run draw(
      SequenceRef sequence, long alteration, int count, Function<Swap, SequenceRef.Drawn> cache) {
    if (sequence.cache() == 1) {
      return draw(sequence, alteration, count);
    }
    // Even a value in hand waits for an alteration, and holds off the next.
    SequenceReply.Done now = send(sequence, alteration, new SequenceRequest.Draw(0));
    SequenceRef.Drawn inHand =
        cache.apply(new Swap(sequence.id(), now.origin(), count, SequenceRef.Drawn.NONE));
    if (inHand.count() > 0) {
      return new DrawLog.Run(sequence.id(), inHand, now.turn());
    }
    DrawLog.Run drawn =
        draw(
            sequence,
            alteration,
            (int)
                Math.min(
                    Integer.MAX_VALUE, Math.ceilDiv(count, sequence.cache()) * sequence.cache()));
    var _ = cache.apply(new Swap(sequence.id(), now.origin(), 0, drawn.values().after(count)));
    return new DrawLog.Run(sequence.id(), drawn.values().upTo(count), drawn.turn());
  }

  /**
   * Returns values that nobody has seen, and never waits. If another has drawn since, they leave a
   * gap. Under a CACHE, the rest of the last block that was begun goes to the session.
   */
  public void giveBack(
      SequenceRef sequence,
      long alteration,
      DrawLog.Run unused,
      Function<Swap, SequenceRef.Drawn> cache) {
    SequenceRef.Drawn values = unused.values();
    if (sequence.cache() > 1) {
      long origin = send(sequence, alteration, new SequenceRequest.Read()).origin();
      SequenceRef.Drawn inHand =
          cache.apply(new Swap(sequence.id(), origin, Integer.MAX_VALUE, SequenceRef.Drawn.NONE));
      if (inHand.count() > 0 && !values.leadsTo(inHand)) {
        var _ = cache.apply(new Swap(sequence.id(), origin, 0, inHand));
        return;
      }
      values = values.plus(inHand);
      int kept = (int) (values.count() % sequence.cache());
      var _ = cache.apply(new Swap(sequence.id(), origin, 0, values.upTo(kept)));
      values = values.after(kept);
    }
    if (values.count() > 0) {
      submit(
          sequence,
          alteration,
          true,
          new SequenceRequest.GiveBack(values.last(), values.count(), unused.turn()));
    }
  }

  private DrawLog.Run draw(SequenceRef sequence, long alteration, int count) {
    SequenceReply.Done done = send(sequence, alteration, new SequenceRequest.Draw(count));
    SequenceState state = done.state();
    if (done.drawn() == 0) {
      boolean rises = state.increment() > 0;
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  rises ? "maximum" : "minimum",
                  sequence.name(),
                  rises ? state.max() : state.min()));
    }
    long first = state.last() - (done.drawn() - 1) * state.increment();
    return new DrawLog.Run(
        sequence.id(), new SequenceRef.Drawn(first, state.increment(), done.drawn()), done.turn());
  }

  /** {@code alteration} is as in {@link SequenceRequest}. */
  public SequenceReply.Done send(
      SequenceRef sequence, long alteration, SequenceRequest.Action action) {
    return (SequenceReply.Done) send(sequence, alteration, action, System.nanoTime());
  }

  /** Gives Done, or Moved to an alteration. The statement has been waiting {@code since}. */
  public SequenceReply send(
      SequenceRef sequence, long alteration, SequenceRequest.Action action, long since) {
    boolean uses =
        action instanceof SequenceRequest.Draw || action instanceof SequenceRequest.SetValue;
    boolean ahead = used.contains(sequence.id());
    while (true) {
      SequenceReply reply =
          uses
              ? use(sequence, alteration, ahead, action)
              : submit(sequence, alteration, ahead, action);
      if (reply instanceof SequenceReply.Unknown) {
        throw unknown(sequence);
      }
      if (reply instanceof SequenceReply.Lost) {
        throw passed();
      }
      if (uses && reply instanceof SequenceReply.Moved) {
        throw new SqlException(SqlState.UNDEFINED_OBJECT, "the statement's plan is out of date");
      }
      if (!(reply instanceof SequenceReply.Held held)) {
        return reply;
      }
      if (await(() -> waiter.turn(sequence.id(), held), since) == Turn.AHEAD) {
        ahead = true;
      } else {
        submit(sequence, 0, false, new SequenceRequest.Release(held.holder().alteration()));
      }
    }
  }

  /** Asks until the answer is FREE or AHEAD. */
  public Turn await(Supplier<Turn> question, long since) {
    for (long millis = 1; ; millis = Math.min(2 * millis, MAX_PAUSE_MILLIS)) {
      long asked = System.nanoTime();
      Turn turn = question.get();
      if (turn == Turn.DEADLOCK) {
        throw new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected");
      }
      if (turn != Turn.WAIT && turn != Turn.HELD_UP) {
        return turn;
      }
      waiter.pause(Duration.ofMillis(millis), since);
      waiter.excuse(
          turn == Turn.WAIT ? Math.min(System.nanoTime() - asked, LONGEST_ROUND_NANOS) : 0);
    }
  }

  private SequenceReply use(
      SequenceRef sequence, long alteration, boolean ahead, SequenceRequest.Action action) {
    used.noteAsked(sequence.id());
    SequenceReply reply = null;
    try {
      reply = submit(sequence, alteration, ahead, action);
      return reply;
    } finally {
      used.noteAnswer(sequence.id(), reply);
    }
  }

  private SequenceReply submit(
      SequenceRef sequence, long alteration, boolean ahead, SequenceRequest.Action action) {
    try {
      return catalogWait.within(deadline ->
          source.use(request(sequence, alteration, ahead, action), waiter.premises(), deadline));
    } catch (RpcException failure) {
      throw action instanceof SequenceRequest.SetValue ? unknown(sequence) : failure;
    }
  }

  public static SequenceRequest request(
      SequenceRef sequence, long alteration, boolean ahead, SequenceRequest.Action action) {
    SequenceState initial =
        new SequenceState(
            sequence.origin(), false, sequence.increment(), sequence.min(), sequence.max());
    return new SequenceRequest(sequence.id(), initial, alteration, ahead, action);
  }

  public static SqlException passed() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction lost its hold on a sequence while its proxy was silent")
        .with('H', "Run the transaction again.");
  }

  public static SqlException overdue() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "a transaction that has the sequence is held up")
        .with('H', "Nothing was changed. Send it again.");
  }

  private static SqlException unknown(SequenceRef sequence) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "it is unknown whether sequence \"" + sequence.name() + "\" was set");
  }
}
