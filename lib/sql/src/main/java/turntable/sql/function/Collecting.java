package turntable.sql.function;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** An aggregate that keeps its rows and computes its result from all of them. */
final class Collecting implements Accumulator {
  /** The most rows in one group, which stays in memory. */
  private static final int MAX_ROWS = 20_000_000;

  private final List<SqlType> types;
  private final boolean keepNulls;
  private final Function<List<Arguments>, @Nullable Object> finish;
  private final List<@Nullable Object> values = new ArrayList<>();

  /**
   * Without {@code keepNulls}, a row whose first value is NULL is left out. With no rows the result
   * is NULL.
   */
  Collecting(
      List<SqlType> types, boolean keepNulls, Function<List<Arguments>, @Nullable Object> finish) {
    this.types = types;
    this.keepNulls = keepNulls;
    this.finish = finish;
  }

  @Override
  public void add(@Nullable Object[] arguments, Environment environment) {
    if (values.size() / types.size() == MAX_ROWS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an aggregate cannot collect more than " + MAX_ROWS + " rows");
    }
    if (keepNulls || arguments[0] != null) {
      values.addAll(Arrays.asList(arguments).subList(0, types.size()));
    }
  }

  @Override
  public @Nullable Object result(Environment environment) {
    int width = types.size();
    return values.isEmpty()
        ? null
        : finish.apply(
            new java.util.AbstractList<>() {
              @Override
              public Arguments get(int row) {
                return new Arguments(
                    values.subList(row * width, (row + 1) * width).toArray(), types, environment);
              }

              @Override
              public int size() {
                return values.size() / width;
              }
            });
  }
}
