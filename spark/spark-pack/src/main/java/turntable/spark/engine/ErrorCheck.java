package turntable.spark.engine;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.batch.FailingAnswer;
import turntable.engine.batch.SpooledAnswer;
import turntable.engine.run.PlannedQuery;
import turntable.engineapi.witness.Answer;
import turntable.kernel.DataSource;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Environment;

/**
 * Spark computes values that PostgreSQL never would, such as a subquery for the rows that a CASE
 * skips. So a data error of Spark's reaches the client only if the stand-in, which plans as engine
 * A does, fails on the same text and rows.
 */
record ErrorCheck(Supplier<PlannedQuery> standIn, Resources resources) {
  /**
   * The stand-in's rows and then its error. If it meets none, this throws an error that makes the
   * statement a blocker.
   *
   * @param drawn by sequence, how many values Spark took. The stand-in takes them again.
   */
  FailingAnswer verdict(
      SqlException ofSpark,
      IntFunction<DataSource> slots,
      List<@Nullable Object> parameters,
      Environment environment,
      Map<Long, Long> drawn) {
    drawn.forEach(environment::putBack);
    PreparedQuery query = drawn.isEmpty() ? standIn.get() : standIn.get().singly();
    Run scratch = new Run(new Run.Inputs(slots, List.of(), environment, resources), 0);
    Spool before = new Spool(scratch);
    boolean handedOn = false;
    try (BatchStream rows = query.open(slots, parameters, new Again(environment))) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        before.add(Rows.of(batch));
      }
    } catch (SqlException own) {
      if (Answer.isFault(own)) {
        throw own;
      }
      handedOn = true;
      return new FailingAnswer(new SpooledAnswer(List.of(before), scratch), own);
    } finally {
      if (!handedOn) {
        scratch.close();
      }
    }
    throw new SqlException(
        SqlState.BEYOND_ENGINE,
        "Spark fails on a value that the statement does not need: " + ofSpark.getMessage());
  }

  /** A second run does not sleep for the same statement again. */
  private record Again(Environment base) implements Environment.Forwarding {
    @Override
    public void sleep(Duration duration) {}
  }
}
