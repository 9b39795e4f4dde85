package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.batch.BatchCall;
import turntable.engine.batch.BatchRouting;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.WriteRun;
import turntable.kernel.vector.BatchStream;
import turntable.table.Change;

/** The first phase of a write, which the Spark cluster takes over if it is large enough. */
public sealed interface ClusterDraft {
  /** The rows of the {@code changes} query, wherever they were computed. */
  record InRows(BatchStream rows) implements ClusterDraft {}

  /** What a {@link BulkDraft} would have made of them. */
  record InFiles(Change.Files change) implements ClusterDraft {}

  /** Without {@code drafts}, the write does not suit a bulk draft. */
  static ClusterDraft of(WriteRun run, @Nullable Supplier<BulkDraft> drafts) {
    PlannedQuery changes = run.program().changes();
    BatchStream here =
        run.isSupplied() ? run.open() : BatchRouting.openHere(run.execution(), changes);
    if (here != null) {
      return new InRows(here);
    }
    BatchCall call = new BatchCall(run.execution(), changes);
    switch (call.run(drafts == null ? 0 : run.stamp())) {
      case BatchCall.Computed(BatchStream rows) -> {
        return new InRows(rows);
      }
      case BatchCall.Written(List<byte[]> runs) -> {
        Change.Files joined = run.changes().join(runs, run.position());
        if (joined != null) {
          return new InFiles(joined);
        }
      }
      case BatchCall.Doubted(var rows) -> {
        try (BulkDraft trial = requireNonNull(drafts).get()) {
          var _ = trial.writeAll(rows, () -> null);
        }
      }
    }
    // Rare, as when a key that the snapshot has was freed since. The writer must see every row.
    return new InRows(call.rows());
  }
}
