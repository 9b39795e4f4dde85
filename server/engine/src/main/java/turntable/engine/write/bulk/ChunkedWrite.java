package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.RowMemory;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.StagedPart;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.Snapshot;

/**
 * A write whose rows bear on each other, as in an upsert, and are too many to hold. It is applied
 * in chunks, each on top of the files of those before. A chunk locks its rows one by one, and then
 * trades those locks for a claim. If its rows were spooled, that claim passes on at a flip, and the
 * next writer goes on with the next chunk.
 */
public final class ChunkedWrite {
  public static final int CHUNK_ROWS = 16_384;

  /** After a flip another may soon follow, so chunks start this small, and then double. */
  public static final int FIRST_RESUMED_ROWS = 1_024;

  private static final long CHUNK_BYTES = 8 << 20;

  private final WriteRun run;
  private final RowMemory memory;
  private final @Nullable Locking locking;
  private final List<@Nullable Object[]> waiting = new ArrayList<>();

  /** The rows changed so far, if a join can meet one again. */
  private final @Nullable MetRows met;

  private long waitingBytes;
  private int waitingBatches;
  private int chunkRows;

  // What the finished chunks did. The first three leave out those of earlier requests.
  private final List<Batch> returned = new ArrayList<>();
  private long count;
  private long batches;
  private Change change = new Change.Rows(List.of());
  private long rowDelta;
  private Snapshot table;

  /** Null before the first chunk, and without locks. */
  private @Nullable Held held;

  /**
   * The locks of the finished chunks.
   *
   * @param part has a version at which they were all held
   */
  private record Held(Fold fold, StagedPart part) {

    Grant grant() {
      return requireNonNull(part.grant());
    }
  }

  /** Without {@code locking}, the transaction has the table to itself. */
  public ChunkedWrite(WriteRun run, @Nullable Locking locking, RowMemory memory) {
    this.locking = locking;
    this.run = run;
    this.memory = memory;
    this.table = run.view().own();
    this.met = MetRows.ifJoined(run);
    this.chunkRows =
        run.request() instanceof SnapshotWrite write && write.overtaken()
            ? FIRST_RESUMED_ROWS
            : CHUNK_ROWS;
  }

  /** Whether no query of the write needs all its rows at once. */
  public static boolean suits(Program.Write<PlannedQuery> program) {
    return !program.command().locksOnly() && program.subqueryLock() == null && !program.enclosed();
  }

  public Reply apply(List<Batch> first, BatchStream rest) {
    try {
      if (run.request() instanceof BulkWrite bulk && bulk.progress().applied() != null) {
        continueFrom(bulk.progress().applied(), requireNonNull(locking));
      }
      first.forEach(this::add);
      for (Batch batch = rest.next(); batch != null; batch = rest.next()) {
        add(batch);
      }
      applyWaiting(true);
      return written();
    } catch (AgainException again) {
      if (again.why() != Reply.Why.OVERTAKEN || batches == 0 || !canResume()) {
        throw again;
      }
      return new Reply.PartlyWritten(written(), batches, run.execution().exportSaved());
    } finally {
      if (met != null) {
        met.release();
      }
    }
  }

  public static boolean isFull(int rows, long bytes) {
    return rows >= CHUNK_ROWS || bytes >= CHUNK_BYTES;
  }

  /** Takes what a write has applied and answered so far as its first chunk. */
  public Reply goOn(LockedRows first, RowWrite write, List<Batch> answer, SingleRows rest) {
    try {
      finish(first, write, answer, false);
      while (!rest.hasEnded()) {
        WriteRun chunk = run.against(table);
        LockedRows rows = new LockedRows(chunk, locking);
        RowWrite next = new RowWrite(chunk, rows);
        List<Batch> more =
            rows.unlessFailing(() -> rest.applyTo(next, this::isFirstForItsRow, true));
        finish(rows, next, more, rest.hasEnded());
      }
      return written();
    } finally {
      if (met != null) {
        met.release();
      }
    }
  }

  private boolean canResume() {
    return run.request().input() instanceof Draft.Spooled;
  }

  private Reply.Written written() {
    StagedPart part = held == null ? run.stageAlone(change, rowDelta) : held.part();
    return new Reply.Written(count, run.answer(returned), part);
  }

  private void continueFrom(StagedPart applied, Locking locks) {
    if (!locks.keeps(applied)) {
      throw new AgainException(Reply.Why.LOCK_LOST);
    }
    Fold fold = Fold.of(locks.writer(), applied);
    memory.require(fold.listed().size(), 0);
    held = new Held(fold, applied);
    requireUnrivalledThrough(locks.writer().head().version());
    change = fold.change();
    if (met != null) {
      run.changes()
          .any(
              change,
              row -> {
                met.add(row.id());
                return false;
              });
    }
    rowDelta = applied.rowDelta();
    table = run.view().own().with(change);
  }

