package turntable.engine.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.write.apply.KeyLog;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.bulk.Folding;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.piece.Pieces;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.seal.Sealing;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.OpenTransaction;
import turntable.engine.write.table.Regrant;
import turntable.engine.write.table.TableWriter;
import turntable.engine.write.table.TableWriters;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Ending;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Grant;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.SequenceProtocol.Claimant;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.StagedPart;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.net.Address;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.table.Row;
import turntable.table.Snapshot;

/** The writer of every table that proxies send to this node. Its calls block. */
public final class Writer {
  private final Services services;
  private final Waits waits;

  private final Transactions transactions;
  private final SequenceLeases leases;
  private final Pieces pieces;

  public Writer(Services services, Address self) {
    this.services = services;
    this.transactions = new Transactions(services, self);
    this.waits = new Waits(services, self, transactions::release);
    this.leases =
        new SequenceLeases(services.catalog(), services.transport(), services.ids(), self);
    this.pieces = new Pieces(services, transactions, waits, self, leases);
  }

  public SequenceLeases leases() {
    return leases;
  }

  public Pieces pieces() {
    return pieces;
  }

  public Transactions transactions() {
    return transactions;
  }

  public CompletableFuture<Reply> write(Job job, KeyedWrite request, Execution execution) {
    TableWriter writer = transactions.writers().ifOpen(request.target());
    return write(
        job, request, execution, locking(job, request.step(), tableModeOf(execution), writer));
  }

  /**
   * For a write of a batch, which is sent back where it would wait for a lock. Only a {@code
   * confirmed} target is new enough to open a writer with.
   */
  public CompletableFuture<Reply> writeUnlessLocked(
      Job job, KeyedWrite request, Execution execution, boolean confirmed) {
    TableWriters writers = transactions.writers();
    TableWriter writer =
        confirmed
            ? writers.of(
                request.target(),
                (Definition.Table) execution.relation(programOf(execution).target()).definition())
            : writers.ifOpen(request.target());
    return write(
        job,
        request,
        execution,
        locking(job, request.step(), tableModeOf(execution), writer, Waits.none(job)));
  }

  private CompletableFuture<Reply> write(
      Job job, KeyedWrite request, Execution execution, Locking locking) {
    TableWriter writer = locking.writer();
    noteIfLone(request, locking);
    boolean keepLocks = false;
    try {
      CompletableFuture<Reply> reply;
      if (waitsForTable(locking)) {
        // The holder may have left just now, and nobody would take over a batched write's lock.
        if (!locking.waiting().mayWait()) {
          throw AgainException.overtaken();
        }
        reply = tableWasLocked(locking);
      } else if (request.attempt().plannedAt() < writer.locks().lockedUntil()) {
        throw AgainException.overtaken();
      } else {
        execution.readInstead(writer.head().snapshot());
        execution.drawOnlyIf(request.premises());
        if (request.ending() instanceof Ending.Stage) {
          execution.drawFrom(leases.unconfirmedFor(Claimant.of(request.target()), job.sequences()));
        }
        WriteRun run = start(job, request, execution, writer.changes());
        reply = new KeyedPath(run, request, locking).reply();
      }
      keepLocks = keepsLocks(reply.getNow(null));
      return reply;
    } finally {
      if (!keepLocks) {
        release(job, request, locking);
      }
    }
  }

  public CompletableFuture<Reply> write(Job job, SnapshotWrite request, Execution execution) {
    Relation table = execution.relation(programOf(execution).target());
    Definition.Table planned = (Definition.Table) table.definition();
    return switch (request.mode()) {
      case ALONE, REPLACE -> {
        Changes changes = new Changes(services.tables(), table.id(), new Layout(planned));
        yield new AlonePath(start(job, request, execution, changes), request).reply();
      }
      case READ_COMMITTED, REPEATABLE_READ -> {
        TableWriter writer =
            transactions.writers().of(request.target(), request.indexes().committed(planned));
        execution.drawFrom(leases.confirmedFor(Claimant.of(request.target())));
        yield writeShared(job, request, execution, writer);
      }
    };
  }

