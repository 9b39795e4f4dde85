package turntable.spark;

import java.io.Serial;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.catalog.functions.AggregateFunction;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;

/**
 * A call of the pack that needs all of a group's rows at once: an aggregate that collects or sorts
 * them, or a window function. They are counted in the node's memory.
 */
record GatheringAggregate(
    Routine<List<List<Expr.Constant>>> routine,
    List<DataType> operands,
    SparkPack.Surroundings statement)
    implements AggregateFunction<Serializable, @Nullable Object> {
  /** A row is held, serialized into a buffer that doubles, and decoded. */
  private static final int COPIES = 4;

  private static final int ROW_BYTES = 96;

  /** A task has at most 128 groups of one call open, so this leaves 2 MB uncounted. */
  private static final long STEP_BYTES = 16 << 10;

  static final class Group implements Serializable {
    private final ArrayList<InternalRow> rows = new ArrayList<>();
    private long bytes;

    private transient long countedBytes;
    private transient @Nullable GatheredRows memory;

    private void release() {
      if (memory != null) {
        memory.release(countedBytes);
        countedBytes = 0;
      }
    }

    /**
     * Spark lets go of a group that it has serialized, and reads it back where only its own classes
     * can be found.
     */
    @Serial
    private Object writeReplace() {
      release();
      return rows;
    }
  }

  @Override
  public String name() {
    return routine.description();
  }

  @Override
  public DataType[] inputTypes() {
    return operands.toArray(DataType[]::new);
  }

  @Override
  public DataType resultType() {
    return routine.type();
  }

  @Override
  public Serializable newAggregationState() {
    return new Group();
  }

  @Override
  public Serializable update(Serializable state, InternalRow row) {
    Group group = opened(state);
    grow(group, bytesOf(row));
    group.rows.add(row.copy());
    return group;
  }

  @Override
  public Serializable merge(Serializable state, Serializable laterState) {
    Group group = opened(state);
    Group later = opened(laterState);
    later.release();
    grow(group, later.bytes);
    group.rows.addAll(later.rows);
    return group;
  }

  private static Group opened(Serializable state) {
    if (state instanceof Group open) {
      return open;
    }
    Group group = new Group();
    for (Object row : (List<?>) state) {
      group.rows.add((InternalRow) row);
      group.bytes += bytesOf((InternalRow) row);
    }
    return group;
  }

  private static long bytesOf(InternalRow row) {
    return ROW_BYTES + (long) COPIES * ((UnsafeRow) row).getSizeInBytes();
  }

  private void grow(Group group, long bytes) {
    group.bytes += bytes;
    if (group.bytes >= group.countedBytes + STEP_BYTES) {
      group.memory = statement.gatheredRows();
      group.memory.hold(group.bytes - group.countedBytes);
      group.countedBytes = group.bytes;
    }
  }

  @Override
  public @Nullable Object produceResult(Serializable state) {
    Group group = opened(state);
    List<List<Expr.Constant>> decodedAsRead =
        new AbstractList<>() {
          @Override
          public List<Expr.Constant> get(int row) {
            return constants(group.rows.get(row));
          }

          @Override
          public int size() {
            return group.rows.size();
          }
        };
    try {
      return statement.gatheredRows().compute(() -> routine.start().body().apply(decodedAsRead));
    } finally {
      group.release();
    }
  }

  private List<Expr.Constant> constants(InternalRow row) {
    return IntStream.range(0, operands.size())
        .mapToObj(i -> SparkValues.constant(row.get(i, operands.get(i)), operands.get(i)))
        .toList();
  }
}
