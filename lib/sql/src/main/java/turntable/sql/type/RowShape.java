package turntable.sql.type;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition;

/** The names and types of a record's fields. */
public record RowShape(List<String> names, List<SqlType> types) {
  /** The fields that a row type now has. Only a proxy has this service. */
  public interface Finder {
    RowShape shapeOf(NamedType.Row type);

    /** A field's value, which must pass the checks of its domain. */
    @Nullable Object read(@Nullable String text, SqlType type);
  }

  public static RowShape of(NamedType.Row type, Environment environment) {
    return environment.service(Finder.class).shapeOf(type);
  }

  public static RowShape of(List<Definition.TableColumn> columns) {
    return new RowShape(
        columns.stream().map(Definition.TableColumn::name).toList(),
        columns.stream().map(Definition.TableColumn::type).toList());
  }

  public static RowShape of(RowValue row) {
    return new RowShape(row.names(), row.types());
  }

  /** The binary form of a record lacks its fields' names. This gives a value its type's. */
  public static @Nullable Object withNames(
      @Nullable Object value, SqlType type, Environment environment) {
    if (!(type.named() instanceof NamedType.Row named) || !(value instanceof List<?> parts)) {
      return value;
    }
    if (!(value instanceof RowValue record)) {
      return parts.stream()
          .<@Nullable Object>map(part -> withNames(part, type, environment))
          .toList();
    }
    RowShape shape = of(named, environment);
    if (shape.size() != record.size()) {
      return record; // Its table has changed since.
    }
    @Nullable Object[] fields = new Object[shape.size()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = withNames(record.get(i), shape.types().get(i), environment);
    }
    return new RowValue(shape.names(), record.types(), fields);
  }

  /** Reads a row, or an array of rows, whose fields may be of types that are not built in. */
  public static Object fromBinary(byte[] bytes, SqlType type, Environment environment) {
    Map<Integer, SqlType> declared = new HashMap<>();
    gather(type, environment, declared);
    return RecordCodec.knowing(declared, type).fromBinary(bytes);
  }

  private static void gather(
      SqlType type, Environment environment, Map<Integer, SqlType> declared) {
    if (type.named() != null
        && declared.put(Types.oid(type), type) == null
        && type.named() instanceof NamedType.Row row) {
      of(row, environment).types().forEach(field -> gather(field, environment, declared));
    }
  }

  public int size() {
    return names.size();
  }

  public RowValue row(@Nullable Object[] values) {
    List<SqlType> plain = types.stream().map(SqlType::plain).toList();
    return new RowValue(
        names,
        plain,
        plain.equals(types) ? List.of() : types.stream().map(RowValue.TypeIds::of).toList(),
        values);
  }
}
