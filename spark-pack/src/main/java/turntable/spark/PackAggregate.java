package turntable.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.aggregate.ImperativeAggregate;
import org.apache.spark.sql.catalyst.expressions.aggregate.TypedImperativeAggregate;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import turntable.sql.plan.Expr;

/** An aggregate call of the pack. It gathers a group's rows, since our states cannot be merged. */
public final class PackAggregate extends TypedImperativeAggregate<List<@Nullable Object[]>>
    implements Serializable {
  private final Routine<List<List<Expr.Constant>>> routine;
  private final Seq<Expression> children;
  private final int bufferOffset;
  private final int inputOffset;

  /** Public because Spark copies a node by calling its constructor with its product's elements. */
  public PackAggregate(
      Routine<List<List<Expr.Constant>>> routine,
      Seq<Expression> children,
      int bufferOffset,
      int inputOffset) {
    this.routine = routine;
    this.children = children;
    this.bufferOffset = bufferOffset;
    this.inputOffset = inputOffset;
  }

  @Override
  public List<@Nullable Object[]> createAggregationBuffer() {
    return new ArrayList<>();
  }

  @Override
  public List<@Nullable Object[]> update(List<@Nullable Object[]> rows, InternalRow row) {
    rows.add(
        IntStream.range(0, children.size())
            .mapToObj(i -> InternalRow.copyValue(children.apply(i).eval(row)))
            .toArray());
    return rows;
  }

  @Override
  public List<@Nullable Object[]> merge(
      List<@Nullable Object[]> rows, List<@Nullable Object[]> more) {
    rows.addAll(more);
    return rows;
  }

  @Override
  public @Nullable Object eval(List<@Nullable Object[]> rows) {
    return routine
        .start()
        .body()
        .apply(
            rows.stream()
                .map(row ->
                    IntStream.range(0, row.length)
                        .mapToObj(i -> SparkValues.constant(row[i], children.apply(i).dataType()))
                        .toList())
                .toList());
  }

  @Override
  public byte[] serialize(List<@Nullable Object[]> rows) {
    return SerializationUtils.serialize(new ArrayList<>(rows));
  }

  @Override
  public List<@Nullable Object[]> deserialize(byte[] bytes) {
    return SerializationUtils.deserialize(bytes);
  }

  @Override
  public int mutableAggBufferOffset() {
    return bufferOffset;
  }

  @Override
  public int inputAggBufferOffset() {
    return inputOffset;
  }

  @Override
  public ImperativeAggregate withNewMutableAggBufferOffset(int offset) {
    return new PackAggregate(routine, children, offset, inputOffset);
  }

  @Override
  public ImperativeAggregate withNewInputAggBufferOffset(int offset) {
    return new PackAggregate(routine, children, bufferOffset, offset);
  }

  @Override
  public boolean nullable() {
    return true;
  }

  @Override
  public DataType dataType() {
    return routine.type();
  }

  @Override
  public Seq<Expression> children() {
    return children;
  }

  @Override
  public Expression withNewChildrenInternal(IndexedSeq<Expression> others) {
    return new PackAggregate(routine, others, bufferOffset, inputOffset);
  }

  @Override
  public Object productElement(int index) {
    return List.of(routine, children, bufferOffset, inputOffset).get(index);
  }

  @Override
  public int productArity() {
    return 4;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof PackAggregate;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackAggregate call
        && routine.equals(call.routine)
        && children.equals(call.children)
        && bufferOffset == call.bufferOffset
        && inputOffset == call.inputOffset;
  }

  @Override
  public int hashCode() {
    return Objects.hash(routine, children);
  }
}
