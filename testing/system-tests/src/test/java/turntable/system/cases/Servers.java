package turntable.system.cases;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.RestlessSessions;
import turntable.system.Server;
import turntable.system.transactions.Client;

/** Where cases are played: the oracle, and a cluster for each engine. */
final class Servers implements AutoCloseable {
  final Postgres postgres = new Postgres();
  final EmbeddedCluster onA;
  final EmbeddedCluster onB;
  private final RestlessSessions restless;

  Servers(Path directory) throws IOException, SQLException {
    onA = new EmbeddedCluster(directory.resolve("a"));
    onB = new EmbeddedCluster(directory.resolve("b"));
    // A case that fails only there may have state that Session.Carried lacks.
    restless = new RestlessSessions(onB.directory());
    try (Client admin = new Client(onB.connect())) {
      admin.must("ALTER SYSTEM SET turntable.default_engine = b");
    }
  }

  /** Plays in a new database, which first gets the {@code definitions}. */
  static List<String> play(
      Server server,
      String database,
      List<String> definitions,
      Function<Connection, Client> clients,
      List<String> steps)
      throws SQLException, InterruptedException {
    Map<String, String> there = Map.of("PGDBNAME", database);
    try (Client admin = new Client(server.connect())) {
      admin.must("CREATE DATABASE " + database);
      try (Play play =
          new Play(
              server,
              () -> clients.apply(server.endpoint().connect(there)),
              "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) {
        if (!definitions.isEmpty()) {
          try (Client definer = new Client(server.endpoint().connect(there))) {
            definitions.forEach(definer::must);
          }
        }
        return play.run(steps);
      } finally {
        admin.must("DROP DATABASE " + database + " WITH (FORCE)");
      }
    }
  }

  @Override
  public void close() {
    restless.close();
    Stream.of(postgres, onA, onB).forEach(Server::close);
  }
}
