package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.RecentRuns;
import turntable.engine.run.Services;
import turntable.engine.run.Speculation;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Flow;
import turntable.engineapi.LockMode;
import turntable.engineapi.Partnership;
import turntable.engineapi.Partnership.Account;
import turntable.engineapi.Partnership.Output;
import turntable.engineapi.Partnership.Stop;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Stage;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SequenceRef;
import turntable.table.Row;

/**
 * One run of a piece's statements, in the client's order, on the rows that its batch has so far.
 */
final class PieceRun implements Speculation {
  /** A statement by key takes a handful of steps. Longer work would hold up the whole lane. */
  private static final int MAX_WORK_PER_STEP = 256;

  private record Draw(SequenceRef sequence, int step, int count, SequenceRef.Drawn values) {}

  private final Services services;
  private final Arrival arrival;
  private final List<Piece.Step> steps;
  private final Serials serials;
  private final Counterpart other;
  private final RunTables tables;
  private final Children children;
  private final PassedRows passed = new PassedRows();
  private final CallState call = new CallState();
  private final OwnSteps own;

  /** That of the step that is being computed. */
  private StepMemo memo = new StepMemo(Map.of(), List.of());

  /** Null unless that step is being noted for a sample. */
  private RecentRuns.@Nullable Notes forSample;

  /** Whether it has guessed the result of one of the partner's steps. */
  private boolean unconfirmed;

  /** Whether it has left out a step for lack of an input, and so must run again. */
  private boolean provisional;

  private boolean readClock;
  private final List<Draw> draws = new ArrayList<>(0);

  /** Those of the step that is running. */
  private List<Reply.LastValue> drawn = List.of();

  /** As in {@link Partnership.Influence}. */
  private int position;

  private int work;

  /** Whether a row had a guessed value in its key, which ON CONFLICT may have passed over. */
  private boolean metGuess;

  private List<Serials.Mark> marks = List.of();
  private Piece.@Nullable Orphan orphan;
  private @Nullable Stop ownStop;
  private @Nullable Throwable refusal;

  /** Runs it, beside the other writer's last run if it has one. */
  PieceRun(Services services, Arrival arrival, Loan loan, Serials serials, Account theirs) {
    this.services = services;
    this.arrival = arrival;
    this.steps = arrival.piece().steps();
    this.serials = serials;
    this.other = new Counterpart(theirs);
    this.tables = new RunTables(arrival, loan);
    this.children = new Children(arrival, tables, other);
    this.own = new OwnSteps(this, tables, other, children, call, passed);
    run();
  }

  Services services() {
    return services;
  }

  Arrival arrival() {
    return arrival;
  }

  Account theirs() {
    return other.account();
  }

  /** Those that it has used, by rising id. */
  Collection<PieceTable> tables() {
    return tables.all();
  }

  boolean writes() {
    return theirs().writes() || tables().stream().anyMatch(PieceTable::isWritten);
  }

  boolean isInDoubt() {
    return provisional
        || unconfirmed
        || theirs().inDoubt()
        || tables().stream().anyMatch(PieceTable::isInDoubt);
  }

  /** Tells the stamps of its rows. */
  LongPredicate stamps() {
    return own::hasWritten;
  }

  /** An error counts only if the other writer could do its part of that step. */
  private @Nullable Stop stop() {
    Stop theirs = other.stopAt(position);
    if (theirs != null && theirs.failure() != null && orphan != null && refusal == null) {
      return theirs.orphan() == null
          ? ownStop
          : new Stop(position, null, Reply.Why.WOULD_WAIT, null);
    }
    return theirs != null && (ownStop == null || ownStop.failure() != null) ? theirs : ownStop;
  }

  Reply.@Nullable Failed failure() {
    Stop stop = stop();
    return stop == null ? null : stop.failure();
  }

  /** Whether it ran to its end, or to an error. */
  boolean hasAnswers() {
    return stop() == null || failure() != null;
  }

  /** Whether it ended at another's lock on this node, and at nothing else. */
  boolean waitsHere() {
    return ownStop != null
        && ownStop.failure() == null
        && refusal == null
        && theirs().influence().stop() == null;
  }

  boolean isOvertakenHere() {
    return refusal instanceof AgainException again && again.why() == Reply.Why.OVERTAKEN;
  }

  /** Unless null, the request is to end with this, and to have no effect. */
  @Nullable Throwable refused() {
    Stop stop = stop();
    return refusal != null || stop == null || stop.refusal() == null
        ? refusal
        : new AgainException(stop.refusal());
  }

