package turntable.controlapi;

import java.util.Arrays;
import java.util.List;

/**
 * Picks tables by name, {@code schema.name} or {@code database.schema.name}. A star or a percent
 * sign stands for any text, and commas separate choices. A comma after a backslash is part of a
 * name.
 */
public final class TablePattern {
  /** The cluster version from which every controller knows an escaped comma. */
  public static final int ESCAPES_SINCE = 7;

  public static final String ESCAPED_COMMA = "\\,";

  private final List<List<String>> choices;

  public TablePattern(String pattern) {
    choices =
        choicesOf(pattern).stream()
            .map(choice -> List.of(choice.replace(ESCAPED_COMMA, ",").split("[*%]", -1)))
            .toList();
  }

  /** Each is a pattern itself. */
  public static List<String> choicesOf(String pattern) {
    return Arrays.stream(pattern.split("(?<!\\\\),", -1)).map(String::strip).toList();
  }

  public boolean matches(TableName table) {
    return choices.stream()
        .anyMatch(parts ->
            matches(parts, table.name())
                || matches(parts, table.schema() + "." + table.name())
                || (namesDatabase(parts) && matches(parts, table.toString())));
  }

  /** Otherwise {@code pay*} would pick every table of a database named payments. */
  private static boolean namesDatabase(List<String> parts) {
    return parts.stream().flatMapToInt(String::chars).filter(c -> c == '.').count() > 1;
  }

  private static boolean matches(List<String> parts, String name) {
    if (parts.size() == 1 || !name.startsWith(parts.getFirst())) {
      return parts.size() == 1 && name.equals(parts.getFirst());
    }
    int at = parts.getFirst().length();
    for (String part : parts.subList(1, parts.size() - 1)) {
      at = name.indexOf(part, at);
      if (at < 0) {
        return false;
      }
      at += part.length();
    }
    return name.substring(at).endsWith(parts.getLast());
  }
}
