package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The two text encodings of bytea. */
public final class Bytes {
  private Bytes() {}

  public static byte[] fromHex(String text) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(text.length() / 2);
    int at = 0;
    while (at < text.length()) {
      if (Texts.isSpace(text.charAt(at))) {
        at++;
        continue;
      }
      int high = hexDigit(text.charAt(at++));
      if (at == text.length()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
      }
      out.write((high << 4) | hexDigit(text.charAt(at++)));
    }
    return out.toByteArray();
  }

  private static int hexDigit(char c) {
    if (!HexFormat.isHexDigit(c)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"" + c + "\"");
    }
    return HexFormat.fromHexDigit(c);
  }

  /** Reads text in which a backslash starts another backslash or three octal digits. */
  public static byte[] fromEscaped(String text) {
    ByteBuffer in = ByteBuffer.wrap(text.getBytes(UTF_8));
    ByteArrayOutputStream out = new ByteArrayOutputStream(in.remaining());
    while (in.hasRemaining()) {
      int next = in.get();
      if (next == '\\') {
        int first = in.hasRemaining() ? in.get() : 0;
        if (first != '\\') {
          if (in.remaining() < 2) {
            throw badEscape();
          }
          next = octal(first, '3') * 64 + octal(in.get(), '7') * 8 + octal(in.get(), '7');
        }
      }
      out.write(next);
    }
    return out.toByteArray();
  }

  private static int octal(int c, char highest) {
    if (c < '0' || c > highest) {
      throw badEscape();
    }
    return c - '0';
  }

  private static SqlException badEscape() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
  }
}