  private void add(Batch proposals) {
    for (int row = 0; row < proposals.size(); row++) {
      waiting.add(Batches.row(proposals, row));
    }
    waitingBytes += Batches.bytes(proposals);
    waitingBatches++;
    if (waiting.size() >= chunkRows || waitingBytes >= CHUNK_BYTES) {
      applyWaiting(false);
      chunkRows = Math.min(CHUNK_ROWS, 2 * chunkRows);
    }
  }

  private void applyWaiting(boolean last) {
    WorkMemory.expect(waitingBytes + (long) RowMemory.ROW_OVERHEAD_BYTES * waiting.size());
    WriteRun chunk = run.against(table);
    LockedRows rows = new LockedRows(chunk, locking);
    List<Proposal> proposals =
        run.toProposals(waiting).stream().filter(this::isFirstForItsRow).toList();
    waiting.clear();
    RowWrite write = new RowWrite(chunk, rows);
    try {
      write.withKeysAtHand(
          proposals,
          () -> {
            List<Batch> answer = run.returned(rows.unlessFailing(() -> write.apply(proposals)));
            finish(rows, write, answer, last);
            return answer;
          });
    } catch (SqlException error) {
      OptionalLong inChunk = EngineProtocol.Supply.blamed(error);
      // A supplied row is inserted, so the rows of the finished chunks have all been added.
      throw inChunk.isEmpty() ? error : run.blame(error, rowDelta + inChunk.getAsLong());
    }
  }

  private void finish(LockedRows rows, RowWrite write, List<Batch> answer, boolean last) {
    if (met != null) {
      write.done().forEach(met::add);
    }
    answer.forEach(batch -> memory.require(0, Batches.bytes(batch)));
    LockedRows.Effect effect = rows.effect();
    List<Change> changes = List.of(change, new Change.Rows(effect.rows()));
    change =
        locking == null
            ? run.changes().merge(changes, run.position())
            : fold(changes, rows, effect, locking, last || canResume());

    // Only now is the chunk sure to count.
    rowDelta += effect.rowDelta();
    count += write.changed().size();
    returned.addAll(answer);
    run.keyLog().reportOnlyThese();
    batches += waitingBatches;
    waitingBatches = 0;
    waitingBytes = 0;
    table = run.view().own().with(change);
  }

  /** With {@code passesOn}, the next writer will take the locks over. */
  private Change fold(
      List<Change> changes,
      LockedRows rows,
      LockedRows.Effect effect,
      Locking locks,
      boolean passesOn) {
    TableWriter writer = locks.writer();
    boolean sawNewer = (held != null && held.grant().sawNewer()) || rows.sawNewer();
    boolean beyondRows = (held != null && held.grant().beyondRows()) || effect.beyondRows();
    Version base = rows.confirm();
    requireUnrivalledThrough(base);
    Map<RowKey, LockMode> keys =
        new LinkedHashMap<>(held == null ? Map.of() : held.fold().listed());
    int listedBefore = keys.size();
    effect.locks().forEach((key, mode) -> keys.merge(key, mode, LockMode::and));
    // A claim covers only rows whose stamps differ from the table's.
    long stamp = run.services().ids().next();
    Fold fold =
        Fold.of(
            writer,
            changes,
            held == null ? List.of() : held.fold().lockedRows(),
            keys,
            base,
            run.position(),
            locksForUpdate(),
            key -> Fold.restamped(rows.peek(key), stamp));
    memory.require(Math.max(0, fold.listed().size() - listedBefore), 0);
    StagedPart part =
        run.stage(
                StagedPart.Kind.BULK,
                base,
                fold.change(),
                new Expectations(),
                rowDelta + effect.rowDelta())
            .with(fold.grant(locks, writer.locks().tenureOf(locks.holder()), beyondRows, sawNewer));
    Held next = new Held(fold, part);
    int firstStep = held == null ? locks.step() : held.grant().step();
    locks.trade(firstStep, fold.region(), fold.listed(), passesOn ? part : null);
    held = next;
    return fold.change();
  }

  /** An upsert that sets a key column does, whatever the value. */
  private boolean locksForUpdate() {
    Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
    return onConflict != null
        && onConflict.update() != null
        && run.program().strength() == Program.Strength.UPDATE;
  }

  /** Only another writer's commit can have got past the locks of the earlier chunks. */
  private void requireUnrivalledThrough(Version through) {
    if (held == null) {
      return;
    }
    long since = held.part().baseVersion();
    Map<RowKey, LockMode> listed = held.fold().listed();
    if (held.fold().region().writtenBetween(since, through)
        || (!listed.isEmpty()
            && run.changes()
                .anyBetween(
                    since,
                    through,
                    row -> run.layout().keys(row).stream().anyMatch(listed::containsKey)))) {
      throw new AgainException(Reply.Why.LOCK_LOST);
    }
  }

  /** A join may meet a row again that an earlier chunk has changed. */
  private boolean isFirstForItsRow(Proposal proposal) {
    boolean first = proposal.inserts() || met == null || !met.contains(proposal.id());
    if (!first && run.program().command() == Program.Command.MERGE) {
      throw RowWrite.mergedTwice();
    }
    return first;
  }
}