  private CompletableFuture<Reply> writeShared(
      Job job, SnapshotWrite request, Execution execution, TableWriter writer) {
    Locking locking = locking(job, request.step(), tableModeOf(execution), writer);
    noteIfLone(request, locking);
    boolean mayCommit = request.ending() instanceof Ending.Commit;
    boolean keepLocks = false;
    boolean goesOn = false;
    try {
      boolean waited = waitsForTable(locking);
      boolean held = locking.holdsTable();
      if (waited || missesLockedWork(request.attempt(), locking, held)) {
        CompletableFuture<Reply> again = tableWasLocked(locking);
        keepLocks = true;
        return again;
      }
      if (!held) {
        // So that the lock passes on at a flip, and outlasts a request that only drafts.
        Locking keeper = mayCommit ? locking.beforeFirstStep() : locking;
        keeper.lockTable(true);
        keepTable(keeper, Holder.UNSTAGED);
      }
      WriteRun run = start(job, request, execution, writer.changes());
      CompletableFuture<Reply> reply = new SharedPath(run, request, locking).reply();
      Reply known = reply.getNow(null);
      if (mayCommit && !isFinal(known)) {
        // Its rows are free for the next, but its table stays locked in case it must run again.
        goesOn = true;
        reply = reply.thenApply(ended -> endIfFinal(ended, locking));
      }
      keepLocks = keepsLocks(known);
      return reply;
    } catch (AgainException again) {
      goesOn = true;
      throw again;
    } finally {
      if (!keepLocks && goesOn) {
        // A locking read's table has yet to pass on from a writer that a new index has retired.
        if (locking.tableMode() != LockMode.ROW_SHARE || !writer.locks().retired()) {
          locking.releaseStep();
        }
        writer.gate().leave(job.owner());
      } else if (!keepLocks) {
        release(job, request, locking);
      }
    }
  }

  private static void noteIfLone(Request.Write request, Locking locking) {
    if (request.ending() instanceof Ending.Commit) {
      locking.holder().beBrief(() -> {});
    }
  }

  private static LockMode tableModeOf(Execution execution) {
    return programOf(execution).command().locksOnly() ? LockMode.ROW_SHARE : LockMode.ROW_EXCLUSIVE;
  }

  /** Locks the table, and tells whether another was in the way. */
  private static boolean waitsForTable(Locking locking) {
    return !locking.lockTable(false) && locking.lockTable(true);
  }

  private CompletableFuture<Reply> tableWasLocked(Locking locking) {
    return WritePath.now(new Reply.TableWasLocked(keepTable(locking, services.ids().next())));
  }

  private static boolean keepsLocks(@Nullable Reply reply) {
    return reply instanceof Reply.TableWasLocked
        || reply instanceof Reply.PartlyWritten
        || reply instanceof Reply.Drafted
        || (reply instanceof Reply.Written written && written.staged() != null);
  }

  /** Frees what a write took, when no later attempt will build on it. */
  private void release(Job job, Request.Write request, Locking locking) {
    if (request.ending() instanceof Ending.Commit) {
      transactions.endLone(locking.transaction());
    } else {
      locking.releaseStep();
      locking.writer().gate().leave(job.owner());
    }
  }

  /** Whether a write that commits itself is over with this reply. */
  private static boolean isFinal(@Nullable Reply reply) {
    return reply instanceof Reply.InDoubt
        || (reply instanceof Reply.Written written && written.staged() == null);
  }

  private Reply endIfFinal(Reply reply, Locking locking) {
    if (isFinal(reply)) {
      transactions.endLoneWithoutBlocking(locking.transaction());
    }
    return reply;
  }

  private static StagedPart keepTable(Locking locking, long partId) {
    return locking.keep(lockPart(locking.writer(), partId), Map.of(), false, false);
  }

  private static StagedPart lockPart(TableWriter writer, long id) {
    Version base = writer.head().version();
    return StagedPart.ofLocks(id, writer.epoch(), base.number(), base.position());
  }

  /**
   * In PostgreSQL a statement is planned, and takes its snapshot, once it has its table. After a
   * failure the writer knows only how late a lock may have been held, so the catalog is asked.
   */
  private boolean missesLockedWork(Request.Attempt request, Locking locking, boolean held) {
    TableWriter writer = locking.writer();

    // Locks that keep only writers off come and go while a locking read has the table.
    boolean suspect =
        request.plannedAt() < writer.locks().lockedUntil()
            && !(held && locking.tableMode() == LockMode.ROW_SHARE);
    if (!suspect && request.target().position() == request.plannedAt()) {
      return false;
    }
    ReadPoint point = readPointWithLocks(writer);
    if (!point.tables().containsKey(writer.tableId())) {
      return true;
    }
    LockHistory.Last locked = point.locksOf(writer.tableId()).beyondRows();
    // Since its first request, the commit of a holder that had lost its lock may have arrived.
    return suspect
        ? locked.position() > request.plannedAt()
        : locked.otherAfter(writer.locks().tenureOf(locking.holder()), request.plannedAt());
  }

