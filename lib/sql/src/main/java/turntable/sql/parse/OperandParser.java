package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ArrayOf;
import turntable.sql.syntax.Expression.ArrayQuery;
import turntable.sql.syntax.Expression.Branch;
import turntable.sql.syntax.Expression.CaseWhen;
import turntable.sql.syntax.Expression.Cast;
import turntable.sql.syntax.Expression.ColumnName;
import turntable.sql.syntax.Expression.Default;
import turntable.sql.syntax.Expression.Dimension;
import turntable.sql.syntax.Expression.ExistsQuery;
import turntable.sql.syntax.Expression.FieldOf;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.Placeholder;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.Star;
import turntable.sql.syntax.Expression.Subquery;
import turntable.sql.syntax.Expression.Subscript;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Expressions that need no precedence: literals, names, parentheses, CASE, CAST and the
 * constructors.
 */
final class OperandParser {
  private static final int MAX_PARAMETER_DIGITS = 9;
  private static final int MAX_NAME_PARTS = 3;

  private OperandParser() {}

  static Expression operand(Tokens in) {
    Token token = in.peek();
    return switch (token.kind()) {
      case NUMBER -> new Literal(LiteralKind.NUMBER, in.next().text(), token.position());
      case STRING -> string(in);
      case BITS ->
          new Expression.Cast(
              new Literal(LiteralKind.STRING, in.next().text(), token.position()),
              TypeName.of(SqlType.of(TypeKind.BIT)),
              token.position());
      case PARAMETER -> indirections(in, placeholder(in.next()));
      case WORD -> keywordOrName(in);
      case QUOTED_NAME -> named(in);
      case PUNCTUATION -> indirections(in, parenthesized(in));
      case OPERATOR, END -> throw in.unexpected();
    };
  }

  private static Expression string(Tokens in) {
    Token token = in.expect(Token.Kind.STRING);
    return new Literal(LiteralKind.STRING, token.text(), token.position());
  }

