package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.operator.Pace;
import turntable.kernel.vector.Batches;
import turntable.metadata.Rights;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.PiecedPlan;
import turntable.proxy.planning.IndexRights;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.trigger.WriteTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.KeyShift;
import turntable.sql.bind.Pieces;
import turntable.sql.bind.SharedDraws;
import turntable.sql.bind.StepInputs;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SessionValues;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.Environment;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/**
 * One run of a write whose changes the proxy computes. It does for them what a writer would: it has
 * their rows locked, and computes anew those that another transaction has changed meanwhile.
 */
final class PiecedWrite {
  static final int LOT_ROWS = 2_000;
  static final int LOT_BYTES = 1 << 20;

  /** The places of a change's first columns. */
  static final int ACTION = 0;

  static final int ROW_ID = 1;
  private static final int STAMP = 2;
  static final int KEY = 3;

  /** A write that has sent so many rows is long work, and its further lots are no waits. */
  private static final int LONG_ROWS = 2 * LOT_ROWS;

  static final Comparator<@Nullable Object[]> AS_WRITTEN =
      Comparator.<@Nullable Object[]>comparingLong(change -> (Long) requireNonNull(change[STAMP]))
          .thenComparingLong(change -> (Long) requireNonNull(change[ROW_ID]));

  final Confirmed confirmed;
  final Pieces pieces;
  final Program.Write<Plan> program;
  final Source target;
  final Relation table;

  /** Whether each row is to be written before the next is computed. */
  final boolean rowByRow;

  /** Whether no row's DO UPDATE can matter to the insert of a later row. */
  final boolean upsertsInLots;

  private final StatementHost host;

  /** Whether other steps of its statement write between its rows. */
  private final boolean amongOthers;

  private final LongSet ownStamps = new LongOpenHashSet();
  private long sentRows;
  private final PieceRun run;
  private final @Nullable StepInProxy step;
  final PiecedPlan plan;
  private final Pieces.Here here;
  private final BiFunction<Confirmed, Invocation, Result> writer;
  private final List<@Nullable Object[]> returned = new ArrayList<>();
  private final LongSet changedRows = new LongOpenHashSet();
  private final long statementsBefore;
  private final int[] keyPlaces;
  private final @Nullable IndexRights indexRights;

  private final long wantedRows;
  private final @Nullable Consumer<List<@Nullable Object[]>> early;

  /** The changes that are being gathered into a lot, and whose rows are not yet locked. */
  private final List<@Nullable Object[]> gathering = new ArrayList<>();

  /** The rows of the query around the write, if that has run in step with it. */
  private @Nullable List<@Nullable Object[]> answered;

  private Predicate<@Nullable Object[]> locksForUpdate = _ -> false;

  private KeyShifts shifts = KeyShifts.NONE;
  private boolean sentAny;
  private boolean computedAll;
  private boolean mayCheck;
  private boolean mayOweCheck;

  /** How many other writes of the target have begun inside this statement. */
  private long overtaken;