  private ReadPoint readPointWithLocks(TableWriter writer) {
    return Transport.await(
        services
            .catalog()
            .readPoint(
                new long[] {ReadPoint.withLocks(writer.tableId())}, Services.catalogDeadline()));
  }

  private WriteRun start(Job job, Request.Write request, Execution execution, Changes changes) {
    Program.Write<PlannedQuery> program = programOf(execution);
    Execution.View target;
    if (request.mode() == Request.Mode.REPLACE) {
      // The stored rows may not be readable under the target's new definition.
      execution.loadTablesExcept(program.target());
      Snapshot empty = changes.only(List.of());
      target = new Execution.View(empty, empty, false);
    } else {
      execution.loadTables();
      target = execution.view(program.target());
    }
    if (request.attempt().verified()) {
      execution.listRecomputations(target.own());
    }
    return new WriteRun(
        services,
        job,
        request,
        execution,
        program,
        changes.layout(),
        changes,
        target,
        stampOf(request),
        new KeyLog(request.attempt().watches()));
  }

  /** A statement knows its own rows by their stamp, also after a flip. */
  private long stampOf(Request.Write request) {
    StagedPart applied = request instanceof BulkWrite bulk ? bulk.progress().applied() : null;
    return applied == null ? services.ids().next() : applied.id();
  }

  private static Program.Write<PlannedQuery> programOf(Execution execution) {
    return (Program.Write<PlannedQuery>) execution.statement().program();
  }

  public Reply lockTable(Job job, Request.LockTable request) {
    boolean whole = request.key().isEmpty();
    Locking locking =
        locking(
            job,
            request.step(),
            whole ? request.mode() : LockMode.ROW_SHARE,
            transactions.writers().of(request.target(), request.definition()),
            request.relationId());
    Map<RowKey, LockMode> keys =
        whole
            ? Map.of()
            : Map.of(
                locking.writer().layout().key(RowKey.PRIMARY, List.copyOf(request.key())),
                request.mode());
    try {
      if (!locking.acquireInTurn(null, locking.tableMode(), !request.nowait())
          || !keys.keySet().stream()
              .allMatch(key -> locking.acquireInTurn(key, request.mode(), !request.nowait()))) {
        locking.releaseStep();
        return new Reply.Again(Reply.Why.WOULD_WAIT);
      }
      if (!request.mode().onlyReads()) {
        locking.writer().head().drain();
      }
      StagedPart part = lockPart(locking.writer(), services.ids().next());
      return new Reply.Written(
          0,
          Reply.Rows.NONE,
          locking.keep(part, keys, !LockMode.ROW_EXCLUSIVE.covers(request.mode()), false));
    } catch (RuntimeException failure) {
      locking.releaseStep();
      throw failure;
    }
  }

  public Reply reclaim(Job job, Request.Reclaim request) {
    TableWriter writer = transactions.writers().of(request.target(), request.definition());
    Holder holder = transactions.of(job.owner(), job.caller()).holderIn(writer);
    if (!request.rivalled() && writer.locks().tenureOf(holder) == request.held().tenure()) {
      // The locks were handed over with the tenure.
      return new Reply.Reclaimed(
          request.held().tenure(), request.held().since(), request.version());
    }
    Regrant regrant = new Regrant(writer, holder, request.parts());
    if (!regrant.grant(waits.of(job, writer.tableId()))) {
      return new Reply.Again(Reply.Why.LOCK_LOST);
    }
    // A lone write frees its locks before it commits.
    writer.head().drain();
    ReadPoint point = readPointWithLocks(writer);
    TableHead table = point.tables().get(writer.tableId());
    if (table != null && table.definedAt() != writer.definedAt()) {
      writer.follow(point);
      throw AgainException.overtaken();
    }
    if (table == null || regrant.metRival(request.held(), request.version(), point)) {
      return new Reply.Again(Reply.Why.LOCK_LOST);
    }
    writer.follow(point);
    return new Reply.Reclaimed(writer.locks().tenureOf(holder), point.position(), table.version());
  }

