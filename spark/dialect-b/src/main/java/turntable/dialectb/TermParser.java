package turntable.dialectb;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import turntable.dialectb.Term.Apply;
import turntable.dialectb.Term.Literal;
import turntable.dialectb.Token.Kind;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Bound;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Frame;
import turntable.sql.type.SqlType;

/** Parses expressions with Spark's precedence, in which {@code ||} binds as {@code +} does. */
record TermParser(Tokens tokens, Supplier<Query> queries) {
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int PREDICATE = 3;
  private static final int COMPARISON = 4;
  private static final int SUM = 5;
  private static final int PRODUCT = 6;
  private static final int SIGN = 7;

  Term term() {
    return term(OR);
  }

  private Term term(int weakest) {
    Term left = tokens.accept("not") ? Apply.of("not", term(PREDICATE)) : primary();
    for (int level = level(tokens.peek()); level >= weakest; level = level(tokens.peek())) {
      if (level == PREDICATE) {
        left = predicate(left);
        continue;
      }
      String operator = tokens.next().text();
      List<Term> operands = new ArrayList<>(List.of(left, term(level + 1)));
      while (level <= AND && tokens.accept(operator)) {
        operands.add(term(level + 1));
      }
      left = Apply.of(operator, operands);
    }
    return left;
  }

  private static int level(Token token) {
    if (token.kind() != Kind.WORD && token.kind() != Kind.SYMBOL) {
      return 0;
    }
    return switch (token.text()) {
      case "or" -> OR;
      case "and" -> AND;
      case "is", "in", "like", "not" -> PREDICATE;
      case "=", "<>", "!=", "<", "<=", ">", ">=", "<=>" -> COMPARISON;
      case "+", "-", "||" -> SUM;
      case "*", "/", "%", "div" -> PRODUCT;
      default -> 0;
    };
  }

  private Term predicate(Term left) {
    if (tokens.accept("is")) {
      boolean not = tokens.accept("not");
      if (tokens.accept("null")) {
        return negateIf(not, Apply.of("isnull", left));
      }
      tokens.expect("distinct", "from");
      return negateIf(not, Apply.of("is distinct from", left, term(COMPARISON)));
    }
    boolean not = tokens.accept("not");
    if (tokens.accept("like")) {
      return negateIf(not, Apply.of("like", left, term(COMPARISON)));
    }
    tokens.expect("in", "(");
    Term in;
    if (startsQuery()) {
      in =
          new Term.InQuery(
              left instanceof Apply row && row.name().equals("struct")
                  ? row.arguments()
                  : List.of(left),
              queries.get());
    } else {
      List<Term> operands = tokens.commaSeparated(this::term);
      operands.addFirst(left);
      in = Apply.of("in", operands);
    }
    return negateIf(not, closed(in));
  }

  private static Term negateIf(boolean not, Term term) {
    return not ? Apply.of("not", term) : term;
  }

  private boolean startsQuery() {
    return tokens.peek().is("select") || tokens.peek().is("with");
  }

  private Term closed(Term term) {
    tokens.expect(")");
    return term;
  }

  private Term primary() {
    if (tokens.accept("-")) {
      return tokens.peek().kind() == Kind.NUMBER
          ? number("-" + tokens.next().text())
          : Apply.of("-", term(SIGN));
    }
    if (tokens.accept("(")) {
      List<Term> items =
          startsQuery()
              ? List.of(new Term.Subquery(queries.get()))
              : tokens.commaSeparated(this::term);
      return closed(items.size() == 1 ? items.getFirst() : Apply.of("struct", items));
    }
    return switch (tokens.peek().kind()) {
      case NUMBER -> number(tokens.next().text());
      case STRING -> new Literal(tokens.next().text(), Simple.STRING);
      case PARAMETER -> new Term.Parameter(tokens.next().text());
      case QUOTED_NAME -> name(tokens.name());
      case WORD -> word(tokens.name());
      case SYMBOL, END -> throw tokens.unexpected();
    };
  }

  private Term word(String word) {
    if (tokens.peek().kind() == Kind.STRING && !word.equals("case")) {
      return typedLiteral(word, tokens.next().text());
    }
    return switch (word) {
      case "null" -> new Literal(null, Simple.VOID);
      case "true", "false" -> new Literal(word.equals("true"), Simple.BOOLEAN);
      case "case" -> choice();
      case "cast" -> {
        tokens.expect("(");
        Term operand = term();
        tokens.expect("as");
        yield closed(new Term.Cast(operand, type()));
      }
      case "exists" -> {
        tokens.expect("(");
        yield closed(new Term.Exists(queries.get()));
      }
      default -> tokens.accept("(") ? call(word) : name(word);
    };
  }

  private Term name(String first) {
    return tokens.accept(".") ? new Term.Name(first, tokens.name()) : new Term.Name(null, first);
  }

  /** Gives {@code case} with conditions and results in turn, then the ELSE. */
  private Term choice() {
    Term subject = tokens.peek().is("when") ? null : term();
    List<Term> operands = new ArrayList<>();
    while (tokens.accept("when")) {
      operands.add(subject == null ? term() : Apply.of("=", subject, term()));
      tokens.expect("then");
      operands.add(term());
    }
    operands.add(tokens.accept("else") ? term() : new Literal(null, Simple.VOID));
    tokens.expect("end");
    return Apply.of("case", operands);
  }

