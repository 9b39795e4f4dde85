package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Request;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.PiecedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.Conflicts;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Pieces;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/**
 * A write that calls stored routines. A writer never calls back, so the proxy computes the changes
 * and sends them in lots. It does for them what a writer would: it has their rows locked, and
 * computes anew those that another transaction has changed meanwhile.
 */
final class CallingWrite {
  private static final int LOT_ROWS = 2_000;
  private static final int LOT_BYTES = 1 << 20;

  /** The places of a change's first columns. */
  private static final int ACTION = 0;

  private static final int ROW_ID = 1;
  private static final int STAMP = 2;
  private static final int KEY = 3;

  private final Session session;
  private final Confirmed confirmed;
  private final PieceRun run;
  private final PiecedPlan plan;
  private final Pieces.Here here;
  private final Program.Write<Plan> program;
  private final Source target;
  private final BiFunction<Confirmed, Invocation, Result> writer;
  private final List<@Nullable Object[]> unsent = new ArrayList<>();
  private final List<@Nullable Object[]> returned = new ArrayList<>();
  private final Set<@Nullable Object> changedRows = new HashSet<>();
  private final long statementsBefore;
  private final boolean rowByRow;
  private long unsentBytes;
  private long heldBytes;
  private long count;
  private boolean sentAny;

  /** Whether a routine may have changed rows of the target. */
  private boolean overtaken;

  private CallingWrite(
      Session session,
      Confirmed confirmed,
      PieceRun run,
      BiFunction<Confirmed, Invocation, Result> writer) {
    this.session = session;
    this.confirmed = confirmed;
    this.run = run;
    this.writer = writer;
    this.plan = confirmed.plan().pieces();
    this.here = plan.bound().here();
    this.program = (Program.Write<Plan>) confirmed.plan().bound().program();
    this.target = confirmed.plan().bound().sources().get(program.target());
    this.rowByRow = Pieces.returnsRowByRow(program);
    this.statementsBefore = session.nesting().statements();
  }

  /** {@code writer} runs one piece in the transaction. */
  static Result run(
      Session session,
      EngineCalls engines,
      Confirmed write,
      Invocation invocation,
      BiFunction<Confirmed, Invocation, Result> writer) {
    try (PieceRun run =
        new PieceRun(
            session,
            engines,
            write,
            invocation.parameters(),
            new StatementContext(session, write.entries()))) {
      CallingWrite calling = new CallingWrite(session, write, run, writer);
      try {
        calling.writeAll(invocation.supplied());
        return run.answer(calling.answer(), calling.count, invocation);
      } catch (RerunException rerun) {
        throw calling.sentAny ? Conflicts.definitionChanged() : rerun;
      }
    }
  }

  private void writeAll(@Nullable Supplies supplied) {
    Plan changes = here.rows();
    if (changes != null) {
      Relation table = requireNonNull(confirmed.plan().statement().target());
      try (ValueRows rows =
          run.open(
              changes,
              supplied == null ? Map.of() : Map.of(Source.Role.SUPPLIED, sourceOf(supplied)))) {
        session
            .nesting()
            .whileWriting(
                table.id(),
                this::beforeInnerStatement,
                () -> {
                  for (List<@Nullable Object[]> lot; (lot = rows.lots().get()) != null; ) {
                    lot.forEach(this::take);
                  }
                });
      }
      flush();
    }
    if (!sentAny) {
      write(List.of(), null);
    }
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

  private void take(@Nullable Object[] change) {
    if (change[ROW_ID] == null) {
      requireChecks(change);
    }
    unsent.add(change);
    unsentBytes += ValueSizes.of(Arrays.asList(change));
    if (rowByRow || unsent.size() >= LOT_ROWS || unsentBytes >= LOT_BYTES) {
      flush();
    }
  }

  private void beforeInnerStatement(boolean writes) {
    flush();
    overtaken |= writes;
  }

  private void flush() {
    List<@Nullable Object[]> lot = new ArrayList<>(unsent);
    unsent.clear();
    unsentBytes = 0;
    if (here.recheck() != null && lot.stream().anyMatch(change -> change[ROW_ID] != null)) {
      lot = locked(lot);
    }
    if (!lot.isEmpty()) {
      write(lot, null);
    }
  }

  /**
   * The changes that still apply once their rows are locked, each to the newest state of its row.
   */
  private List<@Nullable Object[]> locked(List<@Nullable Object[]> lot) {
    int width = target.types().size();
    List<@Nullable Object[]> keys = new ArrayList<>();
    for (@Nullable Object[] change : lot) {
      if (change[ROW_ID] != null) {
        @Nullable Object[] key =
            Arrays.copyOf(Arrays.copyOf(change, firstColumn()), firstColumn() + width);
        key[ACTION] = (long) Program.Action.LOCK.ordinal();
        System.arraycopy(change, ROW_ID, key, key.length - 2, 2);
        keys.add(key);
      }
    }
    Map<@Nullable Object, @Nullable Object[]> newest = new HashMap<>();
    ValueRows.of(
            send(
                plan.bound().lock(),
                run.view().locking(keys, new Request.Page(keys.size(), true)),
                List.of(),
                null))
        .all()
        .forEach(row -> newest.put(row[width - 2], row));
    List<@Nullable Object[]> current = new ArrayList<>();
    for (@Nullable Object[] change : lot) {
      @Nullable Object[] row = newest.get(change[ROW_ID]);
      if (change[ROW_ID] == null) {
        current.add(change);
      } else if (!changedRows.contains(change[ROW_ID])) {
        if (row == null && overtaken) {
          throw new SqlException(
              SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
              "tuple to be updated was already modified by an operation triggered by the current command");
        }
        @Nullable Object[] now =
            row != null && Objects.equals(row[width - 1], change[STAMP])
                ? change
                : again(change, row);
        if (now != null) {
          requireChecks(now);
          current.add(now);
          changedRows.add(now[ROW_ID]);
          hold(ValueSizes.OBJECT_BYTES + ValueSizes.of(now[ROW_ID]));
        }
      } else if (program.command() == Program.Command.MERGE) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time");
      }
    }
    return current;
  }

