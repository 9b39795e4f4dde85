package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceReply;
import turntable.net.Method;
import turntable.sql.type.SequenceRef;

/**
 * What nodes ask each other so that a sequence's users and its alterations wait for one another.
 * While no sequence is being altered, only {@link #CACHED}, {@link #FORETELL} and {@link
 * #TO_HOLDER} are sent.
 */
public final class SequenceProtocol {
  /** Asks a proxy which of its transactions have used a sequence. */
  public static final Method<OfSequence, Transactions> USERS =
      Method.of("proxy.sequenceUsers", OfSequence.class, Transactions.class);

  /** Asks a proxy which of its transactions are waiting for a sequence. */
  public static final Method<Long, Waiters> WAITERS =
      Method.of("proxy.sequenceWaiters", Long.class, Waiters.class);

  /** Asks a proxy which transaction has this alteration, if it is still open. */
  public static final Method<Long, Transactions> HOLDER =
      Method.of("proxy.sequenceHolder", Long.class, Transactions.class);

  /** Asks a request's proxy what to do about a sequence that another holds. */
  public static final Method<Blocked, Turn> TURN =
      Method.of("proxy.sequenceTurn", Blocked.class, Turn.class);

  /** Asks a request's proxy for values that its session has in hand. */
  public static final Method<OfSession, SequenceRef.Drawn> CACHED =
      Method.of("proxy.sequenceCache", OfSession.class, SequenceRef.Drawn.class);

  /** Tells a request's proxy what it has drawn, so that {@code currval} outlives the writer. */
  public static final Method<Foretold, Method.Nothing> FORETELL =
      Method.of("proxy.sequenceDraws", Foretold.class, Method.Nothing.class);

  /** Asks an engine whether a request has drawn from a sequence. */
  public static final Method<OfSequence, Drawing> DRAWING =
      Method.of("engine.drawing", OfSequence.class, Drawing.class);

  /** Asks the engine that has a sequence's lease. */
  public static final Method<ToHolder, FromHolder> TO_HOLDER =
      Method.of("engine.leasedSequence", ToHolder.class, FromHolder.class);

  /** {@code leased} may reach the holder before the catalog's own answer does. */
  public record ToHolder(SequenceReply.Leased leased, Wish wish) {}

  /** The table for which a writer draws, and its route's epoch. */
  public record Claimant(long tableId, long epoch) {
    public static Claimant of(Request.Target target) {
      return new Claimant(target.head().id(), target.head().route().epoch());
    }
  }

  public sealed interface Wish {
    /** The holder may end the lease instead, if the asker or nobody has more need of it. */
    record Draw(int count, @Nullable Claimant claimant) implements Wish {}

    /** For setval or an alteration. */
    record End() implements Wish {}

    /** For giving values back, which is in vain once another has been drawn. */
    record EndIfAt(long last) implements Wish {}
  }

  public sealed interface FromHolder {
    record Served(SequenceReply reply) implements FromHolder {}

    /** {@code drawn} is null if the node has forgotten the lease. */
    record Ended(@Nullable Long drawn) implements FromHolder {}
  }

  /** {@code id} is the asker's transaction for a proxy, and a request for an engine. */
  public record OfSequence(long sequenceId, long id) {}

  /**
   * Those that have used or altered a sequence.
   *
   * @param ids all those under which the transactions may be waiting
   * @param unsure whether there may be more, as an engine's answer is on its way
   * @param stalled whether a fault or a moving queue is holding one of them up
   */
  public record Transactions(long[] ids, boolean unsure, boolean stalled) {
    public static final Transactions NONE = new Transactions(new long[0], false, false);

    public boolean any() {
      return unsure || ids.length > 0;
    }
  }

  public record Foretold(long request, List<Reply.LastValue> values) {}

  public record Waiter(Transactions transaction, boolean alters, long waitedNanos) {}

  public record Waiters(List<Waiter> list) {}

  public record Blocked(long request, long sequenceId, SequenceReply.Held held) {}

  public record OfSession(long request, Swap swap) {}

  /**
   * Takes up to {@code wanted} values from a session's cache, or with none wanted puts {@code
   * spare} there.
   *
   * @param origin that of the sequence's state. Values from another state are void.
   */
  public record Swap(long sequenceId, long origin, int wanted, SequenceRef.Drawn spare) {}

  public enum Turn {
    /** A client is keeping the sequence. */
    WAIT,
    /** The wait is one for a fault, and counts against the deadline. */
    HELD_UP,
    /** The holder has ended. */
    FREE,
    /** The holder is only waiting, and must let this one go first. */
    AHEAD,
    DEADLOCK
  }

  public enum Drawing {
    DREW,
    DID_NOT_DRAW,
    /** A message is on its way: the request, its reply, or the catalog's. */
    UNKNOWN
  }

  private SequenceProtocol() {}
}
