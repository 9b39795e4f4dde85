package turntable.sql.parse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.parse.Token.Kind;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The row of an {@code INSERT ... VALUES}. Drivers give a null no type and other values theirs, so
 * each pattern of nulls would need its own plan. If every value is left <em>open</em>, to take its
 * column's type, one plan serves all. It means the same wherever the two types {@link #agree}.
 */
public final class InsertedRow {
  private static final Map<String, SqlType> CASTS =
      Map.ofEntries(
          Map.entry("int2", SqlType.INT2),
          Map.entry("int4", SqlType.INT4),
          Map.entry("int8", SqlType.INT8),
          Map.entry("numeric", SqlType.NUMERIC),
          Map.entry("float8", SqlType.FLOAT8),
          Map.entry("double precision", SqlType.FLOAT8),
          Map.entry("bool", SqlType.BOOL),
          Map.entry("boolean", SqlType.BOOL),
          Map.entry("text", SqlType.TEXT),
          Map.entry("date", SqlType.DATE),
          Map.entry("timestamp", SqlType.TIMESTAMP),
          Map.entry("timestamptz", SqlType.TIMESTAMPTZ),
          Map.entry("timestamp with time zone", SqlType.TIMESTAMPTZ),
          Map.entry("uuid", SqlType.of(TypeKind.UUID)));

  /**
   * A shape whose row is open.
   *
   * @param literals for each parameter, its literal's text, or null for NULL
   * @param written the types that the literals had
   */
  public record Opened(Shape.Key key, List<@Nullable String> literals, List<SqlType> written) {}

  /** The tokens from {@code first} to {@code last} are NULL, or a parameter with at most a cast. */
  private record Value(int first, int last, @Nullable SqlType cast) {}

  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private final List<Value> values = new ArrayList<>();

  private InsertedRow(String text) {
    this.text = text;
  }

  /** Null unless the statement inserts one row of values, of which one at least can be opened. */
  public static @Nullable InsertedRow of(String text) {
    try {
      Lexer lexer = new Lexer(text);
      Token token = lexer.next();
      if (!token.is("insert")) {
        return null;
      }
      InsertedRow row = new InsertedRow(text);
      for (; token.kind() != Kind.END; token = lexer.next()) {
        if (token.is(";") && lexer.next().kind() != Kind.END) {
          return null;
        }
        row.tokens.add(token);
      }
      return row.findValues() && !row.values.isEmpty() ? row : null;
    } catch (SqlException _) {
      // The parser will report it.
      return null;
    }
  }

  private String symbol(int at) {
    return at < tokens.size() ? tokens.get(at).symbol() : ";";
  }

  private boolean findValues() {
    int at = 0;
    for (int depth = 0; depth > 0 || !symbol(at).equals("values"); at++) {
      switch (symbol(at)) {
        case "(" -> depth++;
        case ")" -> depth--;
        // Values that meet those of a query take their type from them.
        case ";", "select", "with", "table", "values" -> {
          return false;
        }
        default -> {}
      }
    }
    // Otherwise it is a table's name.
    if (List.of("into", ".", "as").contains(symbol(at - 1)) || !symbol(++at).equals("(")) {
      return false;
    }
    int first = ++at;
    for (int depth = 0; depth >= 0; at++) {
      switch (symbol(at)) {
        case "(", "[" -> depth++;
        case ")", "]" -> depth--;
        case ";" -> {
          return false;
        }
        default -> {}
      }
      if (depth < 0 || (depth == 0 && symbol(at).equals(","))) {
        noteValue(first, at - 1);
        first = at + 1;
      }
    }
    return List.of(";", "on", "returning").contains(symbol(at));
  }

  private void noteValue(int first, int last) {
    if (last - first > 1 && symbol(first).equals("(") && symbol(last).equals(")")) {
      noteValue(first + 1, last - 1);
    } else if (first == last && (isParameter(first) || symbol(first).equals("null"))) {
      values.add(new Value(first, last, null));
    } else if (last - first > 1 && isParameter(first) && symbol(first + 1).equals("::")) {
      SqlType cast =
          CASTS.get(text.substring(tokens.get(first + 2).start(), tokens.get(last).end()));
      if (cast != null) {
        values.add(new Value(first, last, cast));
      }
    }
  }

  private boolean isParameter(int at) {
    return tokens.get(at).kind() == Kind.PARAMETER;
  }

  /** A prepared statement's types, with those that only the row uses left open. */
  public List<SqlType> open(List<SqlType> declared) {
    int[] uses = new int[declared.size()];
    for (int at = 0; at < tokens.size(); at++) {
      int index = indexOf(at, declared.size());
      if (index >= 0) {
        uses[index]++;
      }
    }
    List<SqlType> open = new ArrayList<>(declared);
    for (Value value : values) {
      int index = indexOf(value.first(), declared.size());
      if (index >= 0 && uses[index] == 1 && value.cast() == null) {
        open.set(index, SqlType.UNKNOWN);
      }
    }
    return List.copyOf(open);
  }

  /** Which of so many parameters the token is, or -1. */
  private int indexOf(int at, int count) {
    String number = tokens.get(at).text();
    int index = isParameter(at) && number.length() < 6 ? Integer.parseInt(number) - 1 : -1;
    return index < count ? index : -1;
  }

  /** For the shape that this is the text of. Casts and NULLs become open parameters too. */
  public Opened open(Shape shape) {
    StringBuilder open = new StringBuilder(text.length());
    List<SqlType> types = new ArrayList<>();
    List<SqlType> written = new ArrayList<>();
    List<@Nullable String> literals = new ArrayList<>();
    int copied = 0;
    for (int at = 0, next = 0; at < tokens.size(); at++) {
      Value value =
          next < values.size() && values.get(next).first() == at ? values.get(next++) : null;
      int index = indexOf(at, shape.literals().size());
      if (index < 0 && value == null) {
        continue;
      }
      SqlType type = index < 0 ? SqlType.UNKNOWN : shape.key().types().get(index);
      // A number with a cast is rounded, which reading its text as that type would not do.
      boolean opens = value != null && (value.cast() == null || type.equals(SqlType.UNKNOWN));
      literals.add(index < 0 ? null : shape.literals().get(index));
      types.add(opens ? SqlType.UNKNOWN : type);
      written.add(opens && value != null && value.cast() != null ? value.cast() : type);
      open.append(text, copied, tokens.get(at).start()).append('$').append(literals.size());
      at = opens && value != null ? value.last() : at;
      copied = tokens.get(at).end();
    }
    return new Opened(
        new Shape.Key(open.append(text, copied, text.length()).toString(), List.copyOf(types)),
        Collections.unmodifiableList(literals),
        List.copyOf(written));
  }

  /** Whether assigning a value of one type to the other leaves it as it is, if it is in range. */
  public static boolean agree(SqlType written, SqlType column) {
    return written.equals(column)
        || (isInteger(written) && isInteger(column))
        || (isText(written) && isText(column));
  }

  public static boolean isInteger(SqlType type) {
    return type.equals(SqlType.INT2) || type.equals(SqlType.INT4) || type.equals(SqlType.INT8);
  }

  private static boolean isText(SqlType type) {
    return type.equals(SqlType.TEXT) || type.equals(SqlType.of(TypeKind.VARCHAR));
  }
}
