package turntable.dialectb;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import turntable.dialectb.Token.Kind;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Spark's lexical rules, and a cursor over the tokens. Double quotes make a string, not a name. */
final class Tokens {
  private static final List<String> SYMBOLS =
      List.of(
          "(", ")", ",", ".", "=", "<=>", "<=", "<>", "<", ">=", ">", "!=", "||", "+", "-", "*",
          "/", "%");

  private final String text;
  private int position;
  private Token current;
  private Token following;

  Tokens(String text) {
    this.text = text;
    current = read();
    following = read();
  }

  Token peek() {
    return current;
  }

  Token peekSecond() {
    return following;
  }

  Token next() {
    Token token = current;
    current = following;
    following = read();
    return token;
  }

  boolean accept(String expected) {
    boolean found = current.is(expected);
    if (found) {
      next();
    }
    return found;
  }

  void expect(String... words) {
    for (String word : words) {
      if (!accept(word)) {
        throw unexpected();
      }
    }
  }

  String name() {
    if (current.kind() != Kind.WORD && current.kind() != Kind.QUOTED_NAME) {
      throw unexpected();
    }
    return next().text();
  }

  int integer() {
    try {
      return Integer.parseInt(next().text());
    } catch (NumberFormatException _) {
      throw unexpected();
    }
  }

  <T> List<T> commaSeparated(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return items;
  }

  /** A list in parentheses, which may be empty. */
  <T> List<T> parenthesised(Supplier<T> item) {
    expect("(");
    List<T> items = current.is(")") ? List.of() : commaSeparated(item);
    expect(")");
    return items;
  }

  SqlException unexpected() {
    return syntaxError(current.kind() == Kind.END ? "end of input" : "'" + current.text() + "'");
  }

  private static SqlException syntaxError(String place) {
    return new SqlException(SqlState.SYNTAX_ERROR, "engine B: syntax error at " + place);
  }

  private Token read() {
    while (position < text.length() && text.charAt(position) <= ' ') {
      position++;
    }
    if (position == text.length()) {
      return new Token(Kind.END, "");
    }
    char first = text.charAt(position);
    if (first == '\'' || first == '"') {
      return new Token(Kind.STRING, string(first));
    }
    if (first == '`') {
      return new Token(Kind.QUOTED_NAME, quotedName());
    }
    if (first == ':') {
      position++;
      return new Token(Kind.PARAMETER, word());
    }
    if (isDigit(first)) {
      return new Token(Kind.NUMBER, number());
    }
    if (isWordPart(first)) {
      return new Token(Kind.WORD, word().toLowerCase(Locale.ROOT));
    }
    for (String symbol : SYMBOLS) {
      if (text.startsWith(symbol, position)) {
        position += symbol.length();
        return new Token(Kind.SYMBOL, symbol);
      }
    }
    throw syntaxError("'" + first + "'");
  }

  private String word() {
    int start = position;
    while (isWordPart(at(position))) {
      position++;
    }
    return text.substring(start, position);
  }

  /** Digits with their point, exponent and type suffix. */
  private String number() {
    int start = position;
    for (char c = at(position);
        isWordPart(c)
            || c == '.'
            || ((c == '-' || c == '+') && Character.toUpperCase(at(position - 1)) == 'E');
        c = at(position)) {
      position++;
    }
    return text.substring(start, position).toUpperCase(Locale.ROOT);
  }

  private String quotedName() {
    StringBuilder name = new StringBuilder();
    position++;
    for (char c = take(); c != '`' || at(position) == '`'; c = take()) {
      name.append(c == '`' ? take() : c);
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  private String string(char quote) {
    StringBuilder value = new StringBuilder();
    position++;
    for (char c = take(); c != quote; c = take()) {
      if (c == '\\') {
        escape(value);
      } else {
        value.append(c);
      }
    }
    return value.toString();
  }

  private void escape(StringBuilder value) {
    char c = take();
    if (c == 'u'
        && IntStream.range(position, position + 4).allMatch(i -> HexFormat.isHexDigit(at(i)))) {
      value.append((char) HexFormat.fromHexDigits(text, position, position + 4));
      position += 4;
      return;
    }
    int control = "0bnrtZ".indexOf(c);
    // The backslash stays before a wildcard, for LIKE to see.
    value
        .append(c == '%' || c == '_' ? "\\" : "")
        .append(control < 0 ? c : "\0\b\n\r\t\u001a".charAt(control));
  }

  private char take() {
    if (position == text.length()) {
      throw syntaxError("an unclosed quote");
    }
    return text.charAt(position++);
  }

  private char at(int index) {
    return index < text.length() ? text.charAt(index) : ' ';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isWordPart(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || isDigit(c);
  }
}
