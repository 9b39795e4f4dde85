package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.option.StorageOptions;
import turntable.sql.SqlException;
import turntable.sql.bind.RowExpression;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.Nodes;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * A row of pg_class.
 *
 * @param kind PostgreSQL's relkind: r, v, m, S, c or i; or t for an enum or a domain, which is not
 *     in pg_class
 * @param made its definition, unless that is the one in {@code defining}
 * @param defining decoded only when asked, since a list of all relations would keep each so
 * @param item null for a system relation
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record RelationInfo(
    long id,
    SchemaInfo schema,
    String name,
    char kind,
    @Nullable Definition made,
    @Nullable Item defining,
    @Nullable Item item) {
  private static final List<TableColumn> SEQUENCE_COLUMNS =
      List.of(
          builtIn(1, "last_value", SqlType.INT8),
          builtIn(2, "log_cnt", SqlType.INT8),
          builtIn(3, "is_called", SqlType.BOOL));

  static TableColumn builtIn(int id, String name, SqlType type) {
    return new TableColumn(id, name, type, true, null, Definition.Identity.NONE, null);
  }

  /** For an index, that of its table. */
  Definition definition() {
    return made != null ? made : requireNonNull(defining).rel().definition();
  }

  StoredObject.@Nullable Index index() {
    return item != null && item.object() instanceof StoredObject.Index index ? index : null;
  }

  private StoredObject.@Nullable Rel stored() {
    return item != null && item.object() instanceof StoredObject.Rel rel ? rel : null;
  }

  boolean isType() {
    return kind == 't' || kind == 'c';
  }

  long typeId() {
    return kind == 't' ? id : ObjectIds.rowType(id);
  }

  boolean isStoredTable() {
    return item != null && item.kind() == Entry.Kind.TABLE;
  }

  /** The query of a view, materialized or not. */
  Definition.@Nullable View view() {
    return item == null || item.partition() != null ? null : item.view();
  }

  /** A view, materialized or not, as its query. */
  Relation asView() {
    return new Relation(id, schema.name(), name, requireNonNull(view()));
  }

  boolean isPopulated() {
    return !(stored() instanceof StoredObject.Rel rel
        && rel.options().contains(StoredObject.Rel.UNPOPULATED));
  }

  IndexShape shape() {
    return requireNonNull(index()).shape();
  }

  /** For an index, the ids of its keys and included columns, with 0 for an expression. */
  List<Integer> indexedIds() {
    return Stream.concat(
            requireNonNull(index()).columnIds().stream(),
            shape().included().stream()
                .flatMap(column -> Nodes.all(ColumnId.class, column))
                .map(ColumnId::column))
        .toList();
  }

  /** An index's columns are its keys and included columns, numbered afresh. */
  List<TableColumn> columns() {
    if (index() == null) {
      return ownColumns();
    }
    IndexShape shape = shape();
    List<String> labels = requireNonNull(index()).labels();
    List<TableColumn> keys = new ArrayList<>();
    for (int columnId : indexedIds()) {
      TableColumn key = column(columnId);
      SqlType type = key != null ? key.type() : typeOf(shape.keys().get(keys.size()));
      String stated =
          keys.size() < shape.keys().size() ? shape.keys().get(keys.size()).collation() : null;
      keys.add(
          new TableColumn(
              keys.size() + 1,
              labels.get(keys.size()),
              type,
              false,
              null,
              Definition.Identity.NONE,
              null,
              stated != null || key == null ? stated : key.collation()));
    }
    return keys;
  }

  /** Text, if the stored expression names a column that is gone. */
  private SqlType typeOf(IndexShape.Key key) {
    try {
      return RowExpression.of(key.value(), false, asRelation(), Namespace.ofTypes(ownColumns()))
          .value()
          .type();
    } catch (SqlException _) {
      return SqlType.TEXT;
    }
  }

  /** For an index, those of its table. */
  private List<TableColumn> ownColumns() {
    return switch (definition()) {
      case Definition.Table table -> table.columns();
      case Definition.View view -> view.columns();
      case Definition.SystemView view -> view.columns();
      case Definition.Sequence _ -> SEQUENCE_COLUMNS;
      case Definition.Composite type -> type.columns();
      case Definition.Type _, Definition.Callable _ -> List.of();
    };
  }

  /** The column of this relation, or of this index's table, with an id. */
  @Nullable TableColumn column(long columnId) {
    return ownColumns().stream().filter(column -> column.id() == columnId).findFirst().orElse(null);
  }

  NamedType.@Nullable Domain domain() {
    return definition() instanceof Definition.Type(SqlType type)
            && type.named() instanceof NamedType.Domain domain
        ? domain
        : null;
  }

  List<Definition.Check> checks() {
    if (domain() instanceof NamedType.Domain domain) {
      return domain.checks();
    }
    return kind == 'r' && definition() instanceof Definition.Table table
        ? table.checks().stream().filter(Definition.Check::isConstraint).toList()
        : List.of();
  }

  /** By column id; 0 is the relation's own. */
  Map<Integer, String> comments() {
    return stored() instanceof StoredObject.Rel rel ? rel.comments() : Map.of();
  }

  List<String> options() {
    if (index() != null) {
      return shape().storage().stream()
          .map(option -> option.name() + "=" + option.valueOrTrue())
          .toList();
    }
    return stored() instanceof StoredObject.Rel rel ? StorageOptions.shown(rel) : List.of();
  }

  boolean hasRowSecurity() {
    return stored() instanceof StoredObject.Rel rel
        && rel.options().contains(StoredObject.Rel.ROW_SECURITY);
  }

  boolean forcesRowSecurity() {
    return stored() instanceof StoredObject.Rel rel
        && rel.options().contains(StoredObject.Rel.FORCED_ROW_SECURITY);
  }

  Relation asRelation() {
    return new Relation(id, schema.name(), name, definition());
  }

  String qualifiedName() {
    return Identifiers.quote(schema.name(), name);
  }
}
