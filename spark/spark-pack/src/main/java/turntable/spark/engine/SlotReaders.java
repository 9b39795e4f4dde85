package turntable.spark.engine;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.spark.SparkValues;
import turntable.sql.pack.SparkType;

/**
 * Turns a part's batches into Spark's rows, or into its batches where it generates code for those.
 */
record SlotReaders(ColumnTypes columns, boolean columnar) implements PartitionReaderFactory {
  private List<SparkType> types() {
    return columns.list().stream().map(SparkType::stored).toList();
  }

  @Override
  public boolean supportColumnarReads(InputPartition part) {
    return columnar;
  }

  @Override
  public PartitionReader<InternalRow> createReader(InputPartition part) {
    List<SparkType> types = types();
    return new Reader<>(part) {
      private int row;

      @Override
      public boolean next() {
        if (batch != null && ++row < batch.size()) {
          return true;
        }
        row = 0;
        return super.next();
      }

      @Override
      public InternalRow get() {
        @Nullable Object[] values = Batches.row(requireNonNull(batch), row);
        Arrays.setAll(values, i -> SparkValues.toSpark(values[i], types.get(i)));
        return new GenericInternalRow(values);
      }
    };
  }

  @Override
  public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition part) {
    List<SparkType> types = types();
    List<DataType> inSpark = types.stream().map(SparkValues::dataType).toList();
    return new Reader<>(part) {
      @Override
      public ColumnarBatch get() {
        Batch rows = requireNonNull(batch);
        ColumnVector[] vectors = new ColumnVector[types.size()];
        Arrays.setAll(
            vectors, i -> new SlotColumn(rows.columns()[i], types.get(i), inSpark.get(i)));
        return new ColumnarBatch(vectors, rows.size());
      }
    };
  }

  private abstract static class Reader<T> implements PartitionReader<T> {
    private final BatchStream stream;
    @Nullable Batch batch;

    Reader(InputPartition part) {
      stream = ((Tasks.Part) part).open();
    }

    @Override
    public boolean next() {
      batch = stream.next();
      return batch != null;
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
