package turntable.controlapi;

import java.util.Arrays;
import java.util.List;

/**
 * Picks tables by name, or by {@code schema.name}. A star or a percent sign stands for any text,
 * and commas separate choices.
 */
public final class TablePattern {
  private final List<List<String>> choices;

  public TablePattern(String pattern) {
    choices =
        Arrays.stream(pattern.split(",", -1))
            .map(choice -> List.of(choice.strip().split("[*%]", -1)))
            .toList();
  }

  public boolean matches(String schema, String table) {
    return choices.stream()
        .anyMatch(parts -> matches(parts, table) || matches(parts, schema + "." + table));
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
