package turntable.spark.cluster;

import java.time.Duration;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import turntable.engine.run.BatchStart;
import turntable.net.Deadline;

/** Says for how long jobs wait while the driver has no executor. */
final class Attendance extends SparkListener {
  /**
   * From the last sign of one. It leaves a statement time to fail before its ten seconds are up.
   */
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(7);

  private volatile Deadline expectedBy;
  private final BatchStart workers;

  Attendance(boolean plannedStart, BatchStart workers) {
    this.workers = workers;
    expectedBy = Deadline.after(plannedStart ? ClusterEngine.WAIT_FOR_EXECUTORS : Duration.ZERO);
  }

  boolean isExpected() {
    return !expectedBy.passed() || workers.isUnderWay();
  }

  @Override
  public void onExecutorAdded(SparkListenerExecutorAdded executor) {
    expectedBy = Deadline.after(AFTER_FAILURE);
  }

  @Override
  public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
    if (!heartbeat.execId().equals("driver")) {
      expectedBy = Deadline.after(AFTER_FAILURE);
    }
  }
}
