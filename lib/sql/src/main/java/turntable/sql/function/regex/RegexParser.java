package turntable.sql.function.regex;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.regex.Node.Appetite;
import turntable.sql.memory.Effort;
import turntable.sql.type.Texts;

/** Parses PostgreSQL's "advanced" syntax. */
final class RegexParser {
  /** Testing one character against so many takes about as long as a pause. */
  private static final int LONG_LIST = 256;

  /** The most parentheses in one expression, which keeps recursion within the stack. */
  private static final int MAX_PARENTHESES = 250;

  private static final int MAX_BOUND = 255;

  private final String pattern;
  private final BitSet closedGroups = new BitSet();
  private Options options;
  private int at;
  private int groups;
  private int parentheses;
  private int lookDepth;

  RegexParser(String pattern, Options options) {
    this.pattern = pattern;
    this.options = options;
  }

  int groupCount() {
    return groups;
  }

  Options options() {
    return options;
  }

  Node parse() {
    if (!options.literal()) {
      readDirectives();
    }
    if (options.literal()) {
      return new Node.Sequence(pattern.substring(at).codePoints().mapToObj(this::literal).toList());
    }
    Node whole = choice();
    require(at == pattern.length(), "parentheses () not balanced");
    return whole;
  }

  private void readDirectives() {
    if (accept("***=")) {
      options = options.with("q");
      return;
    }
    accept("***:");
    if (pattern.startsWith("(?", at) && Texts.isLetter(peek(2))) {
      int end = pattern.indexOf(')', at);
      require(
          end > 0 && pattern.substring(at + 2, end).matches("[bceimnpqstwx]+"),
          "invalid embedded option");
      options = options.with(pattern.substring(at + 2, end));
      at = end + 1;
    }
  }

  private Node choice() {
    List<Node> branches = new ArrayList<>();
    do {
      List<Node> parts = new ArrayList<>();
      for (skipIgnored();
          at < pattern.length() && peek(0) != '|' && peek(0) != ')';
          skipIgnored()) {
        parts.add(quantified(atom()));
      }
      branches.add(new Node.Sequence(parts));
    } while (accept("|"));
    return branches.size() == 1 ? branches.getFirst() : new Node.Choice(branches);
  }

  private void skipIgnored() {
    while (at < pattern.length()) {
      if (pattern.startsWith("(?#", at)) {
        skipPast(')');
      } else if (options.expanded() && peek(0) == '#') {
        skipPast('\n');
      } else if (options.expanded() && Texts.isSpace(peek(0))) {
        at++;
      } else {
        return;
      }
    }
  }

  private void skipPast(char end) {
    at = pattern.indexOf(end, at) < 0 ? pattern.length() : pattern.indexOf(end, at) + 1;
  }

  private boolean atQuantifier() {
    return "*+?".indexOf(peek(0)) >= 0 || (peek(0) == '{' && Texts.isDigit(peek(1)));
  }

  private Node quantified(Node atom) {
    skipIgnored();
    if (atom instanceof Node.Anchor || atom instanceof Node.Look || !atQuantifier()) {
      return atom;
    }
    int symbol = next();
    if (symbol != '{') {
      return new Node.Repeat(
          atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : Node.UNBOUNDED, appetite());
    }
    int min = number(10, 1, 4);
    boolean range = accept(",");
    int max = !range ? min : Texts.isDigit(peek(0)) ? number(10, 1, 4) : Node.UNBOUNDED;
    require(at < pattern.length(), "braces {} not balanced");
    require(
        accept("}")
            && min <= max
            && min <= MAX_BOUND
            && (max <= MAX_BOUND || max == Node.UNBOUNDED),
        "invalid repetition count(s)");
    Appetite stated = appetite();
    return new Node.Repeat(atom, min, max, range ? stated : Appetite.NONE);
  }

  private Appetite appetite() {
    return accept("?") ? Appetite.SHORTEST : Appetite.LONGEST;
  }

  private Node atom() {
    require(!atQuantifier(), "quantifier operand invalid");
    boolean lines = options.anchorsAtNewline();
    int c = next();
    return switch (c) {
      case '(' -> parenthesized();
      case '[' -> bracketed();
      case '\\' -> escape();
      case '.' -> allBut(_ -> false);
      case '^' ->
          new Node.Anchor((text, index) -> index == 0 || (lines && text.charAt(index - 1) == '\n'));
      case '$' ->
          new Node.Anchor(
              (text, index) -> index == text.length() || (lines && text.charAt(index) == '\n'));
      default -> literal(c);
    };
  }

  private Node parenthesized() {
    require(++parentheses <= MAX_PARENTHESES, "regular expression is too complex");
    for (String opener : List.of("?=", "?!", "?<=", "?<!")) {
      if (accept(opener)) {
        lookDepth++;
        Node body = closed();
        lookDepth--;
        return new Node.Look(body, opener.length() == 2, opener.endsWith("!"));
      }
    }
    if (accept("?:") || lookDepth > 0) {
      return closed();
    }
    int number = ++groups;
    Node group = new Node.Group(number, closed());
    closedGroups.set(number);
    return group;
  }

