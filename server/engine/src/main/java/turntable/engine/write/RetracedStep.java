package turntable.engine.write;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Execution;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.KeyLog;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engineapi.Call;
import turntable.engineapi.Ending;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.Input;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Retrace;
import turntable.engineapi.SnapshotWrite;
import turntable.kernel.DataSource;
import turntable.kernel.Resources;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** Runs one step of a failed statement again, for {@link Retrace.Now}. Any node can. */
public final class RetracedStep {
  /** Ends the run wherever it is. */
  private static final class EnoughRows extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Execution execution;
  private final Retrace.Now wanted;
  private long rows;
  private long digest;

  private RetracedStep(Execution execution, Retrace.Now wanted) {
    this.execution = execution;
    this.wanted = wanted;
  }

  public static Retrace.Tally of(Execution execution, Retrace.Now wanted) {
    // Helpers would ask for rows ahead of their reader.
    return Resources.withoutHelpers(new RetracedStep(execution, wanted)::run);
  }

  private Retrace.Tally run() {
    DrawLog draws = new DrawLog();
    wanted.trail().draws().forEach(draws::add);
    Map<Long, Long> untaken = new HashMap<>(draws.mark());
    draws.goTo(Map.of());
    execution.drawOnlyFrom(draws);
    Map<Integer, Integer> asked = new ConcurrentHashMap<>();
    wanted.counted().forEach(index -> execution.countRows(index, count -> asked.put(index, count)));
    execution.loadTables();
    ChanceLog chances = ChanceLog.repeating(wanted.trail().chances());
    Reply.Failed failure = null;
    try {
      switch (execution.statement().program()) {
        case Program.Read<PlannedQuery> read -> digestAll(execution.retrace(read.query(), chances));
        case Program.Write<PlannedQuery> write -> UnusedDraws.runSingly(runOf(write), chances);
      }
    } catch (EnoughRows _) {
      // The counts are those of its last row.
    } catch (SqlException error) {
      failure = Reply.Failed.of(error);
    }
    draws.mark().forEach((id, taken) -> untaken.merge(id, -taken, Long::sum));
    return new Retrace.Tally(untaken, asked, digest, failure);
  }

  private void digestAll(BatchStream stream) {
    try (stream) {
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        for (int row = 0; row < batch.size(); row++) {
          digest =
              Retrace.Tally.digest(
                  digest, Arrays.asList(Batches.row(batch, row)).subList(0, wanted.width()));
          if (++rows == wanted.rows()) {
            throw new EnoughRows();
          }
        }
      }
    }
  }

  /** As if it had the table to itself. Nothing is staged, so the route is of no account. */
  private WriteRun runOf(Program.Write<PlannedQuery> write) {
    Call call = execution.call();
    Relation table = execution.relation(write.target());
    Execution.View view = execution.view(write.target());
    Route route = new Route(execution.services().engine(), 1, 1);
    Request.Target target =
        new Request.Target(
            new TableHead(table.id(), view.committed().version(), 1, route, 0), call.position());
    GeneralWrite request =
        new GeneralWrite(
            new Request.Attempt(call, target, call.position(), 1),
            Request.Mode.ALONE,
            new SnapshotWrite.AsPlanned(),
            false,
            Input.COMPUTED,
            Ending.STAGE,
            List.of(),
            false,
            List.of());
    Layout layout = new Layout((Definition.Table) table.definition());
    PlannedQuery returning = write.returning();
    return new WriteRun(
        execution.services(),
        execution.job(),
        request,
        execution,
        write.with(
            write.target(), returning == null ? null : new Digested(returning), write.enclosed()),
        layout,
        new Changes(execution.services().tables(), table.id(), layout),
        view,
        execution.services().ids().next(),
        new KeyLog(List.of()));
  }

  /** A RETURNING that keeps its rows to itself. */
  private final class Digested implements PlannedQuery {
    private final PlannedQuery returning;

    Digested(PlannedQuery returning) {
      this.returning = returning;
    }

    @Override
    public List<SqlType> types() {
      return returning.types();
    }

    @Override
    public boolean joins() {
      return returning.joins();
    }

    @Override
    public BatchStream open(
        IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
      digestAll(returning.singly().open(slots, parameters, environment));
      return () -> null;
    }
  }
}
