package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.chain.Head;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.table.Change;
import turntable.table.Row;

/** What one run of a piece has seen of one table, and done to it. */
final class PieceTable {
  /** What its batch had at a key. */
  private record Look(RowKey key, @Nullable Row row) {}

  private final BorrowedTable table;
  private final List<Look> looks = new ArrayList<>();
  private final Request.Target target;
  private final Expectations seen = new Expectations();
  private final Map<RowKey, @Nullable Row> written = new HashMap<>();
  private final Map<RowKey, LockMode> locks = new HashMap<>();

  /** By key, the id of each row that it has locked as a parent. */
  private final Map<RowKey, Long> parents = new HashMap<>(0);

  private final List<Change> changes = new ArrayList<>();
  private long rowDelta;
  private String operation = StagedPart.LOCK;
  private long shape;
  private boolean inDoubt;
  private boolean isolated;
  private boolean scanned;

  /** The keys whose rows or absence it has read. */
  private final List<RowKey> glanced = new ArrayList<>(2);

  private @Nullable Change change;
  private Head.@Nullable Sealer sealer;

  /** {@code isolated} is as in {@link Piece}. */
  PieceTable(BorrowedTable table, Request.Target target, boolean isolated) {
    this.isolated = isolated;
    this.table = table;
    this.target = target;
  }

  long id() {
    return writer().tableId();
  }

  Request.Target target() {
    return target;
  }

  TableWriter writer() {
    return table.writer();
  }

  /** The row with this key, as the piece would find it now. */
  @Nullable Row find(RowKey key) {
    Row row = at(key);
    // A unique key is not written again when other columns of its row change.
    return row == null || key.primary() ? row : at(writer().layout().primaryKey(row));
  }

  private @Nullable Row at(RowKey key) {
    if (written.containsKey(key)) {
      return written.get(key);
    }
    // A holder of EXCLUSIVE changes rows without locking them.
    inDoubt |= !table.tryLock(null, LockMode.ROW_SHARE) || !table.tryLock(key, LockMode.GLANCE);
    Row row = look(key);
    glanced.add(key);
    if (row == null || key.primary()) {
      seen.expect(key, RowKey.stampOf(row));
    }
    return row;
  }

  /** All the rows, as the piece would find them now. It refuses unless they are few. */
  List<Row> scan() {
    table.requireSmall();
    scanned = true;
    inDoubt |= !table.tryLock(null, LockMode.SHARE);
    Map<RowKey, @Nullable Row> rows = table.allRows();
    written.forEach((key, row) -> {
      if (key.primary()) {
        rows.put(key, row);
      }
    });
    return rows.values().stream().flatMap(Stream::ofNullable).toList();
  }

  /** As {@link #find}, but only its key columns can be relied on, and only once it is locked. */
  @Nullable Row findParent(RowKey key) {
    return written.containsKey(key) ? written.get(key) : look(key);
  }

  private @Nullable Row look(RowKey key) {
    Row row = table.at(key);
    looks.add(new Look(key, row));
    return row;
  }

