package turntable.table.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.UUID;
import turntable.sql.type.NonFinite;

/** How one file holds a column. Files store the ordinals, so add only at the end. */
public enum Encoding {
  BOOLEAN,
  INT32,
  /** As INT32, with the infinities at the two ends of int. */
  DATE,
  INT64,
  /** Numerics of one scale that fit a long. */
  DECIMAL,
  DOUBLE,
  TEXT,
  BYTES,
  /** Numerics of one scale, as unscaled big-endian integers. */
  WIDE_DECIMAL,
  /** Numerics that no Parquet decimal holds: those of mixed scales, or not finite. */
  NUMERIC_TEXT,
  UUID_TEXT,
  /** Anything else, as Values writes it. */
  TAGGED;

  /** Delta-packed integers gain too little from zstd to pay for it at each read. */
  boolean isCompressed() {
    return !isDelta() && this != BOOLEAN;
  }

  boolean isDelta() {
    return this == INT32 || this == DATE || this == INT64 || this == DECIMAL;
  }

  /** For the encodings that Parquet holds as byte arrays. */
  byte[] toBytes(Object value) {
    return switch (this) {
      case TEXT, NUMERIC_TEXT, UUID_TEXT -> value.toString().getBytes(UTF_8);
      case BYTES -> (byte[]) value;
      case WIDE_DECIMAL -> ((BigDecimal) value).unscaledValue().toByteArray();
      case TAGGED -> Values.toBytes(new Object[] {value});
      case BOOLEAN, INT32, DATE, INT64, DECIMAL, DOUBLE -> throw new IllegalStateException(name());
    };
  }

  public Object fromBytes(byte[] bytes, int start, int length, int scale) {
    return switch (this) {
      case TEXT -> new String(bytes, start, length, UTF_8);
      case BYTES -> Arrays.copyOfRange(bytes, start, start + length);
      case WIDE_DECIMAL -> new BigDecimal(new BigInteger(bytes, start, length), scale);
      case NUMERIC_TEXT -> {
        String text = new String(bytes, start, length, UTF_8);
        yield Character.isLetter(text.charAt(0)) ? NonFinite.valueOf(text) : new BigDecimal(text);
      }
      case UUID_TEXT -> UUID.fromString(new String(bytes, start, length, UTF_8));
      case TAGGED -> Values.readKey(bytes, start, 1)[0];
      case BOOLEAN, INT32, DATE, INT64, DECIMAL, DOUBLE -> throw new IllegalStateException(name());
    };
  }
}
