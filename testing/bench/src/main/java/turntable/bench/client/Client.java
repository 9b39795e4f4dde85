package turntable.bench.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  private final Endpoint endpoint;
  private final int number;
  private final List<String> setUp;
  private final boolean namesStatements;
  private @Nullable Connection connection;

  public Client(Endpoint endpoint, int number, List<String> setUp, boolean namesStatements) {
    this.namesStatements = namesStatements;
    this.endpoint = endpoint;
    this.number = number;
    this.setUp = setUp;
  }

  public ZoneId zone() {
    return ZONES.get(number / 2 % ZONES.size());
  }

  /** The connection, opened again if it was lost. */
  public Connection connection() throws SQLException {
    if (connection == null) {
      Connection opened =
          endpoint.connect(
              // The others prepare nothing on the server, so the driver need keep nothing for them.
              number % 2 == 0
                  ? Map.of("prepareThreshold", namesStatements ? "1" : "0")
                  : Map.of("preferQueryMode", "simple", "preparedStatementCacheQueries", "0"));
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
    }
    return connection;
  }

  public PreparedStatement prepare(String sql, @Nullable Object... parameters) throws SQLException {
    PreparedStatement statement = connection().prepareStatement(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException _) {
      // It was already broken.
    }
  }
}
