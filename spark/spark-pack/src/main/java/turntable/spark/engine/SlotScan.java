package turntable.spark.engine;

import java.util.List;
import java.util.OptionalLong;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.sql.plan.Source;

/** One scan of a slot. A large table is split once, here, and each task is given its part. */
final class SlotScan
    implements SupportsReportStatistics, org.apache.spark.sql.connector.read.Batch {
  private final StructType schema;
  private final ColumnTypes types;
  private final long estimatedRows;
  private final List<Tasks.Part> parts;

  SlotScan(
      SparkRun run, int slot, StructType schema, int[] fields, List<Restriction> restrictions) {
    this.schema = schema;
    Source source = run.source(slot);
    DataSource rows = run.rowsIn(slot);
    types = ColumnTypes.of(source, fields);
    estimatedRows =
        Math.min(run.outsideSpark(rows::estimatedRows), keysSought(source.key(), restrictions));
    Tasks.Wanted wanted = new Tasks.Wanted(rows, source, fields, restrictions, estimatedRows);
    parts = run.outsideSpark(() -> run.tasks().divide(run, wanted));
  }

  /**
   * How many keys the restrictions list, or the largest long if they leave part of the key open.
   */
  private static long keysSought(List<Integer> key, List<Restriction> restrictions) {
    double keys = key.isEmpty() ? Double.POSITIVE_INFINITY : 1;
    for (int field : key) {
      keys *=
          restrictions.stream()
              .mapToDouble(each ->
                  each instanceof Restriction.OneOf listed && listed.field() == field
                      ? Math.max(1, listed.values().size())
                      : Double.POSITIVE_INFINITY)
              .min()
              .orElse(Double.POSITIVE_INFINITY);
    }
    return (long) keys;
  }

  int partitions() {
    return parts.size();
  }

  @Override
  public StructType readSchema() {
    return schema;
  }

  @Override
  public org.apache.spark.sql.connector.read.Statistics estimateStatistics() {
    return new Size(
        OptionalLong.of(estimatedRows),
        OptionalLong.of((estimatedRows + 1) * (schema.defaultSize() + Long.BYTES)));
  }

  private record Size(OptionalLong numRows, OptionalLong sizeInBytes)
      implements org.apache.spark.sql.connector.read.Statistics {}

  @Override
  public org.apache.spark.sql.connector.read.Batch toBatch() {
    return this;
  }

  @Override
  public InputPartition[] planInputPartitions() {
    return parts.toArray(InputPartition[]::new);
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return new SlotReaders(types, SQLConf.get().wholeStageEnabled());
  }
}
