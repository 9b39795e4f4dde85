package turntable.table.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.sql.schema.Definition;
import turntable.sql.schema.DefinitionSizes;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.table.Row;
import turntable.table.index.TableIndexes;

/** A definition as storage uses it: the columns, then the row id and the stamp. */
public final class Schema {
  // The hidden columns' Parquet field ids: above any column's, and below those that Iceberg
  // reserves.
  public static final int ROW_ID = 2_000_000_001;
  public static final int STAMP = 2_000_000_002;
  public static final int DELETED = 2_000_000_003;

  /** {@code missingValue} is what rows hold that were written before the column was added. */
  public record Field(int id, String name, SqlType type, @Nullable Object missingValue) {}

  private static final Field ROW_ID_FIELD = new Field(ROW_ID, "_row_id", SqlType.INT8, null);
  private static final Field STAMP_FIELD = new Field(STAMP, "_stamp", SqlType.INT8, null);
  static final Field DELETED_FIELD = new Field(DELETED, "_deleted", SqlType.BOOL, false);

  private final Definition.Table definition;
  private final Field[] fields;
  private final int[] keyFields;
  private final RowLayout layout;
  private final KeyOrder order;
  private final int[] allFields;
  private final TableIndexes indexes;

  public Schema(Definition.Table definition) {
    this.definition = definition;
    List<Definition.TableColumn> columns = definition.columns();
    fields =
        Stream.concat(columns.stream().map(Schema::field), Stream.of(ROW_ID_FIELD, STAMP_FIELD))
            .toArray(Field[]::new);
    List<Integer> keyIds =
        definition.primaryKey() == null ? List.of(ROW_ID) : definition.primaryKey().columnIds();
    keyFields = indexesOf(keyIds);
    layout =
        new RowLayout(
            columns.stream().map(Definition.TableColumn::id).toList(),
            keyIds,
            Arrays.stream(keyFields).mapToObj(index -> fields[index].type()).toList());
    order = new KeyOrder(layout.keyTypes());
    allFields = IntStream.range(0, fields.length).toArray();
    indexes = new TableIndexes(definition, List.of(fields), keyFields);
  }

  private Schema(Definition.Table definition, Schema like) {
    this.definition = definition;
    fields = like.fields;
    keyFields = like.keyFields;
    layout = like.layout;
    order = like.order;
    allFields = like.allFields;
    indexes = like.indexes;
  }

  /** The schema of a definition with the same columns, keys and indexes. */
  Schema sharedWith(Definition.Table other) {
    return new Schema(other, this);
  }

  private static Field field(Definition.TableColumn column) {
    byte[] missing = column.missingValue();
    return new Field(
        column.id(),
        column.name(),
        column.type().plain(),
        missing == null ? null : Types.codec(column.type()).fromBinary(missing));
  }

  public static Row row(@Nullable Object[] fields, boolean deleted) {
    int columns = fields.length - 2;
    @Nullable Object[] values = new Object[columns];
    System.arraycopy(fields, 0, values, 0, columns);
    return new Row(
        (Long) requireNonNull(fields[columns]),
        (Long) requireNonNull(fields[columns + 1]),
        deleted,
        values);
  }

  public Definition.Table definition() {
    return definition;
  }

  /** About how much heap it keeps alive. */
  public int weight() {
    return Math.clamp(DefinitionSizes.of(definition), 0, Integer.MAX_VALUE);
  }

  public int fieldCount() {
    return fields.length;
  }

  public Field field(int index) {
    return fields[index];
  }

  public int[] keyFields() {
    return keyFields;
  }

  public RowLayout layout() {
    return layout;
  }

  public KeyOrder order() {
    return order;
  }

  public TableIndexes indexes() {
    return indexes;
  }

  /** Leaves out the restrictions on fields that only an index computes. */
  public List<Restriction> stored(List<Restriction> restrictions) {
    return indexes.isEmpty()
        ? restrictions
        : restrictions.stream().filter(restriction -> restriction.field() < fields.length).toList();
  }

  public int[] allFields() {
    return allFields;
  }

  public int[] indexesOf(List<Integer> columnIds) {
    List<Integer> ids = Arrays.stream(fields).map(Field::id).toList();
    return columnIds.stream().mapToInt(ids::indexOf).toArray();
  }
}
