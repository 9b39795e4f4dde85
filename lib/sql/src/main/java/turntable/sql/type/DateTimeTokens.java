package turntable.sql.type;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Splits the text of a date, time or interval into fields, telling them apart by their punctuation.
 */
final class DateTimeTokens {
  enum Shape {
    /** Digits with at most one point. */
    NUMBER,
    /** Parts joined by a dash, slash or point: a date, or a zone's name. */
    JOINED,
    /** Digits with colons. */
    CLOCK,
    /** A sign, then a number or a clock. */
    SIGNED,
    WORD
  }

  record Token(Shape shape, String text) {}

  private static final int MAX_FIELDS = 25;

  /** Words that digits may follow directly, as in 1h30m; any other would start a zone's name. */
  private static final Set<String> PREFIXES =
      Set.of(
          """
          t j jd julian y m d h mm s dow doy isodow isoyear am pm ad bc at on dst \
          allballs epoch infinity now today tomorrow yesterday\
          """
              .split(" ", -1));

  private final String text;
  private int at;

  private DateTimeTokens(String text) {
    this.text = Texts.lower(text);
  }

  static List<Token> split(String text, TypeKind kind) {
    DateTimeTokens scanner = new DateTimeTokens(text);
    List<Token> tokens = new ArrayList<>();
    int characters = 0;
    while (scanner.skip(DateTimeTokens::isFiller) < text.length()) {
      Token token = scanner.next();
      if (token == null || tokens.size() == MAX_FIELDS) {
        throw badFormat(text, kind);
      }
      characters += token.text().length() + 1;
      if (characters > room(kind)) {
        throw badFormat(text, kind);
      }
      tokens.add(token);
    }
    return tokens;
  }

  /** The characters that PostgreSQL has for all fields, with one more after each. */
  private static int room(TypeKind kind) {
    return switch (kind) {
      case INTERVAL -> 256;
      case TIMESTAMP, TIMESTAMPTZ -> 153;
      default -> 129;
    };
  }

  private static boolean isFiller(int c) {
    return Texts.isSpace(c) || (c > ' ' && c < 127 && !isAlphanumeric(c) && "+-.".indexOf(c) < 0);
  }

  static SqlException badFormat(String text, TypeKind kind) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type "
            + Types.displayName(SqlType.of(kind)).replace(" without time zone", "")
            + ": \""
            + text
            + "\"");
  }

  private @Nullable Token next() {
    int start = at;
    char first = text.charAt(at++);
    if (first == '+' || first == '-') {
      int rest = skip(Texts::isSpace);
      boolean word = Texts.isLetter(peek());
      if (!word && !Texts.isDigit(peek())) {
        return null;
      }
      skip(word ? Texts::isLetter : c -> Texts.isDigit(c) || ":.-".indexOf(c) >= 0);
      return new Token(word ? Shape.WORD : Shape.SIGNED, first + text.substring(rest, at));
    }
    if (first == '.') {
      return new Token(Shape.NUMBER, text.substring(start, skip(Texts::isDigit)));
    }
    if (!isAlphanumeric(first)) {
      return null;
    }
    Shape shape = Texts.isDigit(first) ? afterDigit() : afterLetter(start);
    return new Token(shape, text.substring(start, at));
  }

  private Shape afterDigit() {
    skip(Texts::isDigit);
    char separator = peek();
    if (separator == ':') {
      skip(c -> Texts.isDigit(c) || c == ':' || c == '.');
      return Shape.CLOCK;
    }
    if ("-/.".indexOf(separator) < 0) {
      return Shape.NUMBER;
    }
    at++;
    if (!Texts.isDigit(peek())) {
      skip(c -> isAlphanumeric(c) || c == separator);
      return Shape.JOINED;
    }
    skip(Texts::isDigit);
    if (peek() != separator) {
      return separator == '.' ? Shape.NUMBER : Shape.JOINED;
    }
    skip(c -> Texts.isDigit(c) || c == separator);
    return Shape.JOINED;
  }

  private Shape afterLetter(int start) {
    String word = text.substring(start, skip(Texts::isLetter));
    char next = peek();
    if ("-/.".indexOf(next) < 0
        && ((next != '+' && !Texts.isDigit(next))
            || PREFIXES.contains(word)
            || CalendarNames.isWeekday(word)
            || CalendarNames.month(word) > 0)) {
      return Shape.WORD;
    }
    skip(c -> isAlphanumeric(c) || "+-/_.:".indexOf(c) >= 0);
    return Shape.JOINED;
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : ' ';
  }

  private int skip(IntPredicate test) {
    while (at < text.length() && test.test(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private static boolean isAlphanumeric(int c) {
    return Texts.isDigit(c) || Texts.isLetter(c);
  }
}
