package turntable.proxy.settings;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.type.Texts;

/** Reads the list of names in search_path. */
final class SearchPaths {
  private static final Pattern NAME =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"][^\\s,]*+))\\s*+(,(?!\\s*+$)|$)");

  private SearchPaths() {}

  static String check(String name, String value) {
    parse(value);
    return value;
  }

  static List<String> parse(String value) {
    List<String> names = new ArrayList<>();
    Matcher next = NAME.matcher(value);
    int end = 0;
    while (next.find()) {
      names.add(
          next.group(1) != null ? next.group(1).replace("\"\"", "\"") : Texts.lower(next.group(2)));
      end = next.end();
    }
    if (!value.substring(end).isBlank()) {
      throw Checks.invalid(Settings.SEARCH_PATH, value).with('D', "List syntax is invalid.");
    }
    return List.copyOf(names);
  }
}