  private PiecedWrite(
      StatementHost host,
      Confirmed confirmed,
      PieceRun run,
      boolean inTurns,
      long wantedRows,
      @Nullable Consumer<List<@Nullable Object[]>> early,
      BiFunction<Confirmed, Invocation, Result> writer) {
    this.wantedRows = wantedRows;
    this.early = early;
    this.host = host;
    this.confirmed = confirmed;
    this.run = run;
    this.step = run.step();
    this.writer = writer;
    this.plan = run.plan;
    this.pieces = plan.bound();
    this.here = pieces.here();
    this.program = (Program.Write<Plan>) confirmed.plan().bound().program();
    this.target = confirmed.plan().bound().sources().get(program.target());
    this.table = requireNonNull(confirmed.plan().statement().target());
    boolean draws = here.rows() != null && SharedDraws.anyIn(here.rows());
    boolean asks = !pieces.turns().isEmpty();
    this.amongOthers = inTurns || asks;
    this.rowByRow =
        inTurns
            || (draws && program.onConflict() != null && program.onConflict().update() != null)
            || (asks
                && (program.fires() != null
                    || !StepInputs.readAfterChanges(program).isEmpty()
                    || program.forEachRow().stream().skip(1).anyMatch(SharedDraws::anyIn)))
            || Pieces.returnsRowByRow(program)
            || (step != null && !program.command().locksOnly() && returningMindsItsRow(step))
            || (computesPicked() && SharedDraws.anyIn(program.changes()))
            || (here.rows() != null && Pieces.drawsByTurns(program) && drawsForEachRow())
            || (!program.enclosed()
                && !program.command().locksOnly()
                && (mindsItsTurn(here.returning()) || (draws && mayFail(here.returning()))));
    this.upsertsInLots =
        program.fires() == null
            && early == null
            && (step == null || !step.countsRows())
            && !RoutineCall.anyVolatileIn(here.violations())
            && !mindsItsTurn(here.onConflict())
            && program.strength() == Program.Strength.NO_KEY_UPDATE
            && table.definition() instanceof Definition.Table stored
            && stored.uniqueKeys().stream().allMatch(key -> key.computed() == null);
    this.keyPlaces = keyPlaces(table);
    Rights rights = host.state().rights(confirmed.entries());
    this.indexRights =
        rights.lacksAnyForIndexes(confirmed.plan().bound().uses())
            ? IndexRights.lackedFor(table, rights)
            : null;
    this.statementsBefore = host.nesting().statements();
    if (confirmed.runner() instanceof QueryView view
        && view.isOvertaken(table.id())
        && !program.command().locksOnly()) {
      overtaken++;
    }
  }

  /** {@code writer} runs one piece in the transaction. {@code early} is as in {@link Call}. */
  static Result run(
      StatementHost host,
      EngineCalls engines,
      Confirmed confirmed,
      Invocation invocation,
      BiFunction<Confirmed, Invocation, Result> writer,
      @Nullable Consumer<List<@Nullable Object[]>> early,
      Function<PiecedWrite, ChangeSink> sinks) {
    try (PieceRun run =
        new PieceRun(
            host,
            engines,
            confirmed,
            invocation.parameters(),
            host.environment(confirmed.entries()))) {
      run.tracedBy(StepInProxy.of(invocation));
      PiecedWrite write =
          new PiecedWrite(host, confirmed, run, false, invocation.wantedRows(), early, writer);
      try {
        long count = write.writeAndSettle(sinks.apply(write), invocation.supplied());
        return run.answer(write.answer(null), count, invocation);
      } catch (RerunException rerun) {
        throw write.sentAny ? Conflicts.definitionChanged() : rerun;
      }
    }
  }

  /** As {@link #run}, but each row is written when it is read. */
  static ValueRows inTurns(
      StatementHost host,
      EngineCalls engines,
      Confirmed confirmed,
      List<@Nullable Object> arguments,
      BiFunction<Confirmed, Invocation, Result> writer,
      Function<PiecedWrite, ChangeSink> sinks) {
    PieceRun run =
        new PieceRun(host, engines, confirmed, arguments, host.environment(confirmed.entries()));
    try {
      PiecedWrite write = new PiecedWrite(host, confirmed, run, true, Long.MAX_VALUE, null, writer);
      return WriteInTurns.of(write, sinks.apply(write)).thenClosing(run::close);
    } catch (RuntimeException failure) {
      run.close();
      throw failure;
    }
  }

  /** Meanwhile its rows may go to their writer beside the read point that follows their locks. */
  private long writeAndSettle(ChangeSink sink, @Nullable Supplies supplied) {
    mayOweCheck = early == null && !amongOthers && program.fires() != null;
    if (!mayOweCheck) {
      return writeAll(sink, supplied);
    }
    Transaction work = host.transaction().work();
    // It may be inside a trigger of another write.
    work.settleLocks();
    try {
      long count = writeAll(sink, supplied);
      work.settleLocks();
      return count;
    } catch (SqlException error) {
      work.settleLocks();
      throw error;
    } finally {
      work.forgetOwedCheck();
    }
  }

