package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** The arguments of one call, read as the types that its signature declares. */
public record Arguments(@Nullable Object[] values, List<SqlType> types, Environment environment) {
  public int count() {
    return types.size();
  }

  public boolean isNull(int index) {
    return values[index] == null;
  }

  public boolean anyNull() {
    return Arrays.asList(values).subList(0, count()).contains(null);
  }

  public @Nullable Object nullable(int index) {
    return values[index];
  }

  public Object get(int index) {
    return requireNonNull(values[index]);
  }

  public boolean bool(int index) {
    return (Boolean) get(index);
  }

  /** Any type whose value is a Long. */
  public long int8(int index) {
    return (Long) get(index);
  }

  public int int4(int index) {
    return (int) int8(index);
  }

  public double float8(int index) {
    return (Double) get(index);
  }

  public String text(int index) {
    return (String) get(index);
  }

  /** The text of an optional argument. */
  public String textOr(int index, String absent) {
    return index < count() ? text(index) : absent;
  }

  public long int8Or(int index, long absent) {
    return index < count() ? int8(index) : absent;
  }

  public byte[] bytes(int index) {
    return (byte[]) get(index);
  }

  public Interval interval(int index) {
    return (Interval) get(index);
  }

  public List<?> array(int index) {
    return (List<?>) get(index);
  }

  public ZoneId zone() {
    return environment.timeZone();
  }

  public SqlType type(int index) {
    return types.get(index);
  }

  public TypeCodec codec(int index) {
    return Types.codec(type(index));
  }

  /** The argument as the client would see it. */
  public String shown(int index) {
    return codec(index).toText(get(index), environment);
  }
}
