package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.engineapi.witness.Sample;
import turntable.metadata.Entries;
import turntable.metadata.Premises;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.PickedRows;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.commit.ReadCheck;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.lock.LockRequest;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.lock.Marks;
import turntable.proxy.dispatch.lock.Readers;
import turntable.proxy.dispatch.lock.TableGrantedException;
import turntable.proxy.dispatch.read.Reading;
import turntable.proxy.dispatch.readset.ReadSet;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.staged.Folder;
import turntable.proxy.dispatch.staged.HiddenWrites;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.dispatch.staged.OwedCheck;
import turntable.proxy.dispatch.staged.ReadRedefinedException;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.dispatch.write.Writing;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement.Isolation;
import turntable.sql.syntax.Statement.Savepoint;

/**
 * A transaction whose staged parts are held here, so that it outlives any engine node. One thread
 * uses it at a time.
 */
public final class StagedTransaction implements Transaction {
  private final Links links;
  private final Readers readers;
  private boolean isolated;

  /** Whether the present statement keeps to the first snapshot. */
  private boolean repeatable;

  /** Those of the rows that it has written: one for each write, in order. */
  private final LongArrayList stamps = new LongArrayList(0);

  private final LockOwner owner;
  private final StagedWork work = new StagedWork();
  private @Nullable ReadPoint pinned;

  /**
   * The read point that confirmed its locks once {@code stagedStep} was staged, if any did. While a
   * check is owed, it is instead the table as its writer had it then.
   */
  private @Nullable ReadPoint afterStaging;

  private boolean mayOweCheck;
  private @Nullable OwedCheck owed;

  private int stagedStep;
  private @Nullable Marks marks;
  private @Nullable HiddenWrites hidden;
  private boolean over;

  /** The position in the past at which it reads, or zero. */
  private long readsAt;

  /** The step of the latest savepoint that may still be gone back to. */
  private int lastSavepoint;

  StagedTransaction(Links links, Readers readers, Isolation isolation) {
    this(links, readers, isolation, new LockOwner(links));
  }

  StagedTransaction(Links links, Readers readers, Isolation isolation, LockOwner owner) {
    this.readers = readers;
    this.links = links;
    this.owner = owner;
    setIsolation(isolation);
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    try (RetryBudget budget = RetryBudget.resume()) {
      ReadPoint now = new LockCheck(links, owner, work).readPoint(tableIds, budget);
      owed = null;
      return readsAt == 0 ? now : CallBasis.rewound(now, tableIds, readsAt);
    } catch (LockLostException lost) {
      throw lost.error();
    }
  }

  @Override
  public ReadPoint readPointSinceWrite(long[] tableIds) {
    ReadPoint last = afterStaging;
    return last != null
            && stagedStep == owner.step()
            && Arrays.stream(tableIds).allMatch(last.tables()::containsKey)
        ? last
        : readPoint(tableIds);
  }

  @Override
  public boolean holdsLocks() {
    return work.watchesLocks();
  }

  @Override
  public boolean isOpen() {
    return !over;
  }

  private CallBasis scopeAt(ReadPoint point) {
    if (over) {
      throw new IllegalStateException("the transaction is over");
    }
    if (repeatable && pinned == null) {
      owner.open(point.position());
      pinned = point;
    }
    return new CallBasis(point, repeatable && pinned != null ? pinned : point, repeatable, work);
  }

  @Override
  public QueryView viewFor(Statement query, ReadPoint point) {
    return viewLater(query, point).get();
  }

  @Override
  public QueryView viewOfPresent() {
    return viewLater(null, readPoint(new long[0])).get();
  }

  @Override
  public Supplier<QueryView> viewLater(@Nullable Statement query, ReadPoint point) {
    int step = hidden == null ? owner.step() : hidden.afterStep();
    int writes = stamps.size();
    return () -> new QueryView(links, this, scopeAt(point).fixedFor(query, step), writes);
  }