  /** Returns how many rows it has written. */
  private long writeAll(ChangeSink sink, @Nullable Supplies supplied) {
    try (sink) {
      whileOpen(
          sink,
          () -> {
            sink.begin();
            if (here.rows() != null || computesPicked() || program.fires() != null) {
              try (ValueRows rows = changes(supplied)) {
                forEachLot(rows, sink::take);
              }
            }
          });
      return sink.end();
    } catch (SqlException error) {
      if (early != null && !returned.isEmpty() && error.origin() == SqlException.Origin.POSTGRES) {
        var _ = answer(error);
      }
      throw error;
    }
  }

  /** A saved source draws once, however many queries read it. */
  private boolean drawsForEachRow() {
    return Stream.<@Nullable Plan>of(here.rows(), here.onConflict(), here.returning())
        .anyMatch(query -> query != null && SharedDraws.anyIn(query));
  }

  /** After all rows, RETURNING would come too late for the {@link Traces} that a step keeps. */
  private boolean returningMindsItsRow(StepInProxy traced) {
    Plan returning = here.returning();
    return returning != null
        && ((traced.feedsOthers() && Plans.anyExpression(returning, Pace::hasEffect))
            || (traced.countsRows() && mayFail(returning)));
  }

  private static boolean mayFail(@Nullable Plan returning) {
    return returning != null && !SharedDraws.cannotFail(returning);
  }

  /** Whether it reads or changes a sequence or a setting, as making the next row may. */
  private static boolean mindsItsTurn(@Nullable Plan query) {
    return query != null
        && Plans.anyExpression(
            query,
            node ->
                node instanceof Expr.Call(var function, _)
                    && function.runsEveryTime()
                    && (SessionValues.isSessionCall(node) || function.hasEffect()));
  }

  /** Whether the statement, or a routine inside it, has written the rows with this stamp. */
  boolean hasWritten(long stamp) {
    if (overtaken == 0) {
      return false;
    }
    LongList later = run.view().laterStamps();
    ownStamps.addAll(later.subList(ownStamps.size(), later.size()));
    return ownStamps.contains(stamp);
  }

  QueryView view() {
    return run.view();
  }

  Environment onSnapshot(Environment base) {
    return run.onSnapshot(base);
  }

  boolean hasSent() {
    return sentAny;
  }

  long overtaken() {
    return overtaken;
  }

  /**
   * Meanwhile the sink locks its rows before a routine may wait, and flushes before one looks at
   * the target. It also flushes at the end.
   */
  void whileOpen(ChangeSink sink, Runnable work) {
    Runnable lockAll =
        () -> {
          sink.lock();
          lockGathered();
        };
    Runnable toTheEnd =
        () -> {
          try {
            work.run();
            sink.lock();
            computedAll = true;
          } catch (SqlException error) {
            computedAll = true;
            if (error.code().matches("(22|23|P0).*")
                || (early != null && error.origin() == SqlException.Origin.POSTGRES)) {
              // An earlier row's error goes first.
              sink.flush();
            }
            throw error;
          }
          sink.flush();
        };
    host.nesting().whileWriting(table.id(), lockAll, sink::flush, () -> overtaken++, toTheEnd);
  }

  private void lockGathered() {
    if (here.recheck() != null) {
      var _ = lock(gathering);
    }
    gathering.clear();
  }

  /** Stable routines give their rows singly, and each would be locked by itself. */
  private ValueRows inLots(Plan changes) {
    ValueRows rows = run.open(changes, Map.of());
    return program.command() != Program.Command.INSERT && RoutineCall.onlyStableIn(changes)
        ? rows.shownTo(gathering::addAll)
            .gathered(Batches.ROWS, LOT_BYTES)
            .shownTo(_ -> gathering.clear())
        : rows;
  }

  /**
   * Whether the writer only picks the rows of a locking subquery, and leaves their changes to this.
   */
  boolean computesPicked() {
    return program.subqueryLock() != null && here.recheck() != null;
  }

  private ValueRows changesTo(List<@Nullable Object[]> picked) {
    Iterator<@Nullable Object[]> rest = picked.iterator();
    ValueRows singly =
        new ValueRows(() -> rest.hasNext() ? changesTo(rest.next(), List.of()) : null, () -> {});
    return rowByRow ? singly : singly.gathered(Batches.ROWS, LOT_BYTES);
  }

