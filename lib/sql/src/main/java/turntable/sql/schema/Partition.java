package turntable.sql.schema;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The rows of a partitioned table that one partition stands for. They are all stored in the table
 * at the top.
 *
 * @param from the values of a list, or the lower end of a range; empty for the default partition
 * @param to the upper end of a range
 */
public record Partition(long parentId, List<Datum> from, List<Datum> to) {
  /** How a table or a partition is divided. */
  public record Key(boolean range, List<Integer> columnIds) {}

  /** In their order. */
  public enum Kind {
    MINVALUE,
    VALUE,
    MAXVALUE,
    NULL
  }

  /** {@code text} is that of a value in UTC, or an enum's rank. */
  public record Datum(Kind kind, String text) {
    public static Datum of(@Nullable Object value, SqlType type) {
      return value == null
          ? new Datum(Kind.NULL, "")
          : new Datum(Kind.VALUE, Types.codec(stored(type)).toText(value, FixedZone.UTC));
    }

    private static SqlType stored(SqlType type) {
      return type.kind() == TypeKind.ENUM ? SqlType.INT8 : type;
    }

    private Object value(SqlType type) {
      return Types.codec(stored(type)).fromText(text, FixedZone.UTC);
    }

    public int compare(Datum other, SqlType type) {
      return kind == Kind.VALUE && other.kind == Kind.VALUE
          ? Types.codec(type).compare(value(type), other.value(type))
          : kind.compareTo(other.kind);
    }

    private int compareToValue(
        @Nullable Object other, SqlType type, IdentityHashMap<Datum, Object> read) {
      return kind == Kind.VALUE && other != null
          ? Types.codec(type).compare(read.computeIfAbsent(this, _ -> value(type)), other)
          : kind.compareTo(other == null ? Kind.NULL : Kind.VALUE);
    }

    /** The value as a session shows it. */
    public String shown(SqlType type, Environment session) {
      return Types.codec(type).toText(value(type), session);
    }

    String literal(SqlType type) {
      return Identifiers.literal(shown(type, FixedZone.UTC))
          + "::"
          + (type.kind() == TypeKind.BPCHAR ? "bpchar" : Types.sqlName(type.unmodified()));
    }
  }

  public boolean isDefault() {
    return from.isEmpty();
  }

  /**
   * Whether a key's values are within the bounds. Not for the default partition. {@code read} keeps
   * the bounds' values between calls.
   */
  boolean has(
      @Nullable Object[] values,
      List<Definition.TableColumn> key,
      IdentityHashMap<Datum, Object> read) {
    if (to.isEmpty()) {
      return from.stream()
          .anyMatch(each -> each.compareToValue(values[0], key.getFirst().type(), read) == 0);
    }
    return !Arrays.asList(values).contains(null)
        && compareToValues(to, values, key, read) > 0
        && compareToValues(from, values, key, read) <= 0;
  }

  private static int compareToValues(
      List<Datum> end,
      @Nullable Object[] values,
      List<Definition.TableColumn> key,
      IdentityHashMap<Datum, Object> read) {
    int order = 0;
    for (int i = 0; order == 0 && i < values.length; i++) {
      order = end.get(i).compareToValue(values[i], key.get(i).type(), read);
    }
    return order;
  }

  public boolean overlaps(Partition other, List<Definition.TableColumn> key) {
    if (isDefault() || other.isDefault()) {
      return isDefault() && other.isDefault();
    }
    return to.isEmpty()
        ? from.stream()
            .anyMatch(one ->
                other.from.stream().anyMatch(each -> one.compare(each, key.getFirst().type()) == 0))
        : compare(from, other.to, key) < 0 && compare(other.from, to, key) < 0;
  }

  public static int compare(List<Datum> one, List<Datum> other, List<Definition.TableColumn> key) {
    return IntStream.range(0, key.size())
        .map(i -> one.get(i).compare(other.get(i), key.get(i).type()))
        .filter(order -> order != 0)
        .findFirst()
        .orElse(0);
  }

  /** What its rows have among its parent's. It is never NULL. */
  public String condition(List<Definition.TableColumn> key, List<Partition> siblings) {
    if (isDefault()) {
      return "NOT "
          + any(
              siblings.stream()
                  .filter(other -> !other.isDefault())
                  .map(other -> other.condition(key, siblings)));
    }
    String present =
        key.stream()
            .map(column -> Identifiers.quote(column.name()) + " IS NOT NULL")
            .collect(Collectors.joining(" AND "));
    if (!to.isEmpty()) {
      return present + " AND " + beyond(from, 0, key, true) + " AND " + beyond(to, 0, key, false);
    }
    String column = Identifiers.quote(key.getFirst().name());
    String values =
        from.stream()
            .filter(each -> each.kind == Kind.VALUE)
            .map(each -> each.literal(key.getFirst().type()))
            .collect(Collectors.joining(", "));
    return any(
        Stream.of(
                from.stream().anyMatch(each -> each.kind == Kind.NULL) ? column + " IS NULL" : "",
                values.isEmpty() ? "" : present + " AND " + column + " IN (" + values + ")")
            .filter(term -> !term.isEmpty()));
  }

  public static String any(Stream<String> conditions) {
    String joined = conditions.collect(Collectors.joining(" OR "));
    return joined.isEmpty() ? "false" : "(" + joined + ")";
  }

  /** That the key, from one column on, is at least a lower end or less than an upper one. */
  private static String beyond(
      List<Datum> end, int index, List<Definition.TableColumn> key, boolean lower) {
    Datum datum = end.get(index);
    if (datum.kind != Kind.VALUE) {
      return Boolean.toString(lower == (datum.kind == Kind.MINVALUE));
    }
    String column = Identifiers.quote(key.get(index).name());
    String value = datum.literal(key.get(index).type());
    return index == end.size() - 1
        ? column + (lower ? " >= " : " < ") + value
        : "(%1$s %2$s %3$s OR %1$s = %3$s AND %4$s)"
            .formatted(column, lower ? ">" : "<", value, beyond(end, index + 1, key, lower));
  }
}
