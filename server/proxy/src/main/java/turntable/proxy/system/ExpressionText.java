package turntable.proxy.system;

import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Expression;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Shows a check or a default as PostgreSQL does, with its implicit casts written out, since schema
 * tools compare that text. A form that is not handled here is shown as it was written, which means
 * the same.
 *
 * @param pretty whether to leave out the parentheses that PostgreSQL's pretty form does
 */
record ExpressionText(RelationInfo table, boolean pretty) {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
  private static final Set<String> CLOCK_KEYWORDS =
      Set.of("CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP", "LOCALTIME");

  /** The outermost construct, which decides whether the pretty form needs parentheses. */
  private enum Form {
    OR,
    AND,
    NOT,
    OPERATOR,
    SUM,
    PRODUCT,
    LIST_TEST,
    SIMPLE
  }

  /** The text of an untyped string is its bare value. */
  private record Shown(String text, SqlType type, Form form) {}

  private record NoClock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  /** {@code type} is that of the whole expression, which only an untyped string shows. */
  String of(String written, SqlType type) {
    if (CLOCK_KEYWORDS.contains(Texts.upper(written))) {
      return Texts.upper(written);
    }
    try {
      Shown whole = show(Parser.parseExpression(written));
      return (whole.type().equals(SqlType.UNKNOWN) ? cast(whole, type.unmodified()) : whole).text();
    } catch (SqlException e) {
      return written;
    }
  }

  /** Text, for a form that is not handled here. */
  SqlType typeOf(Expression expression) {
    try {
      return show(expression).type();
    } catch (SqlException _) {
      return SqlType.TEXT;
    }
  }

