package turntable.proxy.system;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.TypeMentions;
import turntable.sql.bind.ViewNeeds;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.RelationLiterals;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.Dependency;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.MissingRelations;
import turntable.sql.show.Definitions;
import turntable.sql.show.Style;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A view's query as PostgreSQL shows it. Failing that, it is as it was written, changed only where
 * it would now mean something else to this session. pg_dump relies on that.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record ViewText(Definition.View view, Directory directory) {
  static @Nullable String of(RelationInfo relation, boolean pretty, Directory directory) {
    if (!(relation.view() instanceof Definition.View view)) {
      return null;
    }
    ViewText text = new ViewText(view, directory);
    Style style = directory.definitions(pretty).style();
    return new Definitions(new Style(pretty, style.session(), style.namespace(), text::shownName))
            .view(relation.asView(), text::source)
            .orElseGet(() -> " " + text.query(relation))
        + ";";
  }

  /** The string of a regclass or its kin, as this session would write it now. */
  private String shownName(SqlType type, String stored) {
    Dependency read =
        type.equals(SqlType.of(TypeKind.REGCLASS)) && !stored.matches("-|[0-9]+")
            ? dependency(Parser.parseRelationName(stored))
            : null;
    return new RegisteredNames(directory)
        .shown(type, read == null ? stored : Long.toString(read.id()));
  }

  private Definitions.Source source(QualifiedName name) {
    Dependency read = dependency(name);
    RelationInfo now = read == null ? null : directory.relation(read.id());
    if (read == null || now == null) {
      throw MissingRelations.error(name);
    }
    return new Definitions.Source(
        directory.shortestName(now), now.name(), now.columns(), writtenNames(read, now));
  }

  /** By id, the columns that the view's text knows. None are recorded for a system view. */
  Map<Integer, String> writtenNames(Dependency read, RelationInfo now) {
    boolean older = ViewNeeds.areMissing(view.dependencies());
    return read.columns().isEmpty()
        ? now.columns().stream()
            .filter(
                column -> !(older && ViewNeeds.isNewer(read.schema(), read.name(), column.name())))
            .collect(Collectors.toMap(TableColumn::id, TableColumn::name))
        : read.columns();
  }

  private String query(RelationInfo relation) {
    String query =
        RelationLiterals.map(
            TypeMentions.closeFor(
                new WrittenQuery(relation, this).text(), directory.session().namespace()),
            this::shownName);
    List<String> names = view.columns().stream().map(TableColumn::name).toList();
    return names.equals(ownNames(query))
        ? query
        : "SELECT * FROM ("
            + query
            + "\n) "
            + Identifiers.quote(relation.name())
            + names.stream().map(Identifiers::quote).collect(Collectors.joining(", ", " (", ")"));
  }

  private List<String> ownNames(String query) {
    try {
      return Binder.bindAsWritten(
              (Query) Parser.parseStatement(query), directory.session().namespace(), List.of())
          .results()
          .stream()
          .map(BoundStatement.ResultColumn::name)
          .toList();
    } catch (SqlException _) {
      return List.of();
    }
  }

  @Nullable Dependency dependency(QualifiedName name) {
    return (name.schema() != null ? List.of(name.schema()) : view.searchPath())
        .stream()
            .flatMap(schema ->
                view.dependencies().stream()
                    .filter(
                        read -> read.schema().equals(schema) && read.name().equals(name.name())))
            .findFirst()
            .orElse(null);
  }
}
