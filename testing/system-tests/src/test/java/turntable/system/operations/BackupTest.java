package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.ReplicatedStore;
import turntable.cli.backup.Backup;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalCluster;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Server;
import turntable.system.Shell;
import turntable.system.TextRows;
import turntable.table.upkeep.TableCheck;

/** One backup, taken through the command while transfers, flips and flushes go on. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BackupTest {
  private static final int ACCOUNTS = 2_000;

  private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
  private Set<Long> beforeBackup = Set.of();
  private Path root = Path.of("");
  private String password = "";

  @BeforeAll
  void backUpUnderTransfers(@TempDir Path directory) throws Exception {
    root = directory;
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("old"));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      password = cluster.directory().firstPassword();
      cluster
          .client(
              "psql",
              "-v",
              "ON_ERROR_STOP=1",
              "-c",
              "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL)",
              "-c",
              "CREATE TABLE transfers (id bigserial PRIMARY KEY, payer int, payee int, amount int)",
              "-c",
              "INSERT INTO accounts SELECT g, 0 FROM generate_series(1, " + ACCOUNTS + ") g",
              "-c",
              "ALTER TABLE transfers SET ENGINE b",
              "-c",
              "CREATE DATABASE reports")
          .checked();
      Connection onSecondProxy =
          cluster
              .endpoint()
              .at(List.of("127.0.0.1:" + cluster.description().node("proxy-2").sqlPort()))
              .connect(Map.of("PGDBNAME", "reports"));
      AtomicBoolean running = new AtomicBoolean(true);
      CountDownLatch warm = new CountDownLatch(100);
      List<Future<?>> work = new ArrayList<>();
      for (int seed = 0; seed < 3; seed++) {
        Random random = new Random(seed);
        work.add(clients.submit(() -> transferWhile(running, cluster, random, warm)));
      }
      work.add(clients.submit(() -> churnWhile(running, cluster)));
      try (onSecondProxy) {
        assertThat(warm.await(1, TimeUnit.MINUTES)).isTrue();
        beforeBackup = Set.copyOf(acknowledged);
        assertThat(
                Shell.run(
                        Map.of(),
                        ProcessCluster.command(
                            "backup", backup().toString(), "--dir", root.resolve("old").toString()))
                    .checked())
            .contains("Backed up");
      } finally {
        running.set(false);
      }
      for (Future<?> each : work) {
        each.get();
      }
    }
  }

  private Path backup() {
    return root.resolve("backup");
  }

  private boolean transferWhile(
      AtomicBoolean running, Server cluster, Random random, CountDownLatch counted)
      throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      while (running.get()) {
        int payer = random.nextInt(1, ACCOUNTS / 2);
        int payee = random.nextInt(ACCOUNTS / 2, ACCOUNTS);
        int amount = random.nextInt(1, 100);
        try {
          statement.execute(
              "UPDATE accounts SET balance = balance - %d WHERE id = %d".formatted(amount, payer));
          statement.execute(
              "UPDATE accounts SET balance = balance + %d WHERE id = %d".formatted(amount, payee));
          String id =
              value(
                  connection,
                  "INSERT INTO transfers (payer, payee, amount) VALUES (%d, %d, %d) RETURNING id"
                      .formatted(payer, payee, amount));
          connection.commit();
          acknowledged.add(Long.valueOf(id));
          counted.countDown();
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
          connection.rollback();
        }
      }
    }
    return true;
  }

  /** Keeps making and dropping files, and moving a table. */
  private static boolean churnWhile(AtomicBoolean running, Server cluster) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (int round = 0; running.get(); round++) {
        statement.execute("CREATE TABLE scratch AS SELECT g FROM generate_series(1, 1000) g");
        statement.execute("ALTER TABLE accounts SET ENGINE " + (round % 2 == 0 ? "b" : "a"));
        statement.execute("DROP TABLE scratch");
      }
    }
    return true;
  }

  private static String value(Connection connection, String sql) throws SQLException {
    return TextRows.of(connection, sql).getFirst().getFirst();
  }

  @Test
  void restoresWithBalancedBooksIntoAClusterOfAnotherSize() throws Exception {
    Path restored = root.resolve("new");
    List<String> restore =
        ProcessCluster.command(
            "restore",
            backup().toString(),
            "--dir",
            restored.toString(),
            "--port",
            String.valueOf(FreePorts.block()),
            "--blobs",
            "4",
            "--proxies",
            "1",
            "--memory",
            "3000");
    Shell.run(Map.of("PGPASSWORD", password), restore).checked();

    try (EmbeddedCluster cluster = new EmbeddedCluster(restored);
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      assertThat(TextRows.of(connection, "SELECT count(*), sum(balance) FROM accounts"))
          .containsExactly(List.of(String.valueOf(ACCOUNTS), "0"));
      assertThat(
              TextRows.of(
                  connection,
                  """
                  SELECT id FROM (SELECT id, -balance AS amount FROM accounts UNION ALL SELECT payee, amount FROM transfers UNION ALL SELECT payer, -amount FROM transfers) moves
                  GROUP BY id HAVING sum(amount) <> 0\
                  """))
          .isEmpty();
      List<Long> ids =
          TextRows.of(connection, "SELECT id FROM transfers").stream()
              .map(row -> Long.valueOf(row.getFirst()))
              .toList();
      assertThat(ids).containsAll(beforeBackup);
      assertThat(acknowledged).containsAll(ids);

      assertThat(
              Long.valueOf(
                  value(connection, "INSERT INTO transfers (amount) VALUES (0) RETURNING id")))
          .isGreaterThan(Collections.max(ids));
      statement.execute("ALTER DATABASE reports RENAME TO old_reports");
      assertThat(value(connection, "SELECT datname FROM pg_database WHERE datname ~ 'reports'"))
          .isEqualTo("old_reports");
      statement.execute("CREATE TABLE later AS SELECT g FROM generate_series(1, 1000) g");
      assertThat(value(connection, "SELECT 'later'::regclass::oid > 'transfers'::regclass::oid"))
          .isEqualTo("t");
      assertThat(statement.executeUpdate("UPDATE accounts SET balance = 1")).isEqualTo(ACCOUNTS);
      assertThat(value(connection, "SELECT sum(balance) FROM accounts"))
          .isEqualTo(String.valueOf(ACCOUNTS));
      assertThat(value(connection, "SELECT count(*) > 0 FROM turntable.commits")).isEqualTo("t");
      assertThat(
              new LocalCluster(cluster.directory())
                  .withCatalog((transport, catalog) ->
                      new TableCheck(catalog, new ReplicatedStore(transport, catalog)).checkAll())
                  .problems())
          .isEmpty();

      assertThatThrownBy(() ->
              new Backup(backup())
                  .restore(
                      cluster.directory(), cluster.description(), cluster.description().nodes()))
          .hasMessageContaining("only into a new cluster");
    }
  }

  /** The releases that wrote earlier formats cannot read today's catalog, and go by this number. */
  @Test
  void aBackupStatesItsFormat() throws Exception {
    assertThat(new Backup(backup()).info().format()).isEqualTo(3);
  }

  @Test
  void aDamagedUnfinishedOrNewerBackupIsRefused() throws Exception {
    List<String> sums = Files.readAllLines(backup().resolve("SHA256SUMS"));
    String object = sums.getLast().substring(sums.getLast().indexOf("objects/"));
    assertRefused(object, Files::delete, object + " is missing");
    assertRefused(
        object,
        file -> Files.write(file, new byte[(int) Files.size(file)]),
        object + " fails its checksum");
    assertRefused("catalog", file -> Files.write(file, new byte[0]), "catalog fails its checksum");
    assertRefused(
        "backup.json", file -> Files.writeString(file, "{"), "backup.json fails its checksum");
    assertRefused(
        "backup.json", file -> Files.writeString(file, "{\"format\": 4}"), "has format 4");
    assertRefused("SHA256SUMS", Files::delete, "unfinished");
    assertRefused(
        "SHA256SUMS", file -> Files.write(file, sums.subList(0, sums.size() - 1)), "is incomplete");
    assertRefused(
        "SHA256SUMS",
        file -> Files.writeString(file, "0".repeat(64) + "  objects/../../secret\n"),
        "cannot be read");
  }

  private interface Damage {
    void to(Path file) throws IOException;
  }

  private void assertRefused(String name, Damage damage, String message) throws IOException {
    Path file = backup().resolve(name);
    byte[] sound = Files.readAllBytes(file);
    try {
      damage.to(file);
      assertThatThrownBy(() -> new Backup(backup()))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(message);
    } finally {
      Files.write(file, sound);
    }
  }

  @Test
  void noBackupIsMadeOverADamagedSharedFile(@TempDir Path place) throws Exception {
    String first = place.resolve("first").toString();
    String source = place.resolve("source").toString();
    Path second = place.resolve("second");
    try (EmbeddedCluster cluster = new EmbeddedCluster(Path.of(source))) {
      cluster.client("psql", "-c", "CREATE TABLE t AS SELECT generate_series(1, 50000)").checked();
      Shell.run(Map.of(), ProcessCluster.command("backup", first, "--dir", source)).checked();
      try (Stream<Path> files = Files.walk(Path.of(first))) {
        Path shared =
            files.filter(file -> file.toString().endsWith(".parquet")).findFirst().orElseThrow();
        byte[] bytes = Files.readAllBytes(shared);
        bytes[bytes.length / 2] ^= 1;
        Files.write(shared, bytes);
      }
      Shell.Result result =
          Shell.run(
              Map.of(),
              ProcessCluster.command(
                  "backup", second.toString(), "--since", first, "--dir", source));
      assertThat(result.status()).isNotZero();
      assertThat(result.output()).contains("fails its checksum");
      assertThat(second).doesNotExist();
    }
  }

  @Test
  void anIncrementalBackupSharesFilesAndOutlivesTheEarlierOne(@TempDir Path place)
      throws Exception {
    Path first = place.resolve("first");
    Path second = place.resolve("second");
    String source = place.resolve("source").toString();
    String secret;
    try (EmbeddedCluster cluster = new EmbeddedCluster(Path.of(source))) {
      secret = cluster.directory().firstPassword();
      cluster
          .client(
              "psql",
              "-c",
              "CREATE TABLE early AS SELECT g, md5(g::text) FROM generate_series(1, 50000) g")
          .checked();
      Shell.run(Map.of(), ProcessCluster.command("backup", first.toString(), "--dir", source))
          .checked();
      cluster
          .client("psql", "-c", "CREATE TABLE late AS TABLE early; DELETE FROM early WHERE g = 1")
          .checked();
      Shell.run(
              Map.of(),
              ProcessCluster.command(
                  "backup", second.toString(), "--since", first.toString(), "--dir", source))
          .checked();
    }
    Set<Object> linkCounts = new HashSet<>();
    try (Stream<Path> files = Files.walk(second.resolve("objects"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        linkCounts.add(Files.getAttribute(file, "unix:nlink"));
      }
    }
    assertThat(linkCounts).containsExactlyInAnyOrder(1, 2);
    Shell.run(Map.of(), List.of("rm", "-r", first.toString())).checked();
    Path restored = place.resolve("restored");
    Shell.run(
            Map.of("PGPASSWORD", secret),
            ProcessCluster.command(
                "restore",
                second.toString(),
                "--dir",
                restored.toString(),
                "--port",
                String.valueOf(FreePorts.block()),
                "--memory",
                "3000"))
        .checked();
    try (EmbeddedCluster cluster = new EmbeddedCluster(restored);
        Connection connection = cluster.connect()) {
      assertThat(TextRows.of(connection, "SELECT count(*), (SELECT count(*) FROM late) FROM early"))
          .containsExactly(List.of("49999", "50000"));
    }
  }
}