  /** The stamps of its writes but the first so many. The list holds until its next write. */
  LongList stampsAfter(int writes) {
    return stamps.subList(writes, stamps.size());
  }

  @Override
  public Result run(Statement statement, Invocation invocation, ReadPoint point) {
    return run(statement, invocation, point, null);
  }

  Result run(
      Statement statement, Invocation invocation, ReadPoint point, @Nullable PickedRows picked) {
    Relation target = statement.target();
    Result result;
    if (target == null) {
      result = reading(statement, invocation, point).run();
    } else {
      if (work.hasOwnKeys(target)
          && !work.hasAlone(target.id())
          && statement.tableMode() != LockMode.ROW_SHARE) {
        // The table's writer cannot lock the values of a key that is not committed.
        long definedAt = scopeAt(point).head(target.id()).definedAt();
        lock(new Lockable(target, definedAt), LockMode.EXCLUSIVE, false, invocation.cancellation());
      }
      Request.Mode shared = repeatable ? Request.Mode.REPEATABLE_READ : Request.Mode.READ_COMMITTED;
      CallBasis scope =
          picked == null ? scopeAt(point) : scopeAt(point).locking(picked, target.id());
      Request.Mode mode =
          work.hasAlone(target.id()) && !scope.rechecks(target.id()) ? Request.Mode.ALONE : shared;
      result =
          write(
              statement,
              invocation,
              point,
              writing -> picked == null ? writing.run(mode) : lock(writing, picked, mode));
    }
    return result;
  }

  private Writing.Done lock(Writing writing, PickedRows picked, Request.Mode mode) {
    ReadSet reads = work.reads();
    return reads == null
        ? writing.lock(picked, mode)
        : reads.onFoundRows(() -> writing.lock(picked, mode));
  }

  @Override
  public @Nullable EarlyWrite early(Statement statement, Premises premises) {
    Relation target = statement.target();
    // An earlier writer does not tell a keyed write's proxy all the values that it has drawn.
    boolean mayLeaveGap =
        statement.drawsForSeveralRows() && links.catalog().version() < SequenceLease.SINCE_VERSION;
    return repeatable || target == null || work.hasAlone(target.id()) || mayLeaveGap
        ? null
        : EarlyWrite.of(
            links,
            statement,
            premises,
            (same, invocation, early) ->
                write(same, invocation, early.assumed(), writing -> writing.runKeyed(early)));
  }

  @Override
  public Sample sample(Statement statement, Invocation invocation, ReadPoint point) {
    return reading(statement, invocation, point).sample();
  }

  @Override
  public Supplier<RowsRead> rowsRead(Statement statement, ReadPoint point) {
    int step = hidden == null ? owner.step() : hidden.afterStep();
    return () -> scopeAt(point).fixedFor(statement, step).rowsReadBy(statement);
  }

  private Reading reading(Statement statement, Invocation invocation, ReadPoint point) {
    CallBasis scope = scopeAt(point);
    return new Reading(
        links,
        statement,
        invocation,
        hidden == null ? scope : scope.fixedFor(statement, hidden.afterStep()));
  }

  @Override
  public void hideAfter(@Nullable Savepoint savepoint) {
    if (savepoint == null) {
      hidden = null;
    } else if (hidden == null) {
      hidden = new HiddenWrites(work, savepoint.step());
    }
  }

  @Override
  public Runner replacing() {
    return new Runner() {
      @Override
      public ReadPoint readPoint(long[] tableIds) {
        return StagedTransaction.this.readPoint(tableIds);
      }

      @Override
      public Result run(Statement insert, Invocation invocation, ReadPoint point) {
        if (!work.hasAlone(requireNonNull(insert.target()).id())) {
          throw new IllegalStateException("the table is not locked");
        }
        return write(insert, invocation, point, writing -> writing.run(Request.Mode.REPLACE));
      }

      @Override
      public Sample sample(Statement insert, Invocation invocation, ReadPoint point) {
        return StagedTransaction.this.sample(insert, invocation, point);
      }
    };
  }

