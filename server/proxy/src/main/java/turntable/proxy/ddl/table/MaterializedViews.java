package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import turntable.catalog.api.Entry;
import turntable.controlapi.Applying;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.view.Views;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EqualNulls;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;

/** A materialized view is a table that keeps its query, and that only a refresh may write. */
public final class MaterializedViews {
  private final Editor editor;

  public MaterializedViews(Editor editor) {
    this.editor = editor;
  }

  public static Item require(Item item) {
    if (!item.isMaterialized()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + item.name() + "\" is not a materialized view");
    }
    return item;
  }

  /** Whether ALTER may do this to a materialized view. */
  public static boolean allows(SchemaChange.Alteration alteration) {
    return alteration instanceof SchemaChange.RenameTo
        || alteration instanceof SchemaChange.RenameColumn
        || alteration instanceof SchemaChange.SetSchema
        || alteration instanceof SchemaChange.SetOwner
        || alteration instanceof SchemaChange.SetEngine
        || alteration instanceof SchemaChange.ChangeStorage
        || alteration instanceof SchemaChange.SetStatistics;
  }

  /** Returns the command tag. */
  public String create(SchemaChange.CreateTableAs create) {
    Views views = new Views(editor);
    BoundStatement query = views.bind(create.query().tree());
    if (views.read(query).anyMatch(editor::isTemporary)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized views must not use temporary tables or views");
    }
    Item schema = editor.schemaFor(create.header().name(), false);
    if (!editor.claim(schema.id(), create.header().name().name(), create.header().ifNotExists())) {
      return "CREATE MATERIALIZED VIEW";
    }
    Definition.View source = views.define(create.query().tree(), query, create.columns());
    Item table =
        new NewTables(editor)
            .forRowsOf(
                query, create, TableDraft.fresh(editor, schema, create.header().name().name()));
    Item view =
        editor.replace(
            table,
            table.rel().withView(source).marked(StoredObject.Rel.UNPOPULATED, !create.withData()));
    return create.withData() ? "SELECT " + fill(view) : "CREATE MATERIALIZED VIEW";
  }

  public void refresh(SchemaChange.Refresh refresh) {
    Item view = editor.relation(refresh.name());
    if (!view.isMaterialized()) {
      throw new SqlException(
          view.kind() == Entry.Kind.TABLE
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.WRONG_OBJECT_TYPE,
          "\"" + view.name() + "\" is not a materialized view");
    }
    editor.rights().requireOwner(view);
    boolean populated = !view.rel().options().contains(StoredObject.Rel.UNPOPULATED);
    if (refresh.concurrently()) {
      requireConcurrent(view, populated, refresh.withData());
    }
    editor.workspace().requireNoCursorOn(view, "REFRESH MATERIALIZED VIEW");
    editor.workspace().lock(view);
    if (populated != refresh.withData()) {
      view = editor.replace(view, view.rel().marked(StoredObject.Rel.UNPOPULATED, populated));
    }
    if (editor.workspace().copiesView()) {
      Relation rows =
          editor
              .entries()
              .asRelation(editor.table(new QualifiedName(NameContext.TEMP, Applying.VIEW_ROWS, 0)));
      editor
          .workspace()
          .rewrite(view, "TABLE " + Identifiers.quote(rows.schema(), rows.name()), rows);
    } else if (refresh.withData()) {
      fill(view);
    } else {
      editor.workspace().truncate(view);
    }
  }

  /**
   * No refresh holds up a reader, but PostgreSQL's conditions for one that does not still apply.
   */
  private void requireConcurrent(Item view, boolean populated, boolean withData) {
    if (!populated) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "CONCURRENTLY cannot be used when the materialized view is not populated");
    }
    if (!withData) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
    }
    if (view.table().uniqueKeys().stream().noneMatch(EqualNulls::isOnColumns)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot refresh materialized view \""
                  + editor.entries().sqlName(view)
                  + "\" concurrently")
          .with(
              'H',
              "Create a unique index with no WHERE clause on one or more columns of the materialized view.");
    }
  }

  /** The query runs as a view's does: under its own names, with its owner's rights. */
  private long fill(Item view) {
    Relation query =
        new Relation(
            view.id(), Constraints.SCHEMA_OF_OLD_ROWS, view.name(), requireNonNull(view.view()));
    editor.workspace().lock(view);
    return editor
        .workspace()
        .rewrite(view, "TABLE " + Identifiers.quote(query.schema(), query.name()), query);
  }
}
