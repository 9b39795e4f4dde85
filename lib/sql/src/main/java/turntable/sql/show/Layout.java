package turntable.sql.show;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import turntable.sql.parse.Identifiers;

/** PostgreSQL's line breaks and lists. */
final class Layout {
  /** How much deeper a query's expressions are than the query. */
  static final int STEP = 8;

  /** Stands for a line break until the text is whole. No statement can hold this character. */
  private static final char BREAK = '\0';

  private Layout() {}

  static String line(int indent) {
    return BREAK + " ".repeat(indent);
  }

  /** Items on lines of their own, but for the first. */
  static String lines(List<String> items, int indent) {
    StringJoiner text = new StringJoiner(",");
    for (int i = 0; i < items.size(); i++) {
      text.add((i == 0 || items.get(i).charAt(0) == BREAK ? "" : line(indent)) + items.get(i));
    }
    return text.toString();
  }

  static <T> String list(List<T> items, Function<T, String> text) {
    return items.stream().map(text).collect(Collectors.joining(", "));
  }

  static String names(List<String> names) {
    return "(" + list(names, Identifiers::quote) + ")";
  }

  static String finish(String text) {
    return text.replaceAll("(?<! ) *+" + BREAK, "\n");
  }
}
