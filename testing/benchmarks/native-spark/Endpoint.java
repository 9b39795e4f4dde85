import static java.lang.System.getenv;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;

/** Connects as the PG* variables say. */
final class Endpoint {
  private Endpoint() {}

  static Connection connect(String schema, String options) throws SQLException {
    Properties login = new Properties();
    login.put("user", getenv("PGUSER"));
    login.put("password", getenv("PGPASSWORD"));
    login.put("options", "-c search_path=" + schema + " " + options);
    if (getenv("PGSSLROOTCERT") != null) {
      login.put("sslmode", getenv("PGSSLMODE"));
      login.put("sslrootcert", getenv("PGSSLROOTCERT"));
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%s/%s"
            .formatted(getenv("PGHOST"), getenv("PGPORT"), getenv("PGDATABASE")),
        login);
  }
}
