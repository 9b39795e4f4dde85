package turntable.table.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * One column or expression of an index's key. It turns values into bytes that sort as they do, and
 * that never begin those of another value. Equal values, such as 1.0 and 1.00, get equal bytes.
 *
 * @param nullTest the computed field that says whether it is NULL, or -1 if it never is
 * @param fullHash whether it keeps a hash of all a value's digits, in place of the lasting one
 */
record KeyPart(
    int field,
    int nullTest,
    SqlType type,
    boolean descending,
    boolean nullsFirst,
    boolean fullHash) {
  /** The first byte of any value but NULL, which is one byte below or above it. */
  static final int PRESENT = 1;

  /**
   * Longer values are cut, so that entries stay small. Those that are cut alike are in no order.
   */
  private static final int MAX_VALUE_BYTES = 512;

  private static final int WHOLE = 0;
  private static final int ESCAPE = 1;
  private static final int CUT = 2;
  private static final BigInteger MICROS_PER_DAY = BigInteger.valueOf(86_400_000_000L);
  private static final long DAYS_PER_MONTH = 30;

  KeyPart(int field, int nullTest, SqlType type, boolean descending, boolean nullsFirst) {
    this(field, nullTest, type, descending, nullsFirst, false);
  }

  /** The part with the full hash, if its values can share their lasting hashes by the thousand. */
  KeyPart rehashed() {
    boolean shares =
        switch (type.kind()) {
          case JSONB, NUMERIC, BYTEA, INET, RECORD -> !isOrdered();
          default -> false;
        };
    return new KeyPart(field, nullTest, type, descending, nullsFirst, shares);
  }

  /** Other types are kept as their hashes, which serve equality alone. */
  boolean isOrdered() {
    return !type.array()
        && type.kind() != TypeKind.JSON
        && type.kind() != TypeKind.JSONB
        && type.kind() != TypeKind.CHAR;
  }

  /** Returns whether the bytes stand for this value alone. */
  boolean write(Vector values, int row, EntryBytes out) {
    if (values instanceof Vector.Longs numbers && !numbers.isNull(row)) {
      out.add(PRESENT);
      int start = out.size();
      out.addNumber(numbers.values()[row]);
      direct(out, start);
      return true;
    }
    return write(values.get(row), out);
  }

  /** Returns whether the bytes stand for this value alone. */
  boolean write(@Nullable Object value, EntryBytes out) {
    if (value == null) {
      out.add(nullsFirst ? PRESENT - 1 : PRESENT + 1);
      return true;
    }
    out.add(PRESENT);
    int start = out.size();
    boolean exact = isOrdered();
    switch (exact ? value : hash(value)) {
      case Long number -> out.addNumber(number);
      case String text -> exact = writeBytes(significant(text).getBytes(UTF_8), out);
      case byte[] bytes -> exact = writeBytes(bytes, out);
      case Boolean truth -> out.add(truth ? 1 : 0);
      case Double number -> {
        // Adding zero turns a negative zero into a positive one.
        long bits = Double.doubleToLongBits(number + 0.0);
        out.addFixed(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, Long.BYTES);
      }
      case UUID id -> {
        out.addFixed(id.getMostSignificantBits(), Long.BYTES);
        out.addFixed(id.getLeastSignificantBits(), Long.BYTES);
      }
      case BigDecimal number -> exact = writeDecimal(number, out);
      case NonFinite special ->
          out.add(special == NonFinite.NEGATIVE_INFINITY ? 0 : 3 + special.ordinal());
      case Interval span ->
          exact =
              writeDecimal(
                  new BigDecimal(
                      BigInteger.valueOf(DAYS_PER_MONTH * span.months() + span.days())
                          .multiply(MICROS_PER_DAY)
                          .add(BigInteger.valueOf(span.micros()))),
                  out);
      default -> throw SqlException.unsupported("an index on type " + Types.displayName(type));
    }
    direct(out, start);
    return exact;
  }

  private long hash(Object value) {
    TypeCodec codec = Types.codec(type);
    return fullHash ? codec.hash(value) : codec.lastingHash(value);
  }

  /** Where the bytes of a value end, given where they start. */
  int skip(byte[] entry, int start) {
    int at = start + 1;
    if (entry[start] != PRESENT) {
      return at;
    }
    int flip = descending ? 0xff : 0;
    if (!isOrdered() || Form.of(type) == Form.LONGS) {
      return at + EntryBytes.numberLength(entry[at] ^ flip);
    }
    return switch (type.kind()) {
      case BOOL -> at + 1;
      case FLOAT4, FLOAT8 -> at + Long.BYTES;
      case UUID -> at + 2 * Long.BYTES;
      case NUMERIC, INTERVAL -> {
        int sign = ((entry[at++] ^ flip) & 0xff) - 2;
        flip ^= sign < 0 ? 0xff : 0;
        yield Math.abs(sign) != 1
            ? at
            : skipBytes(entry, at + EntryBytes.numberLength(entry[at] ^ flip), flip);
      }
      default -> skipBytes(entry, at, flip);
    };
  }

  private static int skipBytes(byte[] entry, int start, int flip) {
    int at = start;
    for (int count = 0; count < MAX_VALUE_BYTES && ((entry[at] ^ flip) & 0xff) != WHOLE; count++) {
      at += ((entry[at] ^ flip) & 0xff) == ESCAPE ? 2 : 1;
    }
    return at + 1;
  }

  private void direct(EntryBytes out, int start) {
    if (descending) {
      out.invertFrom(start);
    }
  }

  private String significant(String text) {
    int end = text.length();
    while (type.kind() == TypeKind.BPCHAR && end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    // A few more characters than are kept still show that the value was cut.
    return text.substring(0, Math.min(end, MAX_VALUE_BYTES + 2));
  }

  private static boolean writeBytes(byte[] value, EntryBytes out) {
    int length = Math.min(value.length, MAX_VALUE_BYTES);
    int copied = 0;
    for (int i = 0; i < length; i++) {
      if ((value[i] & 0xff) <= ESCAPE) {
        out.add(value, copied, i - copied);
        out.add(ESCAPE);
        copied = i;
      }
    }
    out.add(value, copied, length - copied);
    out.add(length == value.length ? WHOLE : CUT);
    return length == value.length;
  }

  /** The sign, the power of ten, then the digits without their last zeros. */
  private static boolean writeDecimal(BigDecimal number, EntryBytes out) {
    out.add(2 + number.signum());
    if (number.signum() == 0) {
      return true;
    }
    int start = out.size();
    byte[] digits = number.unscaledValue().abs().toString().getBytes(UTF_8);
    int end = digits.length;
    while (digits[end - 1] == '0') {
      end--;
    }
    out.addNumber((long) digits.length - number.scale());
    boolean exact = writeBytes(Arrays.copyOf(digits, end), out);
    if (number.signum() < 0) {
      out.invertFrom(start);
    }
    return exact;
  }
}
