package turntable.sql.type;

/**
 * A base type. A value in memory is {@code null} for NULL, and otherwise:
 *
 * <ul>
 *   <li>{@code Boolean} for bool; {@code Double} for both floats;
 *   <li>{@code Long} for integers, object ids and an enum's ranks, for a date (days since 1970), a
 *       time (microseconds since midnight) and both timestamps (microseconds since 1970), whose
 *       infinities are the two ends of {@code long};
 *   <li>{@code BigDecimal}, whose scale is the display scale and never negative, or {@link
 *       NonFinite} for numeric;
 *   <li>{@code String} for the text types, json and jsonb (in its canonical text); {@code byte[]}
 *       for bytea; {@code UUID}; {@link Interval};
 *   <li>for timetz, inet and bit strings, what {@link ZonedTimeCodec}, {@link InetCodec} and {@link
 *       BitCodec} describe;
 *   <li>an unmodifiable {@code List} for an array, and a {@link RowValue} for a record.
 * </ul>
 */
public enum TypeKind {
  BOOL,
  INT2,
  INT4,
  INT8,
  FLOAT4,
  FLOAT8,
  NUMERIC,
  TEXT,
  VARCHAR,
  BPCHAR,
  NAME,
  CHAR,
  BYTEA,
  DATE,
  TIME,
  TIMESTAMP,
  TIMESTAMPTZ,
  INTERVAL,
  UUID,
  JSON,
  JSONB,
  OID,
  REGCLASS,
  REGTYPE,
  REGPROC,
  REGNAMESPACE,
  VOID,
  RECORD,
  UNKNOWN,
  ENUM,
  TIMETZ,
  INET,
  BIT,
  VARBIT,
  REGPROCEDURE;

  /** Whether a cast to it applies the modifier in a second step. */
  public boolean isFittedAfterCast() {
    return switch (this) {
      case NUMERIC, VARCHAR, BPCHAR, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }
}
