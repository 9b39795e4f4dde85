package turntable.control.subscription;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.UnaryOperator;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;
import turntable.sql.SqlState;

/**
 * A source's bytes, without the messages that are too large. The driver makes room for whatever
 * length it is told, up to 1 GB, and running out of memory ends the node. In a stream of changes
 * such a message becomes an {@link Output.Oversized}, and elsewhere it ends the connection.
 */
final class BoundedMessages extends FilterInputStream {
  /** Writing a row takes several times its size. */
  private static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 24);

  /** A message starts with its kind, and a length that counts itself. */
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** A message of the stream has a kind, two positions and a time before that of pgoutput. */
  private static final int CHANGE_AT = HEADER_BYTES + 1 + 3 * Long.BYTES;

  /** A change starts with its kind and its table's id. */
  private static final int ROW_AT = CHANGE_AT + 1 + Integer.BYTES;

  private static final class TooLarge extends IOException {
    TooLarge(long bytes) {
      super(
          "the source has a row of %,d bytes, and the controller takes at most %,d"
              .formatted(bytes, MAX_BYTES));
    }
  }

  private final boolean streams;
  private final byte[] start = new byte[ROW_AT + Long.BYTES];
  private int startRead;
  private ByteBuffer undelivered = ByteBuffer.allocate(0);
  private long bodyLeft;
  private long discarded;

  private BoundedMessages(InputStream in, boolean streams) {
    super(new BufferedInputStream(in));
    this.streams = streams;
  }

  /** For an idle connection. The driver has no setting for this, nor any hook above TLS. */
  static void impose(Connection connection, boolean streams, UnaryOperator<InputStream> below)
      throws SQLException {
    try {
      Field stream = QueryExecutorBase.class.getDeclaredField("pgStream");
      Field input = PGStream.class.getDeclaredField("pgInput");
      stream.setAccessible(true);
      input.setAccessible(true);
      Object owner = stream.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      InputStream plain = ((VisibleBufferedInputStream) input.get(owner)).getWrapped();
      input.set(
          owner,
          new VisibleBufferedInputStream(new BoundedMessages(below.apply(plain), streams), 8192));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the driver has changed", e);
    }
  }

  static SQLException tooLarge(String table, long bytes) {
    return Sql.refusal(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "in %s, %s",
        table,
        String.valueOf(new TooLarge(bytes).getMessage()));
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
  public int available() throws IOException {
    return undelivered.remaining() + in.available();
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    if (!undelivered.hasRemaining() && bodyLeft == 0 && !startMessage()) {
      return -1;
    }
    if (undelivered.hasRemaining()) {
      int count = Math.min(most, undelivered.remaining());
      undelivered.get(into, from, count);
      return count;
    }
    int count = in.read(into, from, (int) Math.min(most, bodyLeft));
    bodyLeft -= Math.max(count, 0);
    return count;
  }

  /** False at the end. Any read may time out, and the next call then goes on from there. */
  private boolean startMessage() throws IOException {
    if (!readStart(HEADER_BYTES)) {
      return false;
    }
    long size = 1 + Integer.toUnsignedLong(ByteBuffer.wrap(start).getInt(1));
    if (size <= MAX_BYTES) {
      bodyLeft = Math.max(0, size - HEADER_BYTES);
    } else if (!streams || start[0] != 'd') {
      throw new TooLarge(size);
    } else if (readStart(start.length) && discard(size - start.length)) {
      ByteBuffer.wrap(start)
          .putInt(1, start.length - 1)
          .put(CHANGE_AT, Output.Oversized.KIND)
          .putLong(ROW_AT, size);
    } else {
      return false;
    }
    undelivered = ByteBuffer.wrap(start, 0, startRead);
    startRead = 0;
    discarded = 0;
    return true;
  }

  private boolean readStart(int wanted) throws IOException {
    for (int next; startRead < wanted && (next = in.read()) >= 0; ) {
      start[startRead++] = (byte) next;
    }
    return startRead >= wanted;
  }

  private boolean discard(long bytes) throws IOException {
    byte[] waste = new byte[64 << 10];
    for (int count;
        discarded < bytes
            && (count = in.read(waste, 0, (int) Math.min(waste.length, bytes - discarded)))
                >= 0; ) {
      discarded += count;
    }
    return discarded == bytes;
  }
}