  public Reply fold(Job job, Request.Fold request) {
    services.staged().forget(request.parts());
    Folding folding = new Folding(services, job, request);
    Grant last = request.parts().getLast().grant();
    if (last == null) {
      return new Reply.Written(0, Reply.Rows.NONE, folding.alone());
    }
    Locking locking =
        locking(job, last.step(), LockMode.ROW_EXCLUSIVE, request.target(), request.definition());
    return locking.writer().locks().tenureOf(locking.holder()) == request.tenure()
        ? new Reply.Written(0, Reply.Rows.NONE, folding.locked(locking))
        : new Reply.Again(Reply.Why.TENURE_ENDED);
  }

  public Reply seal(Job job, Request.Seal request) {
    if (request.target().head().definedAt() == 0) {
      return new Sealing(services, request).sealNew();
    }
    TableWriter writer = transactions.writers().of(request.target(), request.before());
    Locking locking = locking(job, request.step(), LockMode.ROW_EXCLUSIVE, writer);
    if (writer.locks().tenureOf(locking.holder()) != request.tenure()) {
      return new Reply.Again(Reply.Why.TENURE_ENDED);
    }
    try {
      return new Sealing(services, request).seal(locking);
    } catch (RuntimeException failure) {
      writer.gate().leave(job.owner());
      throw failure;
    }
  }

  public Reply takeGate(Job job, Request.TakeGate request) {
    TableWriter writer = transactions.writers().of(request.target(), request.definition());
    // A transaction leaves the gates of the tables in which it has a holder.
    OpenTransaction transaction = transactions.of(job.owner(), job.caller());
    transaction.holderIn(writer);
    try {
      if (request.alone()) {
        writer.gate().close(job.owner());
        writer.head().drain();
      } else {
        writer.gate().enter(job.owner());
      }
      transaction.holderIn(writer); // It throws if the transaction has ended meanwhile.
      return new Reply.Done();
    } catch (RuntimeException failure) {
      writer.gate().leave(job.owner());
      throw failure;
    }
  }

  /** Reads a committed write's answer back from the table's history, where that holds all of it. */
  public Reply recall(Request.Recall request, Execution execution) {
    Program.Write<PlannedQuery> program = programOf(execution);
    Relation table = execution.relation(program.target());
    Layout layout = new Layout((Definition.Table) table.definition());
    Map<Long, Row> rows = new LinkedHashMap<>();
    new Changes(services.tables(), table.id(), layout)
        .visitBetween(
            request.version() - 1,
            new Version(request.version(), request.position()),
            row -> rows.merge(row.id(), row, (one, other) -> one.deleted() ? other : one));
    PlannedQuery returning = program.returning();
    if (returning == null) {
      return new Reply.Written(rows.size(), Reply.Rows.NONE, null);
    }
    List<SqlType> types =
        execution.statement().sources().stream()
            .filter(source -> source.role() == Source.Role.CHANGED)
            .findFirst()
            .orElseThrow()
            .types();
    if (types.size() != layout.columns()
        || (program.command() != Program.Command.INSERT
            && program.command() != Program.Command.UPDATE)) {
      throw answerLost();
    }
    execution.loseSaved(Writer::answerLost);
    execution.loadTables();
    DataSource changed =
        MemorySource.ofRows(types, rows.values().stream().map(Row::values).toList());
    return new Reply.Written(
        rows.size(),
        execution.answer(
            execution.open(returning, Source.Role.CHANGED, changed), returning.types()),
        null);
  }

  private static SqlException answerLost() {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the statement was committed, but the rows that it returned were lost");
  }

  private Locking locking(
      Job job, int step, LockMode tableMode, Request.Target target, Definition.Table definition) {
    return locking(job, step, tableMode, transactions.writers().of(target, definition));
  }

  private Locking locking(Job job, int step, LockMode tableMode, TableWriter writer) {
    return locking(job, step, tableMode, writer, writer.tableId());
  }

  private Locking locking(
      Job job, int step, LockMode tableMode, TableWriter writer, long listedAs) {
    return locking(job, step, tableMode, writer, waits.of(job, listedAs));
  }

  private Locking locking(
      Job job, int step, LockMode tableMode, TableWriter writer, Waiting waiting) {
    OpenTransaction transaction = transactions.of(job.owner(), job.caller());
    return new Locking(transaction, writer, transaction.holderIn(writer), step, tableMode, waiting);
  }

  public EngineProtocol.LockWaits lockWaits() {
    return waits.list();
  }
}
