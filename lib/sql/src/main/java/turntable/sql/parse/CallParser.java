package turntable.sql.parse;

import static turntable.sql.parse.ExpressionParser.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.Cast;
import turntable.sql.syntax.Expression.Form;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.NamedArgument;
import turntable.sql.syntax.Expression.SpecialForm;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;

/** Function calls, and the standard's forms that put keywords between their arguments. */
final class CallParser {
  private CallParser() {}

  static Expression call(Tokens in, QualifiedName name) {
    in.expect("(");
    boolean star = in.accept("*");
    String quantifier = star ? "" : in.acceptAny("distinct", "all");
    List<Expression> arguments =
        star || (quantifier.isEmpty() && in.at(")")) ? List.of() : arguments(in, name);
    List<Query.Ordering> order = star ? List.of() : QueryParser.orderBy(in);
    in.expect(")");
    boolean distinct = quantifier.equals("distinct");
    boolean withinGroup = in.accept("within", "group");
    if (withinGroup) {
      if (distinct || !order.isEmpty()) {
        throw Tokens.syntaxError(
            "cannot use "
                + (distinct ? "DISTINCT" : "multiple ORDER BY clauses")
                + " with WITHIN GROUP",
            in.position());
      }
      in.expect("(", "order", "by");
      order = in.list(QueryParser::ordering);
      in.expect(")");
    }
    Expression filter = null;
    if (in.accept("filter")) {
      in.expect("(", "where");
      filter = expression(in);
      in.expect(")");
    }
    return new FunctionCall(
        name,
        arguments,
        star,
        distinct,
        order,
        withinGroup,
        filter,
        in.accept("over") ? WindowParser.over(in) : null);
  }

  /** The steps of a VARIADIC JSON path that is written out become arguments. */
  private static List<Expression> arguments(Tokens in, QualifiedName function) {
    List<Expression> arguments = new ArrayList<>();
    do {
      if (in.accept("variadic")) {
        Expression whole = argument(in);
        if (function.name().matches("jsonb?_extract_path(_text)?")
            && whole instanceof Expression.ArrayOf array) {
          arguments.addAll(array.elements());
        } else {
          arguments.add(new NamedArgument("", whole, whole.position()));
        }
        break;
      }
      arguments.add(argument(in));
    } while (in.accept(","));
    return arguments;
  }

  private static Expression argument(Tokens in) {
    if (!in.peek().isLabel() || !(in.peek(1).is("=>") || in.peek(1).is(":="))) {
      return expression(in);
    }
    Token name = in.next();
    in.next();
    return new NamedArgument(name.text(), expression(in), name.position());
  }

  /** A function that is called without parentheses, or null. */
  static @Nullable Expression valueFunction(Tokens in) {
    Token word = in.peek();
    return switch (word.text()) {
      case "current_date",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_catalog" ->
          noArguments(in);
      case "current_schema" -> in.peek(1).is("(") ? null : noArguments(in);
      case "current_timestamp" -> withPrecision(in, "timestamptz");
      case "localtimestamp" -> withPrecision(in, "timestamp");
      case "localtime" -> withPrecision(in, "time");
      case "current_time" -> throw in.unsupported("type time with time zone");
      default -> null;
    };
  }

  private static Expression noArguments(Tokens in) {
    Token word = in.next();
    return FunctionCall.of(word.text(), List.of(), word.position());
  }

  private static Expression withPrecision(Tokens in, String type) {
    Expression call = noArguments(in);
    return in.at("(")
        ? new Cast(
            call,
            TypeParser.builtIn(type, TypeParser.modifiers(in), call.position()),
            call.position())
        : call;
  }

  /** Reads a keyword with its arguments in parentheses, or returns null and reads nothing. */
  static @Nullable Expression standardForm(Tokens in) {
    String word = in.peek().text();
    int position = in.position();
    Function<Tokens, Expression> content =
        switch (word) {
          case "coalesce", "greatest", "least", "grouping" ->
              t ->
                  new SpecialForm(
                      Form.valueOf(word.toUpperCase(Locale.ROOT)),
                      ExpressionParser.expressions(t),
                      position);
          case "nullif" ->
              t -> new SpecialForm(Form.NULLIF, List.of(expression(t), after(t, ",")), position);
          case "extract" ->
              t -> FunctionCall.of(word, List.of(field(t), after(t, "from")), position);
          case "position" -> t -> FunctionCall.of(word, position(t), position);
          case "substring" -> t -> FunctionCall.of(word, substring(t), position);
          case "overlay" -> t -> FunctionCall.of(word, overlay(t), position);
          case "trim" -> t -> trim(t, position);
          case "normalize",
              "treat",
              "xmlconcat",
              "xmlelement",
              "xmlexists",
              "xmlforest",
              "xmlparse",
              "xmlpi",
              "xmlroot",
              "xmlserialize",
              "xmltable" ->
              throw in.unsupported(word.toUpperCase(Locale.ROOT));
          default -> null;
        };
    if (content == null) {
      return null;
    }
    in.next();
    return in.parenthesized(content);
  }

  private static Expression after(Tokens in, String symbol) {
    in.expect(symbol);
    return expression(in);
  }

  private static Expression field(Tokens in) {
    int position = in.position();
    return new Literal(
        LiteralKind.STRING, in.at(Token.Kind.STRING) ? in.string() : in.name(), position);
  }

  private static List<Expression> position(Tokens in) {
    Expression needle = ExpressionParser.restricted(in);
    in.expect("in");
    return List.of(ExpressionParser.restricted(in), needle);
  }

  private static List<Expression> substring(Tokens in) {
    Expression text = expression(in);
    if (in.accept("similar")) {
      return List.of(text, expression(in), after(in, "escape"));
    }
    if (in.accept("from")) {
      Expression start = expression(in);
      return in.accept("for") ? List.of(text, start, expression(in)) : List.of(text, start);
    }
    int position = in.position();
    if (!in.accept("for")) {
      return plainArguments(in, text);
    }
    Expression length = expression(in);
    return in.accept("from")
        ? List.of(text, expression(in), length)
        : List.of(
            text,
            new Literal(LiteralKind.NUMBER, "1", position),
            new Cast(length, TypeParser.builtIn("int4", List.of(), position), position));
  }

  private static List<Expression> overlay(Tokens in) {
    Expression text = expression(in);
    if (!in.accept("placing")) {
      return plainArguments(in, text);
    }
    Expression replacement = expression(in);
    Expression start = after(in, "from");
    return in.accept("for")
        ? List.of(text, replacement, start, expression(in))
        : List.of(text, replacement, start);
  }

  private static Expression trim(Tokens in, int position) {
    String name =
        switch (in.acceptAny("both", "leading", "trailing")) {
          case "leading" -> "ltrim";
          case "trailing" -> "rtrim";
          default -> "btrim";
        };
    if (in.accept("from")) {
      return FunctionCall.of(name, ExpressionParser.expressions(in), position);
    }
    Expression first = expression(in);
    if (!in.accept("from")) {
      return FunctionCall.of(name, plainArguments(in, first), position);
    }
    List<Expression> arguments = new ArrayList<>(ExpressionParser.expressions(in));
    arguments.add(first);
    return FunctionCall.of(name, arguments, position);
  }

  private static List<Expression> plainArguments(Tokens in, Expression first) {
    List<Expression> arguments = new ArrayList<>(List.of(first));
    while (in.accept(",")) {
      arguments.add(expression(in));
    }
    return arguments;
  }
}
