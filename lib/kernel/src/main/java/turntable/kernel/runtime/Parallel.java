package turntable.kernel.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads streams into partial results. The caller starts alone, and calls for helpers only once the
 * work has proved long, so short statements never pay for a hand-off.
 */
public final class Parallel<S> {
  private static final long ALONE_NANOS = Duration.ofMillis(3).toNanos();

  private final Run run;
  private final List<RowStream> streams;
  private final Supplier<S> newPartial;
  private final BiConsumer<S, Rows> add;
  private final Consumer<S> leave;
  private final long started = System.nanoTime();
  private final AtomicBoolean helped = new AtomicBoolean();

  // Guarded by this. Partials and failures are keyed by stream, so neither depends on timing.
  private final NavigableMap<Integer, S> partials = new TreeMap<>();
  private final NavigableMap<Integer, Throwable> failures = new TreeMap<>();
  private int claimed;
  private int reading;

  /** The streams before it are read on, since one of them may have an earlier error. */
  private volatile int firstFailed = Integer.MAX_VALUE;

  private Parallel(
      Run run,
      List<RowStream> streams,
      Supplier<S> newPartial,
      BiConsumer<S, Rows> add,
      Consumer<S> leave) {
    this.run = run;
    this.streams = streams;
    this.newPartial = newPartial;
    this.add = add;
    this.leave = leave;
  }

  /** Returns one or more partial results, each of consecutive streams, in the streams' order. */
  public static <S> List<S> collect(
      Run run, List<RowStream> streams, Supplier<S> newPartial, BiConsumer<S, Rows> add) {
    return collect(run, streams, newPartial, add, _ -> {});
  }

  /** {@code leave} is given each partial result whose thread goes on to make another. */
  public static <S> List<S> collect(
      Run run,
      List<RowStream> streams,
      Supplier<S> newPartial,
      BiConsumer<S, Rows> add,
      Consumer<S> leave) {
    if (streams.size() > 1) {
      return new Parallel<>(run, streams, newPartial, add, leave).collect();
    }
    S partial = newPartial.get();
    RowStream.concat(streams).forEach(rows -> add.accept(partial, rows));
    return List.of(partial);
  }

  /** Computes a value for each number below {@code count}. It is for work known to be long. */
  public static <T> List<T> map(Run run, int count, IntFunction<T> compute) {
    Map<Integer, T> values = new ConcurrentSkipListMap<>();
    List<RowStream> tasks =
        IntStream.range(0, count)
            .mapToObj(i -> RowStream.EMPTY.then(() -> values.put(i, compute.apply(i))))
            .toList();
    Parallel<Boolean> work = new Parallel<>(run, tasks, () -> true, (_, _) -> {}, _ -> {});
    work.callHelpers(count - 1);
    var _ = work.collect();
    return List.copyOf(values.values());
  }

  private List<S> collect() {
    work();
    synchronized (this) {
      awaitHelpers();
      if (failures.isEmpty()) {
        return List.copyOf(partials.values());
      }
      if (failures.firstEntry().getValue() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) failures.firstEntry().getValue();
    }
  }

  /** Helpers use the run's resources, so even an interrupted caller must outwait them. */
  private synchronized void awaitHelpers() {
    boolean interrupted = false;
    while (reading > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void work() {
    S partial = null;
    int previous = -1;
    for (int index = claim(); index >= 0; previous = index, index = claim()) {
      try {
        if (partial == null || index != previous + 1) {
          if (partial != null) {
            leave.accept(partial);
          }
          partial = start(index);
        }
        read(index, partial);
      } catch (RuntimeException | Error e) {
        fail(index, e);
      } finally {
        finish();
      }
    }
  }

  private void read(int index, S partial) {
    RowStream stream = streams.get(index);
    for (Rows rows = stream.next(); rows != null && index < firstFailed; rows = stream.next()) {
      add.accept(partial, rows);
      callHelpersIfLong();
    }
    callHelpersIfLong();
  }

  private void callHelpersIfLong() {
    if (!helped.get() && System.nanoTime() - started > ALONE_NANOS) {
      callHelpers(unclaimed());
    }
  }

  private void callHelpers(int wanted) {
    if (!helped.getAndSet(true)) {
      for (int i = Math.min(run.resources().threads(), wanted); i > 0; i--) {
        run.resources().offer(this::work);
      }
    }
  }

  private synchronized int unclaimed() {
    return streams.size() - claimed;
  }

  private synchronized int claim() {
    if (!failures.isEmpty() || unclaimed() == 0) {
      return -1;
    }
    reading++;
    return claimed++;
  }

  private synchronized S start(int index) {
    S partial = newPartial.get();
    partials.put(index, partial);
    return partial;
  }

  private synchronized void fail(int index, Throwable failure) {
    failures.put(index, failure);
    firstFailed = failures.firstKey();
  }

  private synchronized void finish() {
    reading--;
    notifyAll();
  }
}
