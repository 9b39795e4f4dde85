package turntable.engine.batch;

import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;

/** Some rows and then an error, since stored code can use the rows from before a bad one. */
public record FailingAnswer(BatchStream rows, SqlException error) implements BatchStream {
  @Override
  public Batch next() {
    Batch batch = rows.next();
    if (batch == null) {
      throw error;
    }
    return batch;
  }

  @Override
  public void close() {
    rows.close();
  }
}
