package turntable.engineapi.witness;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlState;

/**
 * A query's rows as text, or its error.
 *
 * @param whole false if the query was stopped for its size or time, so that it says nothing
 */
public record Answer(List<List<String>> rows, @Nullable SqlState error, boolean whole) {
  /** Stands for NULL, as no text value can hold this character. */
  public static final String NULL = "\0";

  public static final Answer STOPPED = new Answer(List.of(), null, false);

  public static Answer of(List<List<String>> rows) {
    return new Answer(rows, null, true);
  }

  public static Answer failed(SqlState error) {
    return new Answer(List.of(), error, true);
  }
}
