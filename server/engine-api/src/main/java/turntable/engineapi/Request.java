package turntable.engineapi;

import java.util.List;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.TableHead;
import turntable.net.Address;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.PartitionBounds;

/**
 * Work that may take any time.
 *
 * @param id unique to this attempt
 * @param owner the transaction, or lone statement, that it is for. What an engine holds for an
 *     owner is freed once {@code caller} no longer vouches for it.
 * @param patienceNanos how long it may stand in queues for locks that are moving
 */
public record Request(
    long id, long owner, Address caller, Work work, Terms terms, long patienceNanos) {
  /** For work that waits for no lock. */
  public Request(long id, long owner, Address caller, Work work, Terms terms) {
    this(id, owner, caller, work, terms, TimeLimits.STATEMENT.toNanos());
  }

  public Request(long id, long owner, Address caller, Work work) {
    this(id, owner, caller, work, Terms.NONE);
  }

  public Request withPatience(long nanos) {
    return new Request(id, owner, caller, work, terms, nanos);
  }

  /** Whether the node that runs it may also commit it. */
  public boolean mayCommit() {
    return work instanceof RunPiece
        || (work instanceof Write write && write.ending() instanceof Ending.Commit);
  }

  /** Whether it runs on the newest rows that its writer knows, in place of a read point's. */
  public boolean hasNoSnapshot() {
    return work instanceof RunPiece || work instanceof KeyedWrite;
  }

  /** The step under which it takes locks, or zero. */
  public int step() {
    return switch (work) {
      case Write write -> write.step();
      case LockTable lock -> lock.step();
      case Seal seal -> seal.step();
      default -> 0;
    };
  }

  /** For a log. */
  public String summary() {
    return "request "
        + id
        + " to "
        + switch (work) {
          case Read read -> "read at position " + read.call().position();
          case Write write ->
              "write at position "
                  + write.call().position()
                  + " in epoch "
                  + write.target().head().route().epoch();
          case RunPiece run -> "run a piece of " + run.piece().steps().size() + " steps";
          case Recall _ -> "recall an answer";
          case LockTable _ -> "lock a table";
          case CheckReads check -> "check reads through position " + check.target().position();
          case TakeGate _ -> "take a table's gate";
          case Reclaim _ -> "reclaim locks";
          case Fold fold -> "fold " + fold.parts().size() + " parts";
          case Seal seal -> "seal in epoch " + seal.target().head().route().epoch();
        };
  }

  public sealed interface Work {}

  /**
   * Runs a statement without changing anything.
   *
   * @param recomputations if a sample has any, it runs these in place of the whole statement
   */
  public record Read(Call call, Purpose purpose, List<Recomputation> recomputations)
      implements Work {
    public Read(Call call, Purpose purpose) {
      this(call, purpose, List.of());
    }
  }

  public enum Purpose {
    CLIENT,
    /** Warms the engine. Of a write, only the {@code changes} query runs. */
    REHEARSAL,
    /** For a drift check. In place of rows, the reply's bytes are one {@code Sample}. */
    SAMPLE,
    /** For EXPLAIN. In place of rows, the reply's bytes are {@link EngineProtocol.IndexUses}. */
    EXPLAIN,
    /** Likewise, with one {@link BatchProtocol.Choice}. */
    EXPLAIN_BATCH,
    /** For {@link Retrace.Now}, also of a write. The bytes are one {@link Retrace.Tally}. */
    RETRACE
  }

  /** Runs a write or a locking read. */
  public sealed interface Write extends Work permits KeyedWrite, SnapshotWrite {
    Attempt attempt();

    Mode mode();

    Input input();

    Ending ending();

    default Call call() {
      return attempt().call();
    }

    default Target target() {
      return attempt().target();
    }

    default int step() {
      return attempt().step();
    }
  }

  /**
   * What every kind of write has.
   *
   * @param plannedAt the read point at which its plan and its rights were checked
   * @param step counts the owner's attempts, from one; locks are freed by step
   * @param ownStamps those of rows that its statement has written before, which DO UPDATE must not
   *     meet
   * @param verified whether the engines are to be compared on all that it computes. See {@link
   *     Reply.Recomputed}.
   */
  public record Attempt(
      Call call,
      Target target,
      long plannedAt,
      int step,
      List<KeyWatch> watches,
      PartitionBounds partitions,
      List<Long> ownStamps,
      boolean verified) {
    /** For a write that has no read point, and so is never on a verified table. */
    public Attempt(Call call, Target target, long plannedAt, int step) {
      this(call, target, plannedAt, step, List.of(), PartitionBounds.NONE, List.of(), false);
    }
  }

  /**
   * For a locking read whose proxy has found the rows, and sends them as a draft. The writer locks
   * them in order until it has {@code wanted}.
   *
   * @param patient false to fail as under NOWAIT where it would wait
   * @param onlyAsks true to lock none, and return those that the transaction has not written
   * @param forUpdate the ids of the rows to lock FOR UPDATE, whatever the others get
   */
  public record Page(int wanted, boolean patient, boolean onlyAsks, List<Long> forUpdate) {
    public Page(int wanted, boolean patient) {
      this(wanted, patient, false, List.of());
    }
  }

  public enum Mode {
    READ_COMMITTED,
    REPEATABLE_READ,
    /** The transaction made the table or has locked all of it. */
    ALONE,
    /** As ALONE, and the rows replace all that the table held. */
    REPLACE
  }

  /**
   * Runs a whole transaction, and commits it under this id. Any Written reply says that it has.
   *
   * @param lostItsTurn whether earlier attempts have waited long for nothing
   */
  public record RunPiece(CommitId id, Piece piece, boolean lostItsTurn) implements Work {
    public RunPiece(CommitId id, Piece piece) {
      this(id, piece, false);
    }
  }

  /** Rebuilds the lost answer of a write that committed as {@code version} at {@code position}. */
  public record Recall(Call call, long version, long position) implements Work {}

  /**
   * With a {@code key}, it locks only that value of the primary key, whether or not a row has it.
   */
  public record LockTable(
      Target target,
      Definition.Table definition,
      int step,
      LockMode mode,
      boolean nowait,
      List<Long> key)
      implements Work {
    /** No advisory lock's key starts with it. */
    private static final long SPACE_OF_VIEWS = 0;

    public static List<Long> keyOfView(long viewId) {
      return List.of(SPACE_OF_VIEWS, viewId);
    }

    /** The table or the view that a wait is listed under. */
    public long relationId() {
      return !key.isEmpty() && key.getFirst() == SPACE_OF_VIEWS
          ? key.getLast()
          : target.head().id();
    }
  }

  /**
   * Grants the locks of these parts again, and shows that no conflicting holder has committed.
   *
   * @param held how they were last known to be held
   * @param version the table's version at {@code held.since}
   * @param rivalled whether a commit under another tenure is known to have come since
   */
  public record Reclaim(
      Target target,
      Definition.Table definition,
      LockTrace held,
      long version,
      boolean rivalled,
      List<StagedPart> parts)
      implements Work {}

  /**
   * Makes one part, whose rows are in files, of a transaction's last parts for a table.
   *
   * @param target a read point at which the parts' locks were held, under {@code tenure}
   */
  public record Fold(
      Target target, Definition.Table definition, long tenure, List<StagedPart> parts)
      implements Work {}

  /**
   * Validates a transaction's parts for one table and makes one part of them.
   *
   * @param before the table's committed definition
   * @param after its definition once the transaction commits
   * @param step in which the rows of any pending increments are locked
   * @param tenure that the transaction's locks are held under
   * @param wide whether the commit asks for its tables all at once, and not in their order
   */
  public record Seal(
      Target target,
      Definition.Table before,
      Definition.Table after,
      long tenure,
      List<StagedPart> parts,
      int step,
      boolean wide)
      implements Work {}

  /**
   * Fails with 40001 if a commit up to the target has changed any of these {@link RowRegion}s. Any
   * node can tell.
   *
   * @param version up to which they are known to be unchanged, or {@link Call.Table#AT_POSITION}
   * @param conditional so many of the first regions have conditions, which the proxy tests. A
   *     change to those fails nothing, and is a {@link ChangedRow} of the reply.
   */
  public record CheckReads(
      Target target,
      Definition.Table definition,
      long position,
      long version,
      byte[] regions,
      int conditional)
      implements Work {
    public static SqlException conflict() {
      return new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access due to read/write dependencies among transactions")
          .with('D', "Another transaction has changed rows that this one has read.");
    }
  }

  /**
   * Takes the turn at a table that its seal would. With {@code alone}, other commits are held back
   * until the transaction's next release. That only spares it rejections.
   */
  public record TakeGate(Target target, Definition.Table definition, boolean alone)
      implements Work {}

  /**
   * A table being written, as a read point showed it. {@code head.definedAt} is 0 if it is not
   * committed yet.
   */
  public record Target(TableHead head, long position) {}
}