  private Node closed() {
    Node body = choice();
    require(accept(")"), "parentheses () not balanced");
    return body;
  }

  private Node bracketed() {
    if (accept("[:<:]]") || accept("[:>:]]")) {
      return new Node.Anchor(requireNonNull(Classes.anchor(peek(-4) == '<' ? 'm' : 'M')));
    }
    boolean negated = accept("^");
    List<IntPredicate> members = new ArrayList<>();
    do {
      members.add(member());
    } while (!accept("]"));
    IntPredicate[] all = members.toArray(IntPredicate[]::new);
    IntPredicate any =
        folded(c -> {
          if (all.length > LONG_LIST) {
            Effort.pause();
          }
          for (IntPredicate member : all) {
            if (member.test(c)) {
              return true;
            }
          }
          return false;
        });
    return negated ? allBut(any) : new Node.OneOf(any);
  }

  private IntPredicate member() {
    IntPredicate named = peek(0) == '\\' ? Classes.shorthand(peek(1)) : null;
    if (named != null) {
      at += 2;
    } else if (accept("[:")) {
      named = Classes.named(until(":]"));
      require(named != null, "invalid character class");
    }
    if (named != null) {
      require(!atRange(), "invalid character range");
      return named;
    }
    int low = bracketCharacter();
    int high = atRange() && accept("-") ? bracketCharacter() : low;
    require(low <= high && !atRange(), "invalid character range");
    return c -> c >= low && c <= high;
  }

  private boolean atRange() {
    return peek(0) == '-' && peek(1) != ']' && peek(1) != -1;
  }

  private int bracketCharacter() {
    require(at < pattern.length(), "brackets [] not balanced");
    if (accept("[.") || accept("[=")) {
      String element = until((char) peek(-1) + "]");
      if (Texts.length(element) != 1) {
        throw SqlException.unsupported("a named collating element");
      }
      return element.codePointAt(0);
    }
    return accept("\\") ? escapedCharacter() : next();
  }

  private String until(String end) {
    int start = at;
    at = pattern.indexOf(end, start) + end.length();
    require(at > start, "brackets [] not balanced");
    return pattern.substring(start, at - end.length());
  }

  private Node escape() {
    IntPredicate members = Classes.shorthand(peek(0));
    Node.Position anchor = Classes.anchor(peek(0));
    if (members != null || anchor != null) {
      at++;
      return members != null ? new Node.OneOf(members) : new Node.Anchor(requireNonNull(anchor));
    }
    if (Texts.isDigit(peek(0)) && peek(0) != '0') {
      int start = at;
      int number = number(10, 1, 4);
      if (at == start + 1 || number <= groups) {
        require(closedGroups.get(number) && lookDepth == 0, "invalid backreference number");
        return new Node.BackReference(number);
      }
      at = start;
    }
    return literal(escapedCharacter());
  }

  private int escapedCharacter() {
    require(at < pattern.length(), "invalid escape \\ sequence");
    if (Texts.isDigit(peek(0))) {
      return number(8, 1, 3);
    }
    int letter = next();
    int control = "abtnvfr".indexOf(letter);
    return switch (letter) {
      case 'B' -> '\\';
      case 'e' -> 0x1b;
      case 'c' -> {
        require(at < pattern.length(), "invalid escape \\ sequence");
        yield next() & 0x1f;
      }
      case 'u' -> number(16, 4, 4);
      case 'U' -> number(16, 8, 8);
      case 'x' -> number(16, 1, 8);
      default -> {
        require(control >= 0 || !Texts.isLetter(letter), "invalid escape \\ sequence");
        yield control >= 0 ? 7 + control : letter;
      }
    };
  }

  private int number(int radix, int minDigits, int maxDigits) {
    int start = at;
    while (at - start < maxDigits && peek(0) < 0x80 && Character.digit(peek(0), radix) >= 0) {
      at++;
    }
    require(at - start >= minDigits, "invalid escape \\ sequence");
    long value = Long.parseLong(pattern, start, at, radix);
    require(value < Integer.MAX_VALUE, "invalid escape \\ sequence");
    return (int) value;
  }

  private Node literal(int wanted) {
    return new Node.OneOf(folded(c -> c == wanted));
  }

  private Node allBut(IntPredicate excluded) {
    boolean newlineToo = options.dotStopsAtNewline();
    return new Node.OneOf(c -> !excluded.test(c) && !(newlineToo && c == '\n'));
  }

  private IntPredicate folded(IntPredicate members) {
    return options.ignoreCase()
        ? c -> members.test(c) || (Texts.isLetter(c) && members.test(c ^ ' '))
        : members;
  }

  private int peek(int offset) {
    return at + offset < pattern.length() ? pattern.charAt(at + offset) : -1;
  }

  private int next() {
    int c = pattern.codePointAt(at);
    at += Character.charCount(c);
    return c;
  }

  private boolean accept(String text) {
    boolean found = pattern.startsWith(text, at);
    at += found ? text.length() : 0;
    return found;
  }

  static void require(boolean valid, String problem) {
    if (!valid) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
    }
  }
}
