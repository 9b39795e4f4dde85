package turntable.sql.parse;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Sampling;
import turntable.sql.plan.Plan.JoinKind;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.FromItem.Alias;
import turntable.sql.syntax.FromItem.Derived;
import turntable.sql.syntax.FromItem.FunctionRows;
import turntable.sql.syntax.FromItem.Joined;
import turntable.sql.syntax.FromItem.Named;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;

/** The items of FROM, and joins between them. */
final class FromParser {
  private static final Set<String> STARTS_JOIN =
      Keywords.words("join cross natural inner left right full");

  /** Beside those that start with {@code current_}. */
  private static final Set<String> BARE_CALLS =
      Keywords.words("user session_user localtime localtimestamp");

  private FromParser() {}

  static FromItem item(Tokens in) {
    in.descend();
    FromItem left = primary(in);
    while (STARTS_JOIN.contains(in.peek().symbol())) {
      left = join(in, left);
    }
    in.ascend();
    return left;
  }

  private static FromItem join(Tokens in, FromItem left) {
    boolean cross = in.accept("cross");
    boolean natural = !cross && in.accept("natural");
    JoinKind kind = cross ? JoinKind.INNER : kind(in);
    in.expect("join");
    if (cross || natural) {
      return new Joined(kind, left, primary(in), natural, List.of(), null, null, null);
    }
    FromItem right = item(in);
    if (in.accept("using")) {
      List<String> columns = in.parenthesizedList(Tokens::name);
      return new Joined(
          kind, left, right, false, columns, in.accept("as") ? in.name() : null, null, null);
    }
    in.expect("on");
    return new Joined(
        kind, left, right, false, List.of(), null, ExpressionParser.expression(in), null);
  }

  private static JoinKind kind(Tokens in) {
    String word = in.acceptAny("inner", "left", "right", "full");
    if (word.isEmpty() || word.equals("inner")) {
      return JoinKind.INNER;
    }
    in.accept("outer");
    return JoinKind.valueOf(word.toUpperCase(Locale.ROOT));
  }

  private static FromItem primary(Tokens in) {
    boolean lateral = in.accept("lateral");
    if (in.atParenthesizedQuery()) {
      return derived(in, lateral);
    }
    if (!lateral && in.at("(")) {
      return parenthesizedJoin(in);
    }
    if (in.accept("rows", "from")) {
      return functionRows(in, in.parenthesizedList(FromParser::listedFunction));
    }
    if (atFunction(in)) {
      return functionRows(in, List.of(OperandParser.operand(in)));
    }
    if (lateral) {
      throw in.unexpected();
    }
    Named table = new Named(relation(in), alias(in));
    return in.accept("tablesample") ? sampled(table, in) : table;
  }

  /** Both methods draw for each row, which is one of the samples that SYSTEM may give. */
  private static FromItem sampled(Named table, Tokens in) {
    int at = in.position();
    String method = in.name();
    List<Expression> arguments = in.parenthesizedList(ExpressionParser::expression);
    in.refuse("TABLESAMPLE with REPEATABLE", "repeatable");
    if (!method.equals("bernoulli") && !method.equals("system")) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "tablesample method " + method + " does not exist");
    }
    if (arguments.size() != 1) {
      throw new SqlException(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT,
          "tablesample method " + method + " requires 1 argument, not " + arguments.size());
    }
    // It is worked out for each row, and among the table's own columns.
    if (Nodes.all(Expression.class, arguments.getFirst())
        .anyMatch(node ->
            node instanceof Expression.ColumnName || node instanceof Expression.FunctionCall)) {
      throw SqlException.unsupported("a name or a call in the percentage of TABLESAMPLE");
    }
    Expression drawn =
        new Expression.Infix(
            "<",
            Expression.FunctionCall.of("random", List.of(), at),
            Expression.FunctionCall.of(Sampling.SHARE, arguments, at),
            at);
    Query.Select rows =
        new Query.Select(
            false,
            List.of(),
            List.of(new Query.Item(new Expression.Star(List.of(), at), null)),
            List.of(new Named(table.name(), null)),
            drawn,
            List.of(),
            false,
            null,
            List.of());
    Alias alias = table.alias() != null ? table.alias() : new Alias(table.name().name(), List.of());
    return new Derived(Query.of(rows), false, alias, null);
  }

  private static Expression listedFunction(Tokens in) {
    Expression call = OperandParser.operand(in);
    in.refuse("a column definition list inside ROWS FROM", "as");
    return call;
  }

  private static boolean atFunction(Tokens in) {
    if (!in.peek().isLabel() || in.at("only")) {
      return false;
    }
    return in.peek(1).is("(")
        || in.at("collation", "for")
        || (in.peek(1).is(".") && in.peek(3).is("("))
        || (!in.peek().isName()
            && (in.peek().text().startsWith("current_") || BARE_CALLS.contains(in.peek().text())));
  }

  private static FromItem derived(Tokens in, boolean lateral) {
    int position = in.position();
    Query query = QueryParser.parenthesized(in);
    Alias alias = alias(in);
    if (alias == null) {
      throw Tokens.syntaxError("subquery in FROM must have an alias", position)
          .with('H', "For example, FROM (SELECT ...) [AS] foo.");
    }
    return new Derived(query, lateral, alias, null);
  }

  private static FromItem parenthesizedJoin(Tokens in) {
    in.expect("(");
    if (!(item(in) instanceof Joined join) || join.alias() != null) {
      throw in.unexpected();
    }
    in.expect(")");
    return join.with(alias(in), null);
  }

  private static FromItem functionRows(Tokens in, List<Expression> calls) {
    boolean ordinality = in.accept("with", "ordinality");
    int name = in.at("as") ? 1 : 0;
    if (in.at("as", "(")
        || (in.peek(name + 1).is("(")
            && in.peek(name).isName()
            && in.peek(name + 2).isName()
            && in.peek(name + 3).isLabel())) {
      in.accept("as");
      Alias alias = in.at("(") ? null : new Alias(in.name(), List.of());
      return new FunctionRows(
          calls,
          ordinality,
          alias,
          in.parenthesizedList(t -> new FromItem.TypedColumn(t.name(), TypeParser.type(t))),
          null);
    }
    return new FunctionRows(calls, ordinality, alias(in), List.of(), null);
  }

  /** A table's name. */
  static QualifiedName relation(Tokens in) {
    if (in.accept("only")) {
      QualifiedName name =
          in.at("(") ? in.parenthesized(Tokens::qualifiedName) : in.qualifiedName();
      return new QualifiedName(name.schema(), name.name(), name.position(), true, 0);
    }
    QualifiedName name = in.qualifiedName();
    in.accept("*");
    return name;
  }

  private static @Nullable Alias alias(Tokens in) {
    return in.accept("as") || in.peek().isName() ? new Alias(in.name(), in.columnNames()) : null;
  }
}
