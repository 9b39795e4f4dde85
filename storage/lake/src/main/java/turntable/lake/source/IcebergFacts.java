package turntable.lake.source;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;
import turntable.lake.Fact;
import turntable.parquet.Bounds;
import turntable.parquet.FileTimes;
import turntable.sql.SqlException;
import turntable.sql.type.DateTimes;

/** What a manifest's entry says of a file's columns, through its partition and its statistics. */
final class IcebergFacts {
  private final DataFile file;
  private final Map<Integer, List<Fact>> facts = new HashMap<>();

  private IcebergFacts(DataFile file) {
    this.file = file;
  }

  /** {@code types} are those of the columns that are not nested, by id. */
  static Map<Integer, List<Fact>> of(DataFile file, PartitionSpec spec, Map<Integer, Type> types) {
    IcebergFacts found = new IcebergFacts(file);
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField part = spec.fields().get(i);
      Type type = types.get(part.sourceId());
      if (type != null) {
        found.addPartition(part, type, file.partition().get(i, Object.class));
      }
    }
    types.forEach((id, type) -> found.add(id, () -> found.ofStatistics(id, type)));
    found.facts.replaceAll((_, list) -> List.copyOf(list));
    return Map.copyOf(found.facts);
  }

  private void addPartition(PartitionField part, Type type, @Nullable Object value) {
    if (part.transform().isIdentity()) {
      // PyIceberg's add_files goes by the bounds, so a partition may have a file with NULLs too.
      if (value != null
          && requireNonNullElse(find(file.nullValueCounts(), part.sourceId()), 0L) > 0) {
        return;
      }
      facts
          .computeIfAbsent(part.sourceId(), _ -> new ArrayList<>())
          .add(new Fact.Constant(value == null ? null : valueOf(type, value)));
    } else if (value != null) {
      add(part.sourceId(), () -> ofTransform(part.transform().toString(), type, value));
    }
  }

  /** A fact that only prunes may be left out, so one that makes no sense is. */
  private void add(int id, Supplier<@Nullable Fact> source) {
    try {
      Fact fact = source.get();
      if (fact != null) {
        facts.computeIfAbsent(id, _ -> new ArrayList<>()).add(fact);
      }
    } catch (SqlException | ArithmeticException | DateTimeException | UncheckedIOException _) {
      // The file is read instead.
    }
  }

  /** The library tells transforms apart only by the names that the specification gives them. */
  private static @Nullable Fact ofTransform(String transform, Type type, Object value) {
    String[] parts = transform.split("[\\[\\]]", -1);
    return switch (parts[0]) {
      case "year" -> ofDays(ChronoUnit.YEARS, type, (Integer) value);
      case "month" -> ofDays(ChronoUnit.MONTHS, type, (Integer) value);
      case "day" -> ofDays(ChronoUnit.DAYS, type, (Integer) value);
      case "hour" ->
          ofPeriod(hours -> Math.multiplyExact(hours, DateTimes.HOUR), type, (Integer) value);
      case "bucket" -> new Fact.Bucket((Integer) value, Integer.parseInt(parts[1]));
      case "truncate" -> ofTruncated(valueOf(type, value), Integer.parseInt(parts[1]));
      default -> null;
    };
  }

  private static Fact ofDays(ChronoUnit unit, Type type, int period) {
    long perDay = type instanceof Types.DateType ? 1 : DateTimes.DAY;
    return ofPeriod(
        count -> Math.multiplyExact(LocalDate.EPOCH.plus(count, unit).toEpochDay(), perDay),
        type,
        period);
  }

  /** Until Iceberg 0.11, a time before 1970 went into the period after its own. */
  private static Fact ofPeriod(LongUnaryOperator start, Type type, long period) {
    return new Fact.Within(
        new Bounds(
            valueOf(type, start.applyAsLong(period > 0 ? period : period - 1)),
            valueOf(type, start.applyAsLong(period + 1) - 1)));
  }

  private static @Nullable Fact ofTruncated(Object least, int width) {
    Object greatest =
        switch (least) {
          // A number near the least of its type is truncated to one near the greatest.
          case Long whole when whole <= Integer.MAX_VALUE - width || whole > Integer.MAX_VALUE ->
              Math.addExact(whole, width);
          case BigDecimal decimal -> decimal.add(BigDecimal.valueOf(width, decimal.scale()));
          case String text -> after(text);
          default -> null;
        };
    return greatest == null ? null : new Fact.Within(new Bounds(least, greatest));
  }

  /**
   * A text above all those that start with this one, if its last character has a plain successor.
   */
  private static @Nullable String after(String prefix) {
    int last = prefix.length() - 1;
    return last < 0 || prefix.charAt(last) >= Character.MIN_SURROGATE - 1
        ? null
        : prefix.substring(0, last) + (char) (prefix.charAt(last) + 1);
  }

  private @Nullable Fact ofStatistics(int id, Type type) {
    if (Long.valueOf(file.recordCount()).equals(find(file.nullValueCounts(), id))) {
      return new Fact.OnlyNulls();
    }
    ByteBuffer low = find(file.lowerBounds(), id);
    ByteBuffer high = find(file.upperBounds(), id);
    // Writers disagree about the order of UUIDs.
    if (low == null || high == null || type instanceof Types.UUIDType) {
      return null;
    }
    Object least = valueOf(type, Conversions.fromByteBuffer(type, low));
    Object greatest = valueOf(type, Conversions.fromByteBuffer(type, high));
    boolean mayHaveNan = !Long.valueOf(0).equals(find(file.nanValueCounts(), id));
    return new Fact.Within(
        least instanceof Double number && mayHaveNan
            ? Bounds.ofFloats(number, (Double) greatest)
            : new Bounds(least, greatest));
  }

  private static <T> @Nullable T find(@Nullable Map<Integer, T> byColumn, int id) {
    return byColumn == null ? null : byColumn.get(id);
  }

  /** One of the library's values, in the form that a scan gives. */
  static Object valueOf(Type type, Object value) {
    return switch (type.typeId()) {
      case INTEGER, LONG, TIME -> (Object) ((Number) value).longValue();
      case FLOAT, DOUBLE -> (Object) ((Number) value).doubleValue();
      case DATE -> (Object) FileTimes.date(((Number) value).longValue());
      case TIMESTAMP -> (Object) FileTimes.timestamp((Long) value, MICROSECONDS);
      case STRING -> value.toString();
      case FIXED, BINARY ->
          value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value;
      case UUID -> value instanceof ByteBuffer bytes ? UUIDUtil.convert(bytes.duplicate()) : value;
      default -> value;
    };
  }
}