  private static Expression placeholder(Token token) {
    int number =
        token.text().length() > MAX_PARAMETER_DIGITS
            ? Integer.MAX_VALUE
            : Integer.parseInt(token.text());
    if (number > StatementLimits.MAX_PARAMETERS) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a statement can have at most " + StatementLimits.MAX_PARAMETERS + " parameters")
          .at(token.position());
    }
    return new Placeholder(number, token.position());
  }

  private static Expression parenthesized(Tokens in) {
    int position = in.position();
    if (in.atParenthesizedQuery()) {
      return new Subquery(QueryParser.parenthesized(in), position);
    }
    List<Expression> items = in.parenthesizedList(ExpressionParser::expression);
    return items.size() == 1 ? items.getFirst() : new RowOf(items, position);
  }

  private static Expression keywordOrName(Tokens in) {
    int position = in.position();
    if (in.accept("null")) {
      return new Literal(LiteralKind.NULL, "", position);
    }
    if (in.at("true") || in.at("false")) {
      return new Literal(LiteralKind.BOOLEAN, in.next().text(), position);
    }
    if (in.accept("default")) {
      return new Default(position);
    }
    if (in.accept("case")) {
      return caseWhen(in, position);
    }
    if (in.accept("array")) {
      return in.at("(") ? new ArrayQuery(QueryParser.parenthesized(in), position) : array(in);
    }
    if (in.at("collation", "for")) {
      throw in.unsupported("COLLATION FOR");
    }
    Expression special = in.peek(1).is("(") ? keywordCall(in, position) : null;
    if (special == null) {
      special = CallParser.valueFunction(in);
    }
    if (special == null) {
      special = standardTypeLiteral(in);
    }
    return special != null ? special : named(in);
  }

  private static @Nullable Expression keywordCall(Tokens in, int position) {
    if (in.accept("exists")) {
      return new ExistsQuery(QueryParser.parenthesized(in), position);
    }
    if (in.accept("row", "(", ")")) {
      return new RowOf(List.of(), position);
    }
    if (in.accept("row")) {
      return new RowOf(in.parenthesizedList(ExpressionParser::expression), position);
    }
    if (!in.accept("cast", "(")) {
      return CallParser.standardForm(in);
    }
    Expression operand = ExpressionParser.expression(in);
    in.expect("as");
    TypeName type = TypeParser.type(in);
    in.expect(")");
    return new Cast(operand, type, position);
  }

  /** {@code timestamp '...'} and the like; without the string, the keyword names a column. */
  private static @Nullable Expression standardTypeLiteral(Tokens in) {
    int mark = in.mark();
    int position = in.position();
    TypeName type = TypeParser.standardType(in, true);
    if (type == null || !in.at(Token.Kind.STRING)) {
      in.reset(mark);
      return null;
    }
    Expression text = string(in);
    boolean fieldsMayFollow = type.name().name().equals("interval") && type.modifiers().isEmpty();
    return new Cast(
        text, fieldsMayFollow ? TypeParser.intervalFields(in, position) : type, position);
  }

  private static Expression caseWhen(Tokens in, int position) {
    Expression operand = in.at("when") ? null : ExpressionParser.expression(in);
    List<Branch> branches = new ArrayList<>();
    do {
      in.expect("when");
      Expression when = ExpressionParser.expression(in);
      in.expect("then");
      branches.add(new Branch(when, ExpressionParser.expression(in)));
    } while (in.at("when"));
    Expression otherwise = in.accept("else") ? ExpressionParser.expression(in) : null;
    in.expect("end");
    return new CaseWhen(operand, branches, otherwise, position);
  }

  private static Expression array(Tokens in) {
    int position = in.position();
    in.expect("[");
    in.descend();
    List<Expression> elements =
        in.at("]")
            ? List.of()
            : in.at("[") ? in.list(OperandParser::array) : ExpressionParser.expressions(in);
    in.ascend();
    in.expect("]");
    return new ArrayOf(elements, position);
  }

  private static Expression named(Tokens in) {
    Token first = in.peek();
    boolean call =
        in.peek(1).is("(")
            && (first.kind() != Token.Kind.WORD || Keywords.canNameFunction(first.text()));
    List<String> parts = new ArrayList<>(2);
    parts.add(call ? in.label() : in.name());
    while (in.accept(".")) {
      if (in.accept("*")) {
        return new Star(
            in.withoutDatabase(parts, MAX_NAME_PARTS - 1, first.position()), first.position());
      }
      parts.add(in.label());
    }
    if (call || (parts.size() > 1 && in.at("("))) {
      QualifiedName overload = RoutineForms.overloadIn(parts, first.position());
      return overload != null
          ? CallParser.call(in, overload)
          : callOrTypedLiteral(in, in.qualified(parts, first.position()));
    }
    if (in.at(Token.Kind.STRING)) {
      return new Cast(
          string(in),
          new TypeName(
              in.asTypeName(in.qualified(parts, first.position())), List.of(), null, false),
          first.position());
    }
    return indirections(
        in,
        new ColumnName(
            in.withoutDatabase(parts, MAX_NAME_PARTS, first.position()), first.position()));
  }

  private static Expression callOrTypedLiteral(Tokens in, QualifiedName name) {
    if (in.peek(1).kind() == Token.Kind.NUMBER
        && in.peek(2).is(")")
        && in.peek(3).kind() == Token.Kind.STRING) {
      TypeName type = new TypeName(in.asTypeName(name), TypeParser.modifiers(in), null, false);
      return new Cast(string(in), type, name.position());
    }
    return CallParser.call(in, name);
  }

  private static Expression indirections(Tokens in, Expression base) {
    Expression result = base;
    while (true) {
      int position = in.position();
      if (in.at("[")) {
        List<Dimension> dimensions = new ArrayList<>();
        while (in.accept("[")) {
          dimensions.add(dimension(in));
          in.expect("]");
        }
        result = new Subscript(result, dimensions, position);
      } else if (in.accept(".")) {
        result = new FieldOf(result, in.accept("*") ? null : in.label(), position);
      } else {
        return result;
      }
    }
  }

  private static Dimension dimension(Tokens in) {
    Expression first = in.at(":") ? null : ExpressionParser.expression(in);
    return in.accept(":")
        ? new Dimension(first, in.at("]") ? null : ExpressionParser.expression(in), true)
        : new Dimension(null, first, false);
  }
}
