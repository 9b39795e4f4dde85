package turntable.table.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.net.EagerThreads;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * Gives runs the indexes that a definition asks for. New files are named by {@code position}.
 *
 * @param onCollision is told, on any thread, if two rows may share the value of a unique key
 */
public record IndexBuilder(
    FileStore store, long tableId, long position, Schema schema, Runnable onCollision) {
  private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

  /** A smaller run is indexed on the caller's thread, in some tens of milliseconds. */
  private static final int MIN_THREADED_ROWS = 50_000;

  private static final int INDEXES_AT_ONCE = 4;

  public IndexBuilder(FileStore store, long tableId, long position, Schema schema) {
    this(store, tableId, position, schema, () -> {});
  }

  /**
   * The steps that {@link #complete} will report: two for each row in each index that it builds.
   */
  public long steps(Run run) {
    return 2 * run.rows() * schema.indexes().lackingIn(run, store.clusterVersion()).size();
  }

  /** For a run that a statement has just written, which fails if an index does. */
  public Run complete(Run run) {
    return complete(
        run,
        List.of(),
        _ -> {},
        failure -> {
          throw failure;
        });
  }

  /** For a merge of {@code inputs}. An index that fails is left unbuilt, so that it can go on. */
  public Run completeMerged(Run run, List<? extends Layer> inputs) {
    return complete(
        run,
        inputs,
        _ -> {},
        failure ->
            LOG.warn("An index of table {} is left unbuilt: {}", tableId, failure.toString()));
  }

  /**
   * The run with just the definition's indexes.
   *
   * @param progress may throw CancellationException to end the work
   * @param unbuilt is told, on any thread, why an index could not be computed. Unless it throws,
   *     the run goes without that one.
   */
  public Run complete(
      Run run,
      List<? extends Layer> inputs,
      LongConsumer progress,
      Consumer<RuntimeException> unbuilt) {
    if (schema.indexes().fit(run, store.clusterVersion())) {
      return run;
    }
    Queue<Run.Index> indexes = new ConcurrentLinkedQueue<>(run.indexes());
    Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    LongConsumer steps =
        count -> {
          if (!failures.isEmpty() || Thread.currentThread().isInterrupted()) {
            throw new CancellationException("the index is no longer being built");
          }
          progress.accept(count);
          EagerThreads.giveWay();
        };
    List<TableIndex> lacking = schema.indexes().lackingIn(run, store.clusterVersion());
    AtomicInteger ended = new AtomicInteger();
    Consumer<TableIndex> attempt =
        index -> {
          try {
            indexes.add(build(index, run, inputs, steps));
          } catch (BlobException | CancellationException e) {
            throw e;
          } catch (RuntimeException e) {
            unbuilt.accept(e);
          }
          ended.incrementAndGet();
        };
    if (run.rows() < MIN_THREADED_ROWS) {
      lacking.forEach(attempt);
    } else {
      try (ExecutorService threads = threads()) {
        lacking.forEach(index ->
            threads.execute(() -> {
              try {
                attempt.accept(index);
              } catch (RuntimeException e) {
                failures.add(e);
              }
            }));
      }
    }
    if (ended.get() < lacking.size()) {
      throw failures.isEmpty()
          ? new CancellationException("the index was not built")
          : failures.remove();
    }
    Run withAll = new Run(run.keyIds(), run.root(), List.copyOf(indexes));
    indexes.removeIf(stored -> !schema.indexes().isRead(stored, withAll));
    return new Run(run.keyIds(), run.root(), List.copyOf(indexes));
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the latency of short statements depends on it.
  private static ExecutorService threads() {
    return Executors.newFixedThreadPool(
        INDEXES_AT_ONCE,
        Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY).name("index-", 0).factory());
  }

  private Run.Index build(
      TableIndex index, Run run, List<? extends Layer> inputs, LongConsumer steps) {
    BiConsumer<byte[], byte[]> neighbours =
        (left, right) -> {
          if (index.unique() && index.mayCollide(left, right)) {
            onCollision.run();
          }
        };
    try (EntrySorter sorter =
        new EntrySorter(
            store,
            () -> new IndexWriter(store, tableId, position, index.filtered(), neighbours),
            steps)) {
      List<Run.Index> parts = partsOf(index, run, inputs);
      if (parts != null) {
        parts.forEach(part -> Stream.ofNullable(part.root()).forEach(sorter::add));
      } else {
        index.entries(run, schema, store, false, (_, entry, _) -> sorter.add(entry), steps);
      }
      return new Run.Index(index.fingerprint(), sorter.finish());
    }
  }

  /** If a merge lost no row, its inputs' entries are just its own, and need no sorting. */
  private static @Nullable List<Run.Index> partsOf(
      TableIndex index, Run merged, List<? extends Layer> inputs) {
    List<Run.Index> parts = new ArrayList<>();
    for (Layer input : inputs) {
      Run.Index part = input instanceof Run run ? run.index(index.fingerprint()) : null;
      if (part != null && part.root() != null) {
        parts.add(part);
      }
    }
    return parts.size() > 1
            && parts.size() == inputs.size()
            && inputs.stream().mapToLong(Layer::rows).sum() == merged.rows()
        ? parts
        : null;
  }
}
