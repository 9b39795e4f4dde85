package turntable.sql.schema;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.sql.pack.FixedZone;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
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
 * @param checks its own. Its bound implies them, so they are only shown.
 */
public record Partition(
    long parentId, List<Datum> from, List<Datum> to, @Since(9) List<Definition.Check> checks) {
  public Partition(long parentId, List<Datum> from, List<Datum> to) {
    this(parentId, from, to, List.of());
  }

  public Partition withChecks(List<Definition.Check> changed) {
    return new Partition(parentId, from, to, changed);
  }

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

    Expression constant(SqlType type) {
      return new Expression.Constant(Integer.toUnsignedLong(Types.oid(type.unmodified())), text);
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
  public Expression condition(List<Definition.TableColumn> key, List<Partition> siblings) {
    if (isDefault()) {
      return new Expression.Negation(
          any(
              siblings.stream()
                  .filter(other -> !other.isDefault())
                  .map(other -> other.condition(key, siblings))),
          0);
    }
    Stream<Expression> present = key.stream().map(column -> isNull(column, true));
    if (!to.isEmpty()) {
      return all(
          Stream.concat(present, Stream.of(beyond(from, 0, key, true), beyond(to, 0, key, false))));
    }
    Definition.TableColumn column = key.getFirst();
    List<Expression> values =
        from.stream()
            .filter(each -> each.kind == Kind.VALUE)
            .map(each -> each.constant(column.type()))
            .toList();
    List<Expression> choices = new ArrayList<>();
    if (values.size() < from.size()) {
      choices.add(isNull(column, false));
    }
    if (!values.isEmpty()) {
      choices.add(
          all(
              Stream.concat(
                  present,
                  Stream.of(new Expression.In(ColumnId.own(column.id()), values, false, 0)))));
    }
    return any(choices.stream());
  }

  private static Expression isNull(Definition.TableColumn column, boolean negated) {
    return new Expression.Is(ColumnId.own(column.id()), Expression.Tested.NULL, negated, 0);
  }

  public static Expression any(Stream<Expression> conditions) {
    return junction(false, conditions);
  }

  public static Expression all(Stream<Expression> conditions) {
    return junction(true, conditions);
  }

  private static Expression junction(boolean and, Stream<Expression> conditions) {
    List<Expression> terms =
        conditions
            .flatMap(term ->
                term instanceof Expression.Junction run && run.and() == and
                    ? run.terms().stream()
                    : Stream.of(term))
            .toList();
    return terms.isEmpty()
        ? truth(and)
        : terms.size() == 1 ? terms.getFirst() : new Expression.Junction(and, terms, 0);
  }

  public static Expression truth(boolean value) {
    return new Expression.Literal(Expression.LiteralKind.BOOLEAN, Boolean.toString(value), 0);
  }

  /** That the key, from one column on, is at least a lower end or less than an upper one. */
  private static Expression beyond(
      List<Datum> end, int index, List<Definition.TableColumn> key, boolean lower) {
    Datum datum = end.get(index);
    if (datum.kind != Kind.VALUE) {
      return truth(lower == (datum.kind == Kind.MINVALUE));
    }
    Definition.TableColumn column = key.get(index);
    Function<String, Expression> is =
        operator ->
            new Expression.Infix(
                operator, ColumnId.own(column.id()), datum.constant(column.type()), 0);
    return index == end.size() - 1
        ? is.apply(lower ? ">=" : "<")
        : any(
            Stream.of(
                is.apply(lower ? ">" : "<"),
                all(Stream.of(is.apply("="), beyond(end, index + 1, key, lower)))));
  }
}
