package turntable.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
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
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.client.Progress;
import turntable.controlapi.TablePattern;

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
      description = "Only report which tables are ready, and what blocks the rest.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException, SQLException {
    if (action.to == null && (dryRun || !pattern.equals("*"))) {
      throw new IllegalArgumentException("--tables and --dry-run go with --to");
    }
    try (Connection connection =
        Endpoint.fromEnvironment(where.directory().environment()).connect()) {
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
            ? report(connection, engine)
            : finish(Move.run(connection, engine, pattern, show));
      }
      if (action.pause || action.resume || action.undo) {
        Endpoint.executeRetrying(
            connection,
            "CALL turntable."
                + (action.pause ? "pause" : action.resume ? "resume" : "undo")
                + "_migration()");
      }
      int status = finish(Move.follow(connection, show));
      return action.pause ? 0 : status;
    }
  }

  private static int finish(Move.Status status) {
    System.out.printf(
        Locale.ROOT,
        "Migration %d is %s: %,d of %,d tables moved. %s%n",
        status.id(),
        status.state(),
        status.moved(),
        status.total(),
        status.note());
    if (Set.of("paused", "halted").contains(status.state())) {
      System.out.println("Go on with --resume, or move its tables back with --undo.");
    }
    return status.state().equals("done") && status.moved() == status.total() ? 0 : 1;
  }

  private int report(Connection connection, String engine) throws SQLException {
    TablePattern wanted = new TablePattern(pattern);
    Set<String> toMove = new HashSet<>();
    int there = 0;
    try (Statement statement = connection.createStatement();
        ResultSet routes =
            statement.executeQuery(
                "SELECT table_schema, table_name, engine FROM turntable.routes")) {
      while (routes.next()) {
        if (!wanted.matches(routes.getString(1), routes.getString(2))) {
          continue;
        }
        if (routes.getString(3).equals(engine)) {
          there++;
        } else {
          toMove.add(routes.getString(1) + "." + routes.getString(2));
        }
      }
    }
    if (toMove.isEmpty() && there == 0 && !pattern.equals("*")) {
      throw new IllegalArgumentException("no table matches \"" + pattern + "\"");
    }
    Set<String> held = engine.equals("b") ? printBlockers(connection) : new HashSet<>();
    held.retainAll(toMove);
    System.out.printf(
        Locale.ROOT,
        "Tables ready to move to %s: %,d. Held back: %,d. There already: %,d. Nothing was moved.%n",
        engine,
        toMove.size() - held.size(),
        held.size(),
        there);
    return 0;
  }

  /** Returns the tables that a write holds on engine A. */
  private Set<String> printBlockers(Connection connection) throws SQLException {
    Set<String> held = new HashSet<>();
    try (PreparedStatement call = connection.prepareStatement("CALL turntable.readiness(?)")) {
      call.setString(1, pattern);
      try (ResultSet blockers = call.executeQuery()) {
        while (blockers.next()) {
          String table =
              blockers.getString("table_schema") + "." + blockers.getString("table_name");
          boolean holds = blockers.getBoolean("holds_table");
          if (holds) {
            held.add(table);
          }
          System.out.printf(
              "%s: %s, because %s%n    %s%n",
              table,
              holds ? "held back by this write" : "this read will stay on engine A",
              blockers.getString("reason"),
              blockers.getString("statement"));
        }
      }
    }
    return held;
  }
}
