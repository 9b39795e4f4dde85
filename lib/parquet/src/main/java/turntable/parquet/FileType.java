package turntable.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Decoding.Decimals;
import turntable.parquet.Decoding.Longs;
import turntable.parquet.page.Bytes;
import turntable.parquet.page.Damage;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** What a leaf of a file's schema means: the narrowest type that holds it, and how to decode it. */
record FileType(Kind kind, SqlType type, Decoding decoding) {
  enum Kind {
    BOOLEAN,
    NUMBER,
    STRING,
    BINARY,
    UUID,
    DATE,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
    /** Spark's and Hive's timestamp, which does not say whether it is in UTC. */
    INT96,
    INTERVAL,
    /** Every value is NULL. */
    NULL
  }

  /** The type of a column that has only NULLs. */
  static final SqlType OF_NULLS = SqlType.UNKNOWN;

  private static final int UUID_BYTES = 16;
  private static final int INTERVAL_BYTES = 12;
  private static final SqlType UINT64 = SqlType.numeric(20, 0);

  private static final Decoding TEXTS = new Decoding.Boxed(FileType::text);
  private static final Decoding BYTES =
      new Decoding.Boxed(
          (bytes, start, length) -> Arrays.copyOfRange(bytes, start, start + length));
  private static final Decoding UUIDS = new Decoding.Boxed(FileType::uuid);

  static FileType of(FileColumn column, Set<Kind> oldCalendar) {
    SchemaElement element = column.element();
    FileType type =
        column.form() != FileColumn.Form.LEAF
            ? null
            : element.isSetLogicalType()
                ? logical(element, requireNonNull(element.getLogicalType()))
                : element.isSetConverted_type()
                    ? converted(element, requireNonNull(element.getConverted_type()))
                    : physical(requireNonNull(element.getType()));
    if (type == null) {
      throw SqlException.unsupported(
          "the Parquet column \"" + column.name() + "\", which is of an unknown type,");
    }
    return type.decoding instanceof Longs times && oldCalendar.contains(type.kind)
        ? new FileType(
            type.kind, type.type, FileTimes.whereCalendarsAgree(times, type.kind == Kind.DATE))
        : type;
  }

  /**
   * Decodes a leaf as a table's type, which may have been widened since the file was written. The
   * table also says what bare bytes are, and whether a timestamp is in UTC.
   */
  static Decoding decodingAs(SqlType wanted, FileColumn column, Set<Kind> oldCalendar) {
    if (column.form() != FileColumn.Form.LEAF && column.form() != FileColumn.Form.UNKNOWN) {
      throw mismatch(column, Types.displayName(wanted), "nested");
    }
    FileType stored = of(column, oldCalendar);
    Decoding decoding =
        stored.kind == Kind.NULL ? new Decoding.OnlyNulls(wanted) : stored.as(wanted);
    if (decoding == null) {
      throw mismatch(column, Types.displayName(wanted), Types.displayName(stored.type));
    }
    return decoding;
  }

