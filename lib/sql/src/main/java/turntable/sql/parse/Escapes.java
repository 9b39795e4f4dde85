package turntable.sql.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.function.Consumer;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Resolves the escapes of {@code E'...'} and {@code U&'...'}. */
final class Escapes {
  private final String text;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private int at;
  private char pendingSurrogate;

  private Escapes(String text) {
    this.text = text;
  }

  static String backslashes(String text) {
    return new Escapes(text).resolve(Escapes::backslashEscape);
  }

  static String unicode(String text) {
    return new Escapes(text).resolve(Escapes::unicodeEscape);
  }

  /** Works on bytes, because octal and hexadecimal escapes may spell one character between them. */
  private String resolve(Consumer<Escapes> escape) {
    while (at < text.length()) {
      int backslash = text.indexOf('\\', at);
      if (backslash == at) {
        at++;
        escape.accept(this);
      } else {
        copyTo(backslash < 0 ? text.length() : backslash);
      }
    }
    requireNoPendingSurrogate();
    try {
      String result = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (result.indexOf(0) < 0) {
        return result;
      }
    } catch (CharacterCodingException _) {
      throw invalidBytes();
    }
    throw invalidBytes();
  }

  private static SqlException invalidBytes() {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
  }

  private void copyTo(int end) {
    requireNoPendingSurrogate();
    bytes.writeBytes(text.substring(at, end).getBytes(UTF_8));
    at = end;
  }

  private void backslashEscape() {
    char c = text.charAt(at);
    int control = "bfnrt".indexOf(c);
    if (control >= 0) {
      at++;
      bytes.write("\b\f\n\r\t".charAt(control));
    } else if (c == 'u' || c == 'U') {
      at++;
      codePoint(c == 'u' ? 4 : 8, SqlState.INVALID_ESCAPE_SEQUENCE);
    } else if (digit(at, 8) >= 0) {
      bytes.write((int) digits(8, 3));
    } else if (c == 'x' && digit(at + 1, 16) >= 0) {
      at++;
      bytes.write((int) digits(16, 2));
    } else {
      copyTo(text.offsetByCodePoints(at, 1));
    }
  }

  private void unicodeEscape() {
    if (text.startsWith("\\", at)) {
      copyTo(at + 1);
    } else if (text.startsWith("+", at)) {
      at++;
      codePoint(6, SqlState.SYNTAX_ERROR);
    } else {
      codePoint(4, SqlState.SYNTAX_ERROR);
    }
  }

  private void codePoint(int length, SqlState ifShort) {
    int from = at;
    long value = digits(16, length);
    if (at - from < length) {
      throw new SqlException(ifShort, "invalid Unicode escape");
    }
    if (value == 0 || value > Character.MAX_CODE_POINT) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
    }
    int codePoint = (int) value;
    boolean low =
        codePoint >= Character.MIN_LOW_SURROGATE && codePoint <= Character.MAX_LOW_SURROGATE;
    if (low != (pendingSurrogate != 0)) {
      throw badPair();
    }
    if (codePoint >= Character.MIN_HIGH_SURROGATE && codePoint <= Character.MAX_HIGH_SURROGATE) {
      pendingSurrogate = (char) codePoint;
      return;
    }
    bytes.writeBytes(
        Character.toString(
                low ? Character.toCodePoint(pendingSurrogate, (char) codePoint) : codePoint)
            .getBytes(UTF_8));
    pendingSurrogate = 0;
  }

  private void requireNoPendingSurrogate() {
    if (pendingSurrogate != 0) {
      throw badPair();
    }
  }

  private static SqlException badPair() {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
  }

  private long digits(int radix, int most) {
    long value = 0;
    for (int end = at + most; at < end && digit(at, radix) >= 0; at++) {
      value = value * radix + digit(at, radix);
    }
    return value;
  }

  private int digit(int index, int radix) {
    return index < text.length() && text.charAt(index) < 0x80
        ? Character.digit(text.charAt(index), radix)
        : -1;
  }
}
