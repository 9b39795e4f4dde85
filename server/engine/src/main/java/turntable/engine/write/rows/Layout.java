package turntable.engine.write.rows;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EqualNulls;
import turntable.sql.show.Definitions;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.table.Row;
import turntable.table.format.Schema;
import turntable.table.index.TableIndex;

/** Where a table's keys are in its rows. */
public final class Layout {
  private final Definition.Table definition;
  private final List<SqlType> fieldTypes;

  /** By constraint, as RowKey numbers them. A table without a primary key has no columns for it. */
  private final int[][] keyColumns;

  private final TypeCodec[][] keyCodecs;

  /** By constraint, what makes the values of a computed key. */
  private final @Nullable TableIndex[] computed;

  private final boolean computesKeys;

  /** The columns of the keys that a foreign key could refer to, and their codecs. */
  private final int[] referable;

  private final TypeCodec[] referableCodecs;
  private final boolean hasPlainUniqueKey;

  public Layout(Definition.Table definition) {
    this.definition = definition;
    List<SqlType> types = new ArrayList<>();
    definition.columns().forEach(column -> types.add(column.type()));
    types.addAll(List.of(SqlType.INT8, SqlType.INT8));
    this.fieldTypes = List.copyOf(types);
    int constraints = definition.uniqueKeys().size() + 1;
    keyColumns = new int[constraints][];
    keyCodecs = new TypeCodec[constraints][];
    computed = new TableIndex[constraints];
    List<Integer> ids = definition.columns().stream().map(Definition.TableColumn::id).toList();
    for (int i = 0; i < constraints; i++) {
      Definition.Key key = constraint(i);
      keyColumns[i] =
          key == null ? new int[0] : key.columnIds().stream().mapToInt(ids::indexOf).toArray();
      keyCodecs[i] =
          key == null
              ? new TypeCodec[] {Types.codec(SqlType.INT8)}
              : Arrays.stream(keyColumns[i])
                  .mapToObj(column -> Types.codec(types.get(column)))
                  .toArray(TypeCodec[]::new);
      if (key != null && key.computed() != null) {
        TableIndex index = new Schema(definition).indexes().of(key);
        computed[i] = index;
        keyCodecs[i] = index.keyTypes().stream().map(Types::codec).toArray(TypeCodec[]::new);
      }
    }
    computesKeys = Arrays.stream(computed).anyMatch(index -> index != null);
    referable =
        Stream.concat(Stream.ofNullable(definition.primaryKey()), definition.uniqueKeys().stream())
            .filter(EqualNulls::isOnColumns)
            .flatMap(key -> key.columnIds().stream())
            .mapToInt(ids::indexOf)
            .toArray();
    referableCodecs =
        Arrays.stream(referable)
            .mapToObj(column -> Types.codec(types.get(column)))
            .toArray(TypeCodec[]::new);
    hasPlainUniqueKey = definition.uniqueKeys().stream().anyMatch(EqualNulls::isOnColumns);
  }

  public Definition.Table definition() {
    return definition;
  }

  public int columns() {
    return definition.columns().size();
  }

  /** The columns' types, then those of the row id and the stamp. */
  public List<SqlType> fieldTypes() {
    return fieldTypes;
  }

  public boolean hasPrimaryKey() {
    return definition.primaryKey() != null;
  }

  public boolean computesKeys() {
    return computesKeys;
  }

  public int constraints() {
    return keyColumns.length;
  }

  /** A key's parts as if they were columns, with ids from one. */
  public List<Definition.TableColumn> keyParts(int constraint) {
    TableIndex index = computed[constraint];
    List<Definition.TableColumn> parts = new ArrayList<>();
    for (Definition.IndexPart enforced : requireNonNull(constraint(constraint)).index().parts()) {
      Definition.IndexPart part = EqualNulls.asDeclared(enforced);
      Definition.TableColumn column =
          definition.columns().stream()
              .filter(each -> each.id() == part.columnId())
              .findFirst()
              .orElse(null);
      parts.add(
          new Definition.TableColumn(
              parts.size() + 1,
              column != null
                  ? Identifiers.quote(column.name())
                  : Definitions.ofKey(requireNonNull(part.expression()).expression(), definition),
              column != null && enforced.expression() == null
                  ? column.type()
                  : requireNonNull(index).keyTypes().get(parts.size()),
              false,
              null,
              Definition.Identity.NONE,
              null));
    }
    return parts;
  }

  /** The fields that {@link #keyValues} reads. */
  public int[] fieldsRead(int constraint) {
    TableIndex index = computed[constraint];
    return index == null ? keyColumns[constraint] : index.fieldsRead();
  }

