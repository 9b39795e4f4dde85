package turntable.sql.parse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.parse.Token.Kind;
import turntable.sql.syntax.Expression;
import turntable.sql.type.SqlType;

/**
 * Finds a statement's {@link Shape} in one pass over its tokens. It lifts the operands of plain
 * operators in WHERE, ON, SET, VALUES, LIMIT and OFFSET. It leaves the select list, GROUP BY and
 * ORDER BY, whose expressions must match each other, and the arguments of functions and types,
 * which may have to be constants. A {@link Reach} adds one of those places.
 */
final class LiteralLifter {
  enum Reach {
    CLAUSES,
    /** Also the select list of an INSERT, unless another clause may have to match it. */
    INSERTED_LIST,
    /** Also the arguments of a call, which must be the statement's only parenthesis and end it. */
    ARGUMENTS
  }

  /** A longer statement is a bulk load, whose plan would only crowd a cache. */
  private static final int MAX_CHARACTERS = 1 << 16;

  private static final Set<String> STARTS_STATEMENT =
      Keywords.words("select insert update delete merge with");
  private static final Set<String> ENDS_LIFTING =
      Keywords.words(
          "group having window order returning fetch for join using conflict union intersect except");
  private static final Set<String> ENDS_KEYS =
      Keywords.words("from where having limit offset returning on union intersect except");
  private static final Set<String> MATCHES_LIST =
      Keywords.words("distinct group order having union intersect except");
  private static final Set<String> BEFORE_OPERAND =
      Keywords.words("= <> < <= > >= + - * / % || ( [ , between and limit offset then else");
  private static final Set<String> BEFORE_PLAIN_PARENTHESIS =
      Keywords.words("where on or not in values any all when coalesce");
  private static final Set<String> LIFTED_CASTS =
      Keywords.words(
          "date time timestamp timestamptz uuid numeric decimal bytea text varchar jsonb bool boolean "
              + "real float float4 float8 double smallint int2 int int4 integer int8 bigint");
  private static final Set<String> LIFTED_TYPED_LITERALS =
      Keywords.words("date timestamp timestamptz");

  private final String source;
  private final Reach reach;
  private final Lexer lexer;
  private final StringBuilder text = new StringBuilder();
  private final List<SqlType> types = new ArrayList<>();
  private final List<String> literals = new ArrayList<>();
  private final List<Shape.Span> spans = new ArrayList<>();

  /** For each open parenthesis, whether literals were being lifted outside it. */
  private final BitSet outside = new BitSet();

  private int depth;
  private boolean lifting;
  private boolean awaitsSet;
  private boolean inserts;
  private boolean liftsList;

  /** Between ON CONFLICT and DO, where literals must match those of an index. */
  private boolean namesKey;

  /** The depth of the outermost open list of keys to group or sort by, or -1. */
  private int keysDepth = -1;

  /** A key's subquery or filter has a literal, which its copies would have under other numbers. */
  private boolean liftsInKey;

  /** Whether a minus has stayed in the text, where it may be the sign of a later number. */
  private boolean passedMinus;

  /**
   * Drivers name a table there by a pattern. On stored tables, a known pattern gives better plans.
   */
  private boolean readsCatalog;

  private int copied;
  private String previous = "";
  private Token token;
  private Token next;
  private Token afterNext;

  private LiteralLifter(String source, Reach reach) {
    this.reach = reach;
    this.source = source;
    this.lexer = new Lexer(source);
    this.token = lexer.next();
    this.next = lexer.next();
    this.afterNext = lexer.next();
  }

  static @Nullable Shape lift(String source, Reach reach) {
    try {
      return source.length() > MAX_CHARACTERS ? null : new LiteralLifter(source, reach).run();
    } catch (SqlException _) {
      // The parser will report it.
      return null;
    }
  }

  private @Nullable Shape run() {
    if (!STARTS_STATEMENT.contains(token.symbol())) {
      return null;
    }
    copied = token.start();
    int end = copied;
    for (; token.kind() != Kind.END && !token.is(";"); advance()) {
      namesKey = previous.equals("conflict") || (namesKey && !previous.equals("do"));
      readsCatalog |=
          next.is(".")
              && (previous.equals("from") || previous.equals("join"))
              && (token.is("pg_catalog") || token.is("information_schema"));
      if (liftsList && depth == 0 && MATCHES_LIST.contains(token.symbol())) {
        return new LiteralLifter(source, Reach.CLAUSES).run();
      }
      if (reach == Reach.ARGUMENTS && depth == 0 && previous.equals(")")) {
        return null;
      }
      boolean operand = lifting && !namesKey && followsOperator();
      // The parser folds a sign into a number through parentheses and other signs, which can change
      // the number's type.
      if (token.kind() == Kind.PARAMETER
          || (token.is(")") && depth == 0)
          || (operand && token.is("-") && (next.is("-") || next.is("(")))) {
        return null;
      }
      if (!operand || !liftOperand()) {
        track();
      }
      end = token.end();
    }
    if (next.kind() != Kind.END || liftsInKey) {
      return null;
    }
    return new Shape(
        new Shape.Key(text.append(source, copied, end).toString(), List.copyOf(types)),
        List.copyOf(literals),
        spans);
  }

