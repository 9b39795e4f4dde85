package turntable.bench.data;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import turntable.client.Endpoint;

/** Creates and fills the tables, unless an earlier run left them. */
public final class Loader {
  private static final String UNDEFINED_TABLE = "42P01";

  /** The dataset in the server, and whether it has had traffic before. */
  public record Loaded(Dataset dataset, boolean reused) {}

  private Loader() {}

  public static Loaded ensure(
      Endpoint endpoint, Dataset wanted, boolean merging, IntConsumer tablesDone)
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
            Endpoint.executeRetrying(
                loading,
                table.createStatement() + (merging ? " WITH (merge_increments = on)" : ""));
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

  /** Alters only the tables that differ, so a server without the setting is never asked for it. */
  public static void setMerging(
      Endpoint endpoint, String schema, List<LedgerTable> tables, boolean merging)
      throws SQLException {
    Set<String> mergingNow = new HashSet<>();
    try (Connection connection = endpoint.connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT table_name FROM turntable.routes WHERE table_schema = ? AND merge_increments")) {
      statement.setString(1, schema);
      try (ResultSet names = statement.executeQuery()) {
        while (names.next()) {
          mergingNow.add(names.getString(1));
        }
      }
    } catch (SQLException failure) {
      if (!UNDEFINED_TABLE.equals(failure.getSQLState())) {
        throw failure;
      }
    }
    String change = merging ? " SET (merge_increments = on)" : " RESET (merge_increments)";
    endpoint.forEach(
        tables.stream().filter(table -> mergingNow.contains(table.name()) != merging).toList(),
        _ -> {},
        (altering, table) ->
            Endpoint.executeRetrying(altering, "ALTER TABLE " + table.qualifiedName() + change));
  }
}
