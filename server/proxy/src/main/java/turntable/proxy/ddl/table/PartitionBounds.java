package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.Workspace;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/** Works out and checks how a table is divided. */
record PartitionBounds(Editor editor) {
  Partition.Key key(SchemaChange.PartitionBy written, Item table) {
    if (!written.range() && written.columns().size() > 1) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "cannot use \"list\" partition strategy with more than one column");
    }
    return new Partition.Key(
        written.range(), written.columns().stream().map(name -> keyColumn(table, name)).toList());
  }

  private static int keyColumn(Item table, String name) {
    if (Definition.SYSTEM_COLUMNS.contains(name) || Editor.column(table, name).generated()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "cannot use column \"" + name + "\" in partition key");
    }
    Definition.TableColumn column = Editor.column(table, name);
    if (column.type().kind() == TypeKind.JSON) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type json has no default operator class for access method \"btree\"");
    }
    if (column.type().array()) {
      throw SqlException.unsupported("an array as a partition key");
    }
    return column.id();
  }

  /** The bound of a new partition, which no other partition may have rows of. */
  Partition bound(SchemaChange.PartitionBound written, Item parent, String name) {
    PartitionTree tree = PartitionTree.of(parent, editor.entries());
    List<Definition.TableColumn> key = tree.key(parent);
    boolean range = requireNonNull(parent.partitioning()).range();
    if (!written.from().isEmpty()
        && (range
            ? written.from().size() != key.size() || written.to().size() != key.size()
            : !written.to().isEmpty())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "invalid bound specification for a " + (range ? "range" : "list") + " partition");
    }
    Partition bound =
        range
            ? new Partition(parent.id(), end(written.from(), key), end(written.to(), key))
            : new Partition(
                parent.id(),
                written.from().stream()
                    .map(value -> datum(value, key.getFirst()))
                    .distinct()
                    .toList(),
                List.of());
    if (range && !bound.isDefault() && Partition.compare(bound.from(), bound.to(), key) >= 0) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "empty range bound specified for partition \"" + name + '"');
    }
    for (Item other : tree.children(parent)) {
      if (bound.overlaps(requireNonNull(other.partition()), key)) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "partition \"" + name + "\" would overlap partition \"" + other.name() + '"');
      }
    }
    for (Item other : tree.children(parent)) {
      if (requireNonNull(other.partition()).isDefault()
          && new Constraints(editor)
              .anyRow(tree.table(), tree.sql(tree.condition(parent, bound)))) {
        throw new SqlException(
            SqlState.CHECK_VIOLATION,
            "updated partition constraint for default partition \""
                + other.name()
                + "\" would be violated by some row");
      }
    }
    return bound;
  }

  private List<Partition.Datum> end(List<Expression> written, List<Definition.TableColumn> key) {
    List<Partition.Datum> end = new ArrayList<>();
    for (Expression value : written) {
      Partition.Datum datum =
          value instanceof Expression.ColumnName(var parts, _)
                  && Set.of(List.of("minvalue"), List.of("maxvalue")).contains(parts)
              ? new Partition.Datum(Partition.Kind.valueOf(Texts.upper(parts.getFirst())), "")
              : datum(value, key.get(end.size()));
      if (datum.kind() == Partition.Kind.NULL) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound");
      }
      if (!end.isEmpty()
          && end.getLast().kind() != Partition.Kind.VALUE
          && end.getLast().kind() != datum.kind()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "every bound following %s must also be %1$s".formatted(end.getLast().kind()));
      }
      end.add(datum);
    }
    return end;
  }

  private Partition.Datum datum(Expression value, Definition.TableColumn column) {
    if (Spelling.parts(value).stream().anyMatch(Expression.ColumnName.class::isInstance)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use column reference in partition bound expression");
    }
    Workspace workspace = editor.workspace();
    return Partition.Datum.of(
        workspace.evaluate(
            Binder.bindDefault(value, column.name(), column.type(), workspace.names())),
        column.type());
  }
}
