package turntable.engineapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;
import turntable.net.codec.Codec;

/** What the batch node serves. It holds the driver of the Spark cluster, and owns no table. */
public final class BatchProtocol {
  /** Starts a job, unless one with that id is there. */
  public static final Method<Start, Method.Nothing> START =
      Method.of("batch.start", Start.class, Method.Nothing.class);

  /** Answers within a second. A job that nobody asks about is soon cancelled. */
  public static final Method<Next, Step> NEXT = Method.of("batch.next", Next.class, Step.class);

  /** Stops a job, and forgets it. */
  public static final Method<Long, Method.Nothing> END =
      Method.of("batch.end", Long.class, Method.Nothing.class);

  /** Tells how a statement's witness check on the cluster ended. */
  public static final Method<Verdict, Method.Nothing> CHECKED =
      Method.of("batch.checked", Verdict.class, Method.Nothing.class);

  /** Engine nodes serve this one too. It comes twice a second during a planned start. */
  public static final Method<Method.Nothing, Method.Nothing> STARTING =
      Method.of("batch.starting", Method.Nothing.class, Method.Nothing.class);

  /** The first cluster version with {@link #RECOVERING}. */
  public static final int RECOVERING_SINCE = 7;

  /** As {@link #STARTING}, during the batch node's start after a failure. */
  public static final Method<Method.Nothing, Method.Nothing> RECOVERING =
      Method.of("batch.recovering", Method.Nothing.class, Method.Nothing.class);

  /** Whether all the executors that are due take tasks. */
  public static final Method<Method.Nothing, Boolean> STAFFED =
      Method.of("batch.staffed", Method.Nothing.class, Boolean.class);

  public static final Method<Method.Nothing, Jobs> JOBS =
      Method.of("batch.jobs", Method.Nothing.class, Jobs.class);

  /**
   * Asks for the rows of a read, or for those that a write would change.
   *
   * @param call with its text and all its staged parts
   * @param stamp unless 0, the executors may write the rows to files, with this stamp
   * @param saved as in a {@link Draft}
   * @param replaces whether the write's rows take the place of all that its target has
   * @param fixedDraw what volatile calls give, if the rows are only to be compared
   */
  public record Start(
      long id,
      Call call,
      Terms terms,
      long stamp,
      Map<Integer, Draft.Saved> saved,
      boolean replaces,
      @Nullable Double fixedDraw) {}

  /** {@code taken} counts the steps received so far, so that one which was lost is sent again. */
  public record Next(long id, long taken) {}

  public sealed interface Step {}

  /** Nothing new yet. It does not count as taken. */
  public record Working() implements Step {}

  /** Rows as Values encodes them. */
  public record Rows(byte[] rows, boolean more) implements Step {}

  /** One task's rows, as a run in the table format. {@link Rows} without any ends them. */
  public record Piece(byte[] run) implements Step {}

  /** The rows that follow are only a few that the executors would not write. */
  public record Doubtful() implements Step {}

  /** The rows of the SAVED slots, which the writer needs to check a row again. */
  public record Saved(Map<Integer, Draft.Saved> slots) implements Step {}

  public record Failed(Reply.Failed error) implements Step {}

  /** The cluster cannot run this statement. */
  public record Refused(String why) implements Step {}

  /** The cluster cannot run anything just now. */
  public record Unavailable(String why) implements Step {}

  /** The node has no such job, as after a restart. */
  public record Unknown() implements Step {}

  /** {@code limit} is null if it passed. */
  public record Verdict(PlanHash statement, @Nullable String limit) {}

  /** {@code tasks} grows as Spark plans further stages. */
  public record Progress(
      int session, long millis, long tasks, long tasksDone, long tasksFailed, int executors) {}

  public record Jobs(List<Progress> running) {}

  /** For EXPLAIN: where a statement would run, and why. */
  public record Choice(boolean onCluster, String why) {
    public static final Codec<Choice> CODEC = Codec.tagged(Choice.class);
  }

  private BatchProtocol() {}
}
