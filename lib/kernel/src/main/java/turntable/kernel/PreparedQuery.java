package turntable.kernel;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.BatchStream;
import turntable.sql.type.Environment;

/** A planned query. It holds no state, so any number of runs share it. */
public interface PreparedQuery {
  /**
   * Starts a run whose batches have the plan's output columns. {@code sources} gives the rows of
   * each slot.
   */
  BatchStream open(
      IntFunction<DataSource> sources, List<@Nullable Object> parameters, Environment environment);
}
