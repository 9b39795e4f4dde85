package turntable.engineapi;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Method.Nothing;
import turntable.net.codec.Codec;
import turntable.sql.SqlException;
import turntable.sql.bind.Division;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/** The methods that engines serve, and the two that they call on proxies. */
public final class EngineProtocol {
  public static final Method<Request, Reply> RUN =
      Method.of("engine.run", Request.class, Reply.class).perLoop();

  /** The next rows of a request's answer. */
  public static final Method<Id, Reply> FETCH =
      Method.of("engine.fetch", Id.class, Reply.class).perLoop();

  /** Stops a request, or drops the rest of its answer. */
  public static final Method<Id, Nothing> CANCEL =
      Method.of("engine.cancel", Id.class, Nothing.class).perLoop();

  /** Says that an early read's rows went to no client, so that it does not count as a statement. */
  public static final Method<Nothing, Nothing> DISCARDED =
      Method.of("engine.discarded", Nothing.class, Nothing.class).perLoop();

  /** Only proxies of release a4f7e0ac ask it, and they know none after the second. */
  public static final Method<Nothing, Division> DIVISION =
      Method.of("engine.division", Nothing.class, Division.class);

  public static final Method<Probe, Progress> PROBE =
      Method.of("engine.probe", Probe.class, Progress.class).perLoop();
  public static final Method<Release, Nothing> RELEASE =
      Method.of("engine.release", Release.class, Nothing.class).perLoop();
  public static final Method<Finish, Nothing> FINISH =
      Method.of("engine.finish", Finish.class, Nothing.class).perLoop();

  /** Asks a table's last writer for its locks. It grants no more. */
  public static final Method<Successor, HandOver> HAND_OVER =
      Method.of("engine.handOver", Successor.class, HandOver.class);

  /** Has a table's new writer ask for its locks now, as the last one is about to stop. */
  public static final Method<Takeover, Nothing> TAKE_OVER =
      Method.of("engine.takeOver", Takeover.class, Nothing.class);

  /** Passes a proxy's word on to the writer that the locks were handed over to. */
  public static final Method<Forwarded, Nothing> FORWARD =
      Method.of("engine.forward", Forwarded.class, Nothing.class);

  public static final Method<Warm, Nothing> WARM =
      Method.of("engine.warm", Warm.class, Nothing.class);

  /**
   * Has a node build the indexes that a table lacks. It answers within a second whether all are
   * built.
   */
  public static final Method<TableAt, Boolean> BUILD_INDEXES =
      Method.of("engine.buildIndexes", TableAt.class, Boolean.class);

  public static final Method<Nothing, IndexBuilds> INDEX_BUILDS =
      Method.of("engine.indexBuilds", Nothing.class, IndexBuilds.class);

  public static final Method<Nothing, Long> STATEMENTS =
      Method.of("engine.statements", Nothing.class, Long.class);
  public static final Method<Nothing, LockWaits> LOCK_WAITS =
      Method.of("engine.lockWaits", Nothing.class, LockWaits.class);
  public static final Method<Nothing, long[]> LOCKED_TABLES =
      Method.of("engine.lockedTables", Nothing.class, long[].class);

  /** How many of the requests that are under way now have not ended half a second later. */
  public static final Method<Nothing, Long> LASTING_WORK =
      Method.of("engine.lastingWork", Nothing.class, Long.class);

  /** Answers with the ids of those tables whose locks the node still holds for the transaction. */
  public static final Method<Renewal, long[]> RENEW =
      Method.of("engine.renew", Renewal.class, long[].class);

  public static final Method<HistoryOf, History> HISTORY =
      Method.of("engine.history", HistoryOf.class, History.class);

  /** Asks a proxy which of these owners are still at work. */
  public static final Method<long[], StillOpen> STILL_OPEN =
      Method.of("proxy.stillOpen", long[].class, StillOpen.class);

  /** Asks a proxy for more of the rows that a request supplies. */
  public static final Method<Id, Supply> SUPPLY = Method.of("proxy.supply", Id.class, Supply.class);

  public record Id(long request) {}

  /**
   * A proxy's word on its owners.
   *
   * @param stalled those of the open ones that a fault or a moving queue is holding up
   * @param moved for those whose sessions have gone to another proxy, where to ask from now on
   * @param mishaps for those of the open ones that have had any
   */
  public record StillOpen(
      long[] open, long[] stalled, Map<Long, Address> moved, Map<Long, Mishaps> mishaps) {}

  /**
   * The latest ways in which an owner and its writers may have come to disagree about its locks.
   *
   * @param givenUp the requests that it has cancelled, or whose replies it no longer awaits
   * @param unanswered the steps whose replies never came. Their locks may be held all the same.
   * @param releases those that it has sent, which may not have arrived
   * @param strays the writes that went to another writer than the one known to have its locks
   */
  public record Mishaps(
      List<Long> givenUp, List<Integer> unanswered, List<Release> releases, List<Long> strays) {
    public static final Mishaps NONE = new Mishaps(List.of(), List.of(), List.of(), List.of());
  }

  public record Takeover(Request.Target target, Definition.Table definition) {}

  public record Renewal(long transaction, List<Tenure> tables) {}

  /** A table as a read point shows it, and the tenure under which its locks were granted. */
  public record Tenure(TableHead table, long id) {}

