package turntable.spark.engine;

import java.util.List;
import java.util.Optional;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.types.StructType;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.spark.SparkPack;
import turntable.sql.plan.Source;

/** Where the tasks of one query run, and so how they get their rows and give them back. */
public interface Tasks {
  /** What one task reads of a slot. Spark may compute it more than once. */
  interface Part extends InputPartition {
    BatchStream open();
  }

  /** A scan of a slot, which gives about {@code estimatedRows}. */
  record Wanted(
      DataSource rows,
      Source source,
      int[] fields,
      List<Restriction> restrictions,
      long estimatedRows) {}

  /** Makes ready the rows of a slot that a client or another query fills. */
  default DataSource ready(SparkRun run, DataSource rows, Source source) {
    return run.spool(rows, source);
  }

  /** At least one, in key order. */
  List<Part> divide(SparkRun run, Wanted scan);

  SparkPack.Surroundings surroundings(SparkRun run);

  /** Another plan in place of the analysed one, if the tasks need the rows in some order. */
  default Optional<LogicalPlan> rearrange(LogicalPlan plan) {
    return Optional.empty();
  }

  /** False if they write files, so that nobody reads the answer. */
  default boolean giveRows() {
    return true;
  }

  /** Returns once the run has its rows. */
  void run(SparkRun run, RDD<InternalRow> rows, StructType schema);
}
