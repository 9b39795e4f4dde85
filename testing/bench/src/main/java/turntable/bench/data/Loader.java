package turntable.bench.data;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.IntConsumer;
import turntable.client.Endpoint;

/** Creates and fills the tables, unless an earlier run left them. */
public final class Loader {

  /** The dataset in the server, and whether it has had traffic before. */
  public record Loaded(Dataset dataset, boolean reused) {}

  private Loader() {}

  public static Loaded ensure(Endpoint endpoint, Dataset wanted, IntConsumer tablesDone)
      throws SQLException {
    try (Connection connection = endpoint.connect();
        Statement statement = connection.createStatement()) {
      String manifest = wanted.schema() + ".workload";
      try (ResultSet found =
          statement.executeQuery("SELECT tables, largest_rows, seed FROM " + manifest)) {
        if (!found.next()
            || found.getInt(1) != wanted.tableCount()
            || found.getLong(2) != wanted.largestRows()) {
          throw new IllegalArgumentException(
              "schema "
                  + wanted.schema()
                  + " holds an unfinished load or one of another size: drop it, or choose another with --schema");
        }
        return new Loaded(
            new Dataset(
                wanted.schema(),
                wanted.tableCount(),
                wanted.largestRows(),
                found.getLong(3),
                wanted.indexed()),
            true);
      } catch (SQLException e) {
        if (!"42P01".equals(e.getSQLState())) {
          throw e;
        }
      }
      statement.execute("CREATE SCHEMA " + wanted.schema());
      statement.execute(
          "CREATE TABLE " + manifest + " (tables integer, largest_rows bigint, seed bigint)");
      endpoint.forEach(
          wanted.tables(),
          tablesDone,
          (loading, table) -> {
            Endpoint.executeRetrying(loading, table.createStatement());
            for (String index : table.indexStatements()) {
              Endpoint.executeRetrying(loading, index);
            }
            Endpoint.executeRetrying(loading, table.fillStatement());
          });
      statement.execute(
          "INSERT INTO "
              + manifest
              + " VALUES ("
              + wanted.tableCount()
              + ", "
              + wanted.largestRows()
              + ", "
              + wanted.seed()
              + ")");
      statement.execute("ANALYZE");
      return new Loaded(wanted, false);
    }
  }
}
