package turntable.proxy.ddl;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange.CreateIndex;
import turntable.sql.syntax.Sourced;

/**
 * CREATE INDEX. A unique index becomes a key of its table. Any other changes no answer, and is only
 * recorded.
 */
final class Indexes {
  private static final Set<String> METHODS =
      Set.of("btree", "hash", "gin", "gist", "spgist", "brin");

  private final Editor editor;

  Indexes(Editor editor) {
    this.editor = editor;
  }

  static List<Item> of(Item table, Editor editor) {
    return editor
        .entries()
        .dependents(table.id())
        .filter(item -> item.kind() == Entry.Kind.INDEX)
        .toList();
  }

  static String text(String method, List<String> keys) {
    return "USING " + method + " (" + String.join(", ", keys) + ")";
  }

  static List<String> columnNames(Definition.Table table, List<Integer> ids) {
    return ids.stream()
        .flatMap(id -> table.columns().stream().filter(column -> column.id() == id))
        .map(Definition.TableColumn::name)
        .toList();
  }

  void create(CreateIndex create) {
    Item table = editor.table(create.table());
    editor.rights().requireOwner(table);
    editor.rights().require(editor.get(table.parent()), Access.Privilege.CREATE);
    if (!METHODS.contains(create.method())) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "access method \"" + create.method() + "\" does not exist");
    }
    List<String> keys = create.keys().stream().map(Sourced::text).toList();
    String where = create.where() == null ? "" : " WHERE " + create.where().text();
    BoundStatement bound =
        editor
            .workspace()
            .bind(
                (Query)
                    Parser.parseStatement(
                        "SELECT "
                            + String.join(", ", keys)
                            + " FROM "
                            + editor.entries().sqlName(table)
                            + where));
    if (bound.volatility().compareTo(ScalarFunction.Volatility.ZONED) > 0) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "functions in an index must be marked IMMUTABLE");
    }
    if (create.name() != null
        && !editor.claim(table.parent(), create.name(), create.ifNotExists())) {
      return;
    }
    List<Optional<String>> columns =
        create.keys().stream()
            .map(key ->
                key.tree() instanceof Expression.ColumnName column
                    ? Optional.of(column.parts().getLast())
                    : Optional.<String>empty())
            .toList();
    if (create.unique()) {
      if (create.where() != null || columns.contains(Optional.<String>empty())) {
        throw SqlException.unsupported("a unique index that is partial or on an expression");
      }
      new Constraints(editor)
          .addKey(
              table,
              create.name(),
              IndexKind.UNIQUE,
              columns.stream().map(Optional::orElseThrow).toList());
      return;
    }
    String name =
        create.name() != null
            ? create.name()
            : GeneratedNames.choose(
                table.name(),
                columns.stream().map(column -> column.orElse("expr")).toList(),
                "idx",
                candidate -> editor.isTaken(table.parent(), candidate));
    List<Integer> ids =
        columns.stream()
            .map(column -> column.map(each -> Editor.column(table, each).id()).orElse(0))
            .toList();
    editor.create(
        Editor.relationName(table.parent(), name),
        Entry.Kind.INDEX,
        new StoredObject.Index(
            table.id(), IndexKind.PLAIN, ids, text(create.method(), keys) + where));
    // A concurrent DROP TABLE that has not seen this index must find the table changed.
    editor.replace(table, table.object());
  }
}
