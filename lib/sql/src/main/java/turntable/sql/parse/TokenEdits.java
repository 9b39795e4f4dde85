package turntable.sql.parse;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import turntable.sql.type.Texts;

/** Changes single tokens of a text, found by their positions, and keeps the rest as written. */
public final class TokenEdits {
  private TokenEdits() {}

  /**
   * A token that is replaced by nothing takes the dot after it along, as a qualifier must. Any
   * other takes the rest of a dotted name.
   */
  public static String replace(String text, Map<Integer, String> byPosition) {
    StringBuilder edited = new StringBuilder();
    int copied = 0;
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      String replacement = byPosition.get(token.position());
      if (replacement != null) {
        join(join(edited, text.substring(copied, token.start())), replacement);
        copied = (replacement.isEmpty() ? in.next() : token).end();
        while (!replacement.isEmpty() && in.accept(".")) {
          copied = in.next().end();
        }
      }
    }
    return join(edited, text.substring(copied)).toString();
  }

  /** Appends, with a space where two tokens would run together: a quoted name needs none. */
  static StringBuilder join(StringBuilder text, String more) {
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

  /** Writes after each literal what {@code suffix} gives for its position, which is its sign's. */
  public static String append(String text, IntFunction<String> suffix) {
    StringBuilder edited = new StringBuilder();
    int copied = 0;
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      String added = suffix.apply(token.position());
      while (!added.isEmpty() && (token.is("-") || token.is("+") || token.is("("))) {
        token = in.next();
      }
      edited.append(text, copied, token.end()).append(added);
      copied = token.end();
    }
    return edited.append(text, copied, text.length()).toString();
  }

  /** Spells a word in capitals wherever it stands unquoted. */
  public static String capitalize(String text, String word) {
    Map<Integer, String> edits = new HashMap<>();
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      if (token.is(word) && !in.at(".")) {
        edits.put(token.position(), Texts.upper(word));
      }
    }
    return replace(text, edits);
  }
}