  static SqlException mismatch(FileColumn column, String wanted, String stored) {
    return new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "the Parquet column \""
            + column.name()
            + "\" is "
            + stored
            + ", and cannot be read as "
            + wanted);
  }

  private @Nullable Decoding as(SqlType wanted) {
    boolean bytes = kind == Kind.STRING || kind == Kind.BINARY;
    return switch (wanted.kind()) {
      case INT2 -> integers(Short.MIN_VALUE, Short.MAX_VALUE, wanted);
      case INT4 -> integers(Integer.MIN_VALUE, Integer.MAX_VALUE, wanted);
      case INT8 -> integers(Long.MIN_VALUE, Long.MAX_VALUE, wanted);
      case FLOAT8 -> decoding instanceof Decoding.Doubles ? decoding : null;
      case NUMERIC ->
          decoding instanceof Decimals stored
                  && (!wanted.hasModifier() || wanted.scale() == stored.scale())
              ? new Decimals(stored.storage(), stored.scale(), wanted)
              : null;
      case TEXT -> bytes ? TEXTS : null;
      case BYTEA -> bytes ? BYTES : null;
      case UUID -> kind == Kind.UUID || kind == Kind.BINARY ? UUIDS : null;
      case TIMESTAMP, TIMESTAMPTZ ->
          type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ
              ? decoding
              : null;
      default -> wanted.equals(type) ? decoding : null;
    };
  }

  private @Nullable Decoding integers(long least, long greatest, SqlType wanted) {
    return kind == Kind.NUMBER && decoding instanceof Longs stored
        ? stored.within(least, greatest, () -> Decoding.doesNotFit(wanted))
        : null;
  }

  private static FileType physical(Type type) {
    return switch (type) {
      case BOOLEAN -> new FileType(Kind.BOOLEAN, SqlType.BOOL, new Decoding.Booleans());
      case INT32 -> new FileType(Kind.NUMBER, SqlType.INT4, Longs.AS_STORED);
      case INT64 -> new FileType(Kind.NUMBER, SqlType.INT8, Longs.AS_STORED);
      case FLOAT -> floats(Float.BYTES);
      case DOUBLE -> floats(Double.BYTES);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          new FileType(Kind.BINARY, SqlType.of(TypeKind.BYTEA), BYTES);
      case INT96 -> new FileType(Kind.INT96, SqlType.TIMESTAMPTZ, FileTimes.INT96);
    };
  }

  private static FileType floats(int width) {
    SqlType type = width == Double.BYTES ? SqlType.FLOAT8 : SqlType.of(TypeKind.FLOAT4);
    return new FileType(Kind.NUMBER, type, new Decoding.Doubles(width));
  }

  private static @Nullable FileType logical(SchemaElement element, LogicalType type) {
    return switch (type.getSetField()) {
      case STRING, ENUM, JSON -> converted(element, ConvertedType.UTF8);
      case DATE -> converted(element, ConvertedType.DATE);
      case DECIMAL ->
          decimal(element, type.getDECIMAL().getPrecision(), type.getDECIMAL().getScale());
      case INTEGER ->
          integer(element, type.getINTEGER().getBitWidth(), type.getINTEGER().isIsSigned());
      case TIME -> timeOfDay(element, unit(requireNonNull(type.getTIME().getUnit())));
      case TIMESTAMP ->
          timestamp(
              element,
              type.getTIMESTAMP().isIsAdjustedToUTC(),
              unit(requireNonNull(type.getTIMESTAMP().getUnit())));
      case UUID ->
          isFixed(element, UUID_BYTES)
              ? new FileType(Kind.UUID, SqlType.of(TypeKind.UUID), UUIDS)
              : null;
      case FLOAT16 -> isFixed(element, Short.BYTES) ? floats(Short.BYTES) : null;
      case UNKNOWN -> new FileType(Kind.NULL, OF_NULLS, new Decoding.OnlyNulls(OF_NULLS));
      case null, default -> null;
    };
  }

  private static @Nullable FileType converted(SchemaElement element, ConvertedType type) {
    return switch (type) {
      case UTF8, ENUM, JSON ->
          isBytes(element) ? new FileType(Kind.STRING, SqlType.TEXT, TEXTS) : null;
      case DECIMAL -> decimal(element, element.getPrecision(), element.getScale());
      case DATE -> ofIntegers(element, Kind.DATE, SqlType.DATE, FileTimes.DATES);
      case TIME_MILLIS -> timeOfDay(element, TimeUnit.MILLISECONDS);
      case TIME_MICROS -> timeOfDay(element, TimeUnit.MICROSECONDS);
      case TIMESTAMP_MILLIS -> timestamp(element, true, TimeUnit.MILLISECONDS);
      case TIMESTAMP_MICROS -> timestamp(element, true, TimeUnit.MICROSECONDS);
      case INT_8, INT_16 -> integer(element, Short.SIZE, true);
      case INT_32, INT_64 -> integer(element, Long.SIZE, true);
      case UINT_8 -> integer(element, Byte.SIZE, false);
      case UINT_16 -> integer(element, Short.SIZE, false);
      case UINT_32, UINT_64 -> integer(element, Long.SIZE, false);
      case INTERVAL ->
          isFixed(element, INTERVAL_BYTES)
              ? new FileType(
                  Kind.INTERVAL, SqlType.INTERVAL, new Decoding.Boxed(FileType::interval))
              : null;
      case MAP, MAP_KEY_VALUE, LIST, BSON -> null;
    };
  }

  private static @Nullable FileType integer(
      SchemaElement element, int declaredBits, boolean signed) {
    boolean wide = element.getType() == Type.INT64;
    if (wide && !signed) {
      return new FileType(Kind.NUMBER, UINT64, new Decimals(Decimals.Storage.UNSIGNED, 0, UINT64));
    }
    int bits = (wide ? Long.SIZE : Math.min(declaredBits, Integer.SIZE)) + (signed ? 0 : 1);
    return ofIntegers(
        element,
        Kind.NUMBER,
        bits <= Short.SIZE ? SqlType.INT2 : bits <= Integer.SIZE ? SqlType.INT4 : SqlType.INT8,
        signed
            ? Longs.AS_STORED
            : new Longs(0, Integer.MAX_VALUE, (stored, _) -> Integer.toUnsignedLong((int) stored)));
  }

  private static @Nullable FileType decimal(SchemaElement element, int precision, int scale) {
    if (scale < 0 || scale > Decimals.MAX_DIGITS) {
      return null;
    }
    SqlType type =
        precision >= Math.max(scale, 1) && precision <= Decimals.MAX_DIGITS
            ? SqlType.numeric(precision, scale)
            : SqlType.NUMERIC;
    return isBytes(element)
        ? new FileType(
            Kind.NUMBER, type, new Decimals(Decimals.Storage.BIG_ENDIAN_BYTES, scale, type))
        : ofIntegers(
            element, Kind.NUMBER, type, new Decimals(Decimals.Storage.SIGNED, scale, type));
  }

  private static @Nullable FileType timeOfDay(SchemaElement element, TimeUnit unit) {
    return ofIntegers(element, Kind.TIME, SqlType.of(TypeKind.TIME), FileTimes.timesOfDay(unit));
  }

  private static @Nullable FileType timestamp(SchemaElement element, boolean utc, TimeUnit unit) {
    return ofIntegers(
        element,
        utc ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP,
        utc ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP,
        FileTimes.timestamps(unit));
  }

  private static TimeUnit unit(org.apache.parquet.format.TimeUnit unit) {
    if (unit.isSetMILLIS()) {
      return TimeUnit.MILLISECONDS;
    }
    if (unit.isSetMICROS()) {
      return TimeUnit.MICROSECONDS;
    }
    if (unit.isSetNANOS()) {
      return TimeUnit.NANOSECONDS;
    }
    throw SqlException.unsupported("a Parquet time in an unknown unit");
  }

  private static @Nullable FileType ofIntegers(
      SchemaElement element, Kind kind, SqlType type, Decoding decoding) {
    return element.getType() == Type.INT32 || element.getType() == Type.INT64
        ? new FileType(kind, type, decoding)
        : null;
  }

  private static boolean isBytes(SchemaElement element) {
    return element.getType() == Type.BYTE_ARRAY || element.getType() == Type.FIXED_LEN_BYTE_ARRAY;
  }

  private static boolean isFixed(SchemaElement element, int length) {
    return element.getType() == Type.FIXED_LEN_BYTE_ARRAY && element.getType_length() == length;
  }

  /** Only a NUL or a replacement character calls for the strict decoder, which needs a copy. */
  private static String text(byte[] bytes, int start, int length) {
    String text = new String(bytes, start, length, UTF_8);
    return text.indexOf(0) < 0 && text.indexOf(0xfffd) < 0
        ? text
        : Texts.decode(Arrays.copyOfRange(bytes, start, start + length));
  }

  private static UUID uuid(byte[] bytes, int start, int length) {
    requireLength(length, UUID_BYTES);
    return new UUID(
        Long.reverseBytes(Bytes.longAt(bytes, start)),
        Long.reverseBytes(Bytes.longAt(bytes, start + Long.BYTES)));
  }

  private static Interval interval(byte[] bytes, int start, int length) {
    requireLength(length, INTERVAL_BYTES);
    long millis = Integer.toUnsignedLong(Bytes.intAt(bytes, start + 2 * Integer.BYTES));
    return new Interval(
        Bytes.intAt(bytes, start),
        Bytes.intAt(bytes, start + Integer.BYTES),
        TimeUnit.MILLISECONDS.toMicros(millis));
  }

  private static void requireLength(int length, int expected) {
    if (length != expected) {
      throw Damage.of("a value has " + length + " bytes in place of " + expected);
    }
  }
}
