package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.Between;
import turntable.sql.syntax.Expression.Cast;
import turntable.sql.syntax.Expression.Collate;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.In;
import turntable.sql.syntax.Expression.Infix;
import turntable.sql.syntax.Expression.Is;
import turntable.sql.syntax.Expression.IsDistinct;
import turntable.sql.syntax.Expression.Junction;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.Negation;
import turntable.sql.syntax.Expression.Prefix;
import turntable.sql.syntax.Expression.QuantifiedArray;
import turntable.sql.syntax.Expression.QuantifiedQuery;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.Tested;

/**
 * Operators, by precedence climbing. A run of operators of one level is read in a loop, so its
 * length costs no stack.
 */
final class ExpressionParser {
  /** PostgreSQL's levels, loosest first. */
  private enum Level {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PATTERN,
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    CAST;

    boolean tighterThan(Level other) {
      return compareTo(other) > 0;
    }
  }

  private static final Set<String> PATTERN_WORDS = Keywords.words("between in like ilike similar");
  private static final Set<String> QUANTIFIERS = Keywords.words("any some all");

  private ExpressionParser() {}

  static Expression expression(Tokens in) {
    return above(in, Level.NONE);
  }

  static List<Expression> expressions(Tokens in) {
    return in.list(ExpressionParser::expression);
  }

  /**
   * An expression that stops at a keyword operator, for places where IN, NOT or AND has another
   * meaning.
   */
  static Expression restricted(Tokens in) {
    Expression left = above(in, Level.PATTERN);
    if (levelAt(in) != Level.COMPARISON) {
      return left;
    }
    Token operator = in.next();
    return new Infix(operator.text(), left, above(in, Level.PATTERN), operator.position());
  }

  /** Reads operators that bind tighter than {@code floor}. */
  private static Expression above(Tokens in, Level floor) {
    in.descend();
    Expression left = prefixed(in);
    for (Level level = levelAt(in); level.tighterThan(floor); level = levelAt(in)) {
      left = extend(in, left, level);
    }
    in.ascend();
    return left;
  }

  private static Expression prefixed(Tokens in) {
    int position = in.position();
    if (in.accept("not")) {
      return new Negation(above(in, Level.NOT), position);
    }
    if (in.accept("-")) {
      return negate(above(in, Level.SIGN), position);
    }
    if (in.accept("+")) {
      return new Prefix("+", above(in, Level.SIGN), position);
    }
    if (levelAt(in) == Level.OTHER) {
      return new Prefix(operator(in), above(in, Level.OTHER), position);
    }
    return OperandParser.operand(in);
  }

  /** The sign joins a number, so that the smallest integer is an integer. */
  private static Expression negate(Expression operand, int position) {
    if (operand instanceof Literal(var kind, var text, var _) && kind == LiteralKind.NUMBER) {
      return new Literal(kind, text.startsWith("-") ? text.substring(1) : "-" + text, position);
    }
    return new Prefix("-", operand, position);
  }

  private static Level levelAt(Tokens in) {
    return switch (in.peek().symbol()) {
      case "or" -> Level.OR;
      case "and" -> Level.AND;
      case "is", "isnull", "notnull" -> Level.IS;
      case "=", "<>", "<", "<=", ">", ">=" -> Level.COMPARISON;
      case "between", "in", "like", "ilike", "overlaps" -> Level.PATTERN;
      case "similar" -> in.peek(1).is("to") ? Level.PATTERN : Level.NONE;
      case "not" -> PATTERN_WORDS.contains(in.peek(1).symbol()) ? Level.PATTERN : Level.NONE;
      case "+", "-" -> Level.SUM;
      case "*", "/", "%" -> Level.PRODUCT;
      case "^" -> Level.POWER;
      case "at" -> in.peek(1).is("time") ? Level.AT_TIME_ZONE : Level.NONE;
      case "collate" -> Level.COLLATE;
      case "::" -> Level.CAST;
      case "operator" -> in.peek(1).is("(") ? Level.OTHER : Level.NONE;
      default -> in.at(Token.Kind.OPERATOR) ? Level.OTHER : Level.NONE;
    };
  }

  private static Expression extend(Tokens in, Expression left, Level level) {
    int position = in.position();
    return switch (level) {
      case OR, AND -> junction(in, left, level);
      case IS -> test(in, left);
      case PATTERN -> pattern(in, left);
      case COMPARISON, OTHER, SUM, PRODUCT, POWER -> infix(in, operator(in), left, level, position);
      case AT_TIME_ZONE -> {
        in.expect("at", "time", "zone");
        yield FunctionCall.of("timezone", List.of(above(in, level), left), position);
      }
      case COLLATE -> {
        in.next();
        yield new Collate(left, in.qualifiedName().name(), position);
      }
      case CAST -> {
        in.next();
        yield new Cast(left, TypeParser.type(in), position);
      }
      case NONE, NOT, SIGN -> throw in.unexpected();
    };
  }

