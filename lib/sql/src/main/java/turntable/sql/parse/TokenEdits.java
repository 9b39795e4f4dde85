package turntable.sql.parse;

import java.util.Map;

/** Changes single tokens of a text, found by their positions, and keeps the rest as written. */
public final class TokenEdits {
  private TokenEdits() {}

  /** A token that is replaced by nothing takes the dot after it along, as a qualifier must. */
  public static String replace(String text, Map<Integer, String> byPosition) {
    StringBuilder edited = new StringBuilder();
    int copied = 0;
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      String replacement = byPosition.get(token.position());
      if (replacement != null) {
        edited.append(text, copied, token.start()).append(replacement);
        copied = (replacement.isEmpty() ? in.next() : token).end();
      }
    }
    return edited.append(text, copied, text.length()).toString();
  }
}
