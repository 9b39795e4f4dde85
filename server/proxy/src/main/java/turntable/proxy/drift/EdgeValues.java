package turntable.proxy.drift;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** For each type, the values on which dialects tend to differ. */
final class EdgeValues {
  private static final long MICROS_TO_2040 = 2_208_988_800_000_000L;
  private static final List<String> INTEGERS =
      List.of("7", "-7", "1", "2", "3", "-1", "5", "13", "100", "-3");
  private static final List<String> DECIMALS =
      List.of(
          "0.5",
          "-0.5",
          "2.5",
          "-2.5",
          "1",
          "0.125",
          "3.335",
          "-7",
          "99.99",
          "150",
          "0.0001",
          "1234.5",
          "-1234.56");
  private static final List<String> TEXTS =
      List.of(
          "a",
          "",
          "A",
          "b ",
          " b",
          "é",
          "ß",
          "😀",
          "ｱ",
          "a_c",
          "50%",
          "x\\y",
          "it's",
          "12",
          "Zebra crossing",
          "line\n");

  /**
   * Month, year and week ends, and the hours around the clock changes of New York, London and
   * Sydney.
   */
  private static final List<String> TIMES =
      List.of(
          "2024-03-10 06:59:59",
          "2024-03-10 07:00:00",
          "2024-03-10 02:30:00",
          "2024-11-03 05:30:00",
          "2024-11-03 06:30:00",
          "2024-11-03 01:30:00",
          "2024-03-31 01:30:00",
          "2024-10-27 00:30:00",
          "2024-10-27 01:30:00",
          "2024-04-06 16:30:00",
          "2024-01-31 23:59:59.999999",
          "2024-02-29 12:00:00",
          "2021-01-03 00:00:00",
          "2024-12-30 20:15:30.5",
          "1969-12-31 23:59:59.5");

  private EdgeValues() {}

  static boolean isInteger(SqlType type) {
    return !type.array() && ordinary(type.kind()).equals(INTEGERS);
  }

  /** Whether a value of one type is worth trying in a column of the other. */
  static boolean alike(SqlType one, SqlType other) {
    if (one.kind() == TypeKind.ENUM || other.kind() == TypeKind.ENUM) {
      return one.element().plain().equals(other.element().plain());
    }
    return one.kind() == other.kind() || ordinary(one.kind()).equals(ordinary(other.kind()));
  }

  /** A value that is in no way special, if the type has many. */
  static Optional<String> arbitrary(TypeKind kind, SplittableRandom random) {
    return Optional.ofNullable(
        switch (kind) {
          case INT2, INT4, INT8 -> String.valueOf(random.nextInt(1, 1_000));
          case FLOAT4, FLOAT8, NUMERIC ->
              BigDecimal.valueOf(random.nextInt(-100_000_000, 100_000_000), 6).toPlainString();
          case TEXT, VARCHAR, BPCHAR ->
              Integer.toString(random.nextInt(1 << 20), Character.MAX_RADIX);
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              Instant.EPOCH.plus(random.nextLong(MICROS_TO_2040), ChronoUnit.MICROS).toString();
          case UUID -> new UUID(random.nextLong(), random.nextLong()).toString();
          default -> null;
        });
  }

  /** An enum's first and last labels. */
  static List<String> ordinary(SqlType type) {
    return type.plain().named() instanceof NamedType.Enumeration(_, _, _, var labels)
        ? IntStream.range(0, labels.size())
            .filter(i -> i < 3 || i >= labels.size() - 2)
            .mapToObj(i -> labels.get(i).text())
            .toList()
        : ordinary(type.kind());
  }

  /** Values that seldom make a statement fail. */
  static List<String> ordinary(TypeKind kind) {
    return switch (kind) {
      case BOOL -> List.of("t", "f");
      case INT2, INT4, INT8 -> INTEGERS;
      case FLOAT4, FLOAT8, NUMERIC -> DECIMALS;
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, UNKNOWN -> TEXTS;
      case DATE, TIMESTAMP -> TIMES;
      case TIMESTAMPTZ -> TIMES.stream().map(time -> time + "+00").toList();
      case TIME -> List.of("00:00:00", "12:30:15.5", "23:59:59.999999");
      case INTERVAL ->
          List.of("1 day", "24 hours", "1 mon", "-90 minutes", "1 year 2 days 0.5 seconds");
      case TIMETZ -> List.of("00:00:00+00", "01:00:00+01", "23:59:59.5-08");
      case INET -> List.of("10.0.0.1", "10.0.0.0/8", "9.255.0.1", "::1");
      case BIT, VARBIT -> List.of("0", "1", "01", "10100101");
      case BYTEA -> List.of("\\x", "\\x00ff", "\\x61");
      case UUID ->
          List.of("00000000-0000-0000-0000-000000000001", "ffffffff-0000-4000-8000-00000000000a");
      case JSON, JSONB -> List.of("{\"a\": 1.50, \"b\": [null, \"x\"]}", "[]", "null");
      case OID, REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE, VOID, RECORD, ENUM ->
          List.of();
    };
  }

  /** Zeros and limits, which often do. */
  static List<String> extreme(TypeKind kind) {
    return switch (kind) {
      case INT2 -> List.of("0", "32767", "-32768");
      case INT4 -> List.of("0", "2147483647", "-2147483648");
      case INT8 -> List.of("0", "9223372036854775807", "-9223372036854775808", "9007199254740993");
      case FLOAT4, FLOAT8 -> List.of("0", "-0", "1e15", "1e-5", "NaN", "Infinity");
      case NUMERIC -> List.of("0", "999999.9999", "-9999999999.99", "99999999999999999999");
      case TEXT, VARCHAR, BPCHAR -> List.of("");
      case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of("0001-01-01", "1582-10-10", "9999-12-31");
      case BOOL,
          NAME,
          CHAR,
          UNKNOWN,
          TIME,
          INTERVAL,
          BYTEA,
          UUID,
          JSON,
          JSONB,
          OID,
          REGCLASS,
          REGTYPE,
          REGPROC,
          REGPROCEDURE,
          REGNAMESPACE,
          VOID,
          RECORD,
          ENUM,
          TIMETZ,
          INET,
          BIT,
          VARBIT ->
          ordinary(kind);
    };
  }
}
