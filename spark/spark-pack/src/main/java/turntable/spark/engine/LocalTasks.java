package turntable.spark.engine;

import java.io.Serializable;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import scala.reflect.ClassTag$;
import turntable.catalog.api.Part;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;
import turntable.table.Snapshot;

/** Tasks on threads of this process. Each finds its run by id, and calls the node's own code. */
record LocalTasks(InlineTasks inline) implements Tasks {
  /** Fewer rows than this are not worth a task, and the shuffle that follows it. */
  private static final long ROWS_PER_PARTITION = 100_000;

  @Override
  public List<Part> divide(SparkRun run, Wanted scan) {
    int maxSplits =
        Math.clamp(
            scan.estimatedRows() / ROWS_PER_PARTITION,
            1,
            Runtime.getRuntime().availableProcessors());
    if (maxSplits > 1 && scan.rows() instanceof Snapshot table) {
      return table.split(scan.fields(), scan.restrictions(), maxSplits).stream()
          .map(split -> part(run, () -> table.splitReader().open(split)))
          .toList();
    }
    return List.of(
        part(run, () -> scan.rows().scan(scan.fields(), scan.restrictions(), 1).getFirst()));
  }

  private static Part part(SparkRun run, Supplier<BatchStream> opener) {
    return new Numbered(run.id(), run.addPart(opener));
  }

  private record Numbered(String runId, int number) implements Part {
    @Override
    public BatchStream open() {
      SparkRun run = SparkRun.withId(runId);
      BatchStream stream = run.outsideSpark(run.part(number));
      return new BatchStream() {
        @Override
        public @Nullable Batch next() {
          return run.<@Nullable Batch>outsideSpark(stream::next);
        }

        @Override
        public void close() {
          stream.close();
        }
      };
    }
  }

  @Override
  public SparkPack.Surroundings surroundings(SparkRun run) {
    return run.forLocalTasks();
  }

  @Override
  public void run(SparkRun run, RDD<InternalRow> rows, StructType schema) {
    Collector collector = new Collector(run.id(), schema);
    if (InlineTasks.isOneTask(rows)) {
      inline.run(rows, collector, task -> run.onAbandon(() -> task.markInterrupted("abandoned")));
    } else {
      rows.context().runJob(rows, collector, ClassTag$.MODULE$.apply(Boolean.class));
    }
  }

  /**
   * The last step of each task. Rows go straight to the run, where they may spill, and not through
   * Spark's driver.
   */
  private record Collector(String runId, StructType schema)
      implements Function2<TaskContext, scala.collection.Iterator<InternalRow>, Boolean>,
          Serializable {
    @Override
    public Boolean apply(TaskContext task, scala.collection.Iterator<InternalRow> rows) {
      SparkRun run = SparkRun.withId(runId);
      while (rows.hasNext()) {
        run.collect(task.partitionId(), SparkValues.take(rows, schema));
      }
      return true;
    }
  }
}
