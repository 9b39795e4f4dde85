package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.parse.Token.Kind;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Sourced;

/**
 * A cursor over the tokens of one query string, with the small pieces of grammar that every
 * statement uses.
 */
final class Tokens {
  static final Set<String> OWN_ROLE = Set.of("current_user", "current_role", "session_user");

  private static final int MAX_QUOTED_IN_ERROR = 200;
  private static final Set<String> CONTINUES_QUERY =
      Keywords.words(") union intersect except order limit offset fetch for");

  private final String source;
  private final @Nullable String database;
  private final List<Token> tokens = new ArrayList<>();
  private int @Nullable [] closers;
  private int index;
  private int nesting;
  private boolean stored;

  Tokens(String source) {
    this(source, null);
  }

  /** A name may be qualified by {@code database} alone, or by any database if that is null. */
  Tokens(String source, @Nullable String database) {
    this.database = database;
    this.source = source;
    Lexer lexer = new Lexer(source);
    do {
      if (tokens.size() > StatementLimits.MAX_TOKENS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "query string has more than " + StatementLimits.MAX_TOKENS + " tokens");
      }
      tokens.add(lexer.next());
    } while (tokens.getLast().kind() != Kind.END);
  }

  /** A cursor over stored text, which names every type but a built-in one with its schema. */
  static Tokens ofStored(String source) {
    Tokens in = new Tokens(source);
    in.stored = true;
    return in;
  }

  QualifiedName asTypeName(QualifiedName name) {
    return stored ? name.orIn("pg_catalog") : name;
  }

  /** A cursor over other text of the same session. */
  Tokens over(String text) {
    return new Tokens(text, database);
  }

  Token peek() {
    return tokens.get(index);
  }

  Token peek(int ahead) {
    return get(index + ahead);
  }

  private Token get(int at) {
    return tokens.get(Math.min(at, tokens.size() - 1));
  }

  int position() {
    return peek().position();
  }

  Token next() {
    if (at(Kind.END)) {
      throw unexpected();
    }
    return tokens.get(index++);
  }

  int mark() {
    return index;
  }

  void reset(int mark) {
    index = mark;
  }

  boolean at(Kind kind) {
    return peek().kind() == kind;
  }

  boolean at(String symbol) {
    return peek().is(symbol);
  }

  boolean at(String... symbols) {
    for (int i = 0; i < symbols.length; i++) {
      if (!peek(i).is(symbols[i])) {
        return false;
      }
    }
    return true;
  }

  boolean atStatementEnd() {
    return at(Kind.END) || at(";");
  }

  boolean accept(String symbol) {
    boolean found = at(symbol);
    index += found ? 1 : 0;
    return found;
  }

  /** Takes all of the symbols, or none. */
  boolean accept(String... symbols) {
    boolean found = at(symbols);
    index += found ? symbols.length : 0;
    return found;
  }

  /** Takes one of the symbols and returns it, or else returns an empty string. */
  String acceptAny(String... symbols) {
    for (String symbol : symbols) {
      if (accept(symbol)) {
        return symbol;
      }
    }
    return "";
  }

  String expectAny(String... symbols) {
    String found = acceptAny(symbols);
    if (found.isEmpty()) {
      throw unexpected();
    }
    return found;
  }

  void expect(String... symbols) {
    for (String symbol : symbols) {
      if (!accept(symbol)) {
        throw unexpected();
      }
    }
  }

  Token expect(Kind kind) {
    if (!at(kind)) {
      throw unexpected();
    }
    return next();
  }

  /** Refuses valid PostgreSQL that starts with one of these words. */
  void refuse(String feature, String... symbols) {
    for (String symbol : symbols) {
      if (at(symbol)) {
        throw unsupported(feature);
      }
    }
  }

  String name() {
    if (!peek().isName()) {
      throw unexpected();
    }
    return next().text();
  }

  /** A name in a place where even a reserved word is allowed. */
  String label() {
    if (!peek().isLabel()) {
      throw unexpected();
    }
    return next().text();
  }

  /** A role's name, or a word such as CURRENT_USER. */
  String role() {
    if (peek().text().equals("none")) {
      throw new SqlException(SqlState.RESERVED_NAME, "role name \"none\" is reserved");
    }
    // In quotes such a word is a name, and no role can have it.
    if (peek().kind() == Kind.QUOTED_NAME && OWN_ROLE.contains(peek().text())) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "role \"" + peek().text() + "\" does not exist");
    }
    return label();
  }

  String string() {
    return expect(Kind.STRING).text();
  }

  /** That of a schema or a database, which nothing qualifies. */
  QualifiedName bareName() {
    int position = position();
    QualifiedName name = new QualifiedName(null, name(), position);
    if (at(".")) {
      throw unexpected();
    }
    return name;
  }

  QualifiedName qualifiedName() {
    int position = position();
    List<String> parts = new ArrayList<>(List.of(name()));
    while (accept(".")) {
      parts.add(label());
    }
    return qualified(parts, position);
  }

  QualifiedName qualified(List<String> written, int position) {
    List<String> parts = withoutDatabase(written, 2, position);
    return new QualifiedName(
        parts.size() == 2 ? parts.getFirst() : null, parts.getLast(), position);
  }

  /** Drops the database from a name that has at most {@code most} parts without one. */
  List<String> withoutDatabase(List<String> parts, int most, int position) {
    if (parts.size() <= most) {
      return parts;
    }
    if (parts.size() > most + 1) {
      throw syntaxError(
          "improper qualified name (too many dotted names): " + String.join(".", parts), position);
    }
    if (database != null && !database.equals(parts.getFirst())) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cross-database references are not implemented: " + String.join(".", parts))
          .at(position);
    }
    return parts.subList(1, parts.size());
  }

  long signedInteger() {
    String sign = acceptAny("-", "+");
    try {
      if (at(Kind.NUMBER)) {
        long value = Long.parseLong(sign + peek().text());
        index++;
        return value;
      }
    } catch (NumberFormatException _) {
      throw unexpected();
    }
    throw unexpected();
  }

  <T> List<T> list(Function<Tokens, T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.apply(this));
    } while (accept(","));
    return List.copyOf(items);
  }

  <T> T parenthesized(Function<Tokens, T> content) {
    expect("(");
    T result = content.apply(this);
    expect(")");
    return result;
  }

  <T> List<T> parenthesizedList(Function<Tokens, T> item) {
    expect("(");
    List<T> items = list(item);
    expect(")");
    return items;
  }

  /** An optional list of names in parentheses. */
  List<String> columnNames() {
    return at("(") ? parenthesizedList(Tokens::name) : List.of();
  }

  <T> Sourced<T> sourced(Function<Tokens, T> content) {
    int start = peek().start();
    T tree = content.apply(this);
    return new Sourced<>(tree, source.substring(start, get(index - 1).end()));
  }

  void descend() {
    if (++nesting > StatementLimits.MAX_NESTING) {
      throw StatementLimits.tooDeep();
    }
  }

  void ascend() {
    nesting--;
  }

  /**
   * Whether the next token opens a query in parentheses, as opposed to an expression or a join that
   * only starts with one.
   */
  boolean atParenthesizedQuery() {
    if (!at("(")) {
      return false;
    }
    int inner = index + 1;
    for (; get(inner).is("("); inner++) {
      if (!CONTINUES_QUERY.contains(get(closer(inner) + 1).symbol())) {
        return false;
      }
      if (inner - index > StatementLimits.MAX_NESTING) {
        throw StatementLimits.tooDeep();
      }
    }
    Token first = get(inner);
    return first.is("select")
        || first.is("with")
        || first.is("table")
        || (first.is("values") && get(inner + 1).is("("));
  }

  /** Pairs all parentheses once, so that looking past one costs nothing. */
  private int closer(int opener) {
    if (closers == null) {
      closers = new int[tokens.size()];
      int open = -1;
      for (int i = 0; i < tokens.size(); i++) {
        // Until its partner is found, an opener's entry links to the opener around it.
        if (get(i).is("(")) {
          closers[i] = open;
          open = i;
        } else if (get(i).is(")") && open >= 0) {
          int outer = closers[open];
          closers[open] = i;
          open = outer;
        }
      }
    }
    return closers[opener] > opener ? closers[opener] : tokens.size();
  }

  SqlException unexpected() {
    Token token = peek();
    return token.kind() == Kind.END
        ? syntaxError("syntax error at end of input", token.position())
        : errorAt("syntax error", source, token.start(), token.end(), token.position());
  }

  SqlException unsupported(String feature) {
    return SqlException.unsupported(feature).at(position());
  }

  /** Quotes that part of the source, unless it may be part of a connection string. */
  static SqlException errorAt(String problem, String source, int start, int end, int position) {
    return end > SecretText.connectionStart(source)
        ? syntaxError(problem, position)
        : errorNear(problem, source.substring(start, end), position);
  }

  static SqlException errorNear(String problem, String text, int position) {
    return syntaxError(
        problem
            + " at or near \""
            + text.substring(0, Math.min(text.length(), MAX_QUOTED_IN_ERROR))
            + '"',
        position);
  }

  static SqlException syntaxError(String message, int position) {
    return new SqlException(SqlState.SYNTAX_ERROR, message).at(position);
  }
}
