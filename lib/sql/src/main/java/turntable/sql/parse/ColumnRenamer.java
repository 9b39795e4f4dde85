package turntable.sql.parse;

import java.util.function.Predicate;
import turntable.sql.parse.Token.Kind;

/** Renames a column in the text of an expression over one table, such as a CHECK constraint. */
public final class ColumnRenamer {
  private ColumnRenamer() {}

  /**
   * Replaces each word that may be the column, one at a time, and keeps the replacements that
   * {@code isColumn} confirms. It is given the text with that one word changed.
   */
  public static String rename(
      String expression, String from, String to, Predicate<String> isColumn) {
    StringBuilder renamed = new StringBuilder();
    String quoted = Identifiers.quote(to);
    int copied = 0;
    Lexer lexer = new Lexer(expression);
    for (Token token = lexer.next(); token.kind() != Kind.END; token = lexer.next()) {
      if (token.isLabel()
          && token.text().equals(from)
          && isColumn.test(
              expression.substring(0, token.start())
                  + " "
                  + quoted
                  + " "
                  + expression.substring(token.end()))) {
        TokenEdits.join(
            TokenEdits.join(renamed, expression.substring(copied, token.start())), quoted);
        copied = token.end();
      }
    }
    return TokenEdits.join(renamed, expression.substring(copied)).toString();
  }
}