  ValueRows changes(@Nullable Supplies supplied) {
    if (program.subqueryLock() != null) {
      ValueRows picked = ValueRows.of(send(pieces.pick(), List.of()));
      return computesPicked() ? changesTo(picked.all()) : picked;
    }
    KeyShift shift = here.shift();
    if (shift != null) {
      Plan keys = shift.keys();
      shifts =
          keys == null
              ? KeyShifts.FROM_LATER_ROWS
              : KeyShifts.among(
                  run.open(keys, Map.of()), Plans.types(keys.output()), shift.widths());
      if (shifts == KeyShifts.FROM_LATER_ROWS) {
        return inLots(shift.asWritten());
      }
    }
    Plan rows = requireNonNull(here.rows());
    return supplied == null
        ? inLots(rows)
        : run.open(rows, Map.of(Source.Role.SUPPLIED, sourceOf(supplied)));
  }

  /**
   * Hands on all the changes. A query around the write that draws by turns with it sets the pace.
   */
  private void forEachLot(ValueRows changes, Consumer<List<@Nullable Object[]>> write) {
    AskedRows rows = new AskedRows(changes, write, returned);
    Plan query = here.returning();
    if (query != null && rowByRow && program.enclosed()) {
      DataSource changed = new PieceRun.Lots(typesOf(Source.Role.CHANGED), 1, rows::fromStart);
      answered = List.of(); // If it fails, it must not run again.
      answered =
          run.open(query, Map.of(Source.Role.CHANGED, changed)).shownTo(early).atLeast(wantedRows);
    }
    rows.writeRest();
  }

  /** The rows of these changes are locked FOR UPDATE, also if the change then no longer applies. */
  void lockForUpdate(Predicate<@Nullable Object[]> changes) {
    locksForUpdate = changes;
  }

  /**
   * Locks the rows of these changes, and returns their newest states by id. It leaves out those
   * that are gone, or that this transaction has changed since.
   */
  Map<@Nullable Object, @Nullable Object[]> lock(List<@Nullable Object[]> lot) {
    return mayOweCheck
        ? host.transaction().work().lockToChange(() -> offer(lot, true, false))
        : offer(lot, true, false);
  }

  private Map<@Nullable Object, @Nullable Object[]> offer(
      List<@Nullable Object[]> lot, boolean patient, boolean onlyAsks) {
    int width = target.types().size();
    List<@Nullable Object[]> offered = new ArrayList<>();
    for (@Nullable Object[] change : lot) {
      if (change[ROW_ID] != null) {
        @Nullable Object[] key =
            Arrays.copyOf(Arrays.copyOf(change, firstColumn()), firstColumn() + width);
        if (Objects.equals(change[ACTION], (long) Program.Action.UPDATE.ordinal())) {
          System.arraycopy(foreseen(change), 0, key, firstColumn(), width - 2);
        }
        key[ACTION] = (long) Program.Action.LOCK.ordinal();
        System.arraycopy(change, ROW_ID, key, key.length - 2, 2);
        offered.add(key);
      }
    }
    Map<@Nullable Object, @Nullable Object[]> newest = new HashMap<>();
    if (!offered.isEmpty()) {
      List<Long> forUpdate =
          lot.stream()
              .filter(locksForUpdate)
              .map(change -> (Long) requireNonNull(change[ROW_ID]))
              .toList();
      ValueRows.of(
              send(
                  pieces.lock(),
                  run.view()
                      .locking(
                          offered, new Request.Page(offered.size(), patient, onlyAsks, forUpdate)),
                  List.of(),
                  null))
          .all()
          .forEach(row -> newest.put(row[width - 2], row));
    }
    return newest;
  }

  /** The new row as far as it is known, by whose keys the writer chooses the lock. */
  private @Nullable Object[] foreseen(@Nullable Object[] update) {
    List<Definition.TableColumn> columns = table.definition().columns();
    @Nullable Object[] row = new Object[columns.size()];
    for (int i : keyPlaces) {
      boolean later = columns.get(i).generated() && program.fires() != null;
      row[i] = update[firstColumn() + i + (later ? columns.size() : 0)];
    }
    return row;
  }

