package turntable.spark.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExecutorProcessLost;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import turntable.engine.run.BatchStart;
import turntable.net.Deadline;

/**
 * Drops the executors that fall silent, and says for how long jobs wait while none works. Spark's
 * own limit would also drop one that is still starting, and all of them after a pause of the
 * driver.
 */
final class Attendance extends SparkListener {
  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  /**
   * From the last sign of one. It leaves a statement time to fail before its ten seconds are up.
   */
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(7);

  /** Any more time between two roll calls was a pause of this node. */
  private static final Duration LONGEST_STEP = Duration.ofSeconds(1);

  private static final class Executor {
    final AtomicLong silentNanos = new AtomicLong();

    /** It registers long before it has loaded the jars and takes tasks. */
    volatile boolean started;

    boolean dropped;
  }

  private final Map<String, Executor> executors = new ConcurrentHashMap<>();
  private final BatchStart planned;
  private final Duration longestSilence;
  private volatile Deadline expectedBy = Deadline.after(Duration.ZERO);
  private long lastRollCall = System.nanoTime();

  Attendance(BatchStart planned, Duration longestSilence) {
    this.planned = planned;
    this.longestSilence = longestSilence;
  }

  /** Has jobs wait this long for an executor, unless one is heard from. */
  void expectWithin(Duration wait) {
    expectedBy = Deadline.after(wait);
  }

  boolean isExpected() {
    return !expectedBy.passed() || planned.isUnderWay();
  }

  /** Returns how many take tasks. One thread calls it, several times a second. */
  int callRoll(SparkContext context) {
    long now = System.nanoTime();
    Duration passed = Duration.ofNanos(now - lastRollCall);
    lastRollCall = now;
    if (context.isStopped()
        || !(context.schedulerBackend() instanceof CoarseGrainedSchedulerBackend backend)) {
      executors.clear();
      return 0;
    }
    return callRoll(
        passed,
        CollectionConverters.asJava(backend.getExecutorIds()).stream()
            .filter(backend::isExecutorActive)
            .toList(),
        id -> backend.getExecutorAvailableCpus(id).exists(free -> (int) free > 0),
        id -> drop(context, backend, id));
  }

  int callRoll(
      Duration passed,
      List<String> registered,
      Predicate<String> offersCores,
      Consumer<String> drop) {
    long step = Math.min(passed.toNanos(), LONGEST_STEP.toNanos());
    executors.keySet().retainAll(registered);
    int working = 0;
    for (String id : registered) {
      Executor executor = withId(id);
      if (offersCores.test(id)) {
        noteStarted(executor);
      }
      Duration limit = executor.started ? longestSilence : BatchStart.SLOWEST;
      if (!executor.dropped && executor.silentNanos.addAndGet(step) > limit.toNanos()) {
        executor.dropped = true;
        drop.accept(id);
      }
      working += executor.started && !executor.dropped ? 1 : 0;
    }
    return working;
  }

  private static void drop(SparkContext context, CoarseGrainedSchedulerBackend backend, String id) {
    LOG.warn("executor {} has fallen silent, and is replaced", id);
    // The first call waits for the master.
    Thread.startVirtualThread(() -> {
      try {
        context.killAndReplaceExecutor(id);
      } finally {
        backend.removeExecutor(id, new ExecutorProcessLost("it fell silent", Option.empty(), true));
      }
    });
  }

  private Executor withId(String id) {
    return executors.computeIfAbsent(id, _ -> new Executor());
  }

  private void noteStarted(Executor executor) {
    if (!executor.started) {
      noteHeard(executor);
      executor.started = true;
    }
  }

  private void noteHeard(Executor executor) {
    executor.silentNanos.set(0);
    expectWithin(AFTER_FAILURE);
  }

  @Override
  public void onTaskStart(SparkListenerTaskStart task) {
    noteStarted(withId(task.taskInfo().executorId()));
  }

  @Override
  public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
    Executor executor = executors.get(heartbeat.execId());
    if (executor != null && executor.started) {
      noteHeard(executor);
    }
  }
}
