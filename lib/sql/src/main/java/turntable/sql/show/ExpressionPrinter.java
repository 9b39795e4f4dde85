package turntable.sql.show;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.StatementLimits;
import turntable.sql.function.Casts;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.show.Shown.Form;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Expression.FieldId;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** The expressions of one query level. {@code indent} is that of the lines that they start. */
record ExpressionPrinter(Level level, int indent) {

  Style style() {
    return level.style();
  }

  Shown show(Expression expression) {
    level.step();
    Style style = style();
    OperatorPrinter operators = new OperatorPrinter(style);
    Shown exact = style.infers() ? null : new ExactForms(this).show(expression);
    if (exact != null) {
      return exact;
    }
    return switch (expression) {
      case Expression.Literal literal -> style.literal(literal);
      case Expression.Constant constant -> style.constant(constant, style.typeOf(constant));
      case ColumnId id -> level.column(id);
      case FieldId field -> field(field);
      case Expression.Cast cast -> cast(cast.operand(), style().resolve(cast.type()));
      case Expression.Infix(var symbol, Expression.RowOf left, Expression.RowOf right, var _)
          when left.fields().size() == right.fields().size() ->
          operators.rows(symbol, show(left.fields()), show(right.fields()));
      case Expression.Infix infix
          when ExactForms.run(infix).size() > StatementLimits.MAX_DEPTH / 2 ->
          throw Shown.unhandled();
      case Expression.Infix infix ->
          operators.infix(infix.operator(), show(infix.left()), show(infix.right()));
      case Expression.Prefix prefix -> operators.prefix(prefix.operator(), show(prefix.operand()));
      case Expression.Junction junction -> operators.junction(junction.and(), terms(junction));
      case Expression.Negation negation -> operators.not(show(negation.operand()));
      case Expression.Is is ->
          style.compound(
              style.operand(show(is.operand()))
                  + (is.negated() ? " IS NOT " : " IS ")
                  + is.tested(),
              SqlType.BOOL,
              Form.OPERATOR);
      case Expression.IsDistinct test -> {
        Shown distinct = operators.distinct(show(test.left()), show(test.right()));
        yield test.negated() ? operators.not(distinct) : distinct;
      }
      case Expression.Between between when !between.symmetric() ->
          operators.junction(!between.negated(), bounds(between));
      case Expression.In in ->
          operators.in(
              show(in.value()),
              show(in.candidates()),
              Spelling.parts(in.candidates()).stream().noneMatch(ColumnId.class::isInstance),
              in.negated());
      case Expression.QuantifiedArray test ->
          operators.quantified(test.operator(), test.all(), show(test.value()), show(test.array()));
      case Expression.QuantifiedQuery test -> quantified(test);
      case Expression.Subquery subquery -> {
        QueryPrinter.Printed query = subquery(subquery.query());
        yield new Shown(query.text(), query.columns().getFirst().type(), Form.OPERATOR);
      }
      case Expression.ExistsQuery exists ->
          new Shown(
              "(EXISTS " + subquery(exists.query()).text() + ")", SqlType.BOOL, Form.OPERATOR);
      case Expression.ArrayQuery array -> {
        QueryPrinter.Printed query = subquery(array.query());
        yield new Shown(
            "ARRAY" + query.text(),
            style().infers() ? query.columns().getFirst().type().asArray() : SqlType.TEXT,
            Form.OPERATOR);
      }
      case Expression.ArrayOf array -> {
        List<Shown> elements = show(array.elements());
        yield OperatorPrinter.array(style.unify(elements), style().commonType(elements));
      }
      case Expression.RowOf row ->
          new Shown(
              "ROW(" + CallPrinter.asWritten(fields(row)) + ")",
              SqlType.of(TypeKind.RECORD),
              Form.CLOSED);
      case Expression.Subscript subscript -> subscript(subscript);
      case Expression.Inlined inlined -> show(style.shownOf(inlined));
      case Expression.Collate collate -> {
        Shown operand = style.typed(show(collate.operand()), SqlType.TEXT);
        yield style.compound(
            style.operand(operand) + " COLLATE " + Identifiers.quote(collate.collation()),
            operand.type(),
            Form.LOOSE);
      }
      case Expression.CaseWhen choice -> caseWhen(choice);
      case Expression.SpecialForm form -> specialForm(form);
      case Expression.FunctionCall call -> new CallPrinter(this).call(call);
      case Expression.Between _,
          Expression.ColumnName _,
          Expression.Star _,
          Expression.FieldOf _,
          Expression.Placeholder _,
          Expression.Default _,
          Expression.NamedArgument _ ->
          throw Shown.unhandled();
    };
  }

