package turntable.system.transactions;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.Piece;
import turntable.system.EmbeddedCluster;

/** A test of two sessions on different proxies, in a cluster of its own with a tap on each node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
abstract class TappedCluster {
  private final Map<String, Tap> taps = new ConcurrentHashMap<>();
  EmbeddedCluster cluster;
  String schema;
  Client one;
  Client two;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster =
        new EmbeddedCluster(
            root, (name, network) -> taps.compute(name, (_, _) -> new Tap(network)));
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    schema = "tapped_" + UUID.randomUUID().toString().substring(0, 8);
    one = new Client(cluster.connect("proxy-1"), schema);
    two = new Client(cluster.connect("proxy-2"), schema);
    one.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0), (2, 0)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    one.close();
    two.close();
  }

  /** Holds the next answers that any writer sends ahead of a piece's commit. */
  Tap.Trap holdAnswersOfPiece() {
    Tap.Trap trap = tap("engine-a-1").holdRequest(Piece.Foretold.class::isInstance);
    taps.values().forEach(tap -> tap.share(trap));
    return trap;
  }

  Tap tap(String node) {
    return requireNonNull(taps.get(node));
  }
}
