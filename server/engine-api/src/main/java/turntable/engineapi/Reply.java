package turntable.engineapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Part;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/** How a request ended. */
public sealed interface Reply {
  /** The reply itself, if this is one that {@link Waited}. */
  default Reply withoutTimes() {
    return this instanceof Waited waited ? waited.reply() : this;
  }

  /** As {@link #withoutTimes}, and also without what it has {@link Recomputed}. */
  default Reply unwrapped() {
    return withoutTimes() instanceof Recomputed beyond ? beyond.reply() : withoutTimes();
  }

  /** Whole DataRow messages. With {@code more}, the rest waits to be fetched. */
  record Rows(byte[] dataRows, int count, boolean more) implements Reply {
    public static final Rows NONE = new Rows(new byte[0], 0, false);
  }

  /**
   * A write is done: committed, or without effect, or else {@code staged} for the proxy to commit.
   * {@code sealed} is what a seal would give if the transaction did no more to the table. {@code
   * keyReports} answer the request's {@link KeyWatch}es. {@code tenures} are from a commit that it
   * waited for.
   */
  record Written(
      long count,
      Rows returned,
      @Nullable StagedPart staged,
      @Nullable Sealed sealed,
      List<KeyReport> keyReports,
      @Nullable Tenures tenures)
      implements Reply {
    public Written(
        long count, Rows returned, @Nullable StagedPart staged, @Nullable Sealed sealed) {
      this(count, returned, staged, sealed, List.of(), null);
    }

    public Written(long count, Rows returned, @Nullable StagedPart staged) {
      this(count, returned, staged, null);
    }

    public Written with(List<KeyReport> reports) {
      return new Written(count, returned, staged, sealed, reports, tenures);
    }

    public Written after(Tenures shown) {
      return new Written(count, returned, staged, sealed, keyReports, shown);
    }
  }

  /**
   * A write was overtaken after it had applied so many more lots of its spooled draft. Its part has
   * all that was applied, and the rest of {@code done} tells of these lots only.
   *
   * @param saved as a draft's, with those that the lots have needed
   */
  record PartlyWritten(Written done, long lots, Map<Integer, Draft.Saved> saved) implements Reply {}

  /**
   * What a piece tells its client. As a reply, it says that the piece changed nothing.
   *
   * @param answers of its statements, up to any that failed
   * @param drawn the last value of each sequence, the latest last
   * @param halt null unless the failure was in a stored function
   * @param orphan null unless the failure was a foreign key's
   */
  record Ran(
      List<Piece.Answer> answers,
      @Nullable Failed failure,
      List<LastValue> drawn,
      Flow.@Nullable Halt halt,
      Piece.@Nullable Orphan orphan)
      implements Reply {
    public boolean areUsual() {
      return failure == null && drawn.isEmpty() && answers.stream().allMatch(Piece.Answer::isUsual);
    }
  }

  /** The whole answer to an early read, and the version of each of its call's tables. */
  record Early(long[] versions, Rows rows) implements Reply {}

  /** The writer's commit has no known outcome. If it did commit, this is the answer. */
  record InDoubt(Written answer) implements Reply {}

  /** The write keeps its lock on the table. */
  record Drafted(Draft draft) implements Reply {}

  /**
   * Another transaction kept a write off its table until after it was planned. It had no effect but
   * this lock, which keeps that from happening again.
   */
  record TableWasLocked(StagedPart lock) implements Reply {}

  /** {@code id} names it to the writer that made it. */
  record Sealed(long id, Part part) implements Reply {}

  /** The locks are held under this tenure, and were kept through this position and version. */
  record Reclaimed(long tenure, long position, long version) implements Reply {}

  /** For a request that has nothing more to tell. */
  record Done() implements Reply {}

  /** The request had no effect, and may be sent again. */
  record Again(Why why) implements Reply {}

  record Failed(
      SqlState state,
      String message,
      Map<Character, String> fields,
      SqlException.@Nullable Origin origin)
      implements Reply {
    /** Its origin is the usual one for its code. */
    public Failed(SqlState state, String message, Map<Character, String> fields) {
      this(state, message, fields, null);
    }

    public static Failed of(SqlException error) {
      return new Failed(error.state(), error.getMessage(), error.fields(), error.origin());
    }

    public SqlException toException() {
      SqlException error = new SqlException(state, message, fields);
      return origin == null ? error : error.from(origin);
    }
  }