  private void advance() {
    // OPERATOR(pg_catalog.~~) stands for its operator.
    if (!previous.equals("~~") || !token.is(")")) {
      // After a dot or AS, a keyword is only a name.
      previous = token.kind() == Kind.WORD && isLabelPlace() ? "" : token.symbol();
    }
    token = next;
    next = afterNext;
    afterNext = lexer.next();
  }

  private boolean followsOperator() {
    return BEFORE_OPERAND.contains(previous)
        || (liftsList && previous.equals("select"))
        || (reach == Reach.ARGUMENTS && (previous.equals("=>") || previous.equals(":=")))
        || (readsCatalog && (previous.equals("like") || previous.equals("~~")));
  }

  private boolean isLabelPlace() {
    return previous.equals(".") || previous.equals("as");
  }

  private boolean liftOperand() {
    int start = token.start();
    if (token.is("-") && next.kind() == Kind.NUMBER) {
      boolean cast = afterNext.is("::");
      advance();
      return cast || replace(start, "-" + token.text(), "");
    }
    if (LIFTED_TYPED_LITERALS.contains(token.symbol()) && next.kind() == Kind.STRING) {
      String cast = "::" + token.text();
      advance();
      return replace(start, token.text(), cast);
    }
    boolean string =
        token.kind() == Kind.STRING
            && (!next.is("::") || LIFTED_CASTS.contains(afterNext.symbol()));
    return (string || token.kind() == Kind.NUMBER) && replace(start, token.text(), "");
  }

  /**
   * Puts a parameter in place of the source from {@code start} through the current token, unless
   * that would make bad syntax good.
   */
  private boolean replace(int start, String literal, String suffix) {
    liftsInKey |= keysDepth >= 0;
    if (next.is("[")
        || next.is(".")
        || next.is("(")
        || next.is("with")
        || next.is("without")
        || next.is("array")
        || (passedMinus && token.kind() == Kind.NUMBER && hasTypeBySign(token.text()))) {
      return true;
    }
    literals.add(literal);
    spans.add(new Shape.Span(token.kind() == Kind.NUMBER ? start : token.start(), token.end()));
    types.add(
        token.kind() == Kind.NUMBER ? Expression.Literal.numberType(literal) : SqlType.UNKNOWN);
    text.append(source, copied, start)
        .append(source.charAt(start - 1) == ' ' ? "$" : " $")
        .append(literals.size())
        .append(suffix);
    if (next.start() == token.end() && next.isLabel()) {
      text.append(' ');
    }
    copied = token.end();
    return true;
  }

  /** The least integers have a narrower type than their negations, and the parser folds signs. */
  static boolean hasTypeBySign(String number) {
    return !Expression.Literal.numberType(number)
        .equals(Expression.Literal.numberType("-" + number));
  }

  private void track() {
    String symbol = token.kind() == Kind.WORD && isLabelPlace() ? "" : token.symbol();
    switch (symbol) {
      case "(" -> {
        outside.set(depth++, lifting);
        lifting =
            (reach == Reach.ARGUMENTS && depth == 1)
                || (lifting && (followsOperator() || BEFORE_PLAIN_PARENTHESIS.contains(previous)));
      }
      case "insert" ->
          inserts |= depth == 0 && (previous.isEmpty() || previous.equals(")")) && next.is("into");
      case "select" -> {
        lifting = reach == Reach.INSERTED_LIST && inserts && depth == 0;
        liftsList |= lifting;
      }
      case ")" -> lifting = outside.get(--depth);
      case "-" -> passedMinus = true;
      // A window's FILTER can hold a grouping key.
      case "where" -> lifting = !previous.equals("(");
      case "limit", "offset" -> lifting = true;
      case "on" -> lifting = !previous.equals("distinct");
      case "values" -> lifting |= next.is("(");
      case "update" ->
          awaitsSet =
              depth == 0
                  && (previous.isEmpty()
                      || previous.equals(")")
                      || previous.equals("do")
                      || previous.equals("then"));
      case "set" -> {
        lifting |=
            awaitsSet && (next.isLabel() || next.is("(")) && (afterNext.is("=") || next.is("("));
        awaitsSet = false;
      }
      case "from" -> lifting &= previous.equals("distinct");
      default -> lifting = lifting && !ENDS_LIFTING.contains(symbol);
    }
    trackKeys(symbol);
  }

  private void trackKeys(String symbol) {
    boolean afterDistinct = previous.equals("distinct");
    if (keysDepth < 0) {
      keysDepth = symbol.equals("by") || (afterDistinct && symbol.equals("on")) ? depth : -1;
    } else if (depth < keysDepth
        || (depth == keysDepth && !afterDistinct && ENDS_KEYS.contains(symbol))) {
      keysDepth = -1;
    }
  }
}
