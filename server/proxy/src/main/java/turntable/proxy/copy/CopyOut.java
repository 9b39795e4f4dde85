package turntable.proxy.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.wire.Replies;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Turns DataRow messages into COPY data, one message for each row, without decoding a value. */
public final class CopyOut {
  private static final byte[] END_MARKER = {'\\', '.'};

  private static final int PLAIN_ROW_BYTES = 2048;

  private final Replies replies;
  private final CopyOptions options;
  private final int columns;
  private final byte[] nullBytes;

  /** For each byte that text format escapes, what follows the backslash. */
  private final byte[] escapes = new byte[256];

  private final boolean[] special = new boolean[256];
  private final byte[] plain = new byte[PLAIN_ROW_BYTES];

  private boolean signed;

  /** Starts the copy. */
  public CopyOut(Replies replies, List<String> names, CopyOptions options) {
    this.replies = replies;
    this.options = options;
    this.columns = names.size();
    this.nullBytes = options.nullText().getBytes(UTF_8);
    escapes[options.delimiter()] = options.delimiter();
    for (int i = 0; i < "bfnrtv\\".length(); i++) {
      escapes["\b\f\n\r\t\013\\".charAt(i)] = (byte) "bfnrtv\\".charAt(i);
    }
    for (int i = 0; i < special.length; i++) {
      special[i] =
          escapes[i] != 0 || i == options.delimiter() || (options.csv() && i == options.quote());
    }
    replies.copyOut(options.binary(), columns);

    if (options.header() != CopyOptions.Header.NONE) {
      line(out -> header(names, out));
    }
  }

  public void write(byte[] dataRows) {
    for (int at = 0; at < dataRows.length; at += RowFormat.messageLength(dataRows, at)) {
      int start = at + RowFormat.HEADER_BYTES;
      if (options.binary()) {
        int length = RowFormat.messageLength(dataRows, at) - RowFormat.HEADER_BYTES;
        replies.copyData(
            out -> afterSignature(out).writeShort(columns).writeBytes(dataRows, start, length));
      } else {
        line(out -> row(dataRows, start, out));
      }
    }
  }

  public void finish() {
    if (options.binary()) {
      replies.copyData(out -> afterSignature(out).writeShort(-1));
    }
    replies.copyDone();
  }

  /** psycopg expects the binary header in the same message as the first row. */
  private ByteBuf afterSignature(ByteBuf out) {
    if (!signed) {
      out.writeBytes(CopyOptions.signature()).writeLong(0);
    }
    signed = true;
    return out;
  }

  private void line(Consumer<ByteBuf> content) {
    if (options.charset().equals(UTF_8)) {
      replies.copyData(content.andThen(out -> out.writeByte('\n')));
      return;
    }
    ByteBuf text = Unpooled.buffer();
    content.accept(text);
    try {
      ByteBuffer converted =
          options.charset().newEncoder().encode(CharBuffer.wrap(text.toString(UTF_8)));
      replies.copyData(out -> out.writeBytes(converted).writeByte('\n'));
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in encoding \"" + options.charset() + "\"");
    }
  }

  private void header(List<String> names, ByteBuf out) {
    for (int column = 0; column < columns; column++) {
      if (column > 0) {
        out.writeByte(options.delimiter());
      }
      byte[] name = names.get(column).getBytes(UTF_8);
      value(name, 0, name.length, false, out);
    }
  }

  /**
   * Joins a row's values in an array, and gives up on one that is long or may need an escape or
   * quotes.
   */
  private boolean plainRow(byte[] bytes, int start, ByteBuf out) {
    ByteBuffer lengths = ByteBuffer.wrap(bytes);
    int size = 0;
    for (int column = 0, at = start; column < columns; column++) {
      int length = lengths.getInt(at);
      at += Integer.BYTES;
      if (size + Math.max(length, nullBytes.length) >= plain.length
          || (options.csv() && length >= 0 && (length == nullBytes.length || columns == 1))) {
        return false;
      }
      if (length < 0) {
        System.arraycopy(nullBytes, 0, plain, size, nullBytes.length);
        size += nullBytes.length;
      }
      for (int end = at + length; at < end; at++) {
        if (special[bytes[at] & 0xff]) {
          return false;
        }
        plain[size++] = bytes[at];
      }
      plain[size++] = options.delimiter();
    }
    out.writeBytes(plain, 0, Math.max(0, size - 1));
    return true;
  }

  private void row(byte[] bytes, int start, ByteBuf out) {
    if (options.forceQuote().isEmpty() && plainRow(bytes, start, out)) {
      return;
    }
    ByteBuffer lengths = ByteBuffer.wrap(bytes);
    int at = start;
    for (int column = 0; column < columns; column++) {
      if (column > 0) {
        out.writeByte(options.delimiter());
      }
      int length = lengths.getInt(at);
      at += Integer.BYTES;
      if (length < 0) {
        out.writeBytes(nullBytes);
      } else {
        value(bytes, at, at + length, options.forceQuote().get(column), out);
        at += length;
      }
    }
  }

  private void value(byte[] bytes, int start, int end, boolean forceQuote, ByteBuf out) {
    if (!options.csv()) {
      escaped(bytes, start, end, out);
    } else if (forceQuote || needsQuotes(bytes, start, end)) {
      quoted(bytes, start, end, out);
    } else {
      out.writeBytes(bytes, start, end - start);
    }
  }

  private void escaped(byte[] bytes, int start, int end, ByteBuf out) {
    int plain = start;
    for (int at = start; at < end; at++) {
      byte escape = escapes[bytes[at] & 0xff];
      if (escape != 0) {
        out.writeBytes(bytes, plain, at - plain).writeByte('\\').writeByte(escape);
        plain = at + 1;
      }
    }
    out.writeBytes(bytes, plain, end - plain);
  }

  private boolean needsQuotes(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at++) {
      byte next = bytes[at];
      if (next == options.delimiter() || next == options.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    return Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length)
        || (columns == 1 && Arrays.equals(bytes, start, end, END_MARKER, 0, END_MARKER.length));
  }

  private void quoted(byte[] bytes, int start, int end, ByteBuf out) {
    out.writeByte(options.quote());
    for (int at = start; at < end; at++) {
      if (bytes[at] == options.quote() || bytes[at] == options.escape()) {
        out.writeByte(options.escape());
      }
      out.writeByte(bytes[at]);
    }
    out.writeByte(options.quote());
  }
}
