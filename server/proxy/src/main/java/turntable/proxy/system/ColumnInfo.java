package turntable.proxy.system;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.proxy.ddl.option.StatisticsTargets;
import turntable.sql.bind.SequenceCalls;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.Identity;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** A row of pg_attribute. */
record ColumnInfo(RelationInfo relation, TableColumn column) {
  static Stream<ColumnInfo> of(RelationInfo relation) {
    return relation.columns().stream().map(column -> new ColumnInfo(relation, column));
  }

  /** With the system columns, which no statement can read, and the dropped ones. */
  static Stream<ColumnInfo> attributes(RelationInfo relation) {
    return Stream.concat(
        Stream.of(SystemColumn.values())
            .filter(_ -> "vic".indexOf(relation.kind()) < 0)
            .map(column -> new ColumnInfo(relation, column.column())),
        withDropped(relation));
  }

  /** With a placeholder for each dropped column, as pg_dump needs numbers without gaps. */
  private static Stream<ColumnInfo> withDropped(RelationInfo relation) {
    if (relation.item() == null
        || relation.kind() == 'i'
        || !(relation.definition() instanceof Definition.Table table)
        || table.nextColumnId() == table.columns().size() + 1) {
      return of(relation);
    }
    return IntStream.range(1, table.nextColumnId())
        .mapToObj(id ->
            new ColumnInfo(
                relation,
                Objects.requireNonNullElse(
                    relation.column(id),
                    new TableColumn(
                        id,
                        "........pg.dropped." + id + "........",
                        SqlType.UNKNOWN,
                        false,
                        null,
                        Identity.NONE,
                        null))));
  }

  long typeId() {
    SystemColumn system = SystemColumn.of(this);
    return system != null ? system.typeId : dropped() ? 0 : TypeInfo.oid(type());
  }

  int bytes() {
    SystemColumn system = SystemColumn.of(this);
    return system != null ? system.bytes : Types.length(type());
  }

  boolean dropped() {
    return type().equals(SqlType.UNKNOWN);
  }

  SqlType type() {
    return column.type();
  }

  /** An identity column's sequence is not shown as a default. */
  boolean hasDefault() {
    return column.defaultExpression() != null && !column.isIdentity();
  }

  boolean isIdentityOf(RelationInfo sequence, Directory directory) {
    return column.isIdentity() && sequence.equals(sequence(directory));
  }

  int statisticsTarget() {
    Item item = relation.item();
    return item != null && item.object() instanceof StoredObject.Rel rel
        ? StatisticsTargets.of(rel, column.id())
        : -1;
  }

  /** A sequence goes by its shortest name, which clients look for. */
  @Nullable String defaultText(Directory directory) {
    StoredTree stored = column.defaultExpression();
    if (stored == null || !hasDefault()) {
      return null;
    }
    RelationInfo sequence = sequence(directory);
    if (sequence != null) {
      return "nextval(" + Identifiers.literal(directory.shortestName(sequence)) + "::regclass)";
    }
    return directory.show(stored.expression(), type(), relation, false);
  }

  /** The sequence whose next value is the whole default. */
  @Nullable RelationInfo sequence(Directory directory) {
    long id = SequenceCalls.drawnBy(column.defaultExpression());
    return id == 0 ? null : directory.relation(id);
  }
}