  /** What becomes of a change whose row has changed, or is gone. Null if it no longer applies. */
  private @Nullable Object @Nullable [] again(
      @Nullable Object[] change, @Nullable Object @Nullable [] row) {
    List<SqlType> joined = typesOf(Source.Role.JOINED);
    List<@Nullable Object[]> pairs = new ArrayList<>();
    if (!joined.isEmpty()) {
      @Nullable Object[] pair =
          Arrays.copyOfRange(change, change.length - joined.size() + 2, change.length + 2);
      pair[pair.length - 2] = change[ROW_ID];
      pair[pair.length - 1] = 0L;
      pairs.add(pair);
    }
    List<@Nullable Object[]> revised =
        run.open(
                requireNonNull(here.recheck()),
                Map.of(
                    Source.Role.TARGET,
                        MemorySource.ofRows(
                            target.types(),
                            row == null ? List.of() : Collections.singletonList(row)),
                    Source.Role.JOINED, MemorySource.ofRows(joined, pairs)))
            .all();
    return revised.isEmpty() ? null : revised.getFirst();
  }

  private void requireChecks(@Nullable Object[] change) {
    Plan violations = here.violations();
    if (violations == null
        || (Long) requireNonNull(change[ACTION]) > Program.Action.UPDATE.ordinal()) {
      return;
    }
    for (@Nullable Object[] broken :
        overChanged(
            violations,
            Collections.singletonList(Arrays.copyOfRange(change, firstColumn(), change.length)))) {
      flush();
      write(Collections.singletonList(change), (String) broken[0]);
      throw new IllegalStateException("a writer took a row that breaks a check");
    }
  }

  private void write(List<@Nullable Object[]> changes, @Nullable String brokenCheck) {
    Result result = send(plan.bound().write(), session.transaction().work(), changes, brokenCheck);
    for (@Nullable Object[] row : ValueRows.of(result).all()) {
      if (program.onConflict() != null && program.onConflict().update() != null) {
        requireChecks(asInsert(row));
        requireFirstUpsertOf(row);
      }
      if (program.returning() != null) {
        @Nullable Object[] kept =
            rowByRow
                ? overChanged(requireNonNull(here.returning()), Collections.singletonList(row))
                    .getFirst()
                : row;
        returned.add(kept);
        hold(ValueSizes.of(Arrays.asList(kept)));
      }
    }
    count += result.count();
  }

  /** The writer can tell this only within one lot. */
  private void requireFirstUpsertOf(@Nullable Object[] row) {
    List<Integer> arbiter = requireNonNull(requireNonNull(program.onConflict()).arbiter());
    List<Integer> ids =
        requireNonNull(confirmed.plan().statement().target()).definition().columns().stream()
            .map(Definition.TableColumn::id)
            .toList();
    List<Integer> places = arbiter.stream().filter(ids::contains).map(ids::indexOf).toList();
    List<@Nullable Object> key = new ArrayList<>();
    (places.isEmpty() ? target.key() : places).forEach(place -> key.add(row[place]));
    if (key.isEmpty() || key.contains(null) || overtaken) {
      return;
    }
    if (!changedRows.add(key)) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    hold(ValueSizes.OBJECT_BYTES + ValueSizes.of(key));
  }

  private @Nullable Object[] asInsert(@Nullable Object[] row) {
    @Nullable Object[] change = new Object[firstColumn() + row.length];
    change[ACTION] = (long) Program.Action.INSERT.ordinal();
    System.arraycopy(row, 0, change, firstColumn(), row.length);
    return change;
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
    ReadPoint point =
        sentAny || session.nesting().statements() != statementsBefore
            ? runner.readPoint(piece.statement().tableIds())
            : confirmed.point();
    Result result =
        writer.apply(
            new Confirmed(piece, runner, point, confirmed.entries()),
            run.invocation(
                changes.stream()
                    .map(row -> new RowValue(names, types, Arrays.copyOf(row, types.size())))
                    .toList(),
                brokenCheck));
    sentAny = true;
    return result;
  }

  private List<@Nullable Object[]> answer() {
    Plan returning = here.returning();
    return returning == null || rowByRow ? returned : overChanged(returning, returned);
  }

  private List<@Nullable Object[]> overChanged(Plan query, List<@Nullable Object[]> rows) {
    return run.open(
            query,
            Map.of(Source.Role.CHANGED, MemorySource.ofRows(typesOf(Source.Role.CHANGED), rows)))
        .all();
  }

  private List<SqlType> typesOf(Source.Role role) {
    return confirmed.plan().bound().sources().stream()
        .filter(each -> each.role() == role)
        .findFirst()
        .map(Source::types)
        .orElse(List.of());
  }

  private int firstColumn() {
    return KEY + target.key().size();
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    WorkMemory.expect(heldBytes);
  }
}