  private Shown show(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> literal(literal);
      case Expression.ColumnName name ->
          new Shown(
              Identifiers.quote(name.parts().getLast()),
              table.ownColumns().stream()
                  .filter(column -> column.name().equals(name.parts().getLast()))
                  .findFirst()
                  .orElseThrow(ExpressionText::unhandled)
                  .type(),
              Form.SIMPLE);
      case Expression.Cast cast -> cast(show(cast.operand()), Binder.resolveType(cast.type()));
      case Expression.Infix infix ->
          infix(infix.operator(), show(infix.left()), show(infix.right()));
      case Expression.Junction junction ->
          junction(junction.and(), junction.terms().stream().map(this::show).toList());
      case Expression.Negation negation ->
          compound(
              "NOT " + operand(show(negation.operand()), Form.OPERATOR, Form.SIMPLE),
              SqlType.BOOL,
              Form.NOT);
      case Expression.Is is ->
          compound(
              operand(show(is.operand()), Form.SIMPLE)
                  + (is.negated() ? " IS NOT " : " IS ")
                  + is.tested(),
              SqlType.BOOL,
              Form.OPERATOR);
      case Expression.Between between when !between.symmetric() ->
          junction(
              !between.negated(),
              List.of(
                  infix(between.negated() ? "<" : ">=", show(between.value()), show(between.low())),
                  infix(
                      between.negated() ? ">" : "<=",
                      show(between.value()),
                      show(between.high()))));
      case Expression.In in
          when in.candidates().stream().allMatch(Expression.Literal.class::isInstance) ->
          listTest(
              show(in.value()), in.candidates().stream().map(this::show).toList(), in.negated());
      // The parser gives a schema to the calls that stand for special syntax.
      case Expression.FunctionCall call when call.name().schema() == null ->
          call(call.name().name(), call.arguments().stream().map(this::show).toList());
      default -> throw unhandled();
    };
  }

  private static Shown literal(Expression.Literal literal) {
    return switch (literal.kind()) {
      case STRING -> new Shown(literal.text(), SqlType.UNKNOWN, Form.SIMPLE);
      case BOOLEAN -> constant(literal.text(), SqlType.BOOL);
      case NUMBER -> {
        int bits =
            literal.text().matches("-?[0-9]+")
                ? new BigInteger(literal.text()).bitLength()
                : Long.SIZE;
        yield constant(
            literal.text(),
            bits < Integer.SIZE ? SqlType.INT4 : bits < Long.SIZE ? SqlType.INT8 : SqlType.NUMERIC);
      }
      case NULL -> throw unhandled();
    };
  }

  /** A constant goes without its type only where reading it back would give that type. */
  private static Shown constant(String written, SqlType type) {
    TypeCodec codec = Types.codec(type);
    Environment environment = new NoClock(ZoneOffset.UTC, 0, 0);
    Object value =
        Casts.literalVolatility(written, type) == ScalarFunction.Volatility.IMMUTABLE
            ? codec.fromText(written, environment)
            : null;
    String text =
        value == null
            ? written
            : value instanceof Boolean ? value.toString() : codec.toText(value, environment);
    boolean bare =
        type.equals(SqlType.BOOL)
            || (!text.startsWith("-")
                && (type.equals(SqlType.INT4)
                    || (type.equals(SqlType.NUMERIC) && text.contains("."))));
    return new Shown(
        bare ? text : Identifiers.literal(text) + "::" + typeName(type), type, Form.SIMPLE);
  }

  private Shown cast(Shown value, SqlType type) {
    if (value.type().equals(SqlType.UNKNOWN)) {
      return constant(value.text(), type);
    }
    if (value.type().equals(type) || value.type().unmodified().equals(type)) {
      return value;
    }
    return new Shown(
        (pretty ? operand(value, Form.SIMPLE) : "(" + value.text() + ")") + "::" + typeName(type),
        type,
        Form.SIMPLE);
  }

  private static String typeName(SqlType type) {
    return type.equals(SqlType.of(TypeKind.BPCHAR)) ? "bpchar" : Types.displayName(type);
  }

  private Shown infix(String symbol, Shown left, Shown right) {
    ScalarFunction operator =
        COMPARISONS.contains(symbol)
            ? null
            : Functions.operator(symbol, List.of(left.type(), right.type()));
    List<SqlType> wanted =
        operator != null
            ? operator.parameters()
            : Collections.nCopies(2, Casts.comparisonType(symbol, left.type(), right.type()));
    boolean direct = takesMixedTypes(left.type(), right.type(), operator == null);
    Form form =
        switch (symbol) {
          case "+", "-" -> Form.SUM;
          case "*", "/", "%" -> Form.PRODUCT;
          default -> Form.OPERATOR;
        };
    Form tighter = form == Form.SUM ? Form.PRODUCT : Form.SIMPLE;
    return compound(
        operand(
                direct ? left : cast(left, wanted.getFirst()),
                Form.SIMPLE,
                tighter,
                form == Form.OPERATOR ? tighter : form)
            + " "
            + symbol
            + " "
            + operand(direct ? right : cast(right, wanted.getLast()), Form.SIMPLE, tighter),
        operator == null ? SqlType.BOOL : operator.result(),
        form);
  }

  /**
   * PostgreSQL has operators for each pair of integer types, and comparisons for each pair of date
   * types.
   */
  private static boolean takesMixedTypes(SqlType left, SqlType right, boolean comparison) {
    List<TypeKind> kinds = List.of(left.kind(), right.kind());
    return Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8).containsAll(kinds)
        || (comparison && Types.category(left) == 'D' && Types.category(right) == 'D');
  }

  private Shown junction(boolean and, List<Shown> terms) {
    Form form = and ? Form.AND : Form.OR;
    return compound(
        terms.stream()
            .map(term -> operand(term, form, Form.AND, Form.NOT, Form.OPERATOR, Form.SIMPLE))
            .collect(Collectors.joining(" " + form + " ")),
        SqlType.BOOL,
        form);
  }

  private Shown listTest(Shown value, List<Shown> items, boolean negated) {
    String symbol = negated ? "<>" : "=";
    if (items.size() == 1) {
      return infix(symbol, value, items.getFirst());
    }
    SqlType element =
        Casts.commonType(
                Stream.concat(Stream.of(value), items.stream()).map(Shown::type).toList(), "IN")
            .unmodified();
    Shown array =
        new Shown(
            items.stream()
                .map(item -> cast(item, element).text())
                .collect(Collectors.joining(", ", "ARRAY[", "]")),
            element.asArray(),
            Form.SIMPLE);
    SqlType compared = Casts.comparisonType(symbol, value.type(), element);
    String left =
        operand(
            takesMixedTypes(value.type(), element, true) ? value : cast(value, compared),
            Form.SIMPLE);
    return compound(
        left
            + " "
            + symbol
            + (negated ? " ALL (" : " ANY (")
            + cast(array, compared.asArray()).text()
            + ")",
        SqlType.BOOL,
        Form.LIST_TEST);
  }

  private Shown call(String name, List<Shown> arguments) {
    ScalarFunction function = Functions.scalar(name, arguments.stream().map(Shown::type).toList());
    String list =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> cast(arguments.get(i), function.parameters().get(i)).text())
            .collect(Collectors.joining(", "));
    return new Shown(Identifiers.quote(name) + "(" + list + ")", function.result(), Form.SIMPLE);
  }

  private Shown compound(String text, SqlType type, Form form) {
    return new Shown(pretty ? text : "(" + text + ")", type, form);
  }

  /** The plain form has parentheses around every compound already. */
  private String operand(Shown shown, Form... bare) {
    if (shown.type().equals(SqlType.UNKNOWN)) {
      throw unhandled();
    }
    return !pretty || List.of(bare).contains(shown.form())
        ? shown.text()
        : "(" + shown.text() + ")";
  }

  private static SqlException unhandled() {
    return SqlException.unsupported("showing this expression");
  }
}
