package turntable.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.catalog.functions.AggregateFunction;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;

/** An aggregate call of the pack. It gathers a group's rows, since our states cannot be merged. */
record PackAggregate(Routine<List<List<Expr.Constant>>> routine, List<DataType> operands)
    implements AggregateFunction<ArrayList<InternalRow>, @Nullable Object> {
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
  public ArrayList<InternalRow> newAggregationState() {
    return new ArrayList<>();
  }

  @Override
  public ArrayList<InternalRow> update(ArrayList<InternalRow> rows, InternalRow row) {
    rows.add(row.copy());
    return rows;
  }

  @Override
  public ArrayList<InternalRow> merge(ArrayList<InternalRow> rows, ArrayList<InternalRow> more) {
    rows.addAll(more);
    return rows;
  }

  @Override
  public @Nullable Object produceResult(ArrayList<InternalRow> rows) {
    return routine.start().body().apply(rows.stream().map(this::constants).toList());
  }

  private List<Expr.Constant> constants(InternalRow row) {
    return IntStream.range(0, operands.size())
        .mapToObj(i -> SparkValues.constant(row.get(i, operands.get(i)), operands.get(i)))
        .toList();
  }
}
