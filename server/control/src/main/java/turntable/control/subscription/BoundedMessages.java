package turntable.control.subscription;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;
import turntable.sql.SqlState;

/**
 * A source's bytes, up to the first message that is too large. The driver makes room for whatever
 * length it is told, up to 1 GB, and running out of memory ends the node.
 */
final class BoundedMessages extends FilterInputStream {
  /** Writing a row takes several times its size. */
  private static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 24);

  /** A message starts with its kind, and a length that counts itself. */
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final class TooLarge extends IOException {
    TooLarge(long bytes) {
      super(
          "the source has a row of %,d bytes, and the controller takes at most %,d"
              .formatted(bytes, MAX_BYTES));
    }
  }

  private int headerRead;
  private int length;
  private long bodyLeft;

  private BoundedMessages(InputStream in) {
    super(in);
  }

  /** For an idle connection. The driver has no setting for this, nor any hook above TLS. */
  static void impose(Connection connection) throws SQLException {
    try {
      Field stream = QueryExecutorBase.class.getDeclaredField("pgStream");
      Field input = PGStream.class.getDeclaredField("pgInput");
      stream.setAccessible(true);
      input.setAccessible(true);
      Object owner = stream.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      InputStream plain = ((VisibleBufferedInputStream) input.get(owner)).getWrapped();
      input.set(owner, new VisibleBufferedInputStream(new BoundedMessages(plain), 8192));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the driver has changed", e);
    }
  }

  /** The driver reports a refused message as a broken connection, which would pass by itself. */
  static SQLException explain(SQLException failure) {
    return failure.getCause() instanceof TooLarge cause
        ? new SQLException(cause.getMessage(), SqlState.PROGRAM_LIMIT_EXCEEDED.code())
        : failure;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 1 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    if (bodyLeft > MAX_BYTES) {
      throw new TooLarge(bodyLeft);
    }
    int count = in.read(into, from, most);
    for (int at = 0; at < count; ) {
      if (bodyLeft > 0) {
        int passed = (int) Math.min(bodyLeft, count - at);
        bodyLeft -= passed;
        at += passed;
        continue;
      }
      length = length << 8 | Byte.toUnsignedInt(into[from + at]);
      headerRead = (headerRead + 1) % HEADER_BYTES;
      bodyLeft = headerRead == 0 ? Integer.toUnsignedLong(length) - Integer.BYTES : 0;
      if (bodyLeft > MAX_BYTES) {
        // The messages before it are delivered, but never the whole of its length.
        return at > 0 ? at : read(into, from, most);
      }
      at++;
    }
    return count;
  }
}
