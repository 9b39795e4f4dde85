package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.cli.cluster.SessionWatch;
import turntable.client.Endpoint;

@Command(
    name = "subscription",
    description = "Compare with a followed PostgreSQL, or take over from it.")
final class SubscriptionCommand {
  @Command(name = "compare", description = "Compare every row at one moment. Fails if any differs.")
  int compare(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException, SQLException {
    try (Connection connection = connect(where);
        PreparedStatement call =
            connection.prepareStatement("CALL turntable.compare_subscription(?)")) {
      call.setString(1, name);
      int different = 0;
      for (ResultSet table = call.executeQuery(); table.next(); ) {
        boolean same = table.getBoolean("same");
        different += same ? 0 : 1;
        System.out.printf(
            "%-9s %s: %s on the source, %,d here%n",
            same ? "same" : "DIFFERENT",
            table.getString(1),
            count(table.getLong(2), "row"),
            table.getLong(3));
      }
      return different == 0 ? 0 : 1;
    }
  }

  @Command(
      name = "cut-over",
      description =
          "Compare every row, make the source read-only, end its sessions, apply its last changes, and copy its sequences.")
  int cutOver(
      @Parameters(paramLabel = "NAME") String name,
      // Needs no right to change the source. Off, since nothing then stops a late write there from
      // being lost. Turn it on if the cutover says that it cannot stop the writers. See
      // journal/bugs/subscriptions/definitions-past-cutover.md.
      @Option(
              names = "--writers-stopped",
              description = "Leave the source as it is: you have stopped its writers.")
          boolean writersStopped,
      // Spares reading every row on both sides. Off, since that is the only proof that no change
      // was missed. Turn it on if some tables are meant to differ. See
      // journal/bugs/subscriptions/cutover-without-proof.md.
      @Option(
              names = "--uncompared",
              description =
                  "With --writers-stopped: compare no rows, since some are meant to differ.")
          boolean uncompared,
      @Mixin DirectoryOption where)
      throws IOException, SQLException {
    if (uncompared && !writersStopped) {
      throw new IllegalArgumentException("--uncompared needs --writers-stopped");
    }
    try (Connection connection = connect(where);
        PreparedStatement call =
            connection.prepareStatement(
                uncompared
                    ? "CALL turntable.cut_over_uncompared(?)"
                    : "CALL turntable.cut_over(?, " + !writersStopped + ")")) {
      call.setString(1, name);
      ResultSet done = call.executeQuery();
      done.next();
      System.out.printf(
          "Cut over in %,d ms, with %s. Send the clients here now.%n",
          done.getLong("pause_ms"), count(done.getLong("sequences"), "sequence"));
      return 0;
    }
  }

  private static Connection connect(DirectoryOption where) throws IOException, SQLException {
    Endpoint endpoint =
        Endpoint.fromEnvironment(where.directory().environment()).forOwnStatements();
    return SessionWatch.connect(endpoint, endpoint.database());
  }
}
