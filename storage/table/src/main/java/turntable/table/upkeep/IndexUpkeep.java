package turntable.table.upkeep;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Hold;
import turntable.catalog.api.TableLog;
import turntable.lake.FileErrors;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.table.TableHistory;
import turntable.table.format.Checkpoint;
import turntable.table.index.IndexBuilder;
import turntable.table.index.TableIndexes;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * Brings the indexes of a table's stored runs into line with its definition, a run at a time. Each
 * is published by a swap of the checkpoint, so it takes no version and holds up no write or flip,
 * and whoever goes on after a failure repeats one run's work at most.
 */
public final class IndexUpkeep implements AutoCloseable {
  /**
   * How far a build has got, in steps of which each row has two for each index.
   *
   * @param badFile why it has just failed, if an adopted file cannot be read on any node
   */
  public record Progress(long tableId, long done, long total, @Nullable SqlException badFile) {}

  private static final Logger LOG = LoggerFactory.getLogger(IndexUpkeep.class);
  private static final int TABLES_AT_ONCE = 4;
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(1);

  /** How often a build makes sure that it is still needed. */
  private static final Duration RECHECK = Duration.ofSeconds(1);

  private final Upkeep upkeep;
  private final TableHistory history;
  private final ConcurrentMap<Long, Build> builds = new ConcurrentHashMap<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          TABLES_AT_ONCE, Thread.ofPlatform().daemon().name("index-build-", 0).factory());

  public IndexUpkeep(Upkeep upkeep) {
    this.upkeep = upkeep;
    history = upkeep.history();
  }

  /**
   * Starts the table's build unless it is under way. Never blocks.
   *
   * @param whenBuilt runs at the end of a build that this call starts
   */
  public void request(long tableId, long position, Runnable whenBuilt) {
    Build _ = start(tableId, position, whenBuilt);
  }

  /**
   * Whether the indexes that the table had at {@code position} are all built. If not it builds
   * them, and waits for that no longer than {@code wait}. It throws if the build has just failed.
   */
  public boolean await(long tableId, long position, Duration wait) {
    Build build = builds.get(tableId);
    if (build == null && unfitRuns(flushed(tableId, position)).isEmpty()) {
      return true;
    }
    build = build != null ? build : start(tableId, position, () -> {});
    return Transport.await(
            build.ended.copy().completeOnTimeout(false, wait.toNanos(), TimeUnit.NANOSECONDS))
        && unfitRuns(flushed(tableId, position)).isEmpty();
  }

  public List<Progress> progress() {
    return builds.values().stream()
        .map(build ->
            new Progress(
                build.tableId, Math.min(build.done.get(), build.total), build.total, build.badFile))
        .toList();
  }

  private Build start(long tableId, long position, Runnable whenBuilt) {
    return builds.computeIfAbsent(
        tableId,
        _ -> {
          Build build = new Build(tableId, position);
          var _ = build.ended.thenRunAsync(whenBuilt, threads);
          threads.execute(build::run);
          return build;
        });
  }

  /**
   * The table's log once the runs of its tail are in the checkpoint. The flush also defeats any
   * other that began under an older definition, and would bring a run without the new index.
   */
  private Optional<TableLog> flushed(long tableId, long position) {
    while (true) {
      Optional<TableLog> log = history.findLog(tableId, 0, Math.max(position, history.position()));
      if (log.isEmpty() || log.get().tail().isEmpty()) {
        return log;
      }
      List<Layer> layers = Checkpoint.of(log.get()).contents().with(log.get().tail()).layers();
      if (layers.stream().mapToLong(Layer::rows).sum() <= Run.MAX_UNINDEXED_ROWS) {
        return Optional.empty();
      }
      if (upkeep.flush(log.get()).isPresent()) {
        Optional<TableLog> after = history.findLog(tableId, Long.MAX_VALUE, history.position());
        // A later definition may not fit these runs, if the commit that made it replaced them.
        if (after.isEmpty() || Arrays.equals(after.get().definition(), log.get().definition())) {
          return after;
        }
      }
    }
  }

  private List<Run> unfitRuns(Optional<TableLog> log) {
    if (log.isEmpty()) {
      return List.of();
    }
    TableIndexes indexes = Upkeep.schemaOf(log.get()).indexes();
    int version = upkeep.store().clusterVersion();
    return Checkpoint.of(log.get()).runs().stream()
        .filter(run -> !indexes.fit(run, version))
        .toList();
  }

  private final class Build {
    private final long tableId;
    private final long position;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final AtomicLong done = new AtomicLong();
    private volatile long total;
    private volatile @Nullable SqlException badFile;
    private volatile Deadline recheck = Deadline.after(RECHECK);

    Build(long tableId, long position) {
      this.tableId = tableId;
      this.position = position;
    }

    void run() {
      try {
        while (!threads.isShutdown() && buildNext()) {
          LOG.debug("The index build of table {} goes on", tableId);
        }
        builds.remove(tableId);
        ended.complete(true);
      } catch (RuntimeException | OutOfMemoryError e) {
        LOG.warn(
            "The index build of table {} failed, and will be tried again: {}",
            tableId,
            e.toString());
        ended.completeExceptionally(e);
        CompletableFuture.delayedExecutor(REST_AFTER_FAILURE.toNanos(), TimeUnit.NANOSECONDS)
            .execute(() -> builds.remove(tableId));
      }
    }

    /** False if nothing was left to do. */
    private boolean buildNext() {
      Optional<TableLog> log = flushed(tableId, position);
      List<Run> runs = unfitRuns(log);
      if (runs.isEmpty()) {
        return false;
      }
      IndexBuilder builder =
          new IndexBuilder(
              upkeep.store(),
              tableId,
              log.orElseThrow().position(),
              Upkeep.schemaOf(log.orElseThrow()));
      total = done.get() + runs.stream().mapToLong(builder::steps).sum();
      // The oldest is the largest, and the least likely to be merged away meanwhile.
      Run run = runs.getLast();
      long after = done.get() + builder.steps(run);
      Queue<RuntimeException> unbuilt = new ConcurrentLinkedQueue<>();
      try (Hold _ = history.catalog().holdHorizons(log.orElseThrow().position())) {
        Run indexed = builder.complete(run, List.of(), steps -> advance(run, steps), unbuilt::add);
        if (!indexed.equals(run)) {
          upkeep.replace(log.orElseThrow(), List.of(run), List.of(indexed));
        }
      } catch (CancellationException e) {
        LOG.debug("The index build of table {} starts afresh: {}", tableId, e.getMessage());
      } catch (SqlException e) {
        unbuilt.add(e);
      }
      if (!unbuilt.isEmpty()) {
        if (run.isForeign()
            && unbuilt.peek() instanceof SqlException error
            && FileErrors.isLasting(error)) {
          badFile = error;
        }
        throw unbuilt.remove();
      }
      done.set(after);
      return true;
    }

    private void advance(Run run, long steps) {
      done.addAndGet(steps);
      if (recheck.passed()) {
        recheck = Deadline.after(RECHECK);
        if (!isNeeded(run)) {
          throw new CancellationException("the run has gone, or needs no more indexes");
        }
      }
    }

    private boolean isNeeded(Run run) {
      try {
        return unfitRuns(history.findLog(tableId, Long.MAX_VALUE, position)).stream()
            .anyMatch(other -> other.root().file().equals(run.root().file()));
      } catch (RpcException _) {
        return true;
      }
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
