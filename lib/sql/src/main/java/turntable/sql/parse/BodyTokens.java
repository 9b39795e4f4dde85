package turntable.sql.parse;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Procedural;

/** A cursor over a PL/pgSQL body. It knows the names in scope, and cuts out the SQL. */
final class BodyTokens {
  /** What the grammar must know of a variable. {@code cursor} is set for one declared as such. */
  record Known(boolean constant, Procedural.@Nullable Cursor cursor) {
    static final Known PLAIN = new Known(false, null);
  }

  /** A block or a loop. */
  record Level(@Nullable String label, boolean loop, Map<String, Known> names) {}

  private static final Set<String> RESERVED =
      Keywords.words(
          "all begin by case declare else end execute for foreach from if in into loop not null or strict then to using when while");

  final Tokens in;
  private final String source;
  private final Deque<Level> levels = new ArrayDeque<>();
  private int places;
  private int line = 1;
  private int countedTo;

  BodyTokens(String source) {
    this.source = source;
    this.in = new Tokens(source);
  }

  /** That of the next token. */
  int line() {
    for (; countedTo < in.peek().start(); countedTo++) {
      line += source.charAt(countedTo) == '\n' ? 1 : 0;
    }
    return line;
  }

  void enter(@Nullable String label, boolean loop) {
    levels.push(new Level(label, loop, new HashMap<>()));
  }

  void leave() {
    levels.pop();
  }

  /** From the innermost. */
  Stream<Level> levels() {
    return levels.stream();
  }

  void declare(String name, Known known) {
    if (levels.getFirst().names().put(name, known) != null) {
      throw Tokens.errorNear("duplicate declaration", name, in.position());
    }
  }

  /** The variable that a dotted name is, or is a field of. */
  @Nullable Known find(List<String> name) {
    for (Level level : levels) {
      Known known = level.names().get(name.getFirst());
      if (known == null && name.size() > 1 && name.getFirst().equals(level.label())) {
        known = level.names().get(name.get(1));
      }
      if (known != null) {
        return known;
      }
    }
    return null;
  }

  /** That of a new variable or label. */
  String newName() {
    refuseReservedWord();
    return in.label();
  }

  void refuseReservedWord() {
    if (RESERVED.contains(in.peek().symbol())) {
      throw in.unexpected();
    }
  }

  boolean atName() {
    return in.peek().isLabel() || in.at(Token.Kind.PARAMETER);
  }

  List<String> dottedName() {
    List<String> parts =
        new ArrayList<>(List.of(in.at(Token.Kind.PARAMETER) ? "$" + in.next().text() : in.label()));
    while (in.at(".") && in.peek(1).isLabel()) {
      in.next();
      parts.add(in.label());
    }
    return List.copyOf(parts);
  }

  List<String> variable() {
    List<String> name = dottedName();
    if (find(name) == null) {
      throw error('"' + String.join(".", name) + "\" is not a known variable");
    }
    return name;
  }

  /** A variable that is to be given a value. */
  List<String> target() {
    List<String> name = variable();
    if (requireNonNull(find(name)).constant()) {
      throw new SqlException(
          SqlState.ERROR_IN_ASSIGNMENT,
          "variable \"" + name.getFirst() + "\" is declared CONSTANT");
    }
    return name;
  }

  List<List<String>> targets() {
    return in.list(_ -> target());
  }

  /** The text up to one of these symbols, outside all brackets. */
  String until(String... ends) {
    int start = in.peek().start();
    int end = start;
    List<String> stops = List.of(ends);
    for (int depth = 0; depth > 0 || !stops.contains(in.peek().symbol()); ) {
      if (in.atStatementEnd()) {
        throw in.unexpected();
      }
      Token token = in.next();
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
      if (depth < 0) {
        throw error("mismatched parentheses");
      }
      end = token.is(".") && in.peek().isLabel() ? in.next().end() : token.end();
    }
    return source.substring(start, end);
  }

  String expressionText(String... ends) {
    String text = until(ends);
    if (text.isEmpty()) {
      throw Tokens.errorNear("missing expression", in.peek().text(), in.position());
    }
    return text;
  }

  Procedural.Sql expression(String... ends) {
    return select(expressionText(ends));
  }

  Procedural.Sql select(String list) {
    return sql("SELECT " + list);
  }

  /** Checks its syntax. What is valid but not supported fails only if it is reached. */
  Procedural.Sql sql(String text) {
    try {
      Parser.parseStatement(text);
    } catch (SqlException error) {
      if (error.state() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw error;
      }
    }
    return new Procedural.Sql(text, places++);
  }

  SqlException error(String message) {
    return Tokens.syntaxError(message, in.position());
  }
}