  private static int[] keyPlaces(Relation relation) {
    if (!(relation.definition() instanceof Definition.Table table)) {
      return new int[0];
    }
    return Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
        .flatMap(key -> key.columnIds().stream())
        .mapToInt(table.columns().stream().map(Definition.TableColumn::id).toList()::indexOf)
        .filter(place -> place >= 0)
        .toArray();
  }

  /**
   * Locks the rows of a lot, and hands on each change that still applies. With it comes a test that
   * fails once a routine has changed its row.
   */
  void forEachLocked(
      List<@Nullable Object[]> lot,
      UnaryOperator<List<@Nullable Object[]>> order,
      BiConsumer<@Nullable Object[], Runnable> action) {
    List<@Nullable Object[]> ordered = order.apply(lot);
    Map<@Nullable Object, @Nullable Object[]> newest;
    try {
      newest = lock(lot);
    } catch (SqlException error) {
      if (early != null && lot.size() > 1 && FailingRow.mayCause(error)) {
        var _ =
            FailingRow.among(
                ordered,
                part -> offer(part, false, false),
                (part, rows) -> forEachAmong(part, rows, action));
      }
      throw error;
    }
    forEachAmong(ordered, newest, action);
  }

  private void forEachAmong(
      List<@Nullable Object[]> ordered,
      Map<@Nullable Object, @Nullable Object[]> newest,
      BiConsumer<@Nullable Object[], Runnable> action) {
    Set<@Nullable Object> rewritten = rewrittenAmong(ordered, newest.keySet());
    UntouchedRows untouched = new UntouchedRows(this);
    for (int i = 0; i < ordered.size(); i++) {
      List<@Nullable Object[]> rest = ordered.subList(i, ordered.size());
      @Nullable Object[] change =
          current(rest.getFirst(), newest.get(rest.getFirst()[ROW_ID]), rewritten);
      if (change != null) {
        untouched.requireFirstOf(rest);
        action.accept(change, () -> untouched.requireFirstOf(rest));
      }
    }
  }

  /** The ids of the rows that could not be locked because a routine has changed them. */
  private Set<@Nullable Object> rewrittenAmong(
      List<@Nullable Object[]> lot, Set<@Nullable Object> locked) {
    Set<@Nullable Object> ids = new HashSet<>();
    if (overtaken > 0) {
      List<@Nullable Object[]> missing =
          lot.stream().filter(change -> !locked.contains(change[ROW_ID])).toList();
      missing.forEach(change -> ids.add(change[ROW_ID]));
      ids.removeAll(offer(missing, true, true).keySet());
    }
    return ids;
  }

  /**
   * In the order in which PostgreSQL most often finds the rows, which is that of their last writes.
   * That would not do for a join, nor for keys that make way for each other.
   */
  List<@Nullable Object[]> asWritten(List<@Nullable Object[]> lot) {
    boolean scans =
        program.recheck() == null
            && (program.command() == Program.Command.UPDATE
                || program.command() == Program.Command.DELETE);
    return scans
            && shifts == KeyShifts.NONE
            && lot.size() > 1
            && lot.stream().allMatch(this::keepsKey)
        ? lot.stream().sorted(AS_WRITTEN).toList()
        : lot;
  }

  boolean keepsKey(@Nullable Object[] change) {
    return IntStream.range(0, target.key().size())
        .allMatch(
            i -> Objects.deepEquals(change[KEY + i], change[firstColumn() + target.key().get(i)]));
  }

  /** The change to the state that {@link #lock} has found its row in. Null if none applies. */
  private @Nullable Object @Nullable [] current(
      @Nullable Object[] change,
      @Nullable Object @Nullable [] row,
      Set<@Nullable Object> rewritten) {
    if (!(change[ROW_ID] instanceof Long id)) {
      return change;
    }
    if (hasChanged(id)) {
      if (program.command() == Program.Command.MERGE) {
        throw affectedTwice("MERGE");
      }
      return null;
    }
    if (rewritten.contains(id)) {
      throw changedByRoutine();
    }
    if (row != null && Objects.equals(row[row.length - 1], change[STAMP])) {
      return change;
    }
    if (here.recheck() == null) {
      // FOR KEY SHARE has let another change it since it was picked.
      throw RetryBudget.refusal("could not serialize access due to concurrent update");
    }
    return again(change, row);
  }