  /** Whether a key that it wanted to add here was taken. */
  boolean metTakenKey() {
    if (metGuess) {
      return true;
    }
    Stop stop = ownStop;
    return stop != null
        && stop.refusal() == null
        && (stop.failure() != null
            ? stop.failure().state() == SqlState.UNIQUE_VIOLATION
            : tables.wanted().getLast().need().mode() == LockMode.CHANGE_KEY);
  }

  Partnership.Influence influence() {
    return other.influence(ownStop);
  }

  /** For the leader. */
  Account account(Partnership.@Nullable Seal seal) {
    List<Partnership.Lock> locks =
        hasAnswers()
            ? List.of()
            : tables.wanted().stream().map(each -> each.need().at(each.position())).toList();
    return new Account(influence(), own.outputs(), isInDoubt(), writes(), locks, seal);
  }

  /** For one that ended at a lock: both writers' locks in the client's order, and that one last. */
  List<Need> needs() {
    SortedMap<Integer, List<Need>> byTime = new TreeMap<>();
    int ownLater = ownStop != null ? 1 : 0;
    tables
        .wanted()
        .forEach(each ->
            byTime
                .computeIfAbsent(2 * each.position() + ownLater, _ -> new ArrayList<>())
                .add(each.need()));
    for (Partnership.Lock lock : theirs().locks()) {
      byTime
          .computeIfAbsent(2 * lock.position() + 1 - ownLater, _ -> new ArrayList<>())
          .add(new Need.AtPartner(lock.tableId(), ByteBuffer.wrap(lock.key()), lock.mode()));
    }
    return byTime.values().stream().flatMap(List::stream).toList();
  }

  List<Serials.Mark> marks() {
    return marks;
  }

  void noteMarks(List<Serials.Mark> reached) {
    marks = reached;
  }

  /** What the commit requires of the sequences that were drawn from here. */
  List<EntryChange> requirements() {
    List<EntryChange> all = new ArrayList<>(2);
    marks.forEach(mark -> all.addAll(serials.requirementsOf(mark.sequenceId())));
    return all;
  }

  /** What its client is to be told, from the steps of both writers. */
  Reply.Ran answers() {
    List<Output> all = new ArrayList<>(own.outputs());
    all.addAll(theirs().outputs());
    all.sort(Comparator.comparingInt(Output::step));
    List<Piece.Answer> answers = new ArrayList<>(all.size());
    List<Reply.LastValue> values = new ArrayList<>(1);
    Piece.Answer answer = null;
    for (Output output : all) {
      values.addAll(output.drawn());
      answer = output.answer() != null ? output.answer() : answer;
      // An error of its foreign keys takes the place of a statement's answer.
      if (steps.get(output.step()).answers() && 2 * output.step() + 1 < position) {
        answers.add(requireNonNull(answer));
      }
    }
    boolean inCall =
        failure() != null && position / 2 < steps.size() && steps.get(position / 2).flow() != null;
    Stop stop = stop();
    if (stop != null && stop.orphan() != null) {
      call.stay();
    }
    return new Reply.Ran(
        answers,
        failure(),
        values,
        inCall ? call.halt() : null,
        stop == null ? null : stop.orphan());
  }

  /**
   * Tries to stand for a new run in the same batch, which spares the steps of most pieces when a
   * batch runs again. If it returns false, it is spoilt and may have taken serial values.
   */
  boolean stillHolds(Loan loan, Serials now, Account theirs) {
    if (!now.equals(serials)
        || stop() != null
        || arrival.piece().undone()
        || metGuess
        || readClock) {
      return false;
    }
    try {
      arrival.job().throwIfCancelled();
      boolean unheard = other.isUnheard();
      boolean hasNews = other.hear(theirs);
      if (hasNews && (!unheard || provisional || !other.isAsGuessed(2 * own.last()))) {
        return false;
      }
      unconfirmed &= !hasNews;
      return tables.holdUnder(loan) && drawsTheSame() && (!hasNews || findsParentsForOther());
    } catch (RuntimeException _) {
      // The new run meets the cause at its own place.
      return false;
    }
  }

  private boolean drawsTheSame() {
    for (Draw draw : draws) {
      if (!serials
          .take(draw.sequence(), draw.count(), () -> arrival.claimantAt(draw.step()))
          .equals(draw.values())) {
        return false;
      }
    }
    return true;
  }

  /** They are wanted after its own last step, so the rows are as they were then. */
  private boolean findsParentsForOther() {
    int done = -1;
    for (Partnership.Key key : theirs().influence().asked()) {
      if (key.position() != done && children.findParents(key.position(), false) != null) {
        return false;
      }
      done = key.position();
    }
    return true;
  }

