package turntable.spark.engine;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.kernel.DataSource;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;

/**
 * Spark computes values that PostgreSQL never would, such as a subquery for the rows that a CASE
 * skips. So a data error of Spark's reaches the client only if the stand-in, which plans as engine
 * A does, fails on the same text and rows.
 */
record ErrorCheck(Supplier<PlannedQuery> standIn) {
  /**
   * The stand-in's error, or else one that makes the statement a blocker.
   *
   * @param drawn by sequence, the first steps that Spark took
   */
  SqlException verdict(
      SqlException ofSpark,
      IntFunction<DataSource> slots,
      List<@Nullable Object> parameters,
      Environment environment,
      Map<SequenceRef, SequenceRef.Drawn> drawn) {
    try (BatchStream rows = standIn.get().open(slots, parameters, new Again(environment, drawn))) {
      Batches.drain(rows);
    } catch (SqlException own) {
      return own;
    }
    return new SqlException(
        SqlState.BEYOND_ENGINE,
        "Spark fails on a value that the statement does not need: " + ofSpark.getMessage());
  }

  /** A second run does not sleep, or advance a sequence, for the same statement again. */
  private record Again(Environment base, Map<SequenceRef, SequenceRef.Drawn> drawn)
      implements Environment.Forwarding {
    @Override
    public void sleep(Duration duration) {}

    @Override
    public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      SequenceRef.Drawn first = drawn.get(sequence);
      return first != null ? first : base.takeFromSequence(sequence, count);
    }
  }
}
