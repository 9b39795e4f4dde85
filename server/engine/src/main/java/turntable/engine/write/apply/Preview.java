package turntable.engine.write.apply;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.batch.BatchRouting;
import turntable.engine.run.Execution;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engineapi.Recomputation;
import turntable.engineapi.Values;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Sample;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * Works out what a statement would answer and change at its read point. It takes no lock and stages
 * nothing.
 */
public final class Preview {
  private static final int MAX_ROWS = 100_000;

  /** So low that a condition which samples rows by random() lets them through. */
  private static final double DRAW = 1.0 / 1024;

  private final Execution execution;
  private final boolean ofRecomputations;
  private final List<Answer> answers = new ArrayList<>();

  private Preview(Execution execution, boolean ofRecomputations) {
    this.ofRecomputations = ofRecomputations;
    this.execution = execution;
  }

  public static Preview of(Execution execution, List<Recomputation> recomputations) {
    execution.fixDraws(DRAW);
    execution.loadTables();
    Preview preview = new Preview(execution, !recomputations.isEmpty());
    if (preview.ofRecomputations) {
      recomputations.forEach(preview::recompute);
      return preview;
    }
    switch (execution.statement().program()) {
      case Program.Read<PlannedQuery>(var query) ->
          preview.run(query, () -> BatchRouting.open(execution, query));
      case Program.Write<PlannedQuery> write -> preview.write(write);
    }
    return preview;
  }

  public Sample toSample(long cpuMicros, double usualCpuMicros) {
    return new Sample(
        answers, cpuMicros, usualCpuMicros, ofRecomputations, !execution.statement().forOneText());
  }

  private void recompute(Recomputation wanted) {
    Program.Write<PlannedQuery> write =
        (Program.Write<PlannedQuery>) execution.statement().program();
    Map<Source.Role, DataSource> given = new EnumMap<>(Source.Role.class);
    for (Recomputation.Given each : wanted.given()) {
      given.put(
          each.role(),
          MemorySource.ofRows(execution.typesOf(each.role()), Values.decodeRows(each.rows())));
    }
    if (wanted.hidden() != null) {
      Snapshot table = execution.view(write.target()).own();
      given.put(
          Source.Role.TARGET,
          table.with(execution.services().tables().decode(wanted.hidden(), table.definition())));
    }
    PlannedQuery query = write.queries().get(wanted.query());
    run(query, () -> execution.open(query, given));
  }

  private void write(Program.Write<PlannedQuery> write) {
    write.saved().forEach(query -> run(query, () -> execution.open(query)));
    Layout layout = new Layout((Definition.Table) execution.relation(write.target()).definition());
    Snapshot table = execution.view(write.target()).own();
    Program.OnConflict<PlannedQuery> onConflict = write.onConflict();
    List<Proposal> applied = new ArrayList<>();
    List<@Nullable Object[]> conflicts = new ArrayList<>();
    for (@Nullable Object[] row : changes(write)) {
      Proposal proposal = Proposal.of(row, layout);
      Row stored =
          onConflict == null
              ? null
              : layout.arbiters(proposal.toRow(0, 0, layout), onConflict.arbiter()).stream()
                  .map(key -> key.findIn(table))
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
      if (stored == null) {
        applied.add(proposal);
      } else {
        conflicts.add(proposal.meeting(stored, layout));
      }
    }
    run(onConflict == null ? null : onConflict.update(), Source.Role.CONFLICTS, conflicts)
        .forEach(row -> applied.add(Proposal.of(row, layout)));
    run(
        write.violations(),
        Source.Role.CHANGED,
        applied.stream().filter(Proposal::makesNewRow).map(Proposal::changed).toList());
    run(write.returning(), Source.Role.CHANGED, applied.stream().map(Proposal::changed).toList());
    PlannedQuery recheck = write.recheck();
    DataSource pairs =
        WriteRun.pairsOf(applied.stream().filter(each -> !each.inserts()).toList(), execution);
    if (recheck != null && pairs != null) {
      run(recheck, () -> execution.open(recheck, Source.Role.JOINED, pairs));
    }
  }

  /**
   * The rows of changes. Pairs are numbered by their place, so those of a write that has them are
   * sorted by their text: two engines may rightly join in different orders.
   */
  private List<@Nullable Object[]> changes(Program.Write<PlannedQuery> write) {
    List<@Nullable Object[]> rows =
        run(write.changes(), () -> BatchRouting.open(execution, write.changes()));
    if (write.recheck() == null || !answers.getLast().hasRows()) {
      return rows;
    }
    List<String[]> texts =
        answers.getLast().rows().stream().map(row -> row.toArray(String[]::new)).toList();
    return IntStream.range(0, rows.size())
        .boxed()
        .sorted((one, other) -> Arrays.compare(texts.get(one), texts.get(other)))
        .<@Nullable Object[]>map(rows::get)
        .toList();
  }

  private List<@Nullable Object[]> run(
      @Nullable PlannedQuery query, Source.Role role, List<@Nullable Object[]> rows) {
    return query == null ? List.of() : run(query, () -> execution.open(query, role, rows));
  }

  /**
   * Records the query's answer and returns its rows, unless an earlier query gave none to go on.
   */
  private List<@Nullable Object[]> run(PlannedQuery query, Supplier<BatchStream> open) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (answers.isEmpty() || answers.getLast().hasRows()) {
      try (BatchStream stream = open.get()) {
        answers.add(Answer.read(stream, query.types(), execution.session(), MAX_ROWS, rows::add));
      } catch (SqlException e) {
        if (Answer.isFault(e)) {
          throw e;
        }
        answers.add(Answer.failed(e.state()));
      }
    }
    return rows;
  }
}
