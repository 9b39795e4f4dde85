package turntable.proxy.dispatch.call;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;
import turntable.proxy.dispatch.readset.ReadSet;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.schema.Relation;
import turntable.sql.type.IntervalStyle;

/**
 * What one statement sees.
 *
 * @param point its own read point, which gives the routes
 * @param snapshot the read point that gives the versions: the same, or an older one
 * @param pinned whether the snapshot is the transaction's first, as under REPEATABLE READ
 * @param work what its transaction has staged, if it has one
 * @param fixed the tables with what was staged at some earlier time, or null to see all
 */
public record CallBasis(
    ReadPoint point,
    ReadPoint snapshot,
    boolean pinned,
    @Nullable StagedWork work,
    @Nullable List<Call.Table> fixed) {
  /** A run that waits to be sampled is charged to no session. */
  private static final int MAX_KEPT_BYTES = 64 << 10;

  public CallBasis(ReadPoint point, ReadPoint snapshot, boolean pinned, @Nullable StagedWork work) {
    this(point, snapshot, pinned, work, null);
  }

  /** For reading a statement's tables, or any others, later on as they were at a step. */
  public CallBasis fixedFor(@Nullable Statement statement, int step) {
    List<Call.Table> tables = statement == null ? new ArrayList<>() : tables(statement, null, null);
    for (StagedTable staged : work == null ? List.<StagedTable>of() : work.written()) {
      tables.removeIf(table -> table.id() == staged.id() && !staged.partsAfter(step).isEmpty());
      if (tables.stream().noneMatch(table -> table.id() == staged.id())) {
        Call.Table table = committed(staged.target().head());
        tables.add(atSnapshot(staged.overThrough(table, step), table, null));
      }
    }
    return new CallBasis(point, snapshot, pinned, work, tables);
  }

  /**
   * For locking rows at the snapshot that they were found in. A lock on their table that came later
   * does not hide what became of them before it.
   */
  public CallBasis locking(PickedRows picked, long tableId) {
    ReadPoint origin = picked.origin().snapshot();
    return new CallBasis(
        point,
        origin,
        pinned || (work != null && work.isOnlyLockedAfter(tableId, origin.position())),
        work);
  }

  /** Without the transaction's changes, if those are too large to keep. */
  public RowsRead rowsReadBy(Statement statement) {
    List<Call.Table> tables = tables(statement, null, null);
    long bytes =
        tables.stream().flatMap(table -> table.parts().stream()).mapToLong(StagedPart::bytes).sum();
    return bytes <= MAX_KEPT_BYTES ? new RowsRead.In(tables) : RowsRead.AT_ITS_POINT;
  }

  /** The same rows, by the routes of a later read point. */
  public CallBasis routedBy(ReadPoint later) {
    return new CallBasis(later, snapshot, pinned, work, fixed);
  }

  private Call.Table committed(TableHead head) {
    TableHead seen =
        head.version() == Call.Table.AS_IT_WAS ? head : snapshot.tables().get(head.id());
    long version =
        head.definedAt() == 0
            ? Call.Table.UNCOMMITTED
            : seen != null ? seen.version() : Call.Table.AT_POSITION;
    return new Call.Table(head.id(), version, snapshot.position(), 0, List.of());
  }

  public static boolean sameDefinitions(Statement statement, ReadPoint one, ReadPoint other) {
    return Arrays.stream(statement.tableIds()).allMatch(id -> sameDefinition(id, one, other));
  }

  public static boolean sameDefinition(long tableId, ReadPoint one, ReadPoint other) {
    return definedAt(one, tableId) == definedAt(other, tableId);
  }

  private static long definedAt(ReadPoint point, long tableId) {
    TableHead head = point.tables().get(tableId);
    return head == null ? 0 : head.definedAt();
  }

  /**
   * A read point for these tables as they were at a position. The routes are those of {@code now}.
   */
  public static ReadPoint rewound(ReadPoint now, long[] tableIds, long position) {
    Map<Long, TableHead> heads = new HashMap<>();
    for (long id : tableIds) {
      TableHead head = now.tables().get(id);
      // Any engine can read a table that has been dropped.
      heads.put(
          id,
          new TableHead(
              id,
              Call.Table.AS_IT_WAS,
              1,
              head == null ? new Route(Engine.A, 1, 1) : head.route(),
              head == null ? 0 : head.rows()));
    }
    return new ReadPoint(position, now.definitionsAt(), heads);
  }

  public static CallBasis of(ReadPoint point) {
    return new CallBasis(point, point, false, null);
  }

  public TableHead head(long tableId) {
    TableHead head = point.tables().get(tableId);
    if (head == null && work != null) {
      head = work.newTable(tableId);
    }
    if (head == null) {
      throw new StalePlanException();
    }
    return head;
  }

  /** {@code node} is one that may be relied on for what it has cached, or null. */
  private List<Call.Table> tables(
      Statement statement, @Nullable Relation target, @Nullable Member node) {
    List<Call.Table> tables = new ArrayList<>(statement.tableIds().length);
    for (long id : statement.tableIds()) {
      if (fixed != null) {
        tables.add(
            fixed.stream()
                .filter(table -> table.id() == id)
                .findFirst()
                .orElseGet(() -> committed(head(id))));
        continue;
      }
      TableHead head = head(id);
      Call.Table table = committed(head);
      // A lock that was taken before the moment was chosen would show the newest rows.
      StagedTable staged =
          work == null || head.version() == Call.Table.AS_IT_WAS ? null : work.table(id);
      if (staged != null) {
        staged.update(head, point.position());
      }
      tables.add(staged == null ? table : atSnapshot(staged.over(table, node), table, target));
    }
    return tables;
  }

  /** With {@code resend}, the call relies on nothing that the node should have cached. */
  public Call call(
      Statement statement, Shipment shipment, Invocation invocation, Member node, boolean resend) {
    return call(
        statement,
        shipment,
        invocation,
        node,
        resend,
        tables(statement, statement.target(), resend ? null : node));
  }

  /** For a node that reads its own newest rows. */
  public Call callWithoutTables(
      Statement statement, Shipment shipment, Invocation invocation, Member node, boolean resend) {
    return call(statement, shipment, invocation, node, resend, List.of());
  }

  private Call call(
      Statement statement,
      Shipment shipment,
      Invocation invocation,
      Member node,
      boolean resend,
      List<Call.Table> tables) {
    // Every statement of a transaction reaches an engine through here.
    ReadSet reads = work == null ? null : work.reads();
    if (reads != null) {
      Moment moment =
          new Moment(
              invocation.zone(),
              invocation.intervalStyle(),
              invocation.transactionTime(),
              invocation.statementTime());
      reads.note(statement.bound(), invocation.parameters(), moment, snapshot, pinned);
    }
    return new Call(
        shipment.hash(),
        resend || !shipment.isCachedOn(node) ? shipment.textOf(statement) : null,
        statement.slots(),
        statement.shape(),
        Values.encode(invocation.parameters()),
        invocation.binary(),
        invocation.asValues(),
        invocation.zone().getId(),
        invocation.transactionTime(),
        invocation.statementTime(),
        snapshot.position(),
        work == null ? Map.of() : work.alterations(),
        work == null && statement.target() != null ? invocation.draws().requirements() : List.of(),
        tables,
        work == null ? List.of() : work.drawnFor(statement),
        statement.textId(),
        invocation.intervalStyle() == IntervalStyle.POSTGRES ? null : invocation.intervalStyle(),
        invocation.draws().retrace());
  }

  /**
   * Whether a write locks and re-checks its rows though the transaction has the table to itself, as
   * the snapshot is older than that lock.
   */
  public boolean rechecks(long tableId) {
    return pinned && work != null && work.isOnlyLockedAfter(tableId, snapshot.position());
  }

  /**
   * A lock on a table shows its newest rows, which a snapshot from before the lock must not see. A
   * read stays at the snapshot. A write that re-checks no row goes on only if the two are the same.
   */
  private Call.Table atSnapshot(Call.Table own, Call.Table committed, @Nullable Relation target) {
    if (!pinned
        || own.version() == Call.Table.UNCOMMITTED
        || own.position() <= snapshot.position()) {
      return own;
    }
    boolean written = target != null && target.id() == own.id() && !rechecks(own.id());
    Call.Table base = written ? own : committed;
    return new Call.Table(
        own.id(),
        base.version(),
        base.position(),
        own.cachedPart(),
        own.parts(),
        written ? snapshot.position() : 0);
  }

  /** For when the node has answered a call. */
  public void noteCached(Statement statement, Shipment shipment, Member node) {
    shipment.noteCachedOn(node);
    for (long id : statement.tableIds()) {
      StagedTable staged = work == null || fixed != null ? null : work.table(id);
      if (staged != null) {
        staged.noteSentTo(node);
      }
    }
  }
}
