package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;

/** Text under the C collation: ordered by code point, with letter case known only for ASCII. */
public final class Texts {
  /** The most characters in one computed value; enough for any document, and safe for the heap. */
  public static final int MAX_LENGTH = 256 << 20;

  /** With its four bytes of length, a value there must be under a gigabyte. */
  private static final int MAX_BYTES_IN_POSTGRES = (1 << 30) - 5;

  private static final int COMPARISONS_BETWEEN_PAUSES = 1 << 22;

  private Texts() {}

  public static int compare(String left, String right) {
    int shared = Math.min(left.length(), right.length());
    for (int i = 0; i < shared; i++) {
      char a = left.charAt(i);
      char b = right.charAt(i);
      if (a != b) {
        // A surrogate stands for a code point above every other char.
        return Character.isSurrogate(a) == Character.isSurrogate(b)
            ? a - b
            : Character.isSurrogate(a) ? 1 : -1;
      }
    }
    return left.length() - right.length();
  }

  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** The index of the char after {@code count} characters, kept within the text. */
  public static int offset(String text, long count) {
    if (count <= 0) {
      return 0;
    }
    return count >= length(text) ? text.length() : text.offsetByCodePoints(0, (int) count);
  }

  public static boolean isSpace(int c) {
    return c == ' ' || (c >= '\t' && c <= '\r');
  }

  public static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  public static boolean isLetter(int c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
  }

  public static String trim(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  public static String withoutPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  public static String lower(String text) {
    return shiftCase(text, 'A', 'a');
  }

  public static String upper(String text) {
    return shiftCase(text, 'a', 'A');
  }

  private static String shiftCase(String text, char from, char to) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (chars[i] >= from && chars[i] < from + 26) {
        chars[i] = (char) (chars[i] - from + to);
      }
    }
    return new String(chars);
  }

  /** Decodes UTF-8, refusing malformed bytes and NUL. */
  public static String decode(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (text.indexOf(0) >= 0 || (text.indexOf(0xfffd) >= 0 && !isWellFormed(bytes))) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    return text;
  }

  private static boolean isWellFormed(byte[] bytes) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  /** Call it before making a value of this length. It may wait for memory. */
  public static int checkLength(long length) {
    requireRoomInPostgres(length);
    if (length > MAX_LENGTH) {
      throw tooLarge();
    }
    WorkMemory.expectValue(length);
    return (int) length;
  }

  /** Fails as PostgreSQL does if it would need so many bytes for one value. */
  public static void requireRoomInPostgres(long bytes) {
    if (bytes > MAX_BYTES_IN_POSTGRES) {
      throw tooLarge().from(SqlException.Origin.POSTGRES);
    }
  }

  private static SqlException tooLarge() {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested length too large");
  }

  /** As {@link Collectors#joining}, but checks the length as the parts come. */
  public static String join(Stream<String> parts, String separator, String prefix, String suffix) {
    StringJoiner out = new StringJoiner(separator, prefix, suffix);
    Effort effort = new Effort();
    parts.forEachOrdered(part -> {
      effort.add(part.length());
      checkLength(out.add(part).length());
    });
    return out.toString();
  }

  /** As {@link String#indexOf(String, int)}, whose time is at worst the product of the lengths. */
  public static int indexOf(String text, String sought, int from) {
    int starts = Math.max(1, COMPARISONS_BETWEEN_PAUSES / Math.max(1, sought.length()));
    for (int start = from; ; start += starts) {
      int end = (int) Math.min(text.length(), (long) start + starts + sought.length());
      int found = text.indexOf(sought, start, end);
      if (found >= 0 || end == text.length()) {
        return found;
      }
      Effort.pause();
    }
  }

  /** Fits text to a string type. Losing anything but spaces is an error unless {@code truncate}. */
  public static String fit(String text, SqlType type, boolean truncate) {
    if (type.kind() == TypeKind.NAME) {
      return clipToBytes(text, 63);
    }
    if (type.kind() == TypeKind.CHAR) {
      return CharCodec.of(CharCodec.code(text));
    }
    if (!type.hasModifier()) {
      return text;
    }
    int excess = length(text) - type.length();
    if (excess <= 0) {
      return type.kind() == TypeKind.BPCHAR ? text + " ".repeat(-excess) : text;
    }
    int end = offset(text, type.length());
    if (!truncate && withoutPadding(text).length() > end) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for type " + Types.displayName(type));
    }
    return text.substring(0, end);
  }

  public static String clipToBytes(String text, int limit) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length <= limit) {
      return text;
    }
    int end = limit;
    while ((bytes[end] & 0xc0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, UTF_8);
  }
}
