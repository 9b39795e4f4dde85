package turntable.sql.function;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The literal start of a LIKE pattern, by which sorted text can be searched.
 *
 * @param rest the pattern from its first wildcard on; empty if it has none
 */
public record LikePrefix(String literal, String rest) {
  /** What psql sends for a name or a name and a star. */
  private static final Pattern ANCHORED_NAME = Pattern.compile("\\^\\((\\w+)(\\.\\*)?\\)\\$");

  /** A last backslash, which is an error if matching reaches it, is left in the rest. */
  public static LikePrefix of(String pattern) {
    StringBuilder literal = new StringBuilder();
    int at = 0;
    while (at < pattern.length()
        && pattern.charAt(at) != '%'
        && pattern.charAt(at) != '_'
        && !(pattern.charAt(at) == '\\' && at + 1 == pattern.length())) {
      at += pattern.charAt(at) == '\\' ? 2 : 1;
      literal.append(pattern.charAt(at - 1));
    }
    return new LikePrefix(literal.toString(), pattern.substring(at));
  }

  /** A LIKE pattern that matches at least what the regular expression does. */
  public static String covering(String regex) {
    Matcher name = ANCHORED_NAME.matcher(regex);
    return name.matches()
        ? name.group(1).replace("_", "\\_") + (name.group(2) == null ? "" : "%")
        : "%";
  }
}
