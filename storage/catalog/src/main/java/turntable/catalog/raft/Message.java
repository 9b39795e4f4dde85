package turntable.catalog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Origin;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.LogRecord;
import turntable.catalog.store.Snapshot;
import turntable.net.Address;
import turntable.net.Method;

/** Raft's messages as they travel. {@code flow} pairs an answer with its request. */
sealed interface Message {

  /** Whether a network thread may handle it. */
  default boolean isQuick() {
    return this instanceof Appended
        || (this instanceof Append append
            && append.entries().size() <= 1
            && (append.entries().isEmpty() || !append.entries().getFirst().operation().isLarge()));
  }

  /** Whether it may leave only once its sender's term, vote and entries are synced. */
  default boolean restsOnDisk() {
    return this instanceof Answer || this instanceof Vote || this instanceof Voted;
  }

  /** What a follower says to its leader. */
  sealed interface Answer extends Message {}

  /**
   * {@code waited} is how long an answer was held back for its sender's disk. {@code
   * previousLeader} led an Append's previous term.
   */
  record Envelope(
      Address from,
      int term,
      Message message,
      LogSyncs.Wait waited,
      @Nullable Origin origin,
      long previousLeader) {
    static final Method<Envelope, Method.Nothing> METHOD =
        Method.of("catalog.raft", Envelope.class, Method.Nothing.class);

    Envelope(Address from, int term, Message message) {
      this(from, term, message, LogSyncs.Wait.NONE, null, Reigns.UNNAMED);
    }

    Envelope with(Message other) {
      return new Envelope(from, term, other);
    }
  }

  record Append(
      long previousIndex,
      int previousTerm,
      List<LogRecord.Item> entries,
      long commitIndex,
      long leaderLastIndex,
      long flow)
      implements Message {}

  record Appended(long lastIndex, long flow) implements Answer {
    /** Answers no request and promises nothing, so it need not wait for the disk. */
    static final Appended SIGN_OF_LIFE = new Appended(0, 0);
  }

  /** {@code retryAfter} is an index at which the logs probably agree. */
  record Refused(long nextIndex, long retryAfter, long flow) implements Answer {}

  record PreVote(int lastTerm, long lastIndex) implements Message {}

  record PreVoted(boolean granted) implements Message {}

  /**
   * {@code roster} holds the voters' incarnations in a recovery, and is empty in an ordinary
   * election.
   */
  record Vote(int lastTerm, long lastIndex, List<Long> roster) implements Message {}

  record Voted(boolean granted) implements Message {}

  /** A snapshot on offer, with one of its chunks if that was asked for. */
  record Offer(Snapshot.Header header, int chunkIndex, @Nullable StateChunk chunk, long flow)
      implements Message {}

  record Want(long snapshotIndex, int chunkIndex) implements Answer {}

  /**
   * The leader has stepped down, so the others need not wait out its silence. The {@code heir}, if
   * any, has its whole log and stands at once.
   */
  record Resigned(@Nullable Address heir) implements Message {}
}
