package turntable.sql.parse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.type.SqlType;

/**
 * A statement's text with holes where its tables' names and its lifted literals stand. Another text
 * that fits has the same {@link Shape} and {@link Stencil}, which is found without a lexer. A hole
 * takes only the plainest spellings, and every other character must be equal.
 */
public final class TextForm {
  /** What stands in the holes of one text: names as they are spelled, and literals' contents. */
  public record Filling(List<String> names, List<String> literals) {}

  private sealed interface Hole {}

  private record NameHole() implements Hole {}

  private record StringHole() implements Hole {}

  private record NumberHole(boolean negative, SqlType type) implements Hole {}

  private static final int FROM = packed("from");
  private static final int JOIN = packed("join");
  private static final int INTO = packed("into");
  private static final int END_OF_UPDATE = packed("date");

  /** With fewer digits, a whole number is an integer whatever its sign. */
  private static final int DIGITS_OF_INTEGER = 10;

  /** The text before each hole, and after the last. */
  private final List<String> fixed;

  private final List<Hole> holes;

  /** The text with parameters for its literals, cut at its names. */
  private final List<String> shared;

  /** A table with one of these names would not be cut out of its stencil. */
  private final Set<String> words = new HashSet<>();

  private TextForm(List<String> fixed, List<Hole> holes, List<String> shared) {
    this.fixed = fixed;
    this.holes = holes;
    this.shared = shared;
    Lexer lexer = new Lexer(String.join(" ", shared));
    for (Token token = lexer.next(); token.kind() != Token.Kind.END; token = lexer.next()) {
      if (token.isLabel()) {
        words.add(token.text());
      }
    }
  }

  /**
   * Null if a literal is not spelled plainly.
   *
   * @param lifted its shape, if its literals are to be holes
   * @param plain the text that is bound for it, which has parameters for those
   */
  public static @Nullable TextForm of(
      String text, @Nullable Shape lifted, String plain, Stencil.Tables tables) {
    List<Shape.Span> names = namesIn(text, tables);
    List<Shape.Span> sharedNames = namesIn(plain, tables);
    SortedMap<Shape.Span, Hole> holes = new TreeMap<>(Comparator.comparingInt(Shape.Span::start));
    names.forEach(span -> holes.put(span, new NameHole()));
    for (int i = 0; lifted != null && i < lifted.spans().size(); i++) {
      SqlType type = lifted.key().types().get(i);
      holes.put(
          lifted.spans().get(i),
          type.equals(SqlType.UNKNOWN)
              ? new StringHole()
              : new NumberHole(lifted.literals().get(i).startsWith("-"), type));
    }
    TextForm form =
        new TextForm(
            around(text, holes.keySet()), List.copyOf(holes.values()), around(plain, sharedNames));
    Filling own = form.match(text);
    return own != null
            && own.literals().equals(lifted == null ? List.of() : lifted.literals())
            && names.size() == sharedNames.size()
            && form.sharedText(own.names()).equals(plain)
        ? form
        : null;
  }

  /** None if a name also qualifies a column, or is not spelled plainly. */
  private static List<Shape.Span> namesIn(String text, Stencil.Tables tables) {
    Stencil stencil = Stencil.of(text, tables);
    if (stencil == null) {
      return List.of();
    }
    List<Shape.Span> spans = new ArrayList<>();
    String[] pieces = stencil.text().split("\0\\d+[tq]", -1);
    int at = pieces[0].length();
    for (int i = 1; i < pieces.length; i++) {
      int end = endOfName(text, at);
      // A quoted name may touch a word or a quote, which another name would run into.
      if (end < 0
          || !text.startsWith(pieces[i], end)
          || charAt(text, at - 1) > ' '
          || (charAt(text, end) > ' ' && ",;()".indexOf(text.charAt(end)) < 0)) {
        return List.of();
      }
      spans.add(new Shape.Span(at, end));
      at = end + pieces[i].length();
    }
    return at == text.length() && spans.size() == stencil.tables().size() ? spans : List.of();
  }

  private static List<String> around(String text, Collection<Shape.Span> spans) {
    List<String> pieces = new ArrayList<>();
    int at = 0;
    for (Shape.Span span : spans) {
      pieces.add(text.substring(at, span.start()));
      at = span.end();
    }
    pieces.add(text.substring(at));
    return pieces;
  }

