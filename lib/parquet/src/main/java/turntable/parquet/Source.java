package turntable.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The file's bytes and its Thrift structures. */
record Source(FileChannel file, ParquetRows.Host host) {
  private static final int MAGIC_BYTES = 4;
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;

  /** About how much larger a footer is as objects. */
  private static final int FOOTER_GROWTH = 20;

  /** Thrift allocates a list or a string as soon as it reads its length. */
  private static final int MAX_ELEMENTS = 1 << 20;

  private static final int MAX_STRING_BYTES = 16 << 20;

  /** {@code bodyAt} is where the page's body starts. */
  record Page(PageHeader header, long bodyAt) {}

  static SqlException damaged(String how) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "the Parquet file is damaged: " + how);
  }

  /** Runs code that trusts lengths and indexes from the file to the bounds checks. */
  static <T extends @Nullable Object> T decoding(Supplier<T> work) {
    try {
      return work.get();
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | NoSuchElementException
        | ArithmeticException _) {
      throw damaged("a length or an index is out of bounds");
    }
  }

  FileMetaData footer() {
    long size = size();
    ByteBuffer trailer =
        size < MAGIC_BYTES + TRAILER_BYTES
            ? ByteBuffer.allocate(TRAILER_BYTES)
            : read(size - TRAILER_BYTES, TRAILER_BYTES);
    int length = trailer.getInt();
    String magic = US_ASCII.decode(trailer).toString();
    if (magic.equals("PARE")) {
      throw SqlException.unsupported("an encrypted Parquet file");
    }
    if (!magic.equals("PAR1")) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "this is not a Parquet file, or it was cut short");
    }
    if (length < 0 || length > size - MAGIC_BYTES - TRAILER_BYTES) {
      throw damaged("its footer is longer than the file");
    }
    host.reserve((long) FOOTER_GROWTH * length);
    FileMetaData footer = new FileMetaData();
    parse(footer, size - TRAILER_BYTES - length);
    return footer;
  }

  Page page(long position) {
    PageHeader header = new PageHeader();
    return new Page(header, parse(header, position));
  }

  /** Returns where the structure ends. */
  private long parse(TBase<?, ?> structure, long position) {
    try {
      Buffered in = new Buffered(Channels.newInputStream(file.position(position)));
      structure.read(
          new TCompactProtocol(new TIOStreamTransport(in), MAX_STRING_BYTES, MAX_ELEMENTS));
      return file.position() - in.unread();
    } catch (TException | RuntimeException | StackOverflowError _) {
      throw damaged("its footer or a page header cannot be read");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class Buffered extends BufferedInputStream {
    Buffered(InputStream in) {
      super(in);
    }

    int unread() {
      return count - pos;
    }
  }

  /** The caller has reserved the memory. */
  ByteBuffer read(long position, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, position + bytes.position()) < 0) {
          throw damaged("a page runs past its end");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.flip();
  }

  private long size() {
    try {
      return file.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
