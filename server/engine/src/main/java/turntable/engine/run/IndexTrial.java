package turntable.engine.run;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.EngineProtocol.IndexUse;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.kernel.MemorySource;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;
import turntable.table.Snapshot;

/**
 * Finds the indexes that a statement would use. Tables choose them as they are read, so it starts
 * the statement's queries on the first rows of each read. It draws from no sequence, does not
 * sleep, and stops at an error or after a moment.
 */
public final class IndexTrial {
  private static final Duration MAX_TIME = Duration.ofMillis(500);

  private final Execution execution;
  private final Set<IndexUse> uses = Collections.synchronizedSet(new LinkedHashSet<>());

  private IndexTrial(Execution execution) {
    this.execution = execution;
  }

  public static EngineProtocol.IndexUses of(Execution execution) {
    execution.loadTables();
    IndexTrial trial = new IndexTrial(execution);
    switch (execution.statement().program()) {
      case Program.Read<PlannedQuery>(var query) -> trial.start(query);
      case Program.Write<PlannedQuery> write -> {
        write.saved().forEach(trial::start);
        trial.start(write.changes());
      }
    }
    return new EngineProtocol.IndexUses(List.copyOf(trial.uses));
  }

  private void start(PlannedQuery query) {
    try (BatchStream rows =
        execution.open(
            query,
            this::rowsIn,
            new Harmless(execution.surroundings(false), Deadline.after(MAX_TIME)))) {
      rows.next();
    } catch (SqlException _) {
      // EXPLAIN raises no error of the statement's, and shows the reads that came before it.
    }
  }

  private DataSource rowsIn(int slot) {
    Source.Role role = execution.statement().sources().get(slot).role();
    return role == Source.Role.TABLE || role == Source.Role.TARGET
        ? new Watched(slot, execution.view(slot).own())
        : new MemorySource(List.of());
  }

  /** Draws from no sequence, does not sleep, and ends at the deadline. */
  public record Harmless(Environment base, Deadline deadline) implements Environment.Forwarding {
    @Override
    public void checkCancelled() {
      base.checkCancelled();
      if (deadline.passed()) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the trial has run long enough");
      }
    }

    @Override
    public void sleep(Duration duration) {}

    @Override
    public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      throw SqlException.unsupported("a sequence in EXPLAIN");
    }
  }

  private final class Watched implements DataSource {
    private final int slot;
    private final Snapshot table;

    Watched(int slot, Snapshot table) {
      this.slot = slot;
      this.table = table;
    }

    @Override
    public long estimatedRows() {
      return table.estimatedRows();
    }

    @Override
    public double distinctValues(int field) {
      return table.distinctValues(field);
    }

    @Override
    public IndexOffer indexes() {
      return table.indexes();
    }

    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      note(fields, restrictions, null);
      try (BatchStream rows = table.scan(fields, restrictions, 1).getFirst()) {
        Batch first = rows.next();
        return List.of(Batches.stream(first == null ? List.of() : List.of(first)));
      }
    }

    @Override
    public @Nullable OrderedRows scanInOrder(
        int[] fields, List<Restriction> restrictions, OrderedRows.Wanted wanted) {
      note(fields, restrictions, wanted);
      return table.scanInOrder(fields, restrictions, wanted);
    }

    private void note(
        int[] fields, List<Restriction> restrictions, OrderedRows.@Nullable Wanted wanted) {
      Definition.Index index = table.indexFor(fields, restrictions, wanted);
      if (index != null) {
        uses.add(new IndexUse(slot, index, wanted != null));
      }
    }
  }
}
