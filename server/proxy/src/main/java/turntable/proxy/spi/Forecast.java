package turntable.proxy.spi;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * What can be told of a statement or a routine without running it.
 *
 * @param sent what it would send to engines
 * @param gaps the statements in routines' bodies that could not be planned
 * @param after the definitions as it would leave them
 */
public record Forecast(List<Statement> sent, List<Gap> gaps, Entries after) {
  public Optional<Gap> refusal() {
    return gaps.stream().filter(Gap::isRefusal).findFirst();
  }

  /** With no error, the statement is put together at run time. */
  public record Gap(String routine, int line, @Nullable SqlException error) {
    /** Any other error may be gone by then: an earlier line may make a table, say. */
    public boolean isRefusal() {
      return error != null && error.state() == SqlState.FEATURE_NOT_SUPPORTED;
    }

    public String describe() {
      return routine
          + (line == 0 ? "" : ", line " + line)
          + ": "
          + (error == null ? "the statement is made at run time" : error.getMessage());
    }
  }
}