  private Result write(
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      Function<Writing, Writing.Done> how) {
    if (readsAt != 0) {
      throw new IllegalStateException("the past cannot be written");
    }
    Savepoint before = new Savepoint(owner.step());
    try (RetryBudget budget = RetryBudget.resume()) {
      new Folder(links, owner, work, budget)
          .beforeWrite(requireNonNull(statement.target()).id(), lastSavepoint);
      work.requireMemory();
      if (hidden != null) {
        hidden.requireUnread(statement.bound());
      }
      Writing.Done done =
          how.apply(new Writing(links, statement, invocation, scopeAt(point), owner, budget));
      work.forgetDrawn();
      if (done.staged() != null) {
        if (hidden != null) {
          hidden.requireApart(statement.bound(), done.staged());
        }
        budget.forgiveWork();
        stamps.add(done.staged().id());
        stage(done, done.staged(), point, budget);
      }
      ReadSet reads = work.reads();
      if (reads != null) {
        reads.noteSkipped(
            statement.bound(),
            invocation.parameters(),
            scopeAt(point).snapshot(),
            done.result().count());
      }
      return done.result();
    } catch (TableGrantedException late) {
      keepOnly(late.granted, before.step());
      throw new RerunException.TableWasLocked(null);
    } catch (RuntimeException failure) {
      undoAfter(before);
      if (failure instanceof SqlException error && tellsOfRows(error) && holdsLocks()) {
        readPoint(new long[0]);
      }
      if (failure instanceof SqlException error && error.state() == SqlState.UNIQUE_VIOLATION) {
        // As in PostgreSQL, one that has seen the key free is told to try again.
        requireReadsUnchanged();
      }
      throw failure instanceof LockLostException lost ? lost.error() : failure;
    }
  }

  private void requireReadsUnchanged() {
    ReadSet reads = work.reads();
    if (reads != null) {
      try (RetryBudget budget = RetryBudget.resume()) {
        new ReadCheck(links, owner, reads, budget).requireUnchanged();
      }
    }
  }

  /** Whether an error may come from rows that are newer than the statement's read point. */
  private static boolean tellsOfRows(SqlException error) {
    return error.state().code().startsWith("2");
  }

  private void stage(Writing.Done done, StagedPart part, ReadPoint point, RetryBudget budget) {
    LockCheck check = new LockCheck(links, owner, work);
    Request.Target asked = done.target();
    if (!mayOweCheck || asked.position() != point.position() || !mayChangeUnchecked(asked)) {
      stage(asked, done.definition(), part, done.writer()).sealedAhead(done.sealed());
      settleLocks();
      return;
    }
    work.add(owner.step(), asked, done.definition(), part, done.writer())
        .sealedAhead(done.sealed());
    if (OwedCheck.suits(check)) {
      owed = OwedCheck.start(check, budget);
      afterStaging = asWriterHad(asked.head(), part, point);
    } else {
      afterStaging = readPoint(new long[] {asked.head().id()});
    }
    stagedStep = owner.step();
  }

  /** Its lock on the table keeps off whatever a newer read point would have to show. */
  private boolean mayChangeUnchecked(Request.Target table) {
    return !isolated && owed == null && work.holds(table.head().id(), LockMode.ROW_EXCLUSIVE);
  }

  private static ReadPoint asWriterHad(TableHead head, StagedPart lock, ReadPoint point) {
    long version = Math.max(head.version(), lock.baseVersion());
    return new ReadPoint(
        version == head.version() ? point.position() : lock.basePosition(),
        point.definitionsAt(),
        Map.of(
            head.id(),
            new TableHead(head.id(), version, head.definedAt(), head.route(), head.rows())));
  }

  @Override
  public <T> T lockToChange(Supplier<T> lock) {
    mayOweCheck = true;
    try {
      return lock.get();
    } finally {
      mayOweCheck = false;
    }
  }