  List<Shown> show(List<Expression> expressions) {
    return expressions.stream().map(this::show).toList();
  }

  private List<Shown> fields(Expression.RowOf row) {
    return row.fields().stream().map(this::single).toList();
  }

  /** A value in a list that would expand a star. */
  Shown single(Expression value) {
    return value instanceof ColumnId id && id.column() == ColumnId.WHOLE
        ? level.unexpanded(id)
        : show(value);
  }

  private Shown field(FieldId field) {
    String row = "(" + show(field.row()).text() + ").";
    if (field.relation() == 0 && !style().infers()) {
      return Shown.closed(row + Identifiers.quote(field.name()));
    }
    TableColumn column =
        level.source(QualifiedName.ofId(field.relation(), false)).columns().stream()
            .filter(each -> each.id() == field.column())
            .findFirst()
            .orElseThrow(Shown::unhandled);
    return new Shown(row + Identifiers.quote(column.name()), column.type(), Form.CLOSED);
  }

  /** The text of a value whose place calls for this type. */
  String as(Expression expression, SqlType type) {
    return style().typed(show(expression), type).text();
  }

  /** A run that starts with another of its kind is one run. */
  private List<Shown> terms(Expression.Junction junction) {
    List<Shown> terms =
        new ArrayList<>(
            junction.terms().getFirst() instanceof Expression.Junction first
                    && first.and() == junction.and()
                ? terms(first)
                : List.of(show(junction.terms().getFirst())));
    terms.addAll(show(junction.terms().subList(1, junction.terms().size())));
    return terms;
  }

  private List<Shown> bounds(Expression.Between between) {
    OperatorPrinter operators = new OperatorPrinter(style());
    Shown value = show(between.value());
    return List.of(
        operators.infix(between.negated() ? "<" : ">=", value, show(between.low())),
        operators.infix(between.negated() ? ">" : "<=", value, show(between.high())));
  }

  private Shown cast(Expression operand, SqlType type) {
    if (operand instanceof Expression.Constant constant
        && style().typeOf(constant).equals(type.unmodified())) {
      return style().constant(constant, type);
    }
    if (operand instanceof Expression.RowOf && type.named() instanceof NamedType.Row) {
      return new Shown(show(operand).text() + "::" + style().typeName(type), type, Form.CLOSED);
    }
    if (!(operand instanceof Expression.ArrayOf array) || !type.array()) {
      return style().cast(show(operand), type);
    }
    return array.elements().isEmpty()
        ? new Shown("ARRAY[]::" + style().typeName(type), type, Form.CLOSED)
        : OperatorPrinter.array(
            array.elements().stream()
                .map(element ->
                    cast(element, element instanceof Expression.ArrayOf ? type : type.element()))
                .toList(),
            type.element());
  }

  private QueryPrinter.Printed subquery(Query query) {
    QueryPrinter.Printed printed =
        new QueryPrinter(level, indent).print(query, QueryPrinter.Header.UNSEEN);
    return new QueryPrinter.Printed("(" + printed.text() + ")", printed.columns());
  }

  private Shown quantified(Expression.QuantifiedQuery test) {
    QueryPrinter.Printed query = subquery(test.query());
    List<Shown> values =
        test.value() instanceof Expression.RowOf row ? fields(row) : List.of(show(test.value()));
    List<String> left =
        IntStream.range(0, values.size())
            .mapToObj(i ->
                new OperatorPrinter(style())
                    .operands(
                        test.operator(),
                        values.get(i),
                        new Shown(
                            "",
                            style().infers() ? query.columns().get(i).type() : SqlType.TEXT,
                            Form.COLUMN))
                    .getFirst()
                    .text())
            .toList();
    String operator =
        test.operator().equals("=") && !test.all()
            ? "IN"
            : test.operator() + (test.all() ? " ALL" : " ANY");
    return new Shown(
        "("
            + (left.size() == 1 ? left.getFirst() : "(" + String.join(", ", left) + ")")
            + " "
            + operator
            + " "
            + query.text()
            + ")",
        SqlType.BOOL,
        Form.OPERATOR);
  }

