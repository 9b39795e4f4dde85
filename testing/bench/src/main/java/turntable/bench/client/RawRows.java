package turntable.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.util.ByteConverter;

/**
 * Rows read straight from the server's messages. It takes only the types and spellings that the
 * workload's answers have in PostgreSQL, and throws at any other.
 */
final class RawRows implements Rows {
  /** One column's type, and whether its values come in binary. */
  record Column(int type, boolean binary) {}

  private static final LocalDateTime BINARY_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final String DATE_FORM = "0000-00-00";
  private static final String TIME_FORM = DATE_FORM + " 00:00:00";

  /** So many digits always fit a long. */
  private static final int SHORT_NUMBER = 18;

  private final ByteBuffer messages;
  private final byte[] bytes;
  private final Column[] columns;
  private final int[] starts;
  private final int[] lengths;

  @SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated whole.
  RawRows(ByteBuffer messages, Column[] columns) {
    this.messages = messages;
    this.bytes = messages.array();
    this.columns = columns;
    starts = new int[columns.length + 1];
    lengths = new int[columns.length + 1];
  }

  @Override
  public boolean next() {
    while (messages.hasRemaining()) {
      byte type = messages.get();
      int end = messages.position() + messages.getInt();
      if (type == 'D') {
        require(messages.getShort() == columns.length, "the described columns");
        for (int column = 1; column <= columns.length; column++) {
          lengths[column] = messages.getInt();
          starts[column] = messages.position();
          messages.position(starts[column] + Math.max(0, lengths[column]));
        }
        require(messages.position() == end, "a row of the stated length");
        return true;
      }
      messages.position(end);
    }
    return false;
  }

  @Override
  public boolean isNull(int column) {
    return lengths[column] == -1;
  }

  @Override
  public long getLong(int column) {
    if (isNull(column)) {
      return 0;
    }
    return switch (typeOf(column)) {
      case Oid.INT8, Oid.INT4, Oid.INT2 -> integer(column);
      default -> number(column).longValueExact();
    };
  }

  private long integer(int column) {
    if (!isBinary(column)) {
      return decimal(column).longValueExact();
    }
    return switch (typeOf(column)) {
      case Oid.INT8 -> messages.getLong(startOf(column, Long.BYTES));
      case Oid.INT4 -> messages.getInt(startOf(column, Integer.BYTES));
      default -> messages.getShort(startOf(column, Short.BYTES));
    };
  }

  @Override
  public @Nullable BigDecimal getBigDecimal(int column) {
    return isNull(column) ? null : number(column);
  }

  private BigDecimal number(int column) {
    return switch (typeOf(column)) {
      case Oid.INT8, Oid.INT4, Oid.INT2 -> BigDecimal.valueOf(integer(column));
      case Oid.NUMERIC ->
          isBinary(column)
              ? (BigDecimal) ByteConverter.numeric(bytes, starts[column], lengths[column])
              : decimal(column);
      default -> throw unexpected("an exact number");
    };
  }

  private BigDecimal decimal(int column) {
    if (lengths[column] > SHORT_NUMBER) {
      return new BigDecimal(text(column));
    }
    boolean negative = bytes[starts[column]] == '-';
    int from = starts[column] + (negative ? 1 : 0);
    int end = starts[column] + lengths[column];
    long digits = 0;
    int scale = 0;
    require(from < end, "a number");
    for (int at = from; at < end; at++) {
      if (bytes[at] == '.' && scale == 0 && at > from && at < end - 1) {
        scale = end - at - 1;
      } else {
        digits = 10 * digits + digit(at);
      }
    }
    return BigDecimal.valueOf(negative ? -digits : digits, scale);
  }

  @Override
  public double getDouble(int column) {
    require(typeOf(column) == Oid.FLOAT8, "a double");
    if (isNull(column)) {
      return 0;
    }
    return isBinary(column)
        ? messages.getDouble(startOf(column, Double.BYTES))
        : Double.parseDouble(text(column));
  }

  @Override
  public boolean getBoolean(int column) {
    require(typeOf(column) == Oid.BOOL, "a boolean");
    if (isNull(column)) {
      return false;
    }
    byte value = bytes[startOf(column, 1)];
    boolean isTrue = value == (isBinary(column) ? 1 : 't');
    require(isTrue || value == (isBinary(column) ? 0 : 'f'), "true or false");
    return isTrue;
  }

  @Override
  public String getString(int column) {
    require(typeOf(column) == Oid.TEXT || typeOf(column) == Oid.VARCHAR, "text");
    return text(column);
  }

  @Override
  public LocalDate getDate(int column) {
    require(typeOf(column) == Oid.DATE, "a date");
    return isBinary(column)
        ? BINARY_EPOCH.toLocalDate().plusDays(messages.getInt(startOf(column, Integer.BYTES)))
        : date(inForm(startOf(column, DATE_FORM.length()), DATE_FORM));
  }

  @Override
  public OffsetDateTime getTime(int column) {
    require(typeOf(column) == Oid.TIMESTAMPTZ, "a time with a zone");
    if (isBinary(column)) {
      long micros = messages.getLong(startOf(column, Long.BYTES));
      return BINARY_EPOCH
          .plusSeconds(micros / 1_000_000)
          .plusNanos(micros % 1_000_000 * 1_000)
          .atOffset(ZoneOffset.UTC);
    }
    int zoneLength = lengths[column] - TIME_FORM.length();
    require(zoneLength == "+00".length() || zoneLength == "+00:00".length(), "whole seconds");
    int at = inForm(starts[column], TIME_FORM);
    int zone = at + TIME_FORM.length();
    require(bytes[zone] == '+' || bytes[zone] == '-', "a zone");
    int minutes =
        60 * pair(zone + 1) + (zoneLength > "+00".length() ? pair(inForm(zone + 3, ":00") + 1) : 0);
    return date(at)
        .atTime(LocalTime.of(pair(at + 11), pair(at + 14), pair(at + 17)))
        .minusMinutes(bytes[zone] == '+' ? minutes : -minutes)
        .atOffset(ZoneOffset.UTC);
  }

  private LocalDate date(int at) {
    return LocalDate.of(100 * pair(at) + pair(at + 2), pair(at + 5), pair(at + 8));
  }

  /** Checks the punctuation. Digits are checked as they are read. */
  private int inForm(int at, String form) {
    for (int i = 0; i < form.length(); i++) {
      require(form.charAt(i) == '0' || form.charAt(i) == bytes[at + i], form);
    }
    return at;
  }

  private int pair(int at) {
    return 10 * digit(at) + digit(at + 1);
  }

  private int digit(int at) {
    require(bytes[at] >= '0' && bytes[at] <= '9', "a digit");
    return bytes[at] - '0';
  }

  private String text(int column) {
    return new String(bytes, starts[column], lengths[column], UTF_8);
  }

  private int startOf(int column, int length) {
    require(lengths[column] == length, "a value of its type's length");
    return starts[column];
  }

  private int typeOf(int column) {
    return columns[column - 1].type();
  }

  private boolean isBinary(int column) {
    return columns[column - 1].binary();
  }

  private static void require(boolean holds, String expected) {
    if (!holds) {
      throw unexpected(expected);
    }
  }

  private static IllegalStateException unexpected(String expected) {
    return new IllegalStateException("expected " + expected + " in the answer");
  }
}