  private static Expression junction(Tokens in, Expression first, Level level) {
    int position = in.position();
    List<Expression> terms = new ArrayList<>(List.of(first));
    while (levelAt(in) == level) {
      in.next();
      terms.add(above(in, level));
    }
    return new Junction(level == Level.AND, terms, position);
  }

  private static String operator(Tokens in) {
    if (!in.accept("operator", "(")) {
      return in.expect(Token.Kind.OPERATOR).text();
    }
    if (in.peek().isLabel()) {
      if (!in.peek().text().equals("pg_catalog")) {
        throw in.unsupported("an operator outside pg_catalog");
      }
      in.next();
      in.expect(".");
    }
    String operator = in.expect(Token.Kind.OPERATOR).text();
    in.expect(")");
    return operator;
  }

  private static Expression infix(
      Tokens in, String operator, Expression left, Level level, int position) {
    if (QUANTIFIERS.contains(in.peek().symbol())) {
      boolean all = in.next().is("all");
      return in.atParenthesizedQuery()
          ? new QuantifiedQuery(operator, all, left, QueryParser.parenthesized(in), position)
          : new QuantifiedArray(
              operator, all, left, in.parenthesized(ExpressionParser::expression), position);
    }
    Expression right = level == Level.PATTERN ? likePattern(in) : above(in, level);
    if (level == Level.COMPARISON || level == Level.PATTERN) {
      rejectChain(in, level);
    }
    return new Infix(operator, left, right, position);
  }

  private static void rejectChain(Tokens in, Level level) {
    if (levelAt(in) == level) {
      throw in.unexpected();
    }
  }

  private static Expression likePattern(Tokens in) {
    Expression pattern = above(in, Level.PATTERN);
    return in.accept("escape")
        ? FunctionCall.of(
            "like_escape", List.of(pattern, above(in, Level.PATTERN)), pattern.position())
        : pattern;
  }

  private static Expression test(Tokens in, Expression operand) {
    Token keyword = in.next();
    if (!keyword.is("is")) {
      return new Is(operand, Tested.NULL, keyword.is("notnull"), keyword.position());
    }
    boolean negated = in.accept("not");
    if (in.accept("distinct")) {
      in.expect("from");
      Expression right = above(in, Level.IS);
      rejectChain(in, Level.IS);
      return new IsDistinct(operand, right, negated, keyword.position());
    }
    in.refuse(
        "IS DOCUMENT or IS NORMALIZED", "document", "normalized", "nfc", "nfd", "nfkc", "nfkd");
    Tested tested =
        Tested.valueOf(in.expectAny("null", "true", "false", "unknown").toUpperCase(Locale.ROOT));
    return new Is(operand, tested, negated, keyword.position());
  }

  private static Expression pattern(Tokens in, Expression value) {
    int position = in.position();
    boolean negated = in.accept("not");
    String not = negated ? "!" : "";
    return switch (in.next().text()) {
      case "like" -> infix(in, not + "~~", value, Level.PATTERN, position);
      case "ilike" -> infix(in, not + "~~*", value, Level.PATTERN, position);
      case "similar" -> new Infix(not + "~", value, similarPattern(in), position);
      case "between" -> between(in, value, negated, position);
      case "overlaps" -> overlaps(value, OperandParser.operand(in), position);
      default -> membership(in, value, negated, position);
    };
  }

  private static Expression similarPattern(Tokens in) {
    in.expect("to");
    Expression pattern = above(in, Level.PATTERN);
    return FunctionCall.of(
        "similar_to_escape",
        in.accept("escape") ? List.of(pattern, above(in, Level.PATTERN)) : List.of(pattern),
        pattern.position());
  }

  private static Expression between(Tokens in, Expression value, boolean negated, int position) {
    boolean symmetric = in.acceptAny("symmetric", "asymmetric").equals("symmetric");
    Expression low = restricted(in);
    in.expect("and");
    Expression high = above(in, Level.PATTERN);
    rejectChain(in, Level.PATTERN);
    return new Between(value, low, high, symmetric, negated, position);
  }

  private static Expression overlaps(Expression left, Expression right, int position) {
    if (left instanceof RowOf(var first, var _)
        && right instanceof RowOf(var second, var _)
        && first.size() == 2
        && second.size() == 2) {
      return FunctionCall.of(
          "overlaps", List.of(first.get(0), first.get(1), second.get(0), second.get(1)), position);
    }
    throw Tokens.syntaxError("wrong number of parameters in OVERLAPS expression", position);
  }

  private static Expression membership(Tokens in, Expression value, boolean negated, int position) {
    if (!in.atParenthesizedQuery()) {
      return new In(value, in.parenthesizedList(ExpressionParser::expression), negated, position);
    }
    Expression any =
        new QuantifiedQuery("=", false, value, QueryParser.parenthesized(in), position);
    return negated ? new Negation(any, position) : any;
  }
}