  @Override
  public void settleLocks() {
    if (owed != null) {
      try (RetryBudget budget = RetryBudget.resume()) {
        owed.settle(budget);
        owed = null;
      } catch (LockLostException lost) {
        throw lost.error();
      }
    }
  }

  @Override
  public void forgetOwedCheck() {
    owed = null;
  }

  /**
   * An answer that tells of commits after its read point needs the locks to have lasted until then.
   */
  private StagedTable stage(
      Request.Target target, Definition.Table table, StagedPart part, Member writer) {
    afterStaging = null;
    Grant grant = part.grant();
    boolean ahead = new LockCheck(links, owner, work).isAheadOfLocks(part);
    StagedTable staged = work.add(owner.step(), target, table, part, writer);
    if (ahead || (grant != null && staged.locks().inDoubt())) {
      afterStaging = readPoint(new long[] {target.head().id()});
      stagedStep = owner.step();
    }
    return staged;
  }

  /** Of what a write has taken since that step, keeps only the lock on its table. */
  void keepOnly(LockRequest.Granted granted, int step) {
    owner.release(step + 1, owner.step() - 1);
    work.add(
        owner.step(), granted.target(), granted.definition(), granted.lock(), granted.writer());
  }

  @Override
  public void pin(ReadPoint point) {
    scopeAt(point);
  }

  @Override
  public void readAt(long position) {
    readsAt = position;
    owner.open(position);
  }

  @Override
  public void stage(EntryChange change) {
    work.add(owner.nextStep(), change);
  }

  @Override
  public void restage(UnaryOperator<EntryChange> renewed) {
    work.changes().replaceAll(renewed);
  }

  @Override
  public void announce(byte[] message) {
    work.announce(message);
  }

  @Override
  public void require(List<EntryChange> requirements) {
    work.require(requirements);
  }

  @Override
  public boolean lock(Lockable what, LockMode mode, boolean nowait, Cancellation cancellation) {
    if (work.holds(what.id(), mode)) {
      return false;
    }
    LockRequest.Granted granted =
        request(requestFor(what, mode, nowait, mode.onlyReads()), null, cancellation);
    if (granted != null) {
      stage(granted.target(), granted.definition(), granted.lock(), granted.writer());
    }
    if (what.isKey()) {
      work.noteKeeper(what.table().id());
      work.noteView(owner.step(), what.id(), mode);
    }
    return true;
  }

  @Override
  public void lockDefinition(
      Lockable key,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    LockRequest.Granted granted = request(requestFor(key, mode, nowait, true), known, cancellation);
    if (granted == null) {
      ReadPoint point = known != null ? known : readPoint(new long[] {key.table().id()});
      work.claimUngranted(
          requireNonNull(point.tables().get(key.table().id())), point.position(), links.newId());
      return;
    }
    work.noteKeeper(key.table().id());
    stage(granted.target(), granted.definition(), granted.lock(), granted.writer());
    if (mode.onlyReads()) {
      readers.noteLetIn(key.id());
    }
  }

  @Override
  public void confirmLocks() {
    if (holdsLocks()) {
      try (RetryBudget budget = RetryBudget.resume()) {
        new LockCheck(links, owner, work).confirm(budget);
      } catch (LockLostException lost) {
        throw lost.error();
      }
    }
  }

  @Override
  public void lockLoosely(
      Lockable what,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    request(requestFor(what, mode, nowait, true), known, cancellation);
    if (mode.onlyReads()) {
      readers.noteLetIn(what.id());
    }
  }

  @Override
  public boolean lockHere(long relationId, ReadPoint point) {
    TableHead table = point.tables().get(relationId);
    return owner.keepHere(
        relationId, table == null ? Long.MAX_VALUE : table.route().epoch(), readers);
  }

  @Override
  public @Nullable QuickSteps quickSteps() {
    return !over
            && !isolated
            && marks == null
            && hidden == null
            && readsAt == 0
            && work.hasOnlyAFewRows()
        ? new QuickSteps(links, owner, work, stamps)
        : null;
  }

