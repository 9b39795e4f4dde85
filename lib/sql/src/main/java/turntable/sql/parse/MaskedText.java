package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.sql.parse.Token.Kind;

/**
 * A statement without its literals and comments, either of which may hold a customer's data.
 *
 * @param text has a parameter for each literal, numbered after the statement's own
 * @param withoutTables the same for statements that differ only in their tables' names
 */
public record MaskedText(String text, String withoutTables) {
  /** About this much of a longer statement is kept. */
  public static final int MAX_LENGTH = 2_000;

  /** {@code source} must be a statement that has been parsed. */
  public static MaskedText of(String source, Set<String> tableAndSchemaNames) {
    List<Token> tokens = new ArrayList<>();
    Lexer lexer = new Lexer(source);
    Token next = lexer.next();
    for (int length = 0; next.kind() != Kind.END && length < MAX_LENGTH; next = lexer.next()) {
      tokens.add(next);
      length += 1 + (isLiteral(next) ? 4 : next.end() - next.start());
    }
    int parameters =
        tokens.stream()
            .filter(token -> token.kind() == Kind.PARAMETER)
            .mapToInt(token -> Integer.parseInt(source, token.start() + 1, token.end(), 10))
            .max()
            .orElse(0);
    StringBuilder text = new StringBuilder();
    StringBuilder general = new StringBuilder();
    int end = 0;
    for (Token token : tokens) {
      if (token.is(";")) {
        continue;
      }
      String shown =
          isLiteral(token)
              ? "$" + ++parameters
              : source.substring(token.start(), Math.min(token.end(), token.start() + MAX_LENGTH));
      text.append(token.start() > end && !text.isEmpty() ? " " : "").append(shown);
      end = token.end();
      boolean value = isLiteral(token) || token.kind() == Kind.PARAMETER;
      boolean table = token.isLabel() && tableAndSchemaNames.contains(token.text());
      general.append(value ? "$" : table ? "?" : token.text()).append(' ');
    }
    return new MaskedText(text + (next.kind() == Kind.END ? "" : " /* cut */"), general.toString());
  }

  private static boolean isLiteral(Token token) {
    return token.kind() == Kind.STRING || token.kind() == Kind.BITS || token.kind() == Kind.NUMBER;
  }
}