  /** The same for all the texts of a form, but for rare spellings. It proves nothing. */
  public static int hashOf(String text) {
    int hash = 0;
    int lastFour = 0;
    for (int at = 0; at < text.length(); ) {
      char next = text.charAt(at++);
      if (next == '\'') {
        at = Math.max(at, text.indexOf('\'', at) + 1);
      } else if (!isDigit(next)) {
        hash = 31 * hash + next;
        lastFour = (lastFour << Byte.SIZE) | ((next | ' ') & 0xff);
        if (lastFour == FROM || lastFour == JOIN || lastFour == INTO || lastFour == END_OF_UPDATE) {
          while (charAt(text, at) > 0 && charAt(text, at) <= ' ') {
            at++;
          }
          at = Math.max(at, endOfName(text, at));
        }
      }
    }
    return hash;
  }

  private static int packed(String fourLetters) {
    return fourLetters.chars().reduce(0, (bits, next) -> (bits << Byte.SIZE) | next);
  }

  /** Null if the text does not fit. Each name must also pass {@link #mayName}. */
  public @Nullable Filling match(String text) {
    List<String> names = new ArrayList<>(2);
    List<String> literals = new ArrayList<>(holes.size());
    int at = 0;
    for (int i = 0; i < holes.size(); i++) {
      if (!text.regionMatches(at, fixed.get(i), 0, fixed.get(i).length())) {
        return null;
      }
      int start = at + fixed.get(i).length();
      at =
          switch (holes.get(i)) {
            case NameHole _ -> take(text, start, endOfName(text, start), names);
            case StringHole _ -> takeString(text, start, literals);
            case NumberHole number -> takeNumber(text, start, number, literals);
          };
      if (at < 0) {
        return null;
      }
    }
    String last = fixed.getLast();
    return at + last.length() == text.length() && text.regionMatches(at, last, 0, last.length())
        ? new Filling(names, literals)
        : null;
  }

  private static int take(String text, int start, int end, List<String> found) {
    if (end >= 0) {
      found.add(text.substring(start, end));
    }
    return end;
  }

  private static int takeString(String text, int start, List<String> found) {
    int end = charAt(text, start) == '\'' ? text.indexOf('\'', start + 1) : -1;
    return end < 0 ? -1 : take(text, start + 1, end, found) + 1;
  }

  private static int takeNumber(String text, int start, NumberHole hole, List<String> found) {
    int first = hole.negative() ? start + 1 : start;
    int whole = endOfDigits(text, first);
    int end = whole > 0 && charAt(text, whole) == '.' ? endOfDigits(text, whole + 1) : whole;
    if (end < 0 || (hole.negative() && text.charAt(start) != '-')) {
      return -1;
    }
    String digits = text.substring(first, end);
    boolean fits =
        (end == whole && digits.length() < DIGITS_OF_INTEGER)
            ? hole.type().equals(SqlType.INT4)
            : hole.type().equals(Expression.Literal.numberType(digits))
                && !LiteralLifter.hasTypeBySign(digits);
    return fits ? take(text, start, end, found) : -1;
  }

  /** These give -1 if there is none. */
  private static int endOfDigits(String text, int start) {
    int at = start;
    while (isDigit(charAt(text, at))) {
      at++;
    }
    return at == start ? -1 : at;
  }

  private static int endOfName(String text, int start) {
    int end = endOfLabel(text, start);
    return end > 0 && charAt(text, end) == '.' ? endOfLabel(text, end + 1) : end;
  }

  private static int endOfLabel(String text, int start) {
    if (charAt(text, start) == '"') {
      int end = text.indexOf('"', start + 1);
      return end < 0 ? -1 : end + 1;
    }
    int at = start;
    while (isLetter(charAt(text, at)) || (at > start && isDigit(charAt(text, at)))) {
      at++;
    }
    return at == start ? -1 : at;
  }

  private static char charAt(String text, int at) {
    return at < text.length() ? text.charAt(at) : 0;
  }

  private static boolean isDigit(char each) {
    return each >= '0' && each <= '9';
  }

  private static boolean isLetter(char each) {
    return (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z') || each == '_';
  }

  /** The table that a name in a hole means, if a stencil would cut that name. */
  public static @Nullable Relation tableOf(String spelled, Stencil.Tables tables) {
    Stencil stencil = Stencil.of("table from " + spelled, tables);
    return stencil == null ? null : stencil.tables().getFirst();
  }

  /** Whether a table of this name, without its schema, may stand in a hole. */
  public boolean mayName(String table) {
    return !words.contains(table);
  }

  /** The text that is bound for these tables. It has parameters in place of the literals. */
  public String sharedText(List<String> names) {
    StringBuilder text = new StringBuilder(shared.getFirst());
    for (int i = 0; i < names.size(); i++) {
      text.append(names.get(i)).append(shared.get(i + 1));
    }
    return text.toString();
  }

  public boolean isLike(TextForm other) {
    return fixed.equals(other.fixed) && holes.equals(other.holes) && shared.equals(other.shared);
  }
}