  @Override
  public boolean freeLocksIfOnlyHere() {
    return isBlank() && marks == null && owner.freeIfOnlyHere();
  }

  @Override
  public Set<Long> lockedOnlyHere() {
    return owner.keptOnlyHere();
  }

  @Override
  public void announceExclusive(List<Lockable> relations, Cancellation cancellation) {
    if (marks == null) {
      marks = readers.newMarks();
    }
    marks.announce(relations, cancellation);
  }

  @Override
  public boolean isStillAnnounced(Entries committed) {
    return marks == null || marks.areIntact(committed);
  }

  private LockRequest requestFor(Lockable what, LockMode mode, boolean nowait, boolean loose) {
    StagedTable staged = work.table(what.table().id());
    if (staged != null
        && what.definedAt() > staged.target().position()
        && staged.outlastsDefinition()
        && !staged.isOnlyRead()) {
      // It may have been redefined.
      readPoint(new long[0]);
    }
    return new LockRequest(links, owner, what, work.committed(what.table()), mode, nowait, loose);
  }

  private LockRequest.@Nullable Granted request(
      LockRequest request, @Nullable ReadPoint known, Cancellation cancellation) {
    try (RetryBudget budget = RetryBudget.resume()) {
      return request.send(known, cancellation, budget);
    } catch (SqlException error) {
      throw error.state() == SqlState.TABLE_DROPPED ? new StalePlanException() : error;
    }
  }

  @Override
  public boolean holds(long id, LockMode mode) {
    return work.holds(id, mode);
  }

  @Override
  public boolean holdsRow(long tableId, List<Integer> columnIds, List<@Nullable Object> values) {
    StagedTable staged = work.table(tableId);
    return staged != null && work.changes().isEmpty() && staged.holdsRow(columnIds, values);
  }

  @Override
  public void noteMereCopy(long tableId) {
    StagedTable staged = work.table(tableId);
    if (staged != null) {
      staged.noteMereCopy();
    }
  }

  @Override
  public long rowsWithSpace(long tableId, long committed) {
    StagedTable staged = work.table(tableId);
    return staged == null ? committed : (staged.isEmptied() ? 0 : committed) + staged.addedRows();
  }

  @Override
  public long copyStamp(long tableId) {
    StagedTable staged = work.table(tableId);
    return staged == null ? 0 : staged.copyStamp();
  }

  @Override
  public void relyOnEpoch(long tableId, long epoch) {
    StagedTable staged = work.table(tableId);
    if (staged != null) {
      staged.relyOnEpoch(epoch);
    }
  }

  @Override
  public void truncate(Relation table, long definedAt, Cancellation cancellation) {
    lock(new Lockable(table, definedAt), LockMode.ACCESS_EXCLUSIVE, false, cancellation);
    StagedTable staged = work.table(table.id());
    if (staged != null) {
      work.add(
          owner.nextStep(),
          staged.target(),
          staged.definition(),
          StagedPart.truncation(links.newId(), staged.target().head().route().epoch()));
    }
  }

  @Override
  public <T extends @Nullable Object> T pastSnapshot(boolean past, Supplier<T> statements) {
    boolean was = repeatable;
    repeatable = isolated && !past;
    try {
      return statements.get();
    } finally {
      repeatable = was;
    }
  }

  @Override
  public boolean isAsAtSnapshot(long tableId) {
    StagedTable staged = work.table(tableId);
    if (pinned == null || (staged != null && staged.isEmptied())) {
      return true;
    }
    ReadPoint point = readPoint(new long[] {ReadPoint.withLocks(tableId)});
    TableHead head = point.tables().get(tableId);
    return head == null
        || Math.max(head.definedAt(), point.locksOf(tableId).any().position()) <= pinned.position();
  }

  @Override
  public List<Long> heldExclusively() {
    return work.heldExclusively();
  }

  @Override
  public boolean isBlank() {
    return work.isEmpty() && work.guard() == null;
  }

