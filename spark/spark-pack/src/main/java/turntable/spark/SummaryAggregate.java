package turntable.spark;

import java.io.Serial;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.catalog.functions.AggregateFunction;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.pack.FixedZone;
import turntable.sql.pack.Signature;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** An aggregate call of the pack that keeps a few values for each group, as avg does. */
final class SummaryAggregate implements AggregateFunction<Serializable, @Nullable Object> {
  private final String signature;
  private final DataType type;
  private final List<DataType> operands;
  private final SparkPack.Surroundings statement;
  private transient @Nullable Resolved resolved;

  private record Resolved(Supplier<Accumulator> start, SqlType result, Environment environment) {}

  /**
   * One group. It goes from task to task as an array of bytes, since Spark reads it back where only
   * its own classes can be found.
   */
  private static final class State implements Serializable {
    private final transient Summary summary;

    State(Summary summary) {
      this.summary = summary;
    }

    @Serial
    private Object writeReplace() {
      return Values.encode(new ArrayList<@Nullable Object>(summary.save()));
    }
  }

  SummaryAggregate(
      String signature, DataType type, List<DataType> operands, SparkPack.Surroundings statement) {
    this.signature = signature;
    this.type = type;
    this.operands = operands;
    this.statement = statement;
  }

  static boolean canCompute(Signature signature) {
    return signature.aggregate().accumulator().get() instanceof Summary;
  }

  @Override
  public String name() {
    return signature;
  }

  @Override
  public DataType[] inputTypes() {
    return operands.toArray(DataType[]::new);
  }

  @Override
  public DataType resultType() {
    return type;
  }

  @Override
  public Serializable newAggregationState() {
    return new State((Summary) resolved().start.get());
  }

  @Override
  public Serializable update(Serializable group, InternalRow row) {
    @Nullable Object[] values = new Object[operands.size()];
    Arrays.setAll(values, i -> SparkValues.fromSpark(row.get(i, operands.get(i)), operands.get(i)));
    State state = opened(group);
    state.summary.add(values, resolved().environment);
    return state;
  }

  @Override
  public Serializable merge(Serializable group, Serializable later) {
    State state = opened(group);
    state.summary.merge(
        later instanceof State open ? open.summary.save() : Values.decode((byte[]) later));
    return state;
  }

  @Override
  public @Nullable Object produceResult(Serializable group) {
    return Bodies.toSpark(opened(group).summary.result(resolved().environment), resolved().result);
  }

  private State opened(Serializable group) {
    return (State) (group instanceof State ? group : merge(newAggregationState(), group));
  }

  private Resolved resolved() {
    if (resolved == null) {
      Signature call = Signature.parse(signature);
      resolved =
          new Resolved(
              call.aggregate().accumulator(),
              call.aggregate().result(),
              new FixedZone(statement, call.zone()));
    }
    return resolved;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SummaryAggregate call
        && signature.equals(call.signature)
        && operands.equals(call.operands);
  }

  @Override
  public int hashCode() {
    return Objects.hash(signature, operands);
  }
}
