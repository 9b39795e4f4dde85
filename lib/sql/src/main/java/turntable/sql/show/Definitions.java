package turntable.sql.show;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.RowExpression;
import turntable.sql.bind.TypeMentions;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;

/**
 * Shows stored texts as PostgreSQL does. Each result is bound again and compared with the stored
 * text, since dumps rely on it. If it differs or has a form that is not handled, there is none.
 */
public record Definitions(Style style) {

  /**
   * A relation that a view reads, as it is now.
   *
   * @param text what names it in this session
   * @param writtenNames the names that the view's text has for its columns, by their ids
   */
  public record Source(
      String text, String name, List<TableColumn> columns, Map<Integer, String> writtenNames) {}

  /** {@code sources} finds a relation by the name that the view's text has for it. */
  public Optional<String> view(Relation relation, Function<QualifiedName, Source> sources) {
    Definition.View view = (Definition.View) relation.definition();
    if (Texts.upper(view.query()).contains("MATERIALIZED")) {
      // The tree does not keep this word, which PostgreSQL's planner would miss.
      return Optional.empty();
    }
    List<String> names = view.columns().stream().map(TableColumn::name).toList();
    try {
      String text =
          Layout.finish(
              new QueryPrinter(new Level(style, sources), 0)
                  .print(
                      (Query) Parser.parseStatement(TypeMentions.closeStatement(view.query())),
                      new QueryPrinter.Header(true, names, List.of()))
                  .text());
      BoundStatement shown =
          Binder.bindAsWritten((Query) Parser.parseStatement(text), style.namespace(), List.of());
      boolean same =
          shown.results().stream()
                  .map(column -> List.of(column.name(), column.type()))
                  .toList()
                  .equals(
                      view.columns().stream()
                          .map(column -> List.of(column.name(), column.type()))
                          .toList())
              && meaning(shown).equals(meaning(Binder.bindView(relation, style.namespace())));
      return same ? Optional.of(text) : Optional.empty();
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** A check, a default or a part of an index; an untyped constant takes {@code type}. */
  public Optional<String> expression(String written, SqlType type, Relation table) {
    Level level =
        new Level(
            style,
            _ -> {
              throw Shown.unhandled();
            });
    level.ranges.add(
        new Level.Range(
            table.name(),
            table.name(),
            ((Definition.Table) table.definition())
                .columns().stream().map(column -> Slot.of(column.name(), column.type())).toList(),
            true));
    try {
      Expression tree = Parser.parseExpression(written);
      String text = Layout.finish(new ExpressionPrinter(level, 0).as(tree, type));
      // A bare literal is the same by the way it is shown.
      return tree instanceof Expression.Literal
              || meaning(tree, table).equals(meaning(Parser.parseWrittenExpression(text), table))
          ? Optional.of(text)
          : Optional.empty();
    } catch (SqlException _) {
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