  private void run() {
    try {
      arrival.job().throwIfCancelled();
      arrival
          .job()
          .memory()
          .pauseBy(() -> {
            arrival.job().checkCancelled();
            countWork();
          });
      for (advance(); position < 2 * steps.size() && other.stopAt(position) == null; advance()) {
        position++;
      }
    } catch (RunTables.BlockedException _) {
      ownStop = new Stop(position, null, null, null);
    } catch (SqlException error) {
      if (tellsOfRows(error) && !isGuarded(position / 2) && !mayHaveDrawnAhead()) {
        ownStop = new Stop(position, Reply.Failed.of(error), null, orphan);
      } else {
        refuse(error.state() == SqlState.QUERY_CANCELED ? error : refusal());
      }
    } catch (Effort.Stopped stopped) {
      refuse(stopped.reason());
    } catch (RuntimeException | StackOverflowError failure) {
      refuse(failure);
    }
    if (stop() != null || arrival.piece().undone()) {
      tables().forEach(PieceTable::rollBack);
    }
  }

  private boolean isGuarded(int index) {
    return call.handlesErrorsOf(index) || (index < steps.size() && steps.get(index).guarded());
  }

  /** An earlier step of the statement that fails may have drawn for rows that it did not need. */
  private boolean mayHaveDrawnAhead() {
    for (int i = position / 2 - 1; position % 2 == 0 && i >= 0 && !steps.get(i).last(); i--) {
      int index = i;
      if (steps.get(i).passing() != null
          && (!arrival.isHere(steps.get(i).atPartner())
              || own.outputs().stream()
                  .anyMatch(it -> it.step() == index && !it.drawn().isEmpty()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean tellsOfRows(SqlException error) {
    return error.state().code().startsWith("2") || error.state().code().startsWith("P0");
  }

  private void refuse(Throwable reason) {
    refusal = reason;
    ownStop =
        new Stop(
            position,
            null,
            reason instanceof AgainException again ? again.why() : Reply.Why.WOULD_WAIT,
            null);
  }

  /** Does this writer's part of the present position. */
  private void advance() {
    int index = position / 2;
    if (index == steps.size() || position % 2 == 1) {
      if (index == steps.size() || steps.get(index).last()) {
        orphan = children.findParents(position, index == steps.size() && !arrival.piece().undone());
        if (orphan != null) {
          call.stay();
          throw new SqlException(SqlState.FOREIGN_KEY_VIOLATION, "a parent is missing");
        }
        passed.clear();
        if (own.last() == index) {
          call.throwIfExited();
        }
      }
    } else if (!call.skips(index)) {
      Flow flow = steps.get(index).flow();
      if (flow != null) {
        call.enter(index, flow, arrival.startOf(index));
      }
      Piece.KeyLock lock = steps.get(index).lock();
      if (lock != null && arrival.has(lock.tableId())) {
        tables.lock(position, lock);
      }
      if (!arrival.isHere(steps.get(index).atPartner())) {
        standBy(index);
      } else if (flow == null || call.knowsInputsOf(flow)) {
        drawn = List.of();
        own.run(index);
      } else {
        provisional = true;
        call.guess(flow);
      }
    }
  }

  /** For a step of the other writer's. */
  private void standBy(int index) {
    for (Partnership.Key key : other.askedAt(position)) {
      PieceTable table = toRead(key.tableId());
      other.tell(
          key,
          table.find(table.writer().layout().key(key.constraint(), Counterpart.valuesOf(key))));
    }
    Piece.Passing passing = steps.get(index).passing();
    if (passing != null) {
      passed.add(passing, other.passedBy(index));
    }
    Flow flow = steps.get(index).flow();
    Partnership.Left left = flow == null ? null : other.leftBy(index);
    if (flow != null && left != null) {
      call.leave(left);
    } else if (flow != null && other.stopAt(position) == null) {
      // The leader is silent where the partner's guess does no harm.
      unconfirmed |= !arrival.isAtPartner();
      other.noteGuess(index, flow);
      call.guess(flow);
    }
  }

  /** The last values that the present step has drawn. */
  List<Reply.LastValue> drawn() {
    return drawn;
  }

  /** Computes the present step, unless an earlier run's result still holds. */
  StepResult resultOf(Map<Integer, ?> parameters, Function<Execution, StepResult> compute) {
    int index = position / 2;
    memo = new StepMemo(parameters, call.ofStage(steps.get(index)));
    StepMemo last = arrival.memo(index);
    if (last != null) {
      Runnable takeBack = last.draws() ? serials.checkpoint() : () -> {};
      int earlierDraws = draws.size();
      StepResult result = last.resultFor(memo, this);
      if (result != null) {
        return result;
      }
      takeBack.run();
      draws.subList(earlierDraws, draws.size()).clear();
      drawn = List.of();
      other.forgetAsked(position);
    }
    work = 0;
    StepResult result = computeNoting(arrival.step(index).within(this, parameters), compute);
    memo.keep(result);
    arrival.keep(index, memo);
    return result;
  }

  /** Of a write with triggers, only the first stage runs the statement as a sample would. */
  private StepResult computeNoting(Execution step, Function<Execution, StepResult> compute) {
    StagedWrite staged = call.stageOf(steps.get(position / 2));
    RecentRuns.Notes notes =
        staged == null || staged.stage().kind() == Stage.Kind.PROPOSE
            ? services.recentRuns().start(step)
            : null;
    forSample = notes;
    try {
      return compute.apply(step);
    } finally {
      forSample = null;
      if (notes != null) {
        notes.keep();
      }
    }
  }

  private @Nullable Row noted(long tableId, @Nullable Row read) {
    if (forSample != null && read != null) {
      forSample.noteRead(tableId, read);
    }
    return read;
  }

  private List<Row> allNoted(long tableId, List<Row> read) {
    read.forEach(row -> noted(tableId, row));
    return read;
  }

  @Nullable Row lookForWrite(long tableId, RowKey key, Program.Command command) {
    return noted(
        tableId, memo.<@Nullable Row>look(this, run -> run.findForWrite(tableId, key, command)));
  }

  private @Nullable Row findForWrite(long tableId, RowKey key, Program.Command command) {
    Row row = tables.get(tableId).find(key);
    boolean mayHaveDrawn = !drawn.isEmpty();
    StagedWrite staged = call.stageOf(steps.get(position / 2));
    if (staged != null) {
      staged.requireOlderOccupant(row != null && own.hasWritten(row.stamp()) ? row : null);
      // An earlier stage or a trigger has computed the row.
      mayHaveDrawn = command == Program.Command.INSERT;
    }
    metGuess |= row != null && mayHaveDrawn && key.values().stream().anyMatch(serials::isGuess);
    return row;
  }

  private PieceTable toRead(long tableId) {
    PieceTable table = tables.get(tableId);
    tables.lock(position, table, null, LockMode.ACCESS_SHARE);
    return table;
  }

  @Override
  public DataSource rowsOf(Relation relation) {
    long id = relation.id();
    if (!arrival.has(id)) {
      return new RowsByKey(
          new Layout((Definition.Table) relation.definition()),
          IndexOffer.NONE,
          key -> noted(id, findAtOther(id, key)),
          () -> {
            throw refusal();
          });
    }
    TableWriter writer = memo.look(this, run -> run.toRead(id).writer());
    return new RowsByKey(
        writer.layout(),
        writer.head().snapshot().indexes(),
        key -> noted(id, memo.<@Nullable Row>look(this, run -> run.tables.get(id).find(key))),
        () -> allNoted(id, memo.look(this, run -> run.scan(id))));
  }

  private List<Row> scan(long tableId) {
    // Older nodes take over no lock of a batch but those on keys.
    if (services.catalog().version() < Piece.GUARDS_SINCE) {
      throw refusal();
    }
    return tables.get(tableId).scan();
  }

  /** The id and the stamp of a new row differ from run to run, and only its writer needs them. */
  private @Nullable Row findAtOther(long tableId, RowKey key) {
    byte[] values =
        memo.<byte @Nullable []>look(this, run -> run.other.find(run.position, tableId, key));
    return values == null ? null : new Row(key.hash(), 1, false, Values.decode(values).toArray());
  }

  @Override
  public void noteClock() {
    // A partner runs its steps of the whole batch first, so its times would be out of order.
    if (arrival.isAtPartner()) {
      throw refusal();
    }
    readClock = true;
    memo.noteClock();
  }

  @Override
  public SequenceRef.Drawn draw(SequenceRef sequence, int count) {
    memo.noteDraw();
    return memo.look(this, run -> run.take(sequence, count));
  }

  private SequenceRef.Drawn take(SequenceRef sequence, int count) {
    SequenceRef.Drawn values =
        serials.take(sequence, count, () -> arrival.claimantAt(position / 2));
    draws.add(new Draw(sequence, position / 2, count, values));
    drawn = new ArrayList<>(drawn);
    drawn.removeIf(last -> last.sequenceId() == sequence.id());
    drawn.add(new Reply.LastValue(sequence.id(), values.last(), 0));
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
