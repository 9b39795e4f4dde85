package turntable.cli.migrate;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import turntable.cli.cluster.SessionWatch;
import turntable.client.Endpoint;

/** Visits every database, since a function's body can be read only from its own. */
record EachDatabase(Endpoint endpoint, Connection first, String searchPath) {
  /** It runs under the given path, so it must name the schema of all that it uses. */
  interface Visit {
    /** {@code prefix} goes before the names that are printed. */
    void run(Connection there, String prefix) throws SQLException;
  }

  void visit(Visit visit) throws SQLException {
    try (Statement statement = first.createStatement();
        ResultSet databases =
            statement.executeQuery("SELECT datname FROM pg_database ORDER BY 1")) {
      while (databases.next()) {
        String database = databases.getString(1);
        try (Connection there = SessionWatch.connect(endpoint, database);
            PreparedStatement set =
                there.prepareStatement("SELECT pg_catalog.set_config('search_path', ?, false)")) {
          set.setString(1, searchPath);
          set.execute();
          visit.run(there, database.equals(first.getCatalog()) ? "" : database + ".");
        }
      }
    }
  }
}
