package turntable.proxy.copy;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.ConnectionEnded;
import turntable.proxy.wire.Message;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;

/**
 * The rows that a client sends. It is told to start only when the first is wanted, so any refusal
 * comes before.
 */
public final class CopyIn implements Iterator<@Nullable Object[]>, AutoCloseable {
  /** How long a cancel can go unnoticed while the client sends nothing. */
  private static final Duration CANCEL_CHECK_INTERVAL = Duration.ofMillis(100);

  private final Connection connection;
  private final Environment environment;
  private final Charge charge;
  private final RowParser parser;
  private final boolean binary;
  private final int columns;
  private boolean invited;
  private boolean finished;
  private @Nullable Object @Nullable [] row;

  public CopyIn(
      Connection connection,
      String table,
      List<Definition.TableColumn> columns,
      CopyOptions options,
      Environment environment,
      MemoryAccount memory) {
    this.charge = memory.open("this COPY");
    this.connection = connection;
    this.environment = environment;
    this.binary = options.binary();
    this.columns = columns.size();
    this.parser =
        new RowParser(new Input(this::nextMessage, charge), table, columns, options, environment);
  }

  @Override
  public void close() {
    charge.close();
  }

  @Override
  public boolean hasNext() {
    if (row == null && !finished) {
      row = parser.next();
      finished = row == null;
    }
    return !finished;
  }

  @Override
  public @Nullable Object[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    @Nullable Object[] next = requireNonNull(row);
    row = null;
    return next;
  }

  /** Names the line that a writer's error is about, if it is about one. */
  public SqlException explain(SqlException error) {
    OptionalLong row = EngineProtocol.Supply.blamed(error);
    return row.isPresent() ? parser.place(error, row.getAsLong()) : error;
  }

  /** Asks the client for its rows, unless it has. */
  public void invite() {
    if (!invited) {
      invited = true;
      connection.replies().copyIn(binary, columns);
    }
  }

  byte @Nullable [] nextMessage() {
    invite();
    while (true) {
      do {
        environment.checkCancelled();
      } while (!connection.await(Deadline.after(CANCEL_CHECK_INTERVAL)));
      connection.release();
      Message message = connection.take();
      switch (message.type()) {
        case 'd' -> {
          return message.body();
        }
        case 'c' -> {
          return null;
        }
        case 'f' ->
            throw new SqlException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
        // Drivers send these after any Execute, not knowing that it began a COPY.
        case 'H', 'S' -> {}
        default ->
            throw new ConnectionEnded(
                Message.violation(
                    "unexpected message type 0x"
                        + HexFormat.of().toHexDigits((byte) message.type())
                        + " during COPY from stdin"));
      }
    }
  }
}
