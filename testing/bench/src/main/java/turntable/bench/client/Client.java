package turntable.bench.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import turntable.client.Endpoint;

/**
 * One of Ledgerline's clients, used by one thread at a time. Half prepare their statements; the
 * others send literals.
 */
public final class Client implements AutoCloseable {
  private static final List<ZoneId> ZONES =
      Stream.of("UTC", "America/New_York", "Europe/London", "Asia/Kolkata")
          .map(ZoneId::of)
          .toList();

  /** So many numbers in a row have one client of each kind. */
  public static final int KINDS = 2 * ZONES.size();

  /** Statements that belong together. */
  public interface Work<T> {
    T run() throws SQLException;
  }

  /**
   * The driver keeps 256 prepared statements. A client that sends queries raw divides that as the
   * ordinary day's statements are divided.
   */
  private static final int PREPARED_BY_DRIVER = 40;

  static final int PREPARED_RAW = 216;

  private final Endpoint endpoint;
  private final int number;
  private final List<String> setUp;
  private final boolean namesStatements;
  private final @Nullable Lane lane;
  private final boolean sendsRaw;
  private @Nullable Connection connection;
  private @Nullable LaneSocket socket;
  private @Nullable RawQueries raw;
  private long unreadNanos;

  /** Without a lane, it has an ordinary socket. */
  public Client(
      Endpoint endpoint,
      int number,
      List<String> setUp,
      boolean namesStatements,
      @Nullable Lane lane) {
    this(endpoint, number, setUp, namesStatements, lane, false);
  }

  /** One that {@code sendsRaw} needs a lane. */
  public Client(
      Endpoint endpoint,
      int number,
      List<String> setUp,
      boolean namesStatements,
      @Nullable Lane lane,
      boolean sendsRaw) {
    this.sendsRaw = sendsRaw;
    this.lane = lane;
    this.namesStatements = namesStatements;
    this.endpoint = endpoint;
    this.number = number;
    this.setUp = setUp;
  }

  private boolean prepares() {
    return number % 2 == 0;
  }

  public ZoneId zone() {
    return ZONES.get(number / 2 % ZONES.size());
  }

  /** The connection, opened again if it was lost. */
  public Connection connection() throws SQLException {
    if (connection == null) {
      Connection opened = ScopedValue.where(LaneSockets.CONNECTING, this).call(this::connect);
      try {
        Endpoint.executeRetrying(opened, "SET TIME ZONE '" + zone() + "'");
        for (String statement : setUp) {
          Endpoint.executeRetrying(opened, statement);
        }
      } catch (SQLException e) {
        opened.close();
        throw e;
      }
      connection = opened;
      if (sendsRaw && socket != null && socket.isUnencrypted()) {
        raw =
            new RawQueries(
                socket,
                new RawRequests(
                    ((BaseConnection) opened).getQueryExecutor(), mode(), PREPARED_RAW));
      }
    }
    return connection;
  }

  private RawRequests.Mode mode() {
    if (!prepares()) {
      return RawRequests.Mode.LITERALS;
    }
    return namesStatements ? RawRequests.Mode.NAMED : RawRequests.Mode.UNNAMED;
  }

  /** Null if the driver sends everything, or must connect first. */
  public @Nullable RawQueries raw() {
    return raw;
  }

  private Connection connect() throws SQLException {
    Map<String, String> settings =
        new HashMap<>(
            // The others prepare nothing on the server, so the driver need keep nothing for them.
            prepares()
                ? Map.of("prepareThreshold", namesStatements ? "1" : "0")
                : Map.of("preferQueryMode", "simple", "preparedStatementCacheQueries", "0"));
    if (lane != null) {
      settings.put("socketFactory", LaneSockets.class.getName());
    }
    if (sendsRaw) {
      settings.putIfAbsent("preparedStatementCacheQueries", String.valueOf(PREPARED_BY_DRIVER));
    }
    return endpoint.connect(settings);
  }

  Socket newSocket() throws IOException {
    socket = new LaneSocket(requireNonNull(lane), nanos -> unreadNanos += nanos);
    return socket;
  }

  public @Nullable Lane lane() {
    return lane;
  }

  /** Grows while an answer waits for the generator. Without a lane, asking is slow. */
  public long delayNanos() {
    return lane != null ? unreadNanos : ProcessorWait.nanos();
  }

  public PreparedStatement prepare(String sql, @Nullable Object... parameters) throws SQLException {
    PreparedStatement statement = connection().prepareStatement(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  /** Runs statements one by one, and commits them. The driver sends BEGIN with the first. */
  public <T> T inTransaction(Work<T> work) throws SQLException {
    return inTransaction(work, true);
  }

  /** The same, but it ends in a rollback unless it {@code commits}. */
  public <T> T inTransaction(Work<T> work, boolean commits) throws SQLException {
    Connection open = connection();
    open.setAutoCommit(false);
    try {
      T result = work.run();
      if (!commits) {
        open.rollback();
      }
      open.setAutoCommit(true);
      return result;
    } catch (SQLException e) {
      rollBackAfter(e);
      throw e;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * Sends a whole transaction at once: as a pipeline if this client prepares statements, and else
   * as one string. Half of the clients spell out BEGIN and COMMIT. Returns at the first result.
   *
   * @param parameters numbers and UUIDs
   */
  public Statement sendInOnePiece(String statements, @Nullable Object... parameters)
      throws SQLException {
    return number / 2 % 2 == 0
        ? sendBlock("BEGIN", statements, "COMMIT", parameters)
        : sendAtOnce(statements, false, parameters);
  }

  /** The same between two commands that are always spelled out. */
  public Statement sendBlock(
      String begin, String statements, String end, @Nullable Object... parameters)
      throws SQLException {
    return sendAtOnce(begin + "; " + statements + "; " + end, true, parameters);
  }

  private Statement sendAtOnce(String sql, boolean explicit, @Nullable Object[] parameters)
      throws SQLException {
    Statement statement = prepares() ? prepare(sql, parameters) : connection().createStatement();
    try {
      if (statement instanceof PreparedStatement pipeline) {
        pipeline.execute();
      } else {
        // Given parameters, the driver would send each statement as a string of its own.
        statement.execute(withLiterals(sql, parameters));
      }
      if (explicit) {
        statement.getMoreResults();
      }
      return statement;
    } catch (SQLException e) {
      statement.close();
      rollBackAfter(e);
      throw e;
    }
  }

  private static String withLiterals(String sql, @Nullable Object[] parameters) {
    String[] parts = sql.split("\\?", -1);
    StringBuilder text = new StringBuilder(parts[0]);
    for (int i = 0; i < parameters.length; i++) {
      text.append(parameters[i] instanceof UUID key ? "'" + key + "'" : (Number) parameters[i]);
      text.append(parts[i + 1]);
    }
    return text.toString();
  }

  /** A failure here must not hide the first, which says what became of the transaction. */
  private void rollBackAfter(SQLException failure) {
    if (connection == null || Endpoint.isDoubt(failure)) {
      close();
      return;
    }
    try {
      connection.setAutoCommit(false);
      connection.rollback();
      connection.setAutoCommit(true);
    } catch (SQLException e) {
      failure.addSuppressed(e);
      close();
    }
  }

  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
      raw = null;
    } catch (SQLException _) {
      // It was already broken.
    }
  }
}
