package turntable.sql.type;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Splits an array's text into nested lists of its elements' texts. */
final class ArrayLiteral {
  private final String text;
  private int at;

  private ArrayLiteral(String text) {
    this.text = text;
  }

  static List<?> parse(String text) {
    ArrayLiteral literal = new ArrayLiteral(text);
    List<Integer> declared = literal.bounds();
    List<?> array = literal.list(1);
    literal.skipSpaces();
    if (literal.at < text.length()
        || (!declared.isEmpty() && !declared.equals(SqlArrays.dimensions(array)))) {
      throw literal.malformed();
    }
    return array;
  }

  private List<Integer> bounds() {
    List<Integer> lengths = new ArrayList<>();
    while (accept('[')) {
      int end = text.indexOf(']', at);
      String bound = end < 0 ? "" : text.substring(at, end);
      if (bound.matches("-?[0-9]+:-?[0-9]+") && !bound.startsWith("1:")) {
        throw SqlArrays.unusualLowerBound();
      }
      if (!bound.matches("(1:)?-?[0-9]{1,9}")) {
        throw malformed();
      }
      lengths.add(Integer.parseInt(bound.substring(bound.indexOf(':') + 1)));
      if (lengths.getLast() < 1) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
      }
      at = end + 1;
    }
    if (!lengths.isEmpty() && !accept('=')) {
      throw malformed();
    }
    return lengths;
  }

  private List<?> list(int depth) {
    SqlArrays.checkDimensions(depth);
    if (!accept('{')) {
      throw malformed();
    }
    if (depth == 1 && accept('}')) {
      return List.of();
    }
    skipSpaces();
    boolean nested = text.startsWith("{", at);
    List<@Nullable Object> items = new ArrayList<>();
    do {
      items.add(nested ? list(depth + 1) : element());
    } while (accept(','));
    if (!accept('}')
        || (nested
            && items.stream()
                    .map(row -> SqlArrays.dimensions((List<?>) requireNonNull(row)))
                    .distinct()
                    .count()
                > 1)) {
      throw malformed();
    }
    return nested ? SqlArrays.stack(items) : items;
  }

  private @Nullable String element() {
    boolean quoted = accept('"');
    boolean escaped = false;
    StringBuilder value = new StringBuilder();
    int significant = 0;
    for (char c = next(); quoted ? c != '"' : c != ',' && c != '}'; c = next()) {
      if (!quoted && (c == '"' || c == '{')) {
        throw malformed();
      }
      escaped |= c == '\\';
      value.append(c == '\\' ? next() : c);
      if (quoted || !Texts.isSpace(c)) {
        significant = value.length();
      }
    }
    String element = value.substring(0, significant);
    if (quoted) {
      return element;
    }
    at--;
    if (element.isEmpty()) {
      throw malformed();
    }
    return !escaped && element.equalsIgnoreCase("null") ? null : element;
  }

  private char next() {
    if (at == text.length()) {
      throw malformed();
    }
    return text.charAt(at++);
  }

  private boolean accept(char c) {
    skipSpaces();
    boolean found = at < text.length() && text.charAt(at) == c;
    at += found ? 1 : 0;
    return found;
  }

  private void skipSpaces() {
    while (at < text.length() && Texts.isSpace(text.charAt(at))) {
      at++;
    }
  }

  private SqlException malformed() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }
}
