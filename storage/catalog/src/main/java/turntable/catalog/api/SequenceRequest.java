package turntable.catalog.api;

import org.jspecify.annotations.Nullable;
import turntable.net.Address;
import turntable.net.codec.Since;

/**
 * One use of a sequence. It takes effect at once, and no rollback undoes it, except that an
 * alteration is its transaction's own until {@link EntryChange.KeepSequence} commits it.
 *
 * @param initial the state of a sequence that has never been used
 * @param alteration the sender's latest uncommitted alteration of it, or 0
 * @param ahead whether it passes another's {@link Claim}
 */
public record SequenceRequest(
    long id, SequenceState initial, long alteration, boolean ahead, Action action) {

  /** An alteration, and the proxy that knows whether its transaction is still open. */
  public record Holder(long alteration, Address proxy) {}

  public SequenceRequest with(Action other) {
    return new SequenceRequest(id, initial, alteration, ahead, other);
  }

  /** Each is safe to send twice. */
  public sealed interface Action {}

  /** Never held up: it shows what is committed, or the sender's own alteration. */
  public record Read() implements Action {}

  /** Sent twice, it leaves a gap. */
  public record Draw(int count) implements Action {}

  public record SetValue(CommitId once, long value, boolean called) implements Action {}

  /**
   * Undoes the draws of the values up to {@code last}, which nobody has seen. It does nothing
   * unless they are the sequence's last, and its {@link SequenceReply.Done#turn} is still theirs.
   */
  @Since(GiveBack.SINCE_VERSION)
  public record GiveBack(long last, int count, long turn) implements Action {
    public static final int SINCE_VERSION = 7;
  }

  /**
   * Keeps all others off the sequence until it is committed or released.
   *
   * @param expected unless null, it is done only if the sequence still stands there
   */
  public record Alter(
      Holder holder,
      long increment,
      long min,
      long max,
      @Nullable Long restart,
      @Nullable SequenceState expected)
      implements Action {}

  /**
   * Asks for the lease, or for more values under it. While an alteration has the sequence or waits
   * for it, this is a {@link Draw} of {@code wanted} values instead.
   *
   * @param drawn how many the holder has drawn under the lease of that {@code number}
   * @param ahead how many to reserve beyond those
   */
  @Since(SequenceLease.SINCE_VERSION)
  public record Lease(SequenceLease.Holder holder, long number, long drawn, long ahead, int wanted)
      implements Action {}

  /**
   * Ends the lease of this number, and does nothing to a later one.
   *
   * @param drawn how many values the holder used before it stopped. Null takes the lease by force,
   *     and all that were reserved then count as drawn.
   */
  @Since(SequenceLease.SINCE_VERSION)
  public record EndLease(long number, @Nullable Long drawn) implements Action {}

  /** Does both in one entry, so that no new lease can come between. */
  @Since(SequenceLease.SINCE_VERSION)
  public record AfterLease(EndLease end, Action then) implements Action {}

  /** Undoes an alteration that is not committed, and those made on top of it. */
  public record Release(long alteration) implements Action {}

  /** Holds newcomers back while an alteration waits for the transactions that have used it. */
  public record Claim(Holder holder) implements Action {}

  /** As {@link Alter}, but what is drawn or set under it is not undone with it. */
  public record Lock(Holder holder, @Nullable SequenceState expected) implements Action {}
}