  /**
   * Asks how a request is getting on.
   *
   * @param position unless 0, a newer one for the request's commit id
   * @param overdue whether its statement's deadline has passed
   */
  public record Probe(long request, long position, boolean overdue) {}

  /**
   * How a request is getting on.
   *
   * @param stalledNanos how long it has now been waiting for the catalog or storage, or 0
   * @param position its commit id has this one or a later one, or else 0
   * @param leavesCommit whether it will stage its change, and never use its commit id
   */
  public record Progress(
      Activity activity,
      long stalledNanos,
      long computedNanos,
      Queued queued,
      long position,
      boolean leavesCommit) {
    /** The stall of a request that hangs on its node's disk, and should be given up. */
    public static final long FOR_GOOD = Long.MAX_VALUE;

    public static final Progress UNKNOWN =
        new Progress(Activity.ABSENT, 0, 0, Queued.NEVER, 0, false);
  }

  public enum Activity {
    /** It has not arrived, or has been answered. */
    ABSENT,
    WORKING,
    SLEEPING,
    AWAITING_LOCK
  }

  /**
   * A request's waits for locks so far. {@code excusedNanos} of them were behind clients that kept
   * theirs.
   */
  public record Queued(long nanos, long excusedNanos) {
    public static final Queued NEVER = new Queued(0, 0);
  }

  /** Frees locks. */
  public sealed interface Freeing {
    long transaction();
  }

  /** Frees the locks that a transaction took in steps {@code first} to {@code last}. */
  public record Release(long transaction, int first, int last) implements Freeing {}

  /**
   * Ends a transaction. {@code position} is that of its commit, or 0 if there was none. {@code
   * made} is by table. {@code unbroken} is as in {@link Tenures}, and may be left out.
   */
  public record Finish(
      long transaction, long position, Map<Long, Made> made, List<Tenures.Unbroken> unbroken)
      implements Freeing {
    /** The position of a commit that may have applied, or may yet. */
    public static final long IN_DOUBT = -1;

    public Finish(long transaction, long position, Map<Long, Made> made) {
      this(transaction, position, made, List.of());
    }
  }

  /** From a table's former writer: the transaction's proxy has fallen silent. */
  public record Lapse(long transaction) implements Freeing {}

  /** The version that a commit gave a table, with the part of this seal. */
  public record Made(long version, long seal) {}

  /** A table's new writer. */
  public record Successor(
      long tableId, long epoch, long writerId, Engine engine, Address address) {}

  /**
   * What a node knows of a table's locks.
   *
   * @param newestEpoch if it is past the asker's, the locks are for a later writer
   * @param locks null if the node was not the writer, or has handed them over already
   * @param standsInFor the other tables that belong elsewhere and whose locks it may have, or null
   *     if it cannot list them
   * @param idFloor the next writer's stamps must come from a block above this
   */
  public record HandOver(
      long newestEpoch,
      @Nullable TableLocks locks,
      @Nullable List<Long> standsInFor,
      long idFloor) {}

  /** All the locks that statements have kept under one writer, and its queues in their order. */
  public record TableLocks(
      long epoch,
      long definedAt,
      long tenure,
      long lockedUntil,
      List<Holding> holdings,
      List<Place> places,
      List<RevokedLocks> revoked) {}

  /** A session's place in a queue. {@code key} is null for the table's own lock, or a claim. */
  public record Place(
      int session,
      long transaction,
      Address caller,
      byte @Nullable [] key,
      LockMode mode,
      long nanosLeft) {}

  public record Holding(
      long transaction,
      Address caller,
      long keptNanos,
      boolean lapsed,
      List<StagedPart> parts,
      boolean borrowed) {}

  public record Forwarded(Successor to, Freeing freeing) {}

  public record Warm(long position, List<Relation> tables) {}

  /**
   * The transaction {@code waiter} waits for a lock that {@code holder} has.
   *
   * @param session as in the waiter's {@link Terms}
   * @param whole whether the lock is the table's own, and not that of a key
   */
  public record LockWait(
      long tableId, long waiter, long holder, long waitedMillis, int session, boolean whole) {}

  public record LockWaits(List<LockWait> waits) {}

  public record TableAt(long tableId, long position) {}

  /** {@code done} of {@code total} steps. It has a {@code badFile} if it has just failed on one. */
  public record IndexBuild(long tableId, long done, long total, Reply.@Nullable Failed badFile) {}

  public record IndexBuilds(List<IndexBuild> builds) {}

  /** A slot was read through an index, and with {@code ordered} in its order. */
  public record IndexUse(int slot, Definition.Index index, boolean ordered) {}

  public record IndexUses(List<IndexUse> uses) {
    public static final Codec<IndexUses> CODEC = Codec.tagged(IndexUses.class);
  }

  public record HistoryOf(long tableId, long position) {}

  public record History(List<TableLog.Version> versions) {}

  /** Rows as Values encodes them. */
  public record Supply(byte[] rows, boolean more) implements Input.InMessage {
    private static final String CONTEXT = "supplied row ";

    /** Notes which of all the supplied rows, counted from zero, an error is about. */
    public static SqlException blame(SqlException error, long row) {
      return error.with('W', CONTEXT + row);
    }

    public static OptionalLong blamed(SqlException error) {
      String context = error.fields().getOrDefault('W', "");
      return context.startsWith(CONTEXT)
          ? OptionalLong.of(Long.parseLong(context.substring(CONTEXT.length())))
          : OptionalLong.empty();
    }
  }

  private EngineProtocol() {}
}
