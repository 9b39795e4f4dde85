package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The relations that a stored default or check names. Each is a string under a cast to {@code
 * regclass}, with its schema.
 */
public final class RelationLiterals {
  private RelationLiterals() {}

  public static List<String> in(String text) {
    return tokens(text).stream().map(Token::text).toList();
  }

  public static String replace(String text, String from, String to) {
    return TokenEdits.replace(
        text,
        tokens(text).stream()
            .filter(token -> token.text().equals(from))
            .collect(Collectors.toMap(Token::position, _ -> Identifiers.literal(to))));
  }

  private static List<Token> tokens(String text) {
    if (!text.contains("regclass")) {
      return List.of();
    }
    List<Token> found = new ArrayList<>();
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      if (token.kind() == Token.Kind.STRING
          && (in.accept("::", "regclass") || in.accept("::", "pg_catalog", ".", "regclass"))) {
        found.add(token);
      }
    }
    return found;
  }
}
