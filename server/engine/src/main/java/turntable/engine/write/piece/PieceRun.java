package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.run.Speculation;
import turntable.engine.write.apply.KeyLog;
import turntable.engine.write.apply.LockedRows;
import turntable.engine.write.apply.RowWrite;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Ending;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.LockMode;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.schema.PartitionBounds;
import turntable.sql.schema.Relation;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * One run of a piece's statements, in the client's order, on the rows that its batch has so far.
 */
final class PieceRun implements Speculation {
  /** A statement by key takes a handful of steps. Longer work would hold up the whole lane. */
  private static final int MAX_WORK_PER_STEP = 256;

  private static final class BlockedException extends RuntimeException {
    BlockedException() {
      super(null, null, false, false);
    }
  }

  /** Keys that a step gave to rows, and whose parents have yet to be found. */
  private record Children(Piece.KeyCheck check, List<@Nullable Object[]> keys) {}

  private final Services services;
  private final Arrival arrival;
  private final Loan loan;
  private final Serials serials;
  private final SortedMap<Long, PieceTable> tables = new TreeMap<>();
  private final List<Need> needs = new ArrayList<>();
  private final List<Row> written = new ArrayList<>();
  private final List<Children> unchecked = new ArrayList<>(0);
  private final List<Piece.Answer> answers = new ArrayList<>();
  private final SequencedMap<Long, Reply.LastValue> drawn = new LinkedHashMap<>(2);
  private final PassedRows passed = new PassedRows();
  private final long firstStamp;
  private final Verdict verdict;
  private int work;

  /** Runs it. */
  PieceRun(Services services, Arrival arrival, Loan loan, Serials serials) {
    this.services = services;
    this.arrival = arrival;
    this.loan = loan;
    this.serials = serials;
    this.firstStamp = services.ids().range(arrival.piece().steps().size());
    this.verdict = run();
  }

  Verdict verdict() {
    return verdict;
  }

  Reply.@Nullable Failed failure() {
    return verdict instanceof Verdict.Done(Reply.Ran ran) ? ran.failure() : null;
  }

  /** Whether it ended at a key that it wanted to add. */
  boolean metTakenKey() {
    Reply.Failed failure = failure();
    return failure != null
        ? failure.state() == SqlState.UNIQUE_VIOLATION
        : verdict instanceof Verdict.Blocked && needs.getLast().mode() == LockMode.CHANGE_KEY;
  }

  Arrival arrival() {
    return arrival;
  }

  /** Those that it has used, by rising id. */
  Collection<PieceTable> tables() {
    return tables.values();
  }

  boolean writes() {
    return tables().stream().anyMatch(PieceTable::isWritten);
  }

  /** Tells the stamps of its rows. */
  LongPredicate stamps() {
    long first = firstStamp;
    long end = first + arrival.piece().steps().size();
    return stamp -> stamp >= first && stamp < end;
  }

  private Verdict run() {
    Reply.Failed failure = null;
    try {
      arrival.job().throwIfCancelled();
      runSteps();
    } catch (BlockedException _) {
      return new Verdict.Blocked(needs);
    } catch (SqlException error) {
      if (!tellsOfRows(error)) {
        return new Verdict.Refused(
            error.state() == SqlState.QUERY_CANCELED ? error : AgainException.stepByStep());
      }
      failure = Reply.Failed.of(error);
      tables().forEach(PieceTable::rollBack);
    } catch (RuntimeException | StackOverflowError other) {
      return new Verdict.Refused(other);
    }
    return tables().stream().anyMatch(PieceTable::isInDoubt)
        ? new Verdict.Refused(new AgainException(Reply.Why.WOULD_WAIT))
        : new Verdict.Done(new Reply.Ran(answers, failure, List.copyOf(drawn.values())));
  }

  private static boolean tellsOfRows(SqlException error) {
    return error.state().code().startsWith("2");
  }

  private void runSteps() {
    List<Piece.Step> steps = arrival.piece().steps();
    Piece.Answer answer = null;
    for (int i = 0; i < steps.size(); i++) {
      Piece.Step step = steps.get(i);
      work = 0;
      Piece.Answer own =
          runStep(step, arrival.step(i).within(this, passed.parameters()), firstStamp + i);
      answer = own != null ? own : answer;
      if (step.last()) {
        findParents(false);
        answers.add(requireNonNull(answer));
        passed.clear();
      }
    }
    findParents(true);
  }

  /** Null if its rows are only for later steps. */
  private Piece.@Nullable Answer runStep(Piece.Step step, Execution execution, long stamp) {
    Output output =
        switch (execution.statement().program()) {
          case Program.Read<PlannedQuery> read -> read(execution, read.query());
          case Program.Write<PlannedQuery> write -> write(step, execution, write, stamp);
        };
    List<SqlType> types = output.types();
    Piece.Passing passing = step.passing();
    if (passing != null) {
      passed.add(passing, output.rows());
      if (passing.feeds() >= 0) {
        return null;
      }
      if (passing.touches() >= 0) {
        if (passing.width() == 0) {
          return new Piece.Answer(output.count(), Reply.Rows.NONE);
        }
        types = types.subList(0, passing.width());
      }
    }
    return new Piece.Answer(
        output.count(),
        output.rows().isEmpty()
            ? Reply.Rows.NONE
            : execution.answer(Batches.stream(output.rows()), types));
  }

  private record Output(long count, List<Batch> rows, List<SqlType> types) {}

  private static Output read(Execution execution, PlannedQuery query) {
    try (BatchStream rows = execution.open(query)) {
      return new Output(0, Batches.drain(rows), query.types());
    }
  }

