package turntable.sql.type;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record's value. It carries the names and types of its fields, which its SqlType does not. */
public final class RowValue extends AbstractList<@Nullable Object> {
  /** The object ids that a field's binary form states: its type's, and an array's elements'. */
  public record TypeIds(int type, int element) {
    public static TypeIds of(SqlType type) {
      return new TypeIds(Types.oid(type), Types.oid(type.element()));
    }
  }

  private final List<String> names;
  private final List<SqlType> types;
  private final List<TypeIds> ids;
  private final @Nullable Object[] values;

  public RowValue(List<String> names, List<SqlType> types, @Nullable Object[] values) {
    this(names, types, List.of(), values);
  }

  /** {@code ids} is empty if the plain types have the right ones. */
  public RowValue(
      List<String> names, List<SqlType> types, List<TypeIds> ids, @Nullable Object[] values) {
    this.ids = ids;
    this.names = names;
    this.types = types;
    this.values = values.clone();
  }

  /** The names that PostgreSQL gives to the fields of ROW(...). */
  public static List<String> defaultNames(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> "f" + i).toList();
  }

  public List<String> names() {
    return names;
  }

  public List<SqlType> types() {
    return types;
  }

  public List<TypeIds> ids() {
    return ids;
  }

  public TypeIds idsOf(int field) {
    return ids.isEmpty() ? TypeIds.of(types.get(field)) : ids.get(field);
  }

  @Override
  public @Nullable Object get(int index) {
    return values[index];
  }

  @Override
  public int size() {
    return values.length;
  }
}
