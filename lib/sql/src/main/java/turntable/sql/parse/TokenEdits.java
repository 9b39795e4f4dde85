package turntable.sql.parse;

import java.util.Map;

/** Changes single tokens of a text, found by their positions, and keeps the rest as written. */
public final class TokenEdits {
  private TokenEdits() {}

  public static String replace(String text, Map<Integer, String> byPosition) {
    return replace(text, byPosition, false);
  }

  /** As {@link #replace}, but a name goes together with the dotted parts that follow it. */
  public static String replaceNames(String text, Map<Integer, String> byPosition) {
    return replace(text, byPosition, true);
  }

  private static String replace(String text, Map<Integer, String> byPosition, boolean dotted) {
    StringBuilder edited = new StringBuilder();
    int copied = 0;
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      String replacement = byPosition.get(token.position());
      if (replacement != null) {
        join(join(edited, text.substring(copied, token.start())), replacement);
        while (dotted && token.isLabel() && in.accept(".")) {
          token = in.next();
        }
        copied = token.end();
      }
    }
    return join(edited, text.substring(copied)).toString();
  }

  /** Appends, with a space where two tokens would run together: a quoted name needs none. */
  private static StringBuilder join(StringBuilder text, String more) {
    if (!text.isEmpty()
        && !more.isEmpty()
        && sticks(text.charAt(text.length() - 1))
        && sticks(more.charAt(0))) {
      text.append(' ');
    }
    return text.append(more);
  }

  private static boolean sticks(char c) {
    return c > 127 || Character.isLetterOrDigit(c) || "_$\"'".indexOf(c) >= 0;
  }
}