  @Override
  public boolean hasChanges() {
    return !work.changes().isEmpty() || !work.written().isEmpty();
  }

  @Override
  public boolean writesRows() {
    return work.written().stream().anyMatch(StagedTable::changesRows);
  }

  @Override
  public void guardWith(NamedLocks locks) {
    work.guardWith(locks);
  }

  @Override
  public long ownerId() {
    return owner.id();
  }

  @Override
  public Savepoint savepoint() {
    try (RetryBudget budget = RetryBudget.resume()) {
      new Folder(links, owner, work, budget).beforeSavepoint(lastSavepoint);
    } catch (LockLostException lost) {
      throw lost.error();
    }
    setLastSavepoint(owner.step());
    return new Savepoint(lastSavepoint);
  }

  @Override
  public <T> T allOrNothing(Supplier<T> statements) {
    int outer = lastSavepoint;
    Savepoint before = savepoint();
    try {
      return statements.get();
    } catch (RuntimeException failure) {
      undoAfter(before);
      throw failure;
    } finally {
      setLastSavepoint(outer);
    }
  }

  @Override
  public void setIsolation(Isolation isolation) {
    isolated = isolation != Isolation.READ_COMMITTED;
    repeatable = isolated;
    work.keepReads(isolation == Isolation.SERIALIZABLE);
  }

  @Override
  public void releaseAfter(@Nullable Savepoint kept) {
    setLastSavepoint(kept == null ? 0 : kept.step());
  }

  private void setLastSavepoint(int step) {
    lastSavepoint = step;
    ReadSet reads = work.reads();
    if (reads != null) {
      reads.setLastSavepoint(step);
    }
  }

  @Override
  public Runnable rollbackKeepingLocks(Savepoint savepoint) {
    ReadSet reads = work.reads();
    if (reads != null) {
      reads.noteRollbackTo(savepoint.step());
    }
    work.forgetDrawn();
    work.undoAfter(savepoint.step());
    int last = owner.step();
    return () -> owner.release(savepoint.step() + 1, last);
  }

  private void undoAfter(Savepoint savepoint) {
    work.undoAfter(savepoint.step());
    owner.releaseAfter(savepoint.step());
  }

  @Override
  public long commit(ReadGuard reads, Runnable rebase) {

    try (RetryBudget budget = RetryBudget.resume()) {
      ReadSet read = work.reads();
      if (read != null && !hasChanges()) {
        if (read.sawNewerRows()) {
          requireReadsUnchanged();
        }
        work.keepReads(false);
      }
      NamedLocks guard = work.guard();
      if (over || (work.isEmpty() && (guard == null || !guard.needTrace()))) {
        return 0;
      }
      new Folder(links, owner, work, budget).beforeCommit();
      if (marks != null) {
        work.require(
            Stream.concat(work.requirements().stream(), marks.requirements().stream()).toList());
      }
      long position = commit(reads, rebase, budget);
      if (guard != null) {
        guard.noteCommitted();
      }
      return position;
    } catch (LockLostException lost) {
      throw lost.error();
    } finally {
      rollback();
    }
  }

  private long commit(ReadGuard reads, Runnable rebase, RetryBudget budget) {
    Savepoint before = new Savepoint(owner.step());
    for (boolean first = true; ; first = false) {
      try {
        work.protectReadsBy(reads.protect(first));
        return new Committing(links, owner, work, budget).commit();
      } catch (ReadRedefinedException _) {
        undoAfter(before);
        budget.backOff("a table that the transaction has read kept changing");
      } catch (StalePlanException stale) {
        List<EntryChange> refused = List.copyOf(work.changes());
        rebase.run();
        if (refused.equals(work.changes())) {
          throw stale;
        }
        undoAfter(before);
        budget.backOff("what the transaction has redefined kept changing");
      }
    }
  }

  @Override
  public void rollback() {

    over = true;
    work.releaseMemory();
    owner.abort();
    if (marks != null) {
      marks.end();
      marks = null;
    }
  }
}
