package turntable.engine.run;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Recomputation;
import turntable.engineapi.Reply;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.plan.Source;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * Lists the queries that a verified write runs once it has gone beyond its snapshot, each with the
 * rows that it was given. Until then it does what the engines were compared on beforehand.
 */
public final class Recomputations {
  /** They travel in one message, beside the write's answer. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int BYTES_PER_QUERY = 100;

  private final Execution execution;

  /** For the target's snapshot and each view of it, the deletions that make that view. */
  private final IdentityHashMap<DataSource, List<Row>> views = new IdentityHashMap<>();

  private final Snapshot target;
  private final List<Recomputation> queries = new ArrayList<>();
  private long bytes;
  private boolean hasBegun;

  Recomputations(Execution execution, Snapshot target) {
    this.execution = execution;
    this.target = target;
    views.put(target, List.of());
  }

  public void begin() {
    hasBegun = true;
  }

  public boolean hasBegun() {
    return hasBegun;
  }

  /** A view of the whole table is listed by what it lacks. */
  public void noteView(Snapshot view, Snapshot base, List<Row> deletions) {
    List<Row> earlier = views.get(base);
    if (earlier != null && bytes <= MAX_BYTES) {
      views.put(view, Stream.concat(earlier.stream(), deletions.stream()).toList());
    }
  }

  void note(PlannedQuery query, Map<Source.Role, DataSource> sources) {
    if (!hasBegun || bytes > MAX_BYTES) {
      return;
    }
    List<Recomputation.Given> given = new ArrayList<>();
    byte[] hidden = null;
    for (Map.Entry<Source.Role, DataSource> each : sources.entrySet()) {
      List<Row> deletions = views.get(each.getValue());
      if (deletions != null) {
        hidden =
            execution
                .services()
                .tables()
                .encoder(target.definition())
                .apply(new Change.Rows(deletions));
        bytes += hidden.length;
      } else {
        given.add(new Recomputation.Given(each.getKey(), encode(each.getKey(), each.getValue())));
      }
    }
    bytes += BYTES_PER_QUERY;
    queries.add(
        new Recomputation(execution.statement().program().queries().indexOf(query), given, hidden));
  }

  private byte[] encode(Source.Role role, DataSource source) {
    int[] fields = IntStream.range(0, execution.typesOf(role).size()).toArray();
    List<@Nullable Object[]> rows = new ArrayList<>();
    long size = 0;
    for (BatchStream part : source.scan(fields, List.of(), 1)) {
      try (part) {
        for (Batch batch; size <= MAX_BYTES && (batch = part.next()) != null; ) {
          size += Batches.bytes(batch);
          rows.addAll(Batches.rows(Batches.stream(List.of(batch))));
        }
      }
    }
    byte[] encoded = Values.encodeRows(rows.iterator(), MAX_BYTES + 1);
    bytes += Math.max(size, encoded.length);
    return encoded;
  }

  Reply addTo(Reply reply) {
    return hasBegun ? new Reply.Recomputed(reply, bytes <= MAX_BYTES ? queries : null) : reply;
  }
}
