package turntable.sql.type;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Splits the text of a record, such as {@code (1,"a b",)}, into those of its fields. */
public final class RecordLiteral {
  private final String text;
  private int at;

  private RecordLiteral(String text) {
    this.text = text;
  }

  public static String join(List<@Nullable String> fields) {
    return fields.stream()
        .map(field -> field == null ? "" : RecordCodec.quote(field))
        .collect(Collectors.joining(",", "(", ")"));
  }

  public static List<@Nullable String> split(String text, int count) {
    return new RecordLiteral(text).fields(count);
  }

  private List<@Nullable String> fields(int count) {
    skipSpace();
    expect('(', "Missing left parenthesis.");
    List<@Nullable String> fields = new ArrayList<>();
    while (fields.size() < count) {
      if (!fields.isEmpty()) {
        expect(',', "Too few columns.");
      }
      fields.add(atFieldEnd() ? null : field());
    }
    expect(')', "Too many columns.");
    skipSpace();
    if (at < text.length()) {
      throw malformed("Junk after right parenthesis.");
    }
    return fields;
  }

  private String field() {
    StringBuilder field = new StringBuilder();
    for (boolean quoted = false; quoted || !atFieldEnd(); ) {
      char c = next();
      if (c == '\\' || (c == '"' && quoted && text.startsWith("\"", at))) {
        field.append(next());
      } else if (c == '"') {
        quoted = !quoted;
      } else {
        field.append(c);
      }
    }
    return field.toString();
  }

  private boolean atFieldEnd() {
    return text.startsWith(",", at) || text.startsWith(")", at);
  }

  private char next() {
    if (at == text.length()) {
      throw malformed("Unexpected end of input.");
    }
    return text.charAt(at++);
  }

  private void expect(char wanted, String problem) {
    if (at == text.length() || text.charAt(at++) != wanted) {
      throw malformed(problem);
    }
  }

  private void skipSpace() {
    while (at < text.length() && Texts.isSpace(text.charAt(at))) {
      at++;
    }
  }

  private SqlException malformed(String detail) {
    return new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "malformed record literal: \"" + text + '"')
        .with('D', detail);
  }
}