  /** For a log. An error's message may hold a row's values, and is left out. */
  default String summary() {
    return switch (this) {
      case Rows rows -> rows.count() + (rows.more() ? " rows so far" : " rows");
      case Written written ->
          written.count() + (written.staged() == null ? " rows committed" : " rows staged");
      case PartlyWritten partly -> partly.done().summary() + " so far";
      case Early early -> early.rows().summary() + ", early";
      case Ran _ -> "nothing to commit";
      case InDoubt _ -> "commit in doubt";
      case Drafted _ -> "drafted";
      case TableWasLocked _ -> "the table was locked";
      case Sealed _ -> "sealed";
      case Done _ -> "done";
      case Reclaimed _ -> "reclaimed";
      case Waited waited -> waited.reply().summary();
      case Drew drew -> drew.reply().summary();
      case Recomputed recomputed -> recomputed.reply().summary();
      case Again again -> "send again: " + again.why();
      case Failed failed -> "error " + failed.state().code();
    };
  }

  /**
   * Any other reply, from a request that called nextval. It has the last step of each sequence, the
   * latest last.
   *
   * @param spare after {@link Again} or any reply to a keyed write, the values that the next
   *     attempt should take first. After {@link Drafted}, those that the draft has.
   * @param unused what it drew for rows after one that failed. Only the proxy may give that back,
   *     since it would send the same draft or spare values again if this reply were lost.
   * @param trail with {@link Drafted}, and with the last reply to {@link Retrace.Later}
   */
  record Drew(
      List<LastValue> values,
      Reply reply,
      List<Spare> spare,
      List<DrawLog.Run> unused,
      Retrace.@Nullable Trail trail)
      implements Reply {}

  /** Values that a write drew before it locked any row. */
  record Spare(long sequenceId, SequenceRef.Drawn values, long alterations, long turn) {
    public Spare with(SequenceRef.Drawn other) {
      return new Spare(sequenceId, other, alterations, turn);
    }

    public DrawLog.Run asRun() {
      return new DrawLog.Run(sequenceId, values, turn);
    }
  }

  /**
   * {@code alterations} is the count that the request first saw. {@code turn} is as in {@link
   * DrawLog.Run}.
   *
   * @param lineage unless 0, that of the lease that it was drawn under, which the proxy must
   *     confirm
   */
  record LastValue(long sequenceId, long value, long alterations, long turn, long lineage) {
    public LastValue(long sequenceId, long value, long alterations) {
      this(sequenceId, value, alterations, 0, 0);
    }
  }

  /**
   * Any other reply to a verified write that has gone beyond what its snapshot shows. The writer
   * has then committed nothing.
   *
   * @param queries those that it has run since; null if their rows were too large to send
   */
  record Recomputed(Reply reply, @Nullable List<Recomputation> queries) implements Reply {}

  /** Any other reply, from a request that queued or computed for over a moment. */
  record Waited(EngineProtocol.Queued queued, long computedNanos, Reply reply) implements Reply {}

  enum Why {
    /** The node lacks the statement's text or a cached part. */
    NOT_CACHED,
    /** The route, the definition or the rows have changed. */
    OVERTAKEN,
    /** The transaction lost a lock, and another has it or has committed with it. */
    LOCK_LOST,

    /** To a seal: the writer's tenure is another, so the locks must be reclaimed first. */
    TENURE_ENDED,

    /** To a request for a table with NOWAIT, or to a piece: another is in the way. */
    WOULD_WAIT,

    /** To a write under SKIP LOCKED: others have taken every row that its snapshot has. */
    ROWS_TAKEN,

    /** To a fold: its parts have too many locks that it would have to list. */
    TOO_MANY_LOCKS,
    /** The catalog or the blob store did not answer. */
    UNAVAILABLE,
    /** To a piece: it does something that only a statement by itself can. */
    STEP_BY_STEP
  }
}
