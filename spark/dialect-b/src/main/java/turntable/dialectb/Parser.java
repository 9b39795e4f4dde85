package turntable.dialectb;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.dialectb.Query.Alias;
import turntable.dialectb.Query.From;
import turntable.dialectb.Token.Kind;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan.JoinKind;
import turntable.sql.plan.Plan.SetKind;

/** Parses queries by recursive descent. */
final class Parser {
  private static final Set<String> NOT_ALIASES =
      Set.of(
          "from",
          "where",
          "group",
          "having",
          "order",
          "limit",
          "offset",
          "union",
          "intersect",
          "except",
          "join",
          "inner",
          "left",
          "right",
          "full",
          "cross",
          "on");

  private final Tokens tokens;
  private final TermParser terms;

  private Parser(String text) {
    tokens = new Tokens(text);
    terms = new TermParser(tokens, this::query);
  }

  static Query parse(String text) {
    Parser parser = new Parser(text);
    Query query = parser.query();
    if (parser.tokens.peek().kind() != Kind.END) {
      throw parser.tokens.unexpected();
    }
    return query;
  }

  private Query query() {
    if (tokens.accept("with")) {
      return with();
    }
    Query body = unions();
    List<Term.Ordering> order = terms.orderBy();
    Term limit = tokens.accept("limit") ? terms.term() : null;
    Term offset = tokens.accept("offset") ? terms.term() : null;
    return order.isEmpty() && limit == null && offset == null
        ? body
        : new Query.Arranged(body, order, limit, offset);
  }

  private Query with() {
    boolean recursive = tokens.accept("recursive");
    String name = tokens.name();
    if (recursive) {
      // The stand-in has no cap on depth, so it takes only queries that lift Spark's.
      tokens.expect("max", "recursion", "level");
      if (tokens.integer() != Integer.MAX_VALUE) {
        throw SqlException.unsupported("a cap on recursion on engine B");
      }
    }
    tokens.expect("as");
    return new Query.With(name, recursive, inParentheses(), query());
  }

  private Query unions() {
    Query left = intersections();
    while (tokens.peek().is("union") || tokens.peek().is("except")) {
      left =
          combine(
              left,
              tokens.next().is("union") ? SetKind.UNION : SetKind.EXCEPT,
              tokens.accept("all"),
              intersections());
    }
    return left;
  }

  private Query intersections() {
    Query left = primary();
    while (tokens.accept("intersect")) {
      left = combine(left, SetKind.INTERSECT, tokens.accept("all"), primary());
    }
    return left;
  }

  private static Query combine(Query left, SetKind kind, boolean all, Query right) {
    Query.Combined run =
        left instanceof Query.Combined same && same.kind() == kind && same.all() == all
            ? same
            : new Query.Combined(kind, all, new ArrayList<>(List.of(left)));
    run.operands().add(right);
    return run;
  }

  private Query primary() {
    if (tokens.accept("values")) {
      return new Query.Values(tokens.commaSeparated(() -> tokens.parenthesised(terms::term)));
    }
    return tokens.accept("select") ? select() : inParentheses();
  }

  private Query inParentheses() {
    tokens.expect("(");
    Query query = query();
    tokens.expect(")");
    return query;
  }

  private Query select() {
    List<Query.Item> items = tokens.accept("*") ? List.of() : tokens.commaSeparated(this::item);
    From from = tokens.accept("from") ? joins() : null;
    Term where = tokens.accept("where") ? terms.term() : null;
    List<Term> keys = List.of();
    List<List<Term>> sets = List.of();
    if (tokens.accept("group")) {
      tokens.expect("by");
      keys = tokens.commaSeparated(terms::term);
      if (tokens.accept("grouping")) {
        tokens.expect("sets");
        sets = tokens.parenthesised(() -> tokens.parenthesised(terms::term));
      }
    }
    return new Query.Select(items, from, where, keys, sets);
  }

  private Query.Item item() {
    Term value = terms.term();
    return new Query.Item(value, aliasOr(value instanceof Term.Name name ? name.name() : ""));
  }

  private String aliasOr(String otherwise) {
    Token token = tokens.peek();
    boolean present =
        tokens.accept("as")
            || token.kind() == Kind.QUOTED_NAME
            || (token.kind() == Kind.WORD && !NOT_ALIASES.contains(token.text()));
    return present ? tokens.name() : otherwise;
  }

  private From joins() {
    From left = relation();
    while (true) {
      JoinKind kind =
          tokens.accept("left")
              ? JoinKind.LEFT
              : tokens.accept("right")
                  ? JoinKind.RIGHT
                  : tokens.accept("full") ? JoinKind.FULL : JoinKind.INNER;
      if (kind == JoinKind.INNER && !tokens.peek().is("join")) {
        return left;
      }
      tokens.expect("join");
      boolean lateral = tokens.accept("lateral");
      From right = relation();
      tokens.expect("on");
      left = new Query.Join(kind, left, right, terms.term(), lateral);
    }
  }

  private From relation() {
    if (tokens.peek().is("(")) {
      return new Query.Derived(inParentheses(), alias(""));
    }
    if (tokens.peekSecond().is("(")) {
      tokens.expect("inline", "(");
      Term rows = terms.term();
      tokens.expect(")");
      return new Query.Generated(rows, alias(""));
    }
    String name = tokens.name();
    return new Query.Table(name, alias(name));
  }

  private Alias alias(String otherwise) {
    return new Alias(
        aliasOr(otherwise), tokens.peek().is("(") ? tokens.parenthesised(tokens::name) : List.of());
  }
}
