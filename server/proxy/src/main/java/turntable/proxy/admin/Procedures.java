package turntable.proxy.admin;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;

/** What the procedures of the schema {@code turntable} have in common. */
final class Procedures {
  private Procedures() {}

  static Procedure action(
      String name, List<SqlType> parameters, BiConsumer<List<@Nullable Object>, SessionInfo> body) {
    return new Procedure(
        name,
        parameters,
        List.of(),
        List.of(),
        (arguments, session) -> {
          if (arguments.stream().anyMatch(Objects::isNull)) {
            throw new SqlException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "turntable." + name + " takes no NULL");
          }
          body.accept(arguments, session);
          return List.of();
        });
  }

  static String text(List<@Nullable Object> arguments, int index) {
    return String.valueOf(arguments.get(index));
  }
}
