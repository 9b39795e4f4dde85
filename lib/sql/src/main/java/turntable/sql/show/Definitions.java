package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.RowExpression;
import turntable.sql.bind.TriggerRows;
import turntable.sql.memory.Effort;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.MissingRelations;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * Prints stored trees. PostgreSQL's layout takes the working out of types, and dumps rely on the
 * result, so that is bound again and compared with the tree. If they differ, the exact form is
 * given.
 */
public record Definitions(Style style) {
  /**
   * A relation that a view reads, as it is now.
   *
   * @param text what names it in this session
   */
  public record Source(String text, String qualifiedText, String name, List<TableColumn> columns) {
    /** Under its full name. */
    static Source of(QualifiedName named, Namespace namespace) {
      Relation now =
          named.id() == 0
              ? namespace.find(requireNonNull(named.schema()), named.name())
              : namespace.find(named.id());
      if (now == null) {
        throw MissingRelations.error(named);
      }
      String text = Identifiers.quote(now.schema(), now.name());
      return new Source(text, text, now.name(), now.definition().columns());
    }
  }

  /**
   * An expression over a table's row, as SQL for a generated statement. Its columns have bare
   * names.
   */
  public static String sql(Expression stored, Relation table, Namespace namespace) {
    return new Definitions(new Style(Style.Mode.PORTABLE, namespace))
        .expression(stored, SqlType.TEXT, table);
  }

  /** A part of an index's key, as errors name it. */
  public static String ofKey(Expression stored, Definition.Table table) {
    return ofKey(stored, table, Namespace.ofTypes(table.columns()));
  }

  /** With the names of those stored functions that {@code names} has. */
  public static String ofKey(Expression stored, Definition.Table table, Namespace names) {
    return new Definitions(new Style(Style.Mode.PRETTY, names))
        .expression(stored, SqlType.TEXT, new Relation(0, "", "", table));
  }

  /** {@code sources} finds a relation that the view's tree names. */
  public String view(Relation relation, Function<QualifiedName, Source> sources) {
    Definition.View view = (Definition.View) relation.definition();
    if (view.query().olderText() != null) {
      return " " + view.query().olderText();
    }
    Query query = view.query().query();
    QueryPrinter.Header header =
        new QueryPrinter.Header(
            true, view.columns().stream().map(TableColumn::name).toList(), List.of());
    return checked(
        each -> {
          QueryPrinter.Printed printed =
              new QueryPrinter(new Level(query, each, sources), 0).print(query, header);
          // The columns of VALUES have no place for their names.
          return printed.columns().stream().map(Slot::name).toList().equals(header.names())
              ? printed.text()
              : " SELECT * FROM ("
                  + printed.text()
                  + ") "
                  + Identifiers.quote(relation.name())
                  + Layout.names(header.names());
        },
        text -> {
          BoundStatement shown =
              Binder.bindAsWritten(
                  (Query) Parser.parseStatement(text), style.namespace(), List.of());
          return shown.results().stream()
                  .map(column -> List.of(column.name(), column.type()))
                  .toList()
                  .equals(
                      view.columns().stream()
                          .map(column -> List.of(column.name(), column.type()))
                          .toList())
              && meaning(shown).equals(meaning(Binder.bindView(relation, style.namespace())));
        });
  }

  /** A routine's {@link Routine.Parsed} body, as its definition shows it. */
  public String body(
      Routine.Parsed body, Relation inputs, Function<QualifiedName, Source> sources) {
    Query query = body.view().query().query();
    boolean alone = Nodes.all(FromItem.class, query).findAny().isEmpty();
    Style shown =
        inferred(
                    each -> new Definitions(each).bodyToRun(body, inputs, sources),
                    text ->
                        meaning(text, inputs)
                            .equals(
                                meaning(
                                    new Definitions(style.exact()).bodyToRun(body, inputs, sources),
                                    inputs)))
                .isPresent()
            ? style
            : style.exact();
    Level level =
        overRow(
            new Level(query, shown, sources),
            inputs,
            input ->
                input.name().isEmpty()
                    ? "$" + input.id()
                    : alone
                        ? Identifiers.quote(input.name())
                        : Identifiers.quote(inputs.name(), input.name()));
    return Layout.finish(
        body.atomic()
            ? "BEGIN ATOMIC\n" + print(query, level) + ";\nEND"
            : "RETURN "
                + new ExpressionPrinter(level, 0)
                    .as(((Query.Select) query.body()).items().getFirst().value(), SqlType.TEXT));
  }

  /** Its query, with the inputs by number. */
  public String bodyToRun(
      Routine.Parsed body, Relation inputs, Function<QualifiedName, Source> sources) {
    Query query = body.view().query().query();
    return Layout.finish(
        print(query, overRow(new Level(query, style, sources), inputs, input -> "$" + input.id())));
  }

