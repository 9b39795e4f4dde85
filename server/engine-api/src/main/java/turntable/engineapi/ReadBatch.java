package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;
import turntable.net.Share;
import turntable.sql.type.IntervalStyle;

/**
 * Short reads that a proxy sends to one node together. Plans and tables go by their hashes, which
 * mean the same to every start of every node. A read that the node cannot simply answer is
 * declined, and the proxy then sends it as a {@link Request}.
 *
 * @param position that of the read point, or zero if the reads are early
 * @param heavy whether the reads are likely to take too long for a network thread
 */
public record ReadBatch(
    long id, long position, boolean heavy, List<Manner> manners, List<Read> reads) {
  /** The cluster version from which every node knows batches. */
  public static final int SINCE = 7;

  public static final Method<ReadBatch, Answers> RUN =
      Method.of("engine.readBatch", ReadBatch.class, Answers.class).perLoop();

  public static final Method<EngineProtocol.Id, Answers> REST =
      Method.of("engine.restOfBatch", EngineProtocol.Id.class, Answers.class).perLoop();

  /** What a session's settings ask of a read. */
  public record Manner(String zone, IntervalStyle intervalStyle, long memoryBytes, Share share) {}

  /** {@code manner} is a place among the batch's. The rest is as in a {@link Call}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Read(
      PlanHash plan,
      List<Slot> slots,
      byte[] parameters,
      List<Boolean> binary,
      int manner,
      long transactionTime,
      long statementTime) {}

  /**
   * A table at a version.
   *
   * @param version {@link Call.Table#NEWEST} in an early read
   * @param encoded left out if the node should have it
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Slot(PlanHash table, long version, byte @Nullable [] encoded) {}

  public record Answers(List<Answer> ready) implements BatchReply<Answer> {}

  public enum Outcome {
    ANSWERED,
    UNKNOWN_TABLE,
    UNKNOWN_PLAN,
    /** It is early, and the node has no version of a table. */
    NOT_LOADED,
    /** It takes more time, memory or rows than a batch allows. */
    TOO_LARGE,
    FAILED
  }

  /**
   * What became of the read at this place in its batch.
   *
   * @param versions by slot, those that an early read has read
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Answer(
      int place, Outcome outcome, byte[] dataRows, int rows, long[] versions, int micros)
      implements BatchReply.Placed {
    public static Answer declined(int place, Outcome why) {
      return new Answer(place, why, new byte[0], 0, new long[0], 0);
    }
  }
}