  /** A unique key's values in rows that are laid out as a snapshot's fields. */
  public void keyValues(int constraint, Batch rows, TableIndex.Keys sink) {
    Batch read = Batches.select(rows, fieldsRead(constraint));
    TableIndex index = computed[constraint];
    if (index == null) {
      sink.accept(0, read);
    } else {
      index.keys(read, sink);
    }
  }

  /** For a computed key, all that it reads. */
  public int[] keyColumns(int constraint) {
    return keyColumns[constraint];
  }

  public Definition.@Nullable Key constraint(int number) {
    return number == RowKey.PRIMARY
        ? definition.primaryKey()
        : definition.uniqueKeys().get(number - 1);
  }

  public RowKey key(int constraint, List<Object> values) {
    return new RowKey(constraint, values, keyCodecs[constraint]);
  }

  public RowKey sentKey(int constraint, Object sent) {
    return key(
        constraint,
        sent instanceof byte[] packed
            ? new PackedValues(packed, keyCodecs[constraint].length)
            : List.copyOf((List<?>) sent));
  }

  public RowKey primaryKey(Row row) {
    return requireNonNull(key(RowKey.PRIMARY, row));
  }

  /** Null if any part is NULL, as such a row conflicts with none. */
  public @Nullable RowKey key(int constraint, Row row) {
    TableIndex index = computed[constraint];
    if (index != null) {
      List<Object> values = index.keyOf(row);
      return values == null ? null : key(constraint, packedIfLong(values, row));
    }
    int[] columns = keyColumns[constraint];
    if (columns.length == 0) {
      return key(constraint, List.of(row.id()));
    }
    Object[] values = new Object[columns.length];
    for (int i = 0; i < columns.length; i++) {
      Object value = row.values()[columns[i]];
      if (value == null) {
        return null;
      }
      values[i] = value;
    }
    return key(constraint, Arrays.asList(values));
  }

  /** A write's memory is counted by its rows, which allows only for keys of about their size. */
  private static List<Object> packedIfLong(List<Object> values, Row row) {
    long excess = values.stream().mapToLong(ValueSizes::of).sum() - RowMemory.ROW_OVERHEAD_BYTES;
    if (excess <= 0 || excess <= Arrays.stream(row.values()).mapToLong(ValueSizes::of).sum()) {
      return values;
    }
    PackedValues packed = PackedValues.of(values);
    WorkMemory.keptValue(packed.bytes().length - RowMemory.ROW_OVERHEAD_BYTES);
    return packed;
  }

  public boolean hasPlainUniqueKey() {
    return hasPlainUniqueKey;
  }

  /** Whether they agree in each column of a key that a foreign key could refer to. */
  public boolean haveSameKeyColumns(Row one, Row other) {
    for (int i = 0; i < referable.length; i++) {
      Object a = one.values()[referable[i]];
      Object b = other.values()[referable[i]];
      if ((a == null || b == null)
          ? (a != null || b != null)
          : referableCodecs[i].compare(a, b) != 0) {
        return false;
      }
    }
    return true;
  }

  public List<RowKey> keys(Row row) {
    List<RowKey> keys = new ArrayList<>(keyColumns.length);
    for (int i = 0; i < keyColumns.length; i++) {
      RowKey key = key(i, row);
      if (key != null) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** The row's keys that ON CONFLICT watches: those that its arbiter names, or with null any. */
  public List<RowKey> arbiters(Row row, @Nullable List<Integer> arbiter) {
    List<RowKey> keys = keys(row);
    keys.removeIf(key -> {
      Definition.Key constraint = constraint(key.constraint());
      return constraint == null
          || (arbiter != null
              && !(constraint.computed() == null
                  ? arbiter.stream().filter(id -> id >= 0).toList().equals(constraint.columnIds())
                  : arbiter.contains(~(key.constraint() - 1))));
    });
    return keys;
  }

  /** A row laid out as a snapshot's fields. */
  @Nullable Object[] fields(Row row) {
    @Nullable Object[] fields = Arrays.copyOf(row.values(), columns() + 2);
    fields[columns()] = row.id();
    fields[columns() + 1] = row.stamp();
    return fields;
  }

  /** Some of the rows' fields, as a scan gives them. */
  public Batch batchOf(List<Row> rows, int[] wanted) {
    List<@Nullable Object[]> all = new ArrayList<>(rows.size());
    rows.forEach(row -> all.add(fields(row)));
    return Batches.select(Batches.of(fieldTypes, all), wanted);
  }

  public Row row(Batch fields, int index, boolean deleted) {
    @Nullable Object[] values = new Object[columns()];
    for (int i = 0; i < values.length; i++) {
      values[i] = fields.columns()[i].get(index);
    }
    return new Row(
        (Long) requireNonNull(fields.columns()[columns()].get(index)),
        (Long) requireNonNull(fields.columns()[columns() + 1].get(index)),
        deleted,
        values);
  }
}
