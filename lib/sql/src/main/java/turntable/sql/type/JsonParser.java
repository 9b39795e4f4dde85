package turntable.sql.type;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;

/** Parses JSON strictly, either keeping its source or making it canonical. */
final class JsonParser {
  private static final int STEPS_PER_NODE = 32;

  /** Far above real documents, and safe for the stack. */
  private static final int MAX_DEPTH = 500;

  /** About what its default stack has room for. */
  private static final int MAX_DEPTH_IN_POSTGRES = 19_000;

  /** A node of the tree with its key, and its part of the text that is made from the tree. */
  private static final int NODE_BYTES = 160;

  private static final int COPIES = 4;

  private static final Pattern LITERAL =
      Pattern.compile("true|false|null|-?(?:0|[1-9][0-9]*)(?:\\.[0-9]+)?(?:[eE][+-]?[0-9]+)?");

  private final String text;
  private final boolean canonical;

  /** Whether the escapes in strings must stand for characters that text can hold. */
  private final boolean decodes;

  private int at;
  private long nodes;

  /** The length of the numbers in their canonical form, where 1e9999 has all its digits. */
  private long grown;

  private final Effort effort = new Effort();

  JsonParser(String text, boolean canonical, boolean decodes) {
    this.decodes = decodes;
    this.text = text;
    this.canonical = canonical;
  }

  Json document() {
    Json value = value(0);
    skipSpaces();
    require(at == text.length());
    return value;
  }

  private Json value(int depth) {
    if (depth > MAX_DEPTH) {
      throw tooDeep(depth);
    }
    skipSpaces();
    int start = at;
    effort.add(STEPS_PER_NODE);
    WorkMemory.expect(++nodes * NODE_BYTES + (text.length() + grown) * COPIES);
    if (accept('"')) {
      String value = string();
      return canonical ? Json.string(value) : new Json.Text(value, text.substring(start, at));
    }
    if (accept('[')) {
      List<Json> items = sequence(']', () -> value(depth + 1));
      return new Json.Items(items, canonical ? null : text.substring(start, at));
    }
    if (accept('{')) {
      List<Map.Entry<String, Json>> fields = sequence('}', () -> field(depth));
      return canonical ? Json.object(fields) : new Json.Fields(fields, text.substring(start, at));
    }
    Matcher literal = LITERAL.matcher(text).region(at, text.length());
    require(literal.lookingAt());
    at = literal.end();
    if (!canonical || Texts.isLetter(text.charAt(start))) {
      return new Json.Literal(literal.group());
    }
    String number = Numerics.toText(Numerics.parse(literal.group()));
    grown += number.length();
    return new Json.Literal(number);
  }

  /** Reads on by the brackets alone, to tell whether PostgreSQL would refuse the text too. */
  private SqlException tooDeep(int reached) {
    SqlException error =
        new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "JSON is nested more than " + MAX_DEPTH + " levels deep");
    for (int depth = reached; depth > 0; effort.add(1)) {
      switch (next()) {
        case '[', '{' -> depth++;
        case ']', '}' -> depth--;
        case '"' -> string();
        default -> {}
      }
      if (depth > MAX_DEPTH_IN_POSTGRES) {
        return error.from(SqlException.Origin.POSTGRES);
      }
    }
    return error;
  }

  private Map.Entry<String, Json> field(int depth) {
    require(accept('"'));
    String key = string();
    require(accept(':'));
    return Map.entry(key, value(depth + 1));
  }

  private <T> List<T> sequence(char close, Supplier<T> member) {
    List<T> members = new ArrayList<>();
    if (!accept(close)) {
      do {
        members.add(member.get());
      } while (accept(','));
      require(accept(close));
    }
    return members;
  }

  private String string() {
    StringBuilder out = new StringBuilder();
    for (char c = next(); c != '"'; c = next()) {
      require(c >= ' ');
      out.append(c == '\\' ? escape() : c);
    }
    require(
        !decodes || out.codePoints().noneMatch(c -> Character.getType(c) == Character.SURROGATE));
    return out.toString();
  }

  private char escape() {
    char letter = next();
    if (letter != 'u') {
      int index = "\"\\/bfnrt".indexOf(letter);
      require(index >= 0);
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    int code = 0;
    for (int i = 0; i < 4; i++) {
      char digit = next();
      require(HexFormat.isHexDigit(digit));
      code = code * 16 + HexFormat.fromHexDigit(digit);
    }
    if (code == 0 && decodes) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    return (char) code;
  }

  private char next() {
    require(at < text.length());
    return text.charAt(at++);
  }

  private boolean accept(char c) {
    skipSpaces();
    if (at == text.length() || text.charAt(at) != c) {
      return false;
    }
    at++;
    return true;
  }

  private void skipSpaces() {
    while (at < text.length() && " \t\n\r".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json");
    }
  }
}