  private static String print(Query query, Level level) {
    return new QueryPrinter(level, 0)
        .print(query, new QueryPrinter.Header(true, List.of(), List.of()))
        .text();
  }

  private static Level overRow(
      Level level, Relation inputs, Function<TableColumn, String> reference) {
    addRange(level, ColumnId.OWN_ROW, inputs.name(), inputs, reference);
    return level;
  }

  private static void addRange(
      Level level,
      int number,
      String name,
      Relation inputs,
      Function<TableColumn, String> reference) {
    level.rangeNames.add(name);
    level.ranges.add(
        new Level.Range(
            number,
            name,
            inputs.definition().columns().stream()
                .map(column ->
                    new Slot(
                        new ColumnId(number, column.id(), 0),
                        column.name(),
                        column.type(),
                        reference.apply(column)))
                .toList()));
  }

  private List<Object> meaning(String query, Relation inputs) {
    return meaning(
        Binder.bindAsWritten(
            (Query) Parser.parseStatement(query),
            style.namespace(),
            inputs.definition().columns().stream().map(TableColumn::type).toList()));
  }

  /** A check, a default or a part of an index; an untyped constant takes {@code type}. */
  public String expression(Expression stored, SqlType type, Relation table) {
    return expression(stored, type, table, Identifiers::quote);
  }

  /** As {@link #expression}, but empty if it has only the exact form. */
  public Optional<String> withTypes(Expression stored, SqlType type, Relation table) {
    return inferred(
        printer(stored, type, table, Identifiers::quote),
        text -> meansTheSame(stored, text, table));
  }

  /** The WHEN clause of a trigger. */
  public String condition(Expression stored, Relation table) {
    Function<Expression, List<Object>> meaning =
        tree ->
            Meaning.of(
                List.of(TriggerRows.condition(tree, table, style.namespace()).test()),
                List.of(),
                style.session());
    return checked(
        each -> {
          Level level = levelOf(stored, each);
          addRange(
              level,
              Trigger.OLD,
              "old",
              table,
              column -> "old." + Identifiers.quote(column.name()));
          addRange(
              level,
              Trigger.NEW,
              "new",
              table,
              column -> "new." + Identifiers.quote(column.name()));
          return new ExpressionPrinter(level, 0).as(stored, SqlType.BOOL);
        },
        text -> meaning.apply(stored).equals(meaning.apply(Parser.parseWrittenExpression(text))));
  }

  private static Level levelOf(Expression stored, Style style) {
    return new Level(stored, style, name -> Source.of(name, style.namespace()));
  }

  /** A domain's check or default. */
  public String expression(Expression stored, SqlType type, NamedType.Domain domain) {
    return expression(
        stored,
        type,
        new Relation(domain.entryId(), domain.schema(), domain.name(), domain.asTable()),
        _ -> "VALUE");
  }

  private String expression(
      Expression stored, SqlType type, Relation table, UnaryOperator<String> reference) {
    return checked(
        printer(stored, type, table, reference), text -> meansTheSame(stored, text, table));
  }

  private static Function<Style, String> printer(
      Expression stored, SqlType type, Relation table, UnaryOperator<String> reference) {
    return style -> {
      Level level = levelOf(stored, style);
      return new ExpressionPrinter(
              overRow(level, table, column -> reference.apply(column.name())), 0)
          .as(stored, type);
    };
  }

  /** A bare literal is the same by the way it is shown. */
  private boolean meansTheSame(Expression stored, String text, Relation table) {
    Expression shown = Nodes.map(stored, Expression.Inlined.class, style::shownOf);
    return stored instanceof Expression.Literal
        || meaning(shown, table).equals(meaning(Parser.parseWrittenExpression(text), table));
  }

  private String checked(Function<Style, String> printer, Predicate<String> meansTheSame) {
    return inferred(printer, meansTheSame)
        .orElseGet(() -> Layout.finish(printer.apply(style.exact())));
  }

  private Optional<String> inferred(
      Function<Style, String> printer, Predicate<String> meansTheSame) {
    try {
      return Optional.of(style)
          .filter(Style::infers)
          .map(printer)
          .map(Layout::finish)
          .filter(meansTheSame);
    } catch (SqlException unhandled) {
      Effort.rethrowIfStopped(unhandled);
      return Optional.empty();
    }
  }

  private List<Object> meaning(BoundStatement query) {
    return Meaning.of(query.program(), query.relations(), style.session());
  }

  private List<Object> meaning(Expression expression, Relation table) {
    RowExpression bound = RowExpression.of(expression, false, table, style.namespace());
    return Meaning.of(
        List.of(bound.value(), bound.columns().stream().map(TableColumn::id).toList()),
        List.of(),
        style.session());
  }
}
