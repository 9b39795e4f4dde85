package turntable.spark.cluster;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.FetchFailed;
import org.apache.spark.Resubmitted$;
import org.apache.spark.Success$;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Follows Spark's scheduler: each job's tasks, and any loss of computed rows. */
final class Events extends SparkListener {
  /** The local property that names the job for which a stage runs. */
  static final String JOB = "turntable.job";

  record Tally(AtomicLong tasks, AtomicLong done, AtomicLong failed) {}

  private final Map<String, Tally> byJob = new ConcurrentHashMap<>();
  private final Map<Integer, Tally> byStage = new ConcurrentHashMap<>();
  private final AtomicLong losses = new AtomicLong();

  Tally follow(String job) {
    return byJob.computeIfAbsent(
        job, _ -> new Tally(new AtomicLong(), new AtomicLong(), new AtomicLong()));
  }

  void forget(String job) {
    byJob.remove(job);
  }

  /** Grows whenever Spark may have to compute again rows that a task has already read. */
  long losses() {
    return losses.get();
  }

  @Override
  public void onStageSubmitted(SparkListenerStageSubmitted stage) {
    Tally tally = byJob.get(stage.properties().getProperty(JOB, ""));
    if (tally != null) {
      tally.tasks().addAndGet(stage.stageInfo().numTasks());
      byStage.put(stage.stageInfo().stageId(), tally);
    }
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted stage) {
    byStage.remove(stage.stageInfo().stageId());
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    if (task.reason() instanceof FetchFailed) {
      losses.incrementAndGet();
    }
    Tally tally = byStage.get(task.stageId());
    if (tally != null) {
      (task.reason() instanceof Success$ ? tally.done() : tally.failed()).incrementAndGet();
      if (task.reason() instanceof Resubmitted$) {
        tally.done().decrementAndGet();
      }
    }
  }

  @Override
  public void onExecutorRemoved(SparkListenerExecutorRemoved executor) {
    losses.incrementAndGet();
  }
}
