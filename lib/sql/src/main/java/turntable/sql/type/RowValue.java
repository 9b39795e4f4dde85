package turntable.sql.type;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record's value. It carries the names and types of its fields, which its SqlType does not. */
public final class RowValue extends AbstractList<@Nullable Object> {
  private final List<String> names;
  private final List<SqlType> types;
  private final @Nullable Object[] values;

  public RowValue(List<String> names, List<SqlType> types, @Nullable Object[] values) {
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

  @Override
  public @Nullable Object get(int index) {
    return values[index];
  }

  @Override
  public int size() {
    return values.length;
  }
}
