package turntable.demo;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import picocli.CommandLine;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.NodesInProcess;
import turntable.client.Endpoint;

/**
 * Sends one statement to a throwaway cluster whose engine B rounds quotients, and prints what came
 * of it.
 */
public final class PlantedDrift {
  private static final String QUERY = "SELECT id, cents / 3 FROM payouts ORDER BY id";
  private static final String RIGHT_ANSWER = "1 | 66, 2 | 33";

  private PlantedDrift() {}

  /** Returns whether the fault was reported and the client got the right answer. */
  public static boolean show(Path root, PrintStream out) throws IOException, SQLException {
    out.println(
        "Planting a bug in engine B, in a small cluster of its own: integer division rounds.");
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.create(
        CommandLine.populateCommand(
                new LocalSize(),
                "--proxies=1",
                "--engines-a=1",
                "--engines-b=1",
                "--blobs=1",
                "--catalogs=1",
                "--memory=1000")
            .describe(FreePorts.block()));
    FaultyEngineB engineB = new FaultyEngineB();
    engineB.plant("(\\w+\\.cents) div (\\w+)", "(2 * $1 + $2) div (2 * $2)", false);
    try (NodesInProcess _ = new NodesInProcess(directory, engineB);
        Connection connection = Endpoint.fromEnvironment(directory.environment()).connect()) {
      for (String sql :
          List.of(
              "CREATE TABLE payouts (id int PRIMARY KEY, cents int)",
              "INSERT INTO payouts VALUES (1, 200), (2, 100)",
              "ALTER TABLE payouts SET ENGINE b")) {
        Endpoint.executeRetrying(connection, sql);
      }
      String answer = answer(connection);
      out.println("  The client sent:  " + QUERY);
      boolean caught = printReport(connection, out);
      out.println(
          "  The client got:   "
              + answer
              + (answer.equals(RIGHT_ANSWER) ? ", which is right" : ", which is WRONG"));
      return caught && answer.equals(RIGHT_ANSWER);
    }
  }

  private static String answer(Connection connection) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(QUERY);
        ResultSet rows = query.executeQuery()) {
      StringJoiner text = new StringJoiner(", ");
      while (rows.next()) {
        text.add(rows.getString(1) + " | " + rows.getString(2));
      }
      return text.toString();
    }
  }

  private static boolean printReport(Connection connection, PrintStream out) throws SQLException {
    try (PreparedStatement query =
            connection.prepareStatement(
                "SELECT found_by, split_part(rows_a, E'\\n', 1), split_part(rows_b, E'\\n', 1) FROM turntable.drift");
        ResultSet report = query.executeQuery()) {
      if (!report.next()) {
        out.println("  The drift was NOT caught.");
        return false;
      }
      out.printf(
          "  Drift caught:     by a %s check, where A gave the row (%s) and B gave (%s); the statement stays on A%n",
          report.getString(1), report.getString(2), report.getString(3));
      return true;
    }
  }
}