  private Output write(
      Piece.Step step, Execution execution, Program.Write<PlannedQuery> program, long stamp) {
    if (program.changes().isReadSingly() || program.lateTies() != null) {
      throw refusal();
    }
    PieceTable table = table(execution.relation(program.target()).id());
    lock(table, null, program.command().locksOnly() ? LockMode.ROW_SHARE : LockMode.ROW_EXCLUSIVE);
    try (KeyLog log = new KeyLog(step.checks().stream().map(Piece.KeyCheck::watch).toList())) {
      WriteRun run = runOf(step, execution, program, table, stamp, log);
      LockedRows rows = LockedRows.over(run, table::find);
      RowWrite write = new RowWrite(run, rows);
      List<Batch> returned;
      try {
        List<Proposal> proposals = run.proposals(run.open());
        if (written.size() + proposals.size() > Changes.MAX_LISTED_ROWS) {
          throw refusal();
        }
        returned = run.returned(write.apply(proposals));
      } catch (SqlException error) {
        // PostgreSQL might have waited for one of these rows, and then found no error.
        if (!rows.taken().entrySet().stream()
            .allMatch(key -> table.tryLock(key.getKey(), key.getValue()))) {
          throw new AgainException(Reply.Why.WOULD_WAIT);
        }
        throw error;
      }
      keep(rows.effect(), table, run);
      noteChildren(step, log);
      PlannedQuery returning = program.returning();
      return new Output(write.count(), returned, returning == null ? List.of() : returning.types());
    }
  }

  private WriteRun runOf(
      Piece.Step step,
      Execution execution,
      Program.Write<PlannedQuery> program,
      PieceTable table,
      long stamp,
      KeyLog log) {
    TableWriter writer = table.writer();
    Snapshot committed = writer.head().snapshot();
    Request.Attempt attempt =
        new Request.Attempt(step.call(), table.target(), 0, 0, List.of(), PartitionBounds.NONE);
    return new WriteRun(
        services,
        arrival.job(),
        new KeyedWrite(attempt, List.of(), Ending.STAGE),
        execution,
        program,
        writer.layout(),
        writer.changes(),
        new Execution.View(committed, committed, false),
        stamp,
        log);
  }

  private void keep(LockedRows.Effect effect, PieceTable table, WriteRun run) {
    written.addAll(effect.rows());
    if (!Changes.isSmall(written)) {
      throw refusal();
    }
    effect.locks().forEach((key, mode) -> lock(table, key, mode));
    table.add(effect, run.operation(), run.request().call().shape());
  }

  private void noteChildren(Piece.Step step, KeyLog log) {
    List<KeyReport> reports = log.reports();
    for (int i = 0; i < reports.size(); i++) {
      Piece.KeyCheck check = step.checks().get(i);
      List<@Nullable Object[]> keys = Values.decodeRows(reports.get(i).keys());
      if (check.watch().referenced() && !keys.isEmpty()) {
        // The children of a key that has gone cannot be found by a key.
        throw refusal();
      }
      unchecked.add(new Children(check, keys));
    }
  }

  private void findParents(boolean deferredToo) {
    for (Iterator<Children> each = unchecked.iterator(); each.hasNext(); ) {
      Children children = each.next();
      if (deferredToo || !children.check().deferred()) {
        each.remove();
        for (@Nullable Object[] key : children.keys()) {
          if (!Arrays.asList(key).contains(null)) {
            lockParent(children.check(), List.of(key));
          }
        }
      }
    }
  }

  /** The ordinary path has the words for a parent that is missing. */
  private void lockParent(Piece.KeyCheck check, List<Object> values) {
    PieceTable parents = table(check.parentId());
    lock(parents, null, LockMode.ROW_SHARE);
    Layout layout = parents.writer().layout();
    RowKey key = layout.key(check.constraint(), values);
    Row unlocked = parents.findParent(key);
    if (unlocked == null) {
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    RowKey primary = layout.primaryKey(unlocked);
    lock(parents, primary, LockMode.FOR_KEY_SHARE);
    Row parent = parents.findParent(key);
    if (parent == null || !layout.primaryKey(parent).equals(primary)) {
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    parents.noteParent(key, parent);
  }

  private void lock(PieceTable table, @Nullable RowKey key, LockMode mode) {
    needs.add(new Need(table.writer(), key, mode));
    if (!table.tryLock(key, mode)) {
      throw new BlockedException();
    }
  }

  private PieceTable table(long id) {
    return tables.computeIfAbsent(
        id,
        _ -> {
          List<Piece.Table> all = arrival.piece().tables();
          int index = 0;
          while (all.get(index).id() != id) {
            index++;
          }
          return new PieceTable(loan.table(arrival.writers().get(index)), all.get(index).target());
        });
  }

  @Override
  public DataSource rowsOf(Relation relation) {
    PieceTable table = table(relation.id());
    lock(table, null, LockMode.ACCESS_SHARE);
    return new RowsByKey(table);
  }

  @Override
  public SequenceRef.Drawn draw(SequenceRef sequence, int count) {
    SequenceRef.Drawn values = serials.take(sequence, count);
    drawn.putLast(sequence.id(), new Reply.LastValue(sequence.id(), values.last(), 0));
    return values;
  }

  @Override
  public void countWork() {
    if (++work > MAX_WORK_PER_STEP) {
      throw refusal();
    }
  }

  @Override
  public RuntimeException refusal() {
    return AgainException.stepByStep();
  }
}
