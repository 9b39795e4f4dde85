package turntable.sql.function;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * A set-returning function, such as generate_series or unnest. Its body sees NULL arguments too.
 */
public record TableFunction(
    String name,
    List<SqlType> parameters,
    List<String> columnNames,
    List<SqlType> columnTypes,
    Body body) {
  /** Rows whose making has effects, so that none may be made before its reader asks for it. */
  public interface OnDemand extends Iterator<@Nullable Object[]> {
    /** Frees what the rows that were not read would have needed. */
    void abandon();
  }

  /** Yields rows lazily, as there may be billions. */
  @FunctionalInterface
  public interface Body {
    Iterator<@Nullable Object[]> rows(@Nullable Object[] arguments, Environment environment);
  }
}
