package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.cli.cluster.LocalCluster;
import turntable.client.Endpoint;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.Monitoring;
import turntable.system.transactions.Client;
import turntable.table.TableHistory;
import turntable.table.format.FileName;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.TailFlusher;

class ForgottenReaderTest {
  private static final String ROWS = "SELECT i, %d, md5(i::text) FROM generate_series(1, 60000) i";

  @TempDir Path root;
  private Catalog catalog;
  private BlobStore store;
  private TableCleanUp cleanUp;

  private record Tables(long rewritten, long dropped) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsBackOnlyItsOwnDatabase(boolean inTheFirst) throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(Monitoring.create(root, Layouts.smallest()));
        Client first = new Client(cluster.connect())) {
      first.must("CREATE DATABASE second");
      Endpoint one = cluster.endpoint();
      Endpoint two =
          new Endpoint(one.hosts(), one.port(), "second", one.user(), one.password(), Map.of());
      try (Client second = new Client(two.connect());
          Client reader = new Client((inTheFirst ? one : two).connect())) {
        new LocalCluster(cluster.directory())
            .withCatalog((transport, client) -> {
              try (BlobStore opened = cluster.directory().openStore(transport, client)) {
                catalog = client;
                store = opened;
                cleanUp = new TableCleanUp(catalog, store);
                play(cluster, reader, inTheFirst ? first : second, inTheFirst ? second : first);
                return true;
              } catch (Exception e) {
                throw new IllegalStateException(e);
              }
            });
      }
    }
  }

  private void play(EmbeddedCluster cluster, Client reader, Client beside, Client elsewhere)
      throws Exception {
    Tables held = create(beside);
    Tables free = create(elsewhere);
    reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ");
    String pid = reader.run("SELECT pg_backend_pid()");
    long snapshot = position();
    // Until a heartbeat has told of it, only the retention protects a snapshot.
    Thread.sleep(1_100);
    assertThat(Monitoring.get(cluster.description().node("proxy-1").httpPort(), "/metrics").body())
        .containsPattern("\nturntable_oldest_snapshot_seconds\\{pid=\"" + pid + "\"} [1-9]");
    rewrite(beside, held);
    rewrite(elsewhere, free);

    sweepUntilFreed(free, snapshot);
    assertThat(filesThrough(snapshot, held.rewritten())).isNotEmpty();
    assertThat(filesThrough(snapshot, held.dropped())).isNotEmpty();
    assertThat(takesFileOf(snapshot, free.rewritten())).as("clean-up may have taken it").isFalse();
    assertThat(new TableCheck(catalog, store).checkAll().problems()).isEmpty();
    elsewhere.must("SELECT * FROM turntable.commits");

    // A new engine node has nothing cached.
    cluster.stop("engine-a-1");
    cluster.start("engine-a-1");
    assertThat(reader.run("SELECT sum(n) FROM t")).isEqualTo("60000");
    reader.must("INSERT INTO copy SELECT * FROM t");
    sweep();
    reader.must("COMMIT");
    sweepUntilFreed(held, snapshot);
    assertThat(beside.run("SELECT sum(n) FROM copy")).isEqualTo("60000");
    assertThat(elsewhere.run("SELECT sum(n) FROM t")).isEqualTo("180000");
    assertThat(new TableCheck(catalog, store).checkAll().problems()).isEmpty();
  }

  private Tables create(Client client) throws SQLException {
    for (String table : List.of("t", "gone", "copy")) {
      client.must("CREATE TABLE " + table + " (id int PRIMARY KEY, n int, filler text)");
    }
    client.must("INSERT INTO t " + ROWS.formatted(1), "INSERT INTO gone " + ROWS.formatted(1));
    Tables tables =
        new Tables(
            Long.parseLong(client.run("SELECT 't'::regclass::oid")),
            Long.parseLong(client.run("SELECT 'gone'::regclass::oid")));
    flush(tables.rewritten());
    flush(tables.dropped());
    return tables;
  }

  private void rewrite(Client client, Tables tables) throws SQLException {
    for (int n = 2; n <= 3; n++) {
      client.must("DELETE FROM t", "INSERT INTO t " + ROWS.formatted(n));
      flush(tables.rewritten());
    }
    client.must("DROP TABLE gone");
  }

  private void flush(long table) {
    try (TailFlusher flusher = new TailFlusher(catalog, store, TailFlusher.DEFAULT_TOTAL_BYTES)) {
      flusher.flush(List.of(table));
    }
  }

  /** The proxy's own work comes and goes, and holds every database back meanwhile. */
  private void sweepUntilFreed(Tables tables, long snapshot) throws InterruptedException {
    List<FileName> left = new ArrayList<>();
    int rounds = 0;
    do {
      sweep();
      left.clear();
      left.addAll(filesThrough(snapshot, tables.rewritten()));
      left.addAll(filesThrough(Long.MAX_VALUE, tables.dropped()));
    } while (!left.isEmpty() && ++rounds < 20);
    assertThat(left).isEmpty();
  }

  /** The first sweep only notices a drop. */
  private void sweep() throws InterruptedException {
    for (int i = 0; i < 2; i++) {
      Thread.sleep(300);
      var _ = cleanUp.sweep(position());
    }
  }

  private boolean takesFileOf(long position, long table) {
    TableLog log =
        Transport.await(catalog.tableLog(table, 0, position(), TableHistory.deadline()))
            .orElseThrow();
    return Transport.await(
        catalog.swapCheckpoint(
            table,
            log.checkpoint(),
            log.checkpointVersion(),
            new byte[1],
            position,
            TableHistory.deadline()));
  }

  private long position() {
    return Transport.await(catalog.readPoint(new long[0], TableHistory.deadline())).position();
  }

  private List<FileName> filesThrough(long position, long table) {
    return store.list(FileName.PREFIX, 10_000).stream()
        .map(FileName::parse)
        .filter(file -> file != null && file.tableId() == table && file.position() <= position)
        .filter(file -> file.kind() == FileName.Kind.PARQUET)
        .toList();
  }
}
