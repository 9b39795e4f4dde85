package turntable.sql.show;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.show.Shown.Form;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Operators over operands that are shown already, with their implicit casts written out. */
record OperatorPrinter(Style style) {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/");

  /** Both operands as the operator takes them. */
  List<Shown> operands(String symbol, Shown left, Shown right) {
    if (!style.infers()) {
      return List.of(left, right);
    }
    boolean comparison = COMPARISONS.contains(symbol);
    if (symbol.equals("@?") || symbol.equals("@@")) {
      // The operand is a jsonpath, which is text here.
      throw Shown.unhandled();
    }
    if ((comparison || ARITHMETIC.contains(symbol))
        && takesMixedTypes(left.type(), right.type(), comparison)) {
      return List.of(left, right);
    }
    List<SqlType> wanted =
        comparison
            ? Collections.nCopies(2, Casts.comparisonType(symbol, left.type(), right.type()))
            : Functions.operator(symbol, List.of(left.type(), right.type())).parameters();
    return List.of(operand(left, wanted.getFirst(), right), operand(right, wanted.getLast(), left));
  }

  /** Rows keep their own type, and a literal beside an array of them is read as that. */
  private Shown operand(Shown value, SqlType wanted, Shown other) {
    if (wanted.kind() == TypeKind.RECORD && value.type().named() instanceof NamedType.Row) {
      return value;
    }
    if (!wanted.array()
        || !(other.type().named() instanceof NamedType.Row)
        || !other.type().array()) {
      return style.convert(value, wanted);
    }
    // Such a literal is stored as an array of mere records.
    String cast = "::" + style.typeName(wanted);
    return value.form() == Form.CONSTANT && value.text().endsWith(cast)
        ? new Shown(
            value.text().substring(0, value.text().length() - cast.length())
                + "::"
                + style.typeName(other.type()),
            other.type(),
            Form.CONSTANT)
        : style.typed(value, other.type());
  }

  /**
   * PostgreSQL has operators for each pair of integer types, and comparisons for some other pairs.
   */
  private static boolean takesMixedTypes(SqlType left, SqlType right, boolean comparison) {
    List<TypeKind> kinds = List.of(left.kind(), right.kind());
    return !left.array()
        && !right.array()
        && !left.isDomain()
        && !right.isDomain()
        && (Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8).containsAll(kinds)
            || Set.of(TypeKind.FLOAT4, TypeKind.FLOAT8).containsAll(kinds)
            || (comparison
                && Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)
                    .containsAll(kinds)));
  }

  Shown infix(String symbol, Shown left, Shown right) {
    List<Shown> operands = operands(symbol, left, right);
    Form form =
        switch (symbol) {
          case "+", "-" -> Form.SUM;
          case "*", "/", "%" -> Form.PRODUCT;
          default -> Form.OPERATOR;
        };
    Form tighter = form == Form.SUM ? Form.PRODUCT : Form.CLOSED;
    return style.compound(
        style.operand(operands.getFirst(), tighter, form == Form.OPERATOR ? tighter : form)
            + " "
            + symbol
            + " "
            + style.operand(operands.getLast(), tighter),
        COMPARISONS.contains(symbol) || !style.infers()
            ? SqlType.BOOL
            : Functions.operator(symbol, Style.types(operands)).result(),
        form);
  }

  /** Two rows that are written out. A test of equality is shown field by field. */
  Shown rows(String symbol, List<Shown> left, List<Shown> right) {
    if (symbol.equals("=") || symbol.equals("<>")) {
      List<Shown> tests =
          IntStream.range(0, left.size())
              .mapToObj(i -> infix(symbol, left.get(i), right.get(i)))
              .toList();
      return tests.size() == 1 ? tests.getFirst() : junction(symbol.equals("="), tests);
    }
    List<List<Shown>> pairs =
        IntStream.range(0, left.size())
            .mapToObj(i -> operands(symbol, left.get(i), right.get(i)))
            .toList();
    return new Shown(
        "(ROW("
            + Layout.list(pairs, pair -> pair.getFirst().text())
            + ") "
            + symbol
            + " ROW("
            + Layout.list(pairs, pair -> pair.getLast().text())
            + "))",
        SqlType.BOOL,
        Form.LOOSE);
  }

  Shown prefix(String symbol, Shown operand) {
    if (!style.infers()) {
      return Shown.closed("(" + symbol + " " + operand.text() + ")");
    }
    ScalarFunction operator = Functions.operator(symbol, List.of(operand.type()));
    return style.compound(
        symbol + " " + style.operand(style.convert(operand, operator.parameters().getFirst())),
        operator.result(),
        Form.OPERATOR);
  }

  Shown junction(boolean and, List<Shown> terms) {
    Form form = and ? Form.AND : Form.OR;
    return style.compound(
        terms.stream()
            .map(term ->
                style.operand(
                    style.typed(term, SqlType.BOOL), form, Form.AND, Form.NOT, Form.OPERATOR))
            .collect(Collectors.joining(" " + form + " ")),
        SqlType.BOOL,
        form);
  }

  Shown not(Shown operand) {
    return style.compound(
        "NOT " + style.operand(style.typed(operand, SqlType.BOOL), Form.OPERATOR),
        SqlType.BOOL,
        Form.NOT);
  }

  Shown distinct(Shown left, Shown right) {
    List<Shown> operands = operands("=", left, right);
    return style.compound(
        style.operand(operands.getFirst())
            + " IS DISTINCT FROM "
            + style.operand(operands.getLast()),
        SqlType.BOOL,
        Form.OPERATOR);
  }

  /** IN over constants is shown as a test against an array, and over columns as a run of OR. */
  Shown in(Shown value, List<Shown> items, boolean constants, boolean negated) {
    String symbol = negated ? "<>" : "=";
    if (items.size() == 1) {
      return infix(symbol, value, items.getFirst());
    }
    if (!constants) {
      return items.stream()
          .map(item -> infix(symbol, value, item))
          .reduce((all, next) -> junction(negated, List.of(all, next)))
          .orElseThrow();
    }
    SqlType element =
        style.commonType(Stream.concat(Stream.of(value), items.stream()).toList()).unmodified();
    return quantified(
        symbol,
        negated,
        value,
        array(items.stream().map(item -> style.convert(item, element)).toList(), element));
  }

  static Shown array(List<Shown> elements, SqlType element) {
    return new Shown(
        "ARRAY[" + Layout.list(elements, Shown::text) + "]", element.asArray(), Form.CLOSED);
  }

  Shown quantified(String symbol, boolean all, Shown value, Shown array) {
    List<Shown> operands =
        operands(symbol, value, new Shown("NULL", array.type().element(), Form.NULL));
    return style.compound(
        style.operand(operands.getFirst())
            + " "
            + symbol
            + (all ? " ALL (" : " ANY (")
            + style.convert(array, operands.getLast().type().unmodified().asArray()).text()
            + ")",
        SqlType.BOOL,
        Form.LOOSE);
  }
}