  private Term call(String name) {
    List<Term> arguments = new ArrayList<>();
    if (name.equals("timestampadd")) {
      arguments.add(new Literal(tokens.name(), Simple.STRING));
      tokens.expect(",");
    }
    boolean distinct = tokens.accept("distinct");
    if (!tokens.accept("*") && !tokens.peek().is(")")) {
      arguments.addAll(tokens.commaSeparated(this::term));
    }
    tokens.expect(")");
    Term filter = null;
    if (tokens.accept("filter")) {
      tokens.expect("(", "where");
      filter = closed(term());
    }
    return new Apply(name, arguments, distinct, filter, tokens.accept("over") ? over() : null);
  }

  private Term.Over over() {
    tokens.expect("(");
    List<Term> partition = List.of();
    if (tokens.accept("partition")) {
      tokens.expect("by");
      partition = tokens.commaSeparated(this::term);
    }
    List<Term.Ordering> order = orderBy();
    Frame frame = null;
    if (tokens.peek().is("rows") || tokens.peek().is("range")) {
      WindowCall.Unit unit =
          tokens.next().is("rows") ? WindowCall.Unit.ROWS : WindowCall.Unit.RANGE;
      tokens.expect("between");
      Bound start = bound(unit);
      tokens.expect("and");
      frame = new Frame(unit, start, bound(unit), WindowCall.Exclusion.NO_OTHERS);
    }
    tokens.expect(")");
    return new Term.Over(partition, order, frame);
  }

  private Bound bound(WindowCall.Unit unit) {
    if (tokens.accept("current")) {
      tokens.expect("row");
      return new Bound(Edge.CURRENT_ROW, null, null);
    }
    Expr offset =
        tokens.accept("unbounded")
            ? null
            : new Expr.Constant((long) tokens.integer(), SqlType.INT8);
    boolean preceding = tokens.accept("preceding");
    if (!preceding) {
      tokens.expect("following");
    }
    if (offset == null) {
      return new Bound(preceding ? Edge.UNBOUNDED_PRECEDING : Edge.UNBOUNDED_FOLLOWING, null, null);
    }
    if (unit == WindowCall.Unit.RANGE) {
      throw SqlException.unsupported("RANGE with an offset on engine B");
    }
    return new Bound(preceding ? Edge.PRECEDING : Edge.FOLLOWING, offset, null);
  }

  List<Term.Ordering> orderBy() {
    if (!tokens.accept("order")) {
      return List.of();
    }
    tokens.expect("by");
    return tokens.commaSeparated(this::ordering);
  }

  /** Unless the text says otherwise, NULL is the least value. */
  private Term.Ordering ordering() {
    Term value = term();
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    if (!tokens.accept("nulls")) {
      return new Term.Ordering(value, descending, !descending);
    }
    boolean first = tokens.accept("first");
    if (!first) {
      tokens.expect("last");
    }
    return new Term.Ordering(value, descending, first);
  }

  private SparkType type() {
    String name = tokens.name();
    if (name.equals("decimal")) {
      List<Integer> digits = tokens.parenthesised(tokens::integer);
      return decimal(digits.getFirst() - digits.getLast(), digits.getLast());
    }
    for (Simple type : Simple.values()) {
      if (type.name().equalsIgnoreCase(name)) {
        return type;
      }
    }
    throw SqlException.unsupported("the type " + name + " on engine B");
  }

  private static Decimal decimal(int whole, int scale) {
    Decimal type = Decimal.ofDigits(whole, scale);
    if (type != null) {
      return type;
    }
    throw new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "engine B: a decimal has at most 38 digits");
  }

  private Term number(String text) {
    String stem = text.substring(0, text.length() - 1);
    try {
      if (text.endsWith("BD")) {
        return decimalLiteral(new BigDecimal(text.substring(0, text.length() - 2)));
      }
      if (text.endsWith("L")) {
        return new Literal(Long.parseLong(stem), Simple.BIGINT);
      }
      if (text.endsWith("S")) {
        return new Literal((long) Short.parseShort(stem), Simple.SMALLINT);
      }
      if (text.endsWith("D") || text.contains("E")) {
        return new Literal(Double.parseDouble(text), Simple.DOUBLE);
      }
      BigDecimal value = new BigDecimal(text);
      int bits = text.contains(".") ? Long.SIZE : value.unscaledValue().bitLength();
      return bits >= Long.SIZE
          ? decimalLiteral(value)
          : new Literal(value.longValue(), bits < Integer.SIZE ? Simple.INT : Simple.BIGINT);
    } catch (NumberFormatException _) {
      throw tokens.unexpected();
    }
  }

  private static Term decimalLiteral(BigDecimal value) {
    return new Literal(
        value, decimal(Math.max(0, value.precision() - value.scale()), value.scale()));
  }

  private Term typedLiteral(String type, String text) {
    try {
      return switch (type) {
        case "x" -> new Literal(HexFormat.of().parseHex(text), Simple.BINARY);
        case "date" -> new Literal(LocalDate.parse(text).toEpochDay(), Simple.DATE);
        case "timestamp", "timestamp_ntz" ->
            new Literal(
                ChronoUnit.MICROS.between(
                    LocalDate.EPOCH.atStartOfDay(), LocalDateTime.parse(text.replace(' ', 'T'))),
                type.equals("timestamp") ? Simple.TIMESTAMP : Simple.TIMESTAMP_NTZ);
        default -> throw tokens.unexpected();
      };
    } catch (DateTimeException | IllegalArgumentException _) {
      throw tokens.unexpected();
    }
  }
}
