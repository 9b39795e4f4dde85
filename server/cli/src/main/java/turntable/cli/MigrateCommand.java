package turntable.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.catalog.api.Engine;
import turntable.cli.cluster.SessionWatch;
import turntable.cli.migrate.DryRun;
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.client.Progress;
import turntable.controlapi.Plural;

@Command(
    name = "migrate",
    description =
        "Move tables in waves. The controller does the work, so it goes on if this command is interrupted. With no action, follow the last migration.")
final class MigrateCommand implements Callable<Integer> {
  private static final class Action {
    @Option(names = "--to", paramLabel = "a|b", description = "The engine to move to.")
    @Nullable Engine to;

    @Option(names = "--pause", description = "Stop after the current wave.")
    boolean pause;

    @Option(names = "--resume", description = "Go on with a paused or halted migration.")
    boolean resume;

    @Option(names = "--undo", description = "Move back what the last migration moved.")
    boolean undo;
  }

  @Mixin private DirectoryOption where = new DirectoryOption();

  @ArgGroup private Action action = new Action();

  @Option(
      names = "--tables",
      paramLabel = "PATTERN",
      description = "Names or schema.name, with * for any text, separated by commas.")
  private String pattern = "*";

  @Option(
      names = "--dry-run",
      description =
          "Only report which tables are ready, and what blocks the rest. Fails if any is held back.")
  private boolean dryRun;

  @Mixin private DryRun evidence = new DryRun();

  @Override
  public Integer call() throws IOException, SQLException {
    if (evidence.hasLogs() && !dryRun) {
      throw new IllegalArgumentException("a log goes with --dry-run");
    }
    if (action.to == null && (dryRun || !pattern.equals("*"))) {
      throw new IllegalArgumentException("--tables and --dry-run go with --to");
    }
    Endpoint endpoint =
        Endpoint.fromEnvironment(where.directory().environment()).forOwnStatements();
    try (Connection connection = SessionWatch.connect(endpoint, endpoint.database())) {
      Progress progress = new Progress();
      Consumer<Move.Status> show =
          status -> {
            if (status.total() > 0) {
              progress.show(
                  "Moving tables",
                  status.moved(),
                  status.total(),
                  status.secondsLeft() > 0
                      ? (long) Math.ceil(status.secondsLeft()) + " s left"
                      : "");
            }
          };
      if (action.to != null) {
        String engine = action.to.name().toLowerCase(Locale.ROOT);
        return dryRun
            ? (evidence.report(endpoint, connection, action.to, pattern) ? 0 : 1)
            : finish(endpoint, Move.run(endpoint, engine, pattern, show));
      }
      String step = action.pause ? "pause" : action.resume ? "resume" : action.undo ? "undo" : null;
      int status =
          finish(
              endpoint,
              step == null ? Move.follow(endpoint, show) : Move.steer(endpoint, step, show));
      return action.pause ? 0 : status;
    }
  }

  private static int finish(Endpoint endpoint, Move.Status status) throws SQLException {
    long flipped =
        count(
            endpoint,
            "SELECT count(DISTINCT (database, table_schema, table_name)) FROM turntable.moves WHERE migration = "
                + status.id());
    System.out.printf(
        Locale.ROOT,
        "Migration %d is %s: %s. %s%n",
        status.id(),
        status.state(),
        status.total() == 0 && flipped == 0
            ? "it moved no table"
            : "it moved %,d, and %,d of its %s in place"
                .formatted(
                    flipped,
                    status.moved(),
                    Plural.count(status.total(), "table is", "tables are")),
        status.note());
    if (Set.of("paused", "halted").contains(status.state())) {
      System.out.println("Go on with --resume, or move its tables back with --undo.");
    }
    return status.state().equals("done") && status.moved() == status.total() ? 0 : 1;
  }

  private static long count(Endpoint endpoint, String query) throws SQLException {
    try (Connection connection = SessionWatch.connect(endpoint, endpoint.database());
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(query)) {
      row.next();
      return row.getLong(1);
    }
  }
}