  /** Whether another run in the same batch would surely find the same rows. */
  boolean findsTheSame() {
    if (inDoubt || scanned) {
      return false;
    }
    for (Look look : looks) {
      if (!StepMemo.isSame(look.row(), table.at(look.key()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether it read a row that another transaction may have changed. That one's client may have
   * heard of its commit already.
   */
  boolean isInDoubt() {
    return inDoubt;
  }

  void doubtUnlessFree(RowKey key, LockMode mode) {
    inDoubt |= !table.isFree(key, mode);
  }

  boolean tryLock(@Nullable RowKey key, LockMode mode) {
    if (key != null) {
      locks.merge(key, mode, LockMode::and);
    }
    return table.tryLock(key, mode);
  }

  void add(LockedRows.Effect effect, String command, long statementShape) {
    if (!effect.rows().isEmpty()) {
      operation = changes.isEmpty() || operation.equals(command) ? command : StagedPart.MIXED;
      shape = statementShape;
      changes.add(new Change.Rows(effect.rows()));
      written.putAll(effect.byKey());
      rowDelta += effect.rowDelta();
    }
  }

  boolean isWritten() {
    return !changes.isEmpty();
  }

  /** Only what it has seen counts then, which includes the parents that it has found. */
  void rollBack() {
    changes.clear();
    written.clear();
    rowDelta = 0;
    operation = StagedPart.LOCK;
    locks.values().removeIf(mode -> mode != LockMode.FOR_KEY_SHARE);
    isolated = false;
  }

  Map<RowKey, @Nullable Row> written() {
    return written;
  }

  /**
   * Shows its rows to the later pieces of its batch. Unless a link puts their commits after its
   * own, they must not change what it has read.
   */
  void publish() {
    written.forEach(table::put);
    if (guardsReads() && !isWritten()) {
      table.bar(glanced, scanned);
    }
  }

  boolean guardsReads() {
    return isolated && (scanned || !glanced.isEmpty());
  }

  void keepAllLocks() {
    locks.forEach(table::keepUntilOutcome);
  }

  boolean restsOnLine() {
    return (scanned && table.hasChanged())
        || seen.keys().stream().anyMatch(key -> table.hasChanged(key, false))
        || parents.keySet().stream().anyMatch(key -> table.hasChanged(key, true));
  }

  /**
   * It may have read rows whose commits are on their way. Whatever else it has read must stay until
   * then, or another node's change to that could commit first, and no version would have both.
   */
  void keepUnwrittenLocks() {
    locks.forEach((key, mode) -> {
      if (!written.containsKey(key)) {
        table.keepUntilOutcome(key, mode);
      }
    });
    for (RowKey key : glanced) {
      if (!written.containsKey(key)) {
        table.keepGlance(key, isolated);
      }
    }
  }

  /** Whether it has seen or locked a row of a commit that is still on its way. */
  boolean restsOnChain() {
    Head head = writer().head();
    return (scanned && !head.pendingKeys().isEmpty())
        || seen.keys().stream().anyMatch(head::isPending)
        || parents.keySet().stream().anyMatch(key -> !hasParent(key, key.findIn(head.snapshot())));
  }

  void noteParent(RowKey key, Row row) {
    if (!written.containsKey(key)) {
      parents.put(key, row.id());
    }
  }

  private boolean hasParent(RowKey key, @Nullable Row row) {
    return row != null && row.id() == requireNonNull(parents.get(key));
  }

  /** Throws unless all that it has seen is still so, and still locked. */
  void requireCurrent() {
    Head head = writer().head();
    var _ = table.tenure();
    if (table.isDisturbed()
        && !(!scanned
            && seen.holdIn(head::newest)
            && parents.keySet().stream().allMatch(key -> hasParent(key, head.newest(key))))) {
      throw AgainException.overtaken();
    }
  }

  /** With this the catalog rejects a commit if another writer has committed unseen. */
  LockTrace trace() {
    return new LockTrace(
        writer().tableId(),
        writer().definedAt(),
        writer().epoch(),
        table.tenure(),
        Math.min(ownSince(), table.inheritedSince()),
        !written.keySet().containsAll(locks.keySet()));
  }

  long ownSince() {
    return Math.max(table.since(), target.position());
  }

  /** For a run that has ended. */
  Change change() {
    if (change == null) {
      change =
          changes.isEmpty()
              ? Changes.NONE
              : changes.size() == 1
                  ? changes.getFirst()
                  : writer().changes().combine(changes, target.position());
    }
    return change;
  }

  /** Its link of the chain, whose rows have these stamps. */
  Head.Share share(LongPredicate stamps) {
    Head.Sealer ready = sealer();
    return new Head.Share(
        writer().head(),
        stamps,
        change(),
        written,
        (base, chain, link) -> {
          requireCurrent();
          return ready.seal(base, chain, link);
        });
  }

  /** Its part of a commit that another writer sends. */
  Part guestPart(long chain, long link) {
    return sealer().seal(table.base(), chain, link);
  }

  /** It encodes the change, which is best done while the batch waits for something else. */
  Head.Sealer sealer() {
    if (sealer == null) {
      sealer = newSealer();
    }
    return sealer;
  }

  private Head.Sealer newSealer() {
    TableWriter writer = writer();
    byte[] encoded = writer.changes().encode(change());
    // Only a new row's id goes unlisted, as nobody else can want it. Any other was looked up.
    long[] keys =
        written.keySet().stream()
            .filter(key ->
                !key.primary() || writer.layout().hasPrimaryKey() || seen.keys().contains(key))
            .mapToLong(RowKey::hash)
            .toArray();
    return (base, chain, link) ->
        new Part(
            writer.tableId(),
            writer.engine(),
            writer.epoch(),
            writer.epoch(),
            writer.definedAt(),
            base,
            chain,
            link,
            keys,
            Long.MAX_VALUE,
            rowDelta,
            operation,
            shape,
            encoded);
  }
}
