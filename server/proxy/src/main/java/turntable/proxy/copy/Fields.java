package turntable.proxy.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.wire.Utf8;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Splits one record of text or CSV into its fields. */
final class Fields {
  private final CopyOptions options;
  private final byte[] nullBytes;
  private final List<@Nullable String> fields = new ArrayList<>();
  private byte[] scratch = new byte[256];

  Fields(CopyOptions options) {
    this.options = options;
    this.nullBytes = options.nullText().getBytes(UTF_8);
  }

  /** Stops after {@code max} fields. The list is reused. */
  List<@Nullable String> split(byte[] line, int start, int length, int max) {
    if (!options.charset().equals(UTF_8)) {
      byte[] converted = convert(line, start, length);
      return splitUtf8(converted, 0, converted.length, max);
    }
    return splitUtf8(line, start, start + length, max);
  }

  private List<@Nullable String> splitUtf8(byte[] line, int start, int end, int max) {
    fields.clear();
    if (scratch.length < end - start) {
      scratch = new byte[end - start];
    }
    for (int at = start; at <= end && fields.size() < max; at++) {
      int stop = plainEnd(line, at, end);
      if (stop == end || line[stop] == options.delimiter()) {
        boolean isNull = isNullText(line, at, stop) && !options.forceNotNull().get(fields.size());
        fields.add(isNull ? null : Utf8.decode(line, at, stop - at));
        at = stop;
      } else {
        at = options.csv() ? csvField(line, at, end) : textField(line, at, end);
      }
    }
    return fields;
  }

  /**
   * Where the first delimiter, quote or backslash is. A field without the last two needs no copy.
   */
  private int plainEnd(byte[] line, int start, int end) {
    byte delimiter = options.delimiter();
    byte special = options.csv() ? options.quote() : (byte) '\\';
    int at = start;
    while (at < end && line[at] != delimiter && line[at] != special) {
      at++;
    }
    return at;
  }

  /** Adds the field at {@code start}, and returns where it ends. */
  private int textField(byte[] line, int start, int end) {
    int size = 0;
    int at = start;
    while (at < end && line[at] != options.delimiter()) {
      byte next = line[at++];
      if (next != '\\') {
        scratch[size++] = next;
      } else if (at < end) {
        at = unescape(line, at, end, size++);
      }
    }
    fields.add(isNullText(line, start, at) ? null : Utf8.decode(scratch, 0, size));
    return at;
  }

  private int unescape(byte[] line, int start, int end, int into) {
    byte first = line[start];
    boolean hex = first == 'x' && start + 1 < end && Character.digit(line[start + 1], 16) >= 0;
    if (!hex && (first < '0' || first > '7')) {
      int known = "bfnrtv".indexOf(first);
      scratch[into] = known < 0 ? first : (byte) "\b\f\n\r\t\013".charAt(known);
      return start + 1;
    }
    int radix = hex ? 16 : 8;
    int value = 0;
    int at = hex ? start + 1 : start;
    for (; at < Math.min(end, start + 3) && Character.digit(line[at], radix) >= 0; at++) {
      value = value * radix + Character.digit(line[at], radix);
    }
    scratch[into] = (byte) value;
    return at;
  }

  private int csvField(byte[] line, int start, int end) {
    byte quote = options.quote();
    int size = 0;
    int at = start;
    boolean quoted = false;
    boolean everQuoted = false;
    while (at < end && (quoted || line[at] != options.delimiter())) {
      byte next = line[at++];
      if (quoted
          && next == options.escape()
          && at < end
          && (line[at] == quote || line[at] == next)) {
        scratch[size++] = line[at++];
      } else if (next == quote) {
        quoted = !quoted;
        everQuoted = true;
      } else {
        scratch[size++] = next;
      }
    }
    if (quoted) {
      throw Input.badFormat("unterminated CSV quoted field");
    }
    int column = fields.size();
    boolean isNull =
        isNullText(scratch, 0, size)
            && (everQuoted ? options.forceNull().get(column) : !options.forceNotNull().get(column));
    fields.add(isNull ? null : Utf8.decode(scratch, 0, size));
    return at;
  }

  private boolean isNullText(byte[] bytes, int start, int end) {
    return end - start == nullBytes.length
        && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length);
  }

  private byte[] convert(byte[] line, int start, int length) {
    try {
      return options
          .charset()
          .newDecoder()
          .decode(ByteBuffer.wrap(line, start, length))
          .toString()
          .getBytes(UTF_8);
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character in encoding \""
              + options.charset()
              + "\" has no equivalent in encoding \"UTF8\"");
    }
  }
}
