package turntable.sql.function.regex;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The flags of a regular expression. {@code global} is for the functions that can use every match.
 */
public record Options(
    boolean ignoreCase,
    boolean dotStopsAtNewline,
    boolean anchorsAtNewline,
    boolean expanded,
    boolean literal,
    boolean global) {
  public static final Options DEFAULT = new Options(false, false, false, false, false, false);
  public static final Options IGNORE_CASE = DEFAULT.with("i");

  /** Later letters override earlier ones. */
  public Options with(String letters) {
    Options options = this;
    for (int i = 0; i < letters.length(); i++) {
      options = options.with(letters.charAt(i));
    }
    return options;
  }

  private Options with(char letter) {
    if (letter == 'b' || letter == 'e') {
      throw SqlException.unsupported("the basic or extended syntax of regular expressions");
    }
    if ("cimnpswxtqg".indexOf(letter) < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid regular expression option: \"" + letter + "\"");
    }
    return new Options(
        flag(ignoreCase, letter, "i", "c"),
        flag(dotStopsAtNewline, letter, "mnp", "sw"),
        flag(anchorsAtNewline, letter, "mnw", "sp"),
        flag(expanded, letter, "x", "t"),
        literal || letter == 'q',
        global || letter == 'g');
  }

  private static boolean flag(boolean current, char letter, String on, String off) {
    return on.indexOf(letter) >= 0 || (current && off.indexOf(letter) < 0);
  }
}
