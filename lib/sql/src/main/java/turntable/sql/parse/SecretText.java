package turntable.sql.parse;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a client's text may hold a password. It need not parse, so this goes by its words. */
public final class SecretText {
  private static final Pattern URI = Pattern.compile("(?i)postgres(?:ql)?://");

  /**
   * It ends before the statement's first quote. Any comment may hide the statement's first word.
   * The bounds keep the search linear.
   */
  private static final Pattern SUBSCRIPTION =
      Pattern.compile(
          "(?i)(?:\\b(?:create|alter|replace)\\s|\\*/|--.{0,200}+)\\s{0,200}+subscription\\b[^'\"$]*+");

  /** For a statement whose first words are past recognition. */
  private static final Pattern CONNECTION = Pattern.compile("(?i)\\bconnection\\s*+(?=e?['\"$])");

  private static final Pattern PASSWORD = Pattern.compile("(?i)password");

  private SecretText() {}

  /** As much of it as others may see. */
  public static String shown(String text) {
    int end = Math.min(endOf(PASSWORD, text), connectionStart(text));
    return end < text.length() ? text.substring(0, end).stripTrailing() + " ..." : text;
  }

  /** The offset from which it may be a connection string, or else its length. */
  static int connectionStart(String text) {
    return Math.min(endOf(URI, text), Math.min(endOf(SUBSCRIPTION, text), endOf(CONNECTION, text)));
  }

  private static int endOf(Pattern words, String text) {
    Matcher found = words.matcher(text);
    return found.find() ? found.end() : text.length();
  }
}
