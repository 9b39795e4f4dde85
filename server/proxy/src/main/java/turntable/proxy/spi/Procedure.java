package turntable.proxy.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/**
 * What {@code CALL turntable.name(arguments)} runs. Only administrators may call one, and not
 * inside a transaction block.
 *
 * @param columnNames empty if it returns no rows
 */
public record Procedure(
    String name,
    List<SqlType> parameters,
    List<String> columnNames,
    List<SqlType> columnTypes,
    Body body) {
  /** May block. Values have the form that TypeKind documents. */
  @FunctionalInterface
  public interface Body {
    List<@Nullable Object[]> call(List<@Nullable Object> arguments, SessionInfo session);
  }
}