  private Shown subscript(Expression.Subscript subscript) {
    Shown container = show(subscript.container());
    boolean slices = subscript.dimensions().stream().anyMatch(Expression.Dimension::slice);
    Function<@Nullable Expression, String> index =
        end -> end == null ? "" : as(end, container.type().array() ? SqlType.INT4 : SqlType.TEXT);
    StringBuilder text =
        new StringBuilder(
            container.form() == Form.COLUMN ? container.text() : "(" + container.text() + ")");
    for (Expression.Dimension dimension : subscript.dimensions()) {
      text.append('[')
          .append(dimension.slice() ? index.apply(dimension.lower()) + ":" : slices ? "1:" : "")
          .append(index.apply(dimension.upper()))
          .append(']');
    }
    return new Shown(
        text.toString(), slices ? container.type() : container.type().element(), Form.CLOSED);
  }

  private Shown caseWhen(Expression.CaseWhen choice) {
    ExpressionPrinter inner = new ExpressionPrinter(level, indent + Layout.STEP / 2);
    List<Shown> written = new ArrayList<>();
    written.add(
        choice.otherwise() == null
            ? new Shown("NULL", SqlType.UNKNOWN, Form.NULL)
            : inner.show(choice.otherwise()));
    choice.branches().forEach(branch -> written.add(inner.show(branch.then())));
    List<Shown> results = style().unify(written);
    Shown operand =
        choice.operand() == null ? null : style().typed(inner.show(choice.operand()), SqlType.TEXT);
    StringBuilder text =
        new StringBuilder(Layout.line(indent))
            .append("CASE")
            .append(operand == null ? "" : " " + operand.text());
    for (int i = 0; i < choice.branches().size(); i++) {
      Shown when = inner.show(choice.branches().get(i).when());
      SqlType type =
          operand == null || !style().infers()
              ? SqlType.BOOL
              : Casts.comparisonType("=", operand.type(), when.type());
      text.append(Layout.line(inner.indent))
          .append("WHEN ")
          .append(style().typed(when, type).text())
          .append(" THEN ")
          .append(results.get(i + 1).text());
    }
    text.append(Layout.line(inner.indent))
        .append("ELSE ")
        .append(results.getFirst().text())
        .append(Layout.line(indent))
        .append("END");
    return new Shown(text.toString(), style().commonType(written), Form.CLOSED);
  }

  private Shown specialForm(Expression.SpecialForm form) {
    List<Shown> written = show(form.arguments());
    List<Shown> arguments =
        switch (form.form()) {
          case COALESCE, GREATEST, LEAST -> style().unify(written);
          case NULLIF ->
              new OperatorPrinter(style()).operands("=", written.getFirst(), written.getLast());
          case GROUPING -> written;
        };
    SqlType type =
        switch (form.form()) {
          case COALESCE, GREATEST, LEAST -> style().commonType(written);
          case NULLIF -> arguments.getFirst().type();
          case GROUPING -> SqlType.INT4;
        };
    return new Shown(
        form.form() + "(" + Layout.list(arguments, Shown::text) + ")", type, Form.CLOSED);
  }

  /** An entry of GROUP BY or the like, in parentheses where it could be read as something else. */
  String key(Shown value) {
    Shown key = style().typed(value, SqlType.TEXT);
    if (key.form() == Form.CONSTANT) {
      return key.text().contains("::")
          ? key.text()
          : key.text() + "::" + style().typeName(key.type());
    }
    return key.form() == Form.CALL || (style().pretty() && key.form() != Form.COLUMN)
        ? "(" + key.text() + ")"
        : key.text();
  }

  static String order(List<Query.Ordering> order, Function<Expression, String> key) {
    return "ORDER BY "
        + Layout.list(
            order,
            each ->
                key.apply(each.value())
                    + (each.descending() ? " DESC" : "")
                    + (each.descending() == each.nullsFirst()
                        ? ""
                        : each.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
  }
}
