package turntable.spark.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.jspecify.annotations.Nullable;
import turntable.spark.GatheredRows;
import turntable.spark.SparkPack;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;

/** What the pack's functions see in an executor. Statements with effects never get there. */
record OnExecutor(
    long transactionTime,
    long statementTime,
    @Nullable Double fixedDraw,
    IntervalStyle intervalStyle,
    long memoryLimit)
    implements SparkPack.Surroundings {
  private static final Map<Long, GatheredRows> BY_TASK = new ConcurrentHashMap<>();

  static OnExecutor of(Environment statement) {
    return new OnExecutor(
        statement.transactionTime(),
        statement.statementTime(),
        statement.fixedDraw(),
        statement.intervalStyle(),
        statement.memoryLimit());
  }

  /** The driver, which folds constants, has no task. */
  @Override
  public void checkCancelled() {
    TaskContext task = TaskContext.get();
    if (task != null) {
      task.killTaskIfInterrupted();
    }
  }

  @Override
  public void sleep(Duration duration) {
    if (fixedDraw == null) {
      SparkPack.Surroundings.super.sleep(duration);
    }
  }

  @Override
  public GatheredRows gatheredRows() {
    TaskContext task = TaskContext.get();
    return BY_TASK.computeIfAbsent(
        task.taskAttemptId(),
        id -> {
          GatheredRows rows = new GatheredRows(task::killTaskIfInterrupted, memoryLimit);
          task.addTaskCompletionListener(
              (org.apache.spark.util.TaskCompletionListener)
                  _ -> {
                    BY_TASK.remove(id);
                    rows.close();
                  });
          return rows;
        });
  }
}
