package turntable.catalog.api;

import turntable.net.codec.Since;

/** What became of a {@link SequenceRequest}. */
public sealed interface SequenceReply {
  /**
   * The state after it. A draw gives fewer values than were wanted only at the limit.
   *
   * @param alterations how often the sequence has been altered or locked, committed or not
   * @param origin for a draw, the alteration that made the state, or 0. A lock makes none.
   * @param turn within one, the sequence only moves on by draws. 0 before cluster version 7.
   */
  record Done(SequenceState state, int drawn, long alterations, long origin, long turn)
      implements SequenceReply {}

  /** Nothing was done, as another transaction has altered the sequence, or only claimed it. */
  record Held(SequenceRequest.Holder holder, boolean onlyClaimed) implements SequenceReply {}

  /** Only the holder knows where the sequence stands. The counts are as in {@link Done}. */
  @Since(SequenceLease.SINCE_VERSION)
  record Leased(long id, SequenceLease lease, long alterations, long origin, long turn)
      implements SequenceReply {
    public SequenceRequest request(SequenceRequest.Action action) {
      return new SequenceRequest(id, lease.start(), 0, false, action);
    }
  }

  /** Nothing was done, as the sequence has been used since it stood as expected. */
  record Moved() implements SequenceReply {}

  /** The request's id is too old to tell whether it was applied before. */
  record Unknown() implements SequenceReply {}

  /** Nothing was done, as the sender's alteration has been released. */
  record Lost() implements SequenceReply {}
}
