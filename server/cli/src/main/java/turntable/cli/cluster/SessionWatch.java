package turntable.cli.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.net.Deadline;

/**
 * Cuts a connection whose proxy has frozen, for statements that no time limit fits. It looks for
 * the session through a second connection, since the cluster lists only those of proxies that
 * answer.
 */
public final class SessionWatch {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int LOOKS_PER_PATIENCE = 12;

  private final Endpoint endpoint;
  private final Connection watched;
  private final Duration patience;
  private Deadline lostAt;

  private SessionWatch(Endpoint endpoint, Connection watched, Duration patience) {
    this.endpoint = endpoint;
    this.watched = watched;
    this.patience = patience;
    lostAt = Deadline.after(patience);
  }

  public static Connection connect(Endpoint endpoint, String database) throws SQLException {
    return connect(endpoint, database, PATIENCE);
  }

  public static Connection connect(Endpoint endpoint, String database, Duration patience)
      throws SQLException {
    Connection connection =
        endpoint.connect(
            Map.of("PGDBNAME", database, "loginTimeout", String.valueOf(PATIENCE.toSeconds())));
    Thread.startVirtualThread(new SessionWatch(endpoint, connection, patience)::run);
    return connection;
  }

  private void run() {
    try {
      while (!lostAt.passed() && isOpenAfterPause()) {
        lookWhileSeen();
      }
      watched.abort(Runnable::run);
    } catch (SQLException _) {
      // It was closed meanwhile.
    }
  }

  private boolean isOpenAfterPause() throws SQLException {
    LockSupport.parkNanos(patience.toNanos() / LOOKS_PER_PATIENCE);
    return !watched.isClosed();
  }

  private void lookWhileSeen() throws SQLException {
    String session =
        "SELECT 1 FROM pg_catalog.pg_stat_activity WHERE pid = "
            + watched.unwrap(PGConnection.class).getBackendPID();
    try (Connection second = endpoint.connect(Move.FOR_SHORT_QUERIES);
        Statement look = second.createStatement()) {
      while (look.executeQuery(session).next()) {
        lostAt = Deadline.after(patience);
        if (!isOpenAfterPause()) {
          return;
        }
      }
    } catch (SQLException e) {
      // A refusal, as of one connection too many, says nothing of the session.
      if (!Endpoint.isDoubt(e)) {
        lostAt = Deadline.after(patience);
      }
    }
  }
}
