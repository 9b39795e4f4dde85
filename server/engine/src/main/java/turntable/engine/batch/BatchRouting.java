package turntable.engine.batch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.engine.run.Execution;
import turntable.engine.run.IndexTrial;
import turntable.engine.run.PlannedQuery;
import turntable.engineapi.BatchProtocol.Choice;
import turntable.engineapi.Terms;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;

/**
 * Decides between this node and the Spark cluster. A statement starts here, and leaves if its scans
 * prove large before it has given a row.
 */
public final class BatchRouting {
  /** A write with more than this is large. */
  private static final int SMALL_WRITE_ROWS = 1_000;

  private static final long SMALL_WRITE_BYTES = 4 << 20;

  /** With {@code turntable.batch} on, so is one that reads this many. */
  private static final long LARGE_WRITE_READS = 100_000;

  private static final Duration TRIAL_TIME = Duration.ofSeconds(1);

  private BatchRouting() {}

  /** A read's rows, wherever they are computed. */
  public static BatchStream open(Execution execution, PlannedQuery query) {
    BatchStream here = openHere(execution, query);
    return here != null ? here : new BatchCall(execution, query).rows();
  }

  /** The rows of a read or of a write's changes, or null if the cluster should compute them. */
  public static @Nullable BatchStream openHere(Execution execution, PlannedQuery query) {
    return mayLeave(execution)
        ? tryHere(execution, query, execution.surroundings(false))
        : execution.open(query);
  }

  private static boolean mayLeave(Execution execution) {
    long limit = execution.job().terms().batchRows();
    if (limit == Terms.NEVER_BATCH || execution.services().engine() != Engine.B) {
      return false;
    }
    return limit == Terms.ALWAYS_BATCH
        || (execution.services().batchAnswers() != null
            && rowsInTables(execution) >= limit
            && BatchCall.node(execution.services()) != null);
  }

  private static long rowsInTables(Execution execution) {
    List<Source> sources = execution.statement().sources();
    long rows = 0;
    for (int slot = 0; slot < sources.size(); slot++) {
      Source.Role role = sources.get(slot).role();
      if (role == Source.Role.TABLE || (role == Source.Role.TARGET && !execution.replaces(slot))) {
        rows += execution.view(slot).own().estimatedRows();
      }
    }
    return rows;
  }

  private static @Nullable BatchStream tryHere(
      Execution execution, PlannedQuery query, Environment environment) {
    long limit = execution.job().terms().batchRows();
    boolean asked = limit == Terms.ALWAYS_BATCH;
    boolean reads = execution.statement().program() instanceof Program.Read;
    if (asked && reads) {
      return null;
    }
    SizeWatch watch = new SizeWatch(asked ? LARGE_WRITE_READS : limit);
    BatchStream unwanted = () -> null;
    try {
      Function<PlannedQuery, BatchStream> watched =
          each ->
              execution.open(
                  each, slot -> watch.over(execution.rowsIn(slot)), watch.over(environment));
      execution.openSavedBy(watched);
      BatchStream stream = watched.apply(query);
      unwanted = stream;
      Deque<Batch> first = new ArrayDeque<>();
      boolean more = take(stream, first, reads ? 0 : SMALL_WRITE_ROWS);
      if (more && !reads) {
        if (asked) {
          return null;
        }
        watch.sizeOpenScans();
      }
      unwanted = () -> null;
      return new Resumed(first, more, stream);
    } catch (SizeWatch.OutgrownException _) {
      return null;
    } finally {
      watch.end();
      unwanted.close();
    }
  }

  /** Returns whether the stream may have more. */
  private static boolean take(BatchStream stream, Deque<Batch> taken, int maxRows) {
    for (long rows = 0, bytes = 0; rows <= maxRows && bytes <= SMALL_WRITE_BYTES; ) {
      Batch batch = stream.next();
      if (batch == null) {
        return false;
      }
      taken.add(batch);
      rows += batch.size();
      bytes += Batches.bytes(batch);
    }
    return true;
  }

  private record Resumed(Deque<Batch> first, boolean more, BatchStream rest)
      implements BatchStream {
    @Override
    public @Nullable Batch next() {
      return first.isEmpty() && more ? rest.next() : first.poll();
    }

    @Override
    public void close() {
      rest.close();
    }
  }

  /** Makes the same choice without any effect, and says why. */
  public static Choice explain(Execution execution) {
    long limit = execution.job().terms().batchRows();
    if (BatchCall.node(execution.services()) == null) {
      return new Choice(false, "no batch node is running");
    }
    String refusal = BatchLimits.refusal(BatchCall.text(execution));
    if (refusal != null) {
      return new Choice(false, refusal);
    }
    boolean asked = limit == Terms.ALWAYS_BATCH;
    Choice small =
        new Choice(
            false,
            asked
                ? "the write is small"
                : "it scans under " + limit + " rows before its first row");
    if (!mayLeave(execution)) {
      return small;
    }
    execution.loadTables();
    try (BatchStream here =
        tryHere(
            execution,
            execution.statement().program().queries().getFirst(),
            new IndexTrial.Harmless(execution.surroundings(false), Deadline.after(TRIAL_TIME)))) {
      return here != null
          ? small
          : new Choice(
              true, asked ? "turntable.batch is on" : "it scans " + limit + " rows or more");
    } catch (SqlException _) {
      return new Choice(
          false, "a short trial did not show it to be large; it goes if it proves so");
    }
  }
}
