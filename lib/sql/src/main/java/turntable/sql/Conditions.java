package turntable.sql;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The names that PL/pgSQL has for SQLSTATEs, such as {@code unique_violation}. */
public final class Conditions {
  /** A few names stand for two codes. */
  private static final Map<String, List<String>> CODES =
      NameList.read(Conditions.class, "conditions.txt")
          .lines()
          .map(line -> line.split(" ", 2))
          .collect(
              Collectors.groupingBy(
                  pair -> pair[1], Collectors.mapping(pair -> pair[0], Collectors.toList())));

  private Conditions() {}

  public static boolean isCode(String text) {
    return text.matches("[0-9A-Z]{5}");
  }

  /** Takes a name, or a code. */
  public static List<String> codesOf(String condition) {
    List<String> codes = isCode(condition) ? List.of(condition) : CODES.get(condition);
    if (codes == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "unrecognized exception condition \"" + condition + '"');
    }
    return codes;
  }

  /** A code that ends in three zeros stands for its whole class. */
  public static boolean covers(String condition, String code) {
    return condition.equals(code)
        || (condition.endsWith("000") && condition.regionMatches(0, code, 0, 2));
  }
}
