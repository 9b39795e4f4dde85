package turntable.proxy.settings;

import java.util.Locale;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;

/** Reads the options of statements such as COPY and EXPLAIN. */
public final class Options {
  private Options() {}

  public static String text(Statement.Option option) {
    if (option.values().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, option.name() + " requires a parameter");
    }
    return option.values().getFirst();
  }

  public static boolean flag(Statement.Option option) {
    return option.values().isEmpty()
        || switch (text(option).toLowerCase(Locale.ROOT)) {
          case "true", "on", "1" -> true;
          case "false", "off", "0" -> false;
          default ->
              throw new SqlException(
                  SqlState.SYNTAX_ERROR, option.name() + " requires a Boolean value");
        };
  }

  public static SqlException redundant() {
    return new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
  }
}