  /** No later change of this write then applies to its row. */
  void noteChanged(@Nullable Object[] change) {
    if (change[ROW_ID] instanceof Long id) {
      changedRows.add(id.longValue());
      hold(3 * Long.BYTES);
    }
  }

  boolean hasChanged(@Nullable Object rowId) {
    return rowId instanceof Long id && changedRows.contains(id.longValue());
  }

  static SqlException affectedTwice(String command) {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION, command + " command cannot affect row a second time");
  }

  static SqlException changedByRoutine() {
    return new SqlException(
            SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
            "tuple to be updated was already modified by an operation triggered by the current command")
        .with(
            'H',
            "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.");
  }

  /** Tests the checks that only a proxy can. {@code earlier} writes the rows before this one. */
  void requireChecks(@Nullable Object[] change, Runnable earlier) {
    Plan violations = here.violations();
    if (violations == null
        || (Long) requireNonNull(change[ACTION]) > Program.Action.UPDATE.ordinal()) {
      return;
    }
    if (!mayCheck) {
      host.state().rights(confirmed.entries()).requireForChecks(confirmed.plan().bound().uses());
      mayCheck = true;
    }
    for (@Nullable Object[] broken :
        overChanged(violations, Collections.singletonList(rowOf(change)))) {
      earlier.run();
      send(
              pieces.write(),
              host.transaction().work(),
              Collections.singletonList(change),
              (String) broken[0])
          .close();
      throw new IllegalStateException("a writer took a row that breaks a check");
    }
  }

  void requireIndexRights(WriteTriggers.Change change, WriteTriggers triggers) {
    if (indexRights != null && change.newRow() != null) {
      // A row that moves is new to its partition's indexes.
      indexRights.requireFor(
          triggers.moves(change) ? null : change.oldRow(), change.row(), host.environment());
    }
  }

  /** Its new row, and the extra columns. */
  @Nullable Object[] rowOf(@Nullable Object[] change) {
    return Arrays.copyOfRange(change, firstColumn(), change.length);
  }

  /** What DO UPDATE does to stored rows. Each is followed by the proposed row that met it. */
  List<@Nullable Object[]> onConflict(List<@Nullable Object[]> conflicts) {
    return conflicts.isEmpty()
        ? conflicts
        : over(requireNonNull(here.onConflict()), Source.Role.CONFLICTS, conflicts);
  }

  Result send(int piece, List<@Nullable Object[]> changes) {
    return send(piece, host.transaction().work(), changes, null);
  }

  /** A change that waits to be written. */
  interface Unsent {
    @Nullable Object[] asSent();

    /** The session's, when it was ready. */
    Traces traces();
  }

  /**
   * Writes a lot, and hands it on with what the writer returns. If a row fails, those before it are
   * written first, as far as anyone could tell.
   */
  <T extends Unsent> void write(List<T> lot, BiConsumer<List<T>, Result> handler) {
    if (!computedAll) {
      run.beforeChange();
    }
    BiConsumer<List<T>, Result> written = early == null ? handler : keepingDraws(handler);
    Function<List<T>, Result> attempt =
        part ->
            send(pieces.write(), part.stream().<@Nullable Object[]>map(Unsent::asSent).toList());
    Result result;
    try {
      result = attempt.apply(lot);
    } catch (SqlException error) {
      if (lot.isEmpty()
          || !FailingRow.mayCause(error)
          || (early == null && lot.getFirst().traces().equals(Traces.now(host)))) {
        throw error;
      }
      FailingRow<T> first =
          lot.size() == 1
              ? new FailingRow<>(lot.getFirst(), error)
              : FailingRow.among(
                  lot,
                  error.state() == SqlState.LOCK_NOT_AVAILABLE
                      ? part -> host.state().cancellation().outOfPatience(() -> attempt.apply(part))
                      : attempt,
                  written);
      if (first == null) {
        throw error;
      }
      first.row().traces().dropLater(host);
      throw first.error();
    }
    written.accept(lot, result);
  }

  /**
   * For each row that the writer has returned for a lot, the traces of the change that made it.
   * Where it has skipped some and that is in doubt, they are those of a later one.
   */
  List<Traces> tracesOf(List<? extends Unsent> lot, List<@Nullable Object[]> rows) {
    if (rows.size() > lot.size()) {
      return Collections.nCopies(rows.size(), Traces.now(host));
    }
    int width = table.definition().columns().size();
    List<Traces> traces = new ArrayList<>();
    int place = 0;
    for (@Nullable Object[] row : rows) {
      int latest = lot.size() - rows.size() + traces.size();
      while (place < latest
          && !Arrays.deepEquals(
              Arrays.copyOf(rowOf(lot.get(place).asSent()), width), Arrays.copyOf(row, width))) {
        place++;
      }
      traces.add(lot.get(place++).traces());
    }
    return traces;
  }

  /**
   * Written rows are shown even if a later one fails. What is drawn for them, as by RETURNING, may
   * come after that one's traces, and must not be given back.
   */
  private <T extends Unsent> BiConsumer<List<T>, Result> keepingDraws(
      BiConsumer<List<T>, Result> handler) {
    Map<Long, Long> unsent = host.drawn().mark();
    return (rows, result) -> {
      try {
        handler.accept(rows, result);
      } finally {
        rows.forEach(row -> host.drawn().keepUpTo(row.traces().draws()));
        host.drawn().keepDrawnSince(unsent);
      }
    };
  }

  /**
   * Keeps a written row for the client, if it gets any. {@code traces} are as in {@link Unsent}.
   */
  void keep(@Nullable Object[] row, Traces traces) {
    if (program.returning() != null) {
      Plan returning = here.returning();
      List<@Nullable Object[]> rows = Collections.singletonList(row);
      for (@Nullable Object[] kept :
          returning != null && rowByRow && !program.enclosed()
              ? overChanged(returning, rows)
              : rows) {
        returned.add(kept);
        hold(ValueSizes.of(Arrays.asList(kept)));
        if (step != null) {
          step.noteRow(row, rowByRow ? Traces.now(host) : traces);
        }
      }
    }
  }

  /** The rows that it has kept since this was last called. */
  List<@Nullable Object[]> takeReturned() {
    List<@Nullable Object[]> rows = new ArrayList<>(returned);
    returned.clear();
    return rows;
  }

  /** {@code failure} is what ended the write early, if anything. */
  private List<@Nullable Object[]> answer(@Nullable SqlException failure) {
    if (answered != null) {
      return answered;
    }
    Plan returning = here.returning();
    if (returning == null || rowByRow) {
      if (early != null) {
        early.accept(returned);
      }
      return returned;
    }
    List<SqlType> types = typesOf(Source.Role.CHANGED);
    DataSource changed =
        failure == null
            ? MemorySource.ofRows(types, returned)
            : new PieceRun.Lots(
                types, returned.size(), () -> ValueRows.endingIn(returned, failure));
    return run.open(returning, Map.of(Source.Role.CHANGED, changed))
        .shownTo(early)
        .atLeast(program.enclosed() ? wantedRows : Long.MAX_VALUE);
  }

  private DataSource sourceOf(Supplies supplied) {
    Iterator<@Nullable Object[]> rows = supplied.asValues();
    return new PieceRun.Lots(
        typesOf(Source.Role.SUPPLIED),
        LOT_ROWS,
        () ->
            new ValueRows(
                () -> rows.hasNext() ? Collections.singletonList(rows.next()) : null, () -> {}));
  }

  /** What becomes of a change whose row has changed, or is gone. Null if it no longer applies. */
  private @Nullable Object @Nullable [] again(
      @Nullable Object[] change, @Nullable Object @Nullable [] row) {
    List<SqlType> joined = typesOf(Source.Role.JOINED);
    List<@Nullable Object[]> pairs = new ArrayList<>();
    if (!joined.isEmpty() && !computesPicked()) {
      @Nullable Object[] pair =
          Arrays.copyOfRange(change, change.length - joined.size() + 2, change.length + 2);
      pair[pair.length - 2] = change[ROW_ID];
      pair[pair.length - 1] = 0L;
      pairs.add(pair);
    }
    List<@Nullable Object[]> revised = changesTo(row, pairs);
    return revised.isEmpty() ? null : revised.getFirst();
  }

  private List<@Nullable Object[]> changesTo(
      @Nullable Object @Nullable [] row, List<@Nullable Object[]> pairs) {
    List<@Nullable Object[]> revised =
        run.open(
                requireNonNull(here.recheck()),
                Map.of(
                    Source.Role.TARGET,
                        MemorySource.ofRows(
                            target.types(),
                            row == null ? List.of() : Collections.singletonList(row)),
                    Source.Role.JOINED, MemorySource.ofRows(typesOf(Source.Role.JOINED), pairs)))
            .all();
    if (computesPicked()) {
      revised.removeIf(each -> Objects.equals(each[ACTION], (long) Program.Action.LOCK.ordinal()));
    }
    return revised;
  }

  private Result send(
      int index, Runner runner, List<@Nullable Object[]> changes, @Nullable String brokenCheck) {
    CachedPlan piece = plan.sent().get(index);
    List<SqlType> types =
        piece.bound().program().queries().getFirst().output().stream()
            .map(column -> column.type().plain())
            .toList();
    List<String> names = RowValue.defaultNames(types.size());

    // What the transaction has staged since may rest on rows that the statement's snapshot lacks.
    ReadPoint point = confirmed.point();
    if (sentAny) {
      point = runner.readPointSinceWrite(piece.statement().tableIds());
    } else if (amongOthers
        || (confirmed.runner() instanceof QueryView && program.fires() != null)
        || host.nesting().statements() != statementsBefore) {
      point = runner.readPoint(piece.statement().tableIds());
    }
    Confirmed part = new Confirmed(piece, runner, point, confirmed.entries());
    Invocation invocation =
        run.invocation(
            changes.stream()
                .map(row -> new RowValue(names, types, Arrays.copyOf(row, types.size())))
                .toList(),
            brokenCheck);
    if (overtaken > 0
        && here.onConflict() == null
        && program.onConflict() != null
        && program.onConflict().update() != null) {
      invocation = invocation.after(List.copyOf(run.view().laterStamps()));
    }
    if (step != null && here.rows() == null && program.subqueryLock() == null && !sentAny) {
      invocation = step.leaveToWriter(piece, invocation);
    }
    boolean hasTable =
        mayOweCheck && sentAny && host.transaction().hasTaken(table.id(), LockMode.ROW_EXCLUSIVE);
    Result result;
    try {
      result = sentRows < LONG_ROWS ? writer.apply(part, invocation) : asWork(part, invocation);
    } catch (RerunException.TableWasLocked suspected) {
      if (!hasTable) {
        throw suspected;
      }
      // Nobody can have locked it. After a failure, only a newer point shows its writer that.
      point = runner.readPoint(piece.statement().tableIds());
      result = writer.apply(new Confirmed(piece, runner, point, confirmed.entries()), invocation);
    }
    sentAny = true;
    sentRows += changes.size();
    return result;
  }

  private Result asWork(Confirmed part, Invocation invocation) {
    try (RetryBudget budget = RetryBudget.resume()) {
      long start = System.nanoTime();
      Result result = writer.apply(part, invocation);
      budget.noteWork(System.nanoTime() - start);
      return result;
    }
  }

  private List<@Nullable Object[]> overChanged(Plan query, List<@Nullable Object[]> rows) {
    return over(query, Source.Role.CHANGED, rows);
  }

  private List<@Nullable Object[]> over(
      Plan query, Source.Role role, List<@Nullable Object[]> rows) {
    return open(query, role, rows).all();
  }

  private ValueRows open(Plan query, Source.Role role, List<@Nullable Object[]> rows) {
    return run.open(query, Map.of(role, MemorySource.ofRows(typesOf(role), rows)));
  }

  private List<SqlType> typesOf(Source.Role role) {
    return confirmed.plan().bound().sources().stream()
        .filter(each -> each.role() == role)
        .findFirst()
        .map(Source::types)
        .orElse(List.of());
  }

  int firstColumn() {
    return KEY + target.key().size();
  }

  void hold(long bytes) {
    run.hold(bytes);
  }
}
