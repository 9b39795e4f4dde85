package turntable.proxy.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.HexFormat;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Decodes clients' text as strictly as PostgreSQL does. */
public final class Utf8 {
  private static final char REPLACEMENT = '\uFFFD';

  private Utf8() {}

  public static String decode(byte[] bytes, int start, int length) {
    String text = new String(bytes, start, length, UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      ByteBuffer input = ByteBuffer.wrap(bytes, start, length);
      if (UTF_8.newDecoder().decode(input, CharBuffer.allocate(length), true).isError()) {
        throw invalid(input.get());
      }
    }
    if (text.indexOf(0) >= 0) {
      throw invalid((byte) 0);
    }
    return text;
  }

  private static SqlException invalid(byte first) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x" + HexFormat.of().toHexDigits(first));
  }
}
