package turntable.engineapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.net.Address;
import turntable.net.Method;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;

/**
 * A whole transaction, of which its client has heard nothing yet. So its writer may run it at any
 * moment, any number of times, and throw runs away.
 *
 * @param premises the conditions under which its plans and its rights hold
 * @param tables all that it writes, reads or finds parents in, by rising id
 * @param partner the writer of those that have another than the node that it is sent to
 * @param undone whether it ends in ROLLBACK
 * @param isolated whether all that it reads must still be so at its place in the log
 * @param holdsLocks whether its transaction has other locks, of which its writer knows nothing
 */
public record Piece(
    List<EntryChange> premises,
    List<Table> tables,
    List<Step> steps,
    @Nullable Address partner,
    boolean undone,
    boolean isolated,
    boolean holdsLocks) {
  /** The cluster version from which engines know of pieces that are undone, and of orphans. */
  public static final int UNDONE_SINCE = 7;

  /** Likewise for those that are isolated or hold locks, and for steps' guards and locks. */
  public static final int GUARDS_SINCE = 7;

  /** Gives a proxy the answers of its pieces before they commit, as the writer may then die. */
  public static final Method<Foretold, Method.Nothing> FORETELL =
      Method.of("proxy.foretell", Foretold.class, Method.Nothing.class);

  /** Has a node run a piece of the other engine's without effect. It says if it wants more. */
  public static final Method<Request, Boolean> REHEARSE =
      Method.of("engine.rehearsePiece", Request.class, Boolean.class);

  /** {@code definition} is null if the target may be old. No writer is then opened for it. */
  public record Table(
      Request.Target target, Definition.@Nullable Table definition, boolean atPartner) {
    public long id() {
      return target.head().id();
    }
  }

  /**
   * A statement, or one step of a statement with writes in WITH.
   *
   * @param last whether its statement ends with it
   * @param lastValues by parameter, the sequence whose last value in this piece it stands for, or
   *     {@link #ANY_SEQUENCE}
   * @param flow null unless it is a statement of a stored function
   * @param guarded whether a savepoint may take its errors. The piece then gives up.
   * @param lock taken before it runs
   */
  public record Step(
      Call call,
      List<KeyCheck> checks,
      @Nullable Passing passing,
      boolean last,
      boolean atPartner,
      Map<Integer, Long> lastValues,
      @Nullable Flow flow,
      boolean guarded,
      @Nullable KeyLock lock) {
    public static final long ANY_SEQUENCE = 0;

    public Step with(Call other) {
      return new Step(other, checks, passing, last, atPartner, lastValues, flow, guarded, lock);
    }

    /** Whether the client is told its result. */
    public boolean answers() {
      return last && (flow == null || flow.use() == Flow.Use.ANSWER);
    }
  }

  /**
   * One side of a foreign key that a step may affect.
   *
   * @param watch for a child, its columns are in the order of the parent's key
   * @param constraint that key: 0 for the primary one, or one more than its place among the unique
   * @param keyId the foreign key, or 0 if only a statement by itself can report an {@link Orphan}
   */
  public record KeyCheck(
      KeyWatch watch, long parentId, int constraint, boolean deferred, long keyId) {}

  /** As in {@link Request.LockTable}. */
  public record KeyLock(long tableId, List<Long> key, LockMode mode) {}

  /** A child's key that has no parent. The proxy words the error. */
  public record Orphan(long keyId, byte[] values) {}

  /** Where a step's rows go, as in {@code WriteSteps.Step}. */
  public record Passing(int feeds, int touches, int width, List<SqlType> types) {}

  /** What one statement tells its client. */
  public record Answer(long count, Reply.Rows rows) {
    /** What a proxy assumes of each statement of a piece that commits without being foretold. */
    public static final Answer USUAL = new Answer(1, Reply.Rows.NONE);

    public boolean isUsual() {
      return count == 1 && rows.count() == 0;
    }
  }

  /** By the id of the request. */
  public record Foretold(Map<Long, Reply.Ran> answers) {}

  public Piece with(List<Step> others) {
    return new Piece(premises, tables, others, partner, undone, isolated, holdsLocks);
  }

  public Table table(long id) {
    for (Table table : tables) {
      if (table.id() == id) {
        return table;
      }
    }
    throw new IllegalArgumentException("the piece has no table " + id);
  }
}
