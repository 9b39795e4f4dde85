package turntable.control.subscription;

import static java.util.Objects.requireNonNullElse;

import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import turntable.client.Endpoint;
import turntable.controlapi.ConnectionOptions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Reaches the server that a connection string names. No error repeats a value of it. */
final class ConnectionString {
  private static final Set<String> SSL_MODES =
      Set.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  private static final int MAX_PORT = 65_535;

  /** The driver counts milliseconds in an int. */
  private static final int MAX_TIMEOUT_SECONDS = Integer.MAX_VALUE / 1_000;

  private ConnectionString() {}

  static Endpoint parse(String text) throws SQLException {
    Map<String, String> given;
    try {
      // Earlier releases stored a URI that has space around it.
      given = ConnectionOptions.parse(text.strip().startsWith("postgres") ? text.strip() : text);
    } catch (SqlException e) {
      throw new SQLException(e.getMessage(), e.state().code(), e);
    }
    String host = given.getOrDefault("host", "");
    String user = given.get("user");
    if (!host.matches("[\\w.:-]+|\\[[\\w.:]+]") || user == null) {
      throw invalid("it must name one TCP host, and a user");
    }
    long port = integer("port", given.getOrDefault("port", "5432"));
    if (port < 1 || port > MAX_PORT) {
      throw invalid("port is out of range");
    }
    return new Endpoint(
        List.of((host.matches("[^\\[]*:.*") ? "[" + host + "]" : host) + ":" + port),
        (int) port,
        given.getOrDefault("dbname", user),
        user,
        given.getOrDefault("password", ""),
        driverSettings(given));
  }

  private static Map<String, String> driverSettings(Map<String, String> given) throws SQLException {
    Map<String, String> settings = new HashMap<>();
    for (Map.Entry<String, String> option : given.entrySet()) {
      String value = option.getValue();
      switch (option.getKey()) {
        case "sslmode" -> {
          if (!SSL_MODES.contains(value.toLowerCase(Locale.ROOT))) {
            throw invalid("sslmode has an unknown value");
          }
          settings.put("sslmode", value);
        }
        case "connect_timeout" ->
            settings.put(
                "connectTimeout",
                String.valueOf(
                    Math.clamp(integer("connect_timeout", value), 0, MAX_TIMEOUT_SECONDS)));
        case "sslrootcert" -> settings.put("sslrootcert", value);
        case "application_name" -> settings.put("ApplicationName", value);
        default -> {}
      }
    }
    return settings;
  }

  private static long integer(String option, String value) throws SQLException {
    if (!value.matches("\\s*[+-]?\\d{1,10}\\s*")) {
      throw invalid(option + " is not an integer");
    }
    return Long.parseLong(value.strip());
  }

  /** The driver and the server quote what they were given, so none of their words are passed on. */
  @SuppressWarnings("UnusedException")
  static Connection connect(Endpoint source, Map<String, String> settings) throws SQLException {
    try {
      return source.connect(settings);
    } catch (SQLException e) {
      String state = requireNonNullElse(e.getSQLState(), SqlState.CONNECTION_FAILURE.code());
      throw new SQLException("could not connect to the source: " + reason(state, e), state);
    }
  }

  private static String reason(String state, SQLException failure) {
    if (comesOf(UnknownHostException.class, failure)) {
      return "its host name is unknown";
    }
    if (comesOf(SSLException.class, failure)) {
      return "TLS failed; check its certificate and sslrootcert";
    }
    return switch (state) {
      case "08001" -> "nothing answers at its host and port";
      case "08004" -> "it needs a password, or does not offer the TLS or the login that is needed";
      case "08006" ->
          "the connection broke, sslrootcert cannot be read, or the certificate names another host";
      case "28P01" -> "password authentication failed";
      case "28000" ->
          "the role does not exist or may not log in, or pg_hba.conf has no entry for it";
      case "3D000" -> "the database does not exist";
      case "42501" -> "the role lacks CONNECT on the database, or REPLICATION";
      case "53300" -> "it has too many connections, or no free WAL sender";
      case "57P03" -> "it is starting up or shutting down";
      default -> "it gave SQLSTATE " + state + ", and its log says why";
    };
  }

  private static boolean comesOf(Class<? extends Throwable> kind, Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(kind::isInstance);
  }

  private static SQLException invalid(String why) {
    return Sql.refusal(SqlState.SYNTAX_ERROR, "invalid connection string: %s", why);
  }
}
