package turntable.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import turntable.bench.client.RawRows.Column;

/**
 * Runs queries over the socket of a driver that is idle, one at a time, with no thread of their
 * own. Only the socket's lane may call it.
 */
public final class RawQueries {
  /** Is told once how a query ended. */
  public interface Outcome {
    /** The rows hold only during the call. */
    void answered(Rows rows);

    void failed(SQLException failure);
  }

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** After a column's name come its table and its number, and after its type a size and a limit. */
  private static final int AROUND_TYPE_BYTES = 6;

  private final LaneSocket socket;
  private final RawRequests requests;

  /** The part of the answer that has arrived, if that took more than one read. */
  private @Nullable ByteBuffer gathered;

  RawQueries(LaneSocket socket, RawRequests requests) {
    this.socket = socket;
    this.requests = requests;
  }

  public void send(String sql, long[] values, Outcome outcome) {
    ByteBuffer request = socket.scratch();
    requests.write(sql, values, request);
    try {
      socket.sendAtOnce(request.flip());
      socket.whenReadable(() -> receive(outcome));
    } catch (IOException e) {
      outcome.failed(lost(e));
    }
  }

  private void receive(Outcome outcome) {
    ByteBuffer answer = gathered == null ? socket.scratch() : gathered;
    gathered = null;
    Rows rows;
    try {
      if (socket.receiveAtOnce(answer) < 0) {
        // A server that ends a session says why first.
        throwIfError(answer.flip());
        throw new EOFException();
      }
      if (!isWhole(answer.flip())) {
        gathered = ByteBuffer.allocate(2 * answer.limit() + Lane.SCRATCH_BYTES).put(answer);
        socket.whenReadable(() -> receive(outcome));
        return;
      }
      rows = rowsOf(answer);
    } catch (IOException e) {
      outcome.failed(lost(e));
      return;
    } catch (SQLException e) {
      requests.abandoned();
      outcome.failed(e);
      return;
    } catch (RuntimeException e) {
      outcome.failed(new SQLException("the answer breaks the protocol: " + e, "XX000", e));
      return;
    }
    outcome.answered(rows);
  }

  private static SQLException lost(IOException cause) {
    return new SQLException("the connection was lost: " + cause, "08006", cause);
  }

  private static boolean isWhole(ByteBuffer answer) {
    return find(answer, 0, 'Z') >= 0;
  }

  /** Where the next whole message of the type begins, or -1. */
  private static int find(ByteBuffer answer, int from, char type) {
    for (int at = from; at + HEADER_BYTES <= answer.limit(); ) {
      int length = answer.getInt(at + 1);
      Objects.checkIndex(length - Integer.BYTES, 1 << 30);
      if (at + 1 + length > answer.limit()) {
        break;
      }
      if (answer.get(at) == type) {
        return at;
      }
      at += 1 + length;
    }
    return -1;
  }

  private static void throwIfError(ByteBuffer answer) throws SQLException {
    int at = find(answer, 0, 'E');
    if (at >= 0) {
      byte[] fields = new byte[answer.getInt(at + 1) - Integer.BYTES];
      answer.get(at + HEADER_BYTES, fields);
      throw new PSQLException(new ServerErrorMessage(new String(fields, UTF_8)));
    }
  }

  private Rows rowsOf(ByteBuffer answer) throws SQLException {
    throwIfError(answer);
    if (find(answer, 0, 'C') < 0 || answer.get(find(answer, 0, 'Z') + HEADER_BYTES) != 'I') {
      throw new IllegalStateException("the query or its transaction did not end");
    }
    Column[] columns = requests.knownColumns();
    if (columns == null) {
      columns = describe(answer.position(find(answer, 0, 'T')));
      requests.described(columns);
    }
    return new RawRows(answer.position(0), columns);
  }

  private static Column[] describe(ByteBuffer message) {
    Column[] columns = new Column[message.position(message.position() + HEADER_BYTES).getShort()];
    for (int i = 0; i < columns.length; i++) {
      int name = message.position();
      while (message.get(name) != 0) {
        name++;
      }
      int type = message.position(name + 1 + AROUND_TYPE_BYTES).getInt();
      int format = message.position(message.position() + AROUND_TYPE_BYTES).getShort();
      columns[i] = new Column(type, format != 0);
    }
    return columns;
  }
}
