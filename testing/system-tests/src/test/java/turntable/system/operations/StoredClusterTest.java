package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.ReplicatedStore;
import turntable.cli.backup.Backup;
import turntable.cli.backup.PointInTime;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.control.backup.Archive;
import turntable.control.backup.LocalFolder;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.system.Installed;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.Server;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;
import turntable.table.upkeep.TailFlusher;

/**
 * Every release must open the clusters and backups in src/test/stored. Never replace one that a
 * release has written; add the next with
 *
 * <pre>
 * ./turntable test -pl :system-tests -am -Dtest='StoredClusterTest#make' -Dturntable.store=NAME
 * </pre>
 */
@ToleratesPauses
class StoredClusterTest {
  private static final Path STORED = Path.of("src/test/stored");
  private static final String PASSWORD = "not a secret";

  /** Several clients send these at once. One has a table on each engine. */
  private static final List<String> TURNS =
      List.of(
          "BEGIN; UPDATE \"Odd Names\".twins SET n = n + 7654321 WHERE id = 1; COMMIT;",
          "BEGIN; UPDATE books.accounts SET balance = balance + 3 WHERE id = 2;"
              + " UPDATE books.payments SET amount = amount + 3 WHERE id = 21; COMMIT;");

  private static final int TURN_TAKERS = 8;
  private static final int TURNS_EACH = 15;

  /** The longest retention. A stored past can be read for so long after it was made. */
  private static final Duration KEPT = Duration.ofDays(3_650);

  @TempDir Path root;

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(STORED)) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void opensAStoredCluster(Path archive) throws Exception {
    try (EmbeddedCluster cluster = PortableCluster.start(unpack(archive))) {
      assertThat(run(cluster, "questions.sql"))
          .isEqualTo(Files.readString(root.resolve("answers-of-cluster")));
      run(cluster, "writes.sql");
      assertThat(
              cluster
                  .client(
                      "psql",
                      "-Atc",
                      "SELECT engine FROM turntable.routes WHERE table_name = 'payments'")
                  .checked())
          .isEqualTo("b\n");
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void restoresAStoredBackup(Path archive) throws Exception {
    unpack(archive);
    new Backup(root.resolve("backup"))
        .restoreAsNew(new ClusterDirectory(root.resolve("restored")), Layouts.smallest(), PASSWORD);
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("restored"))) {
      assertThat(run(cluster, "questions.sql"))
          .isEqualTo(Files.readString(root.resolve("answers-of-backup")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "e0207af34.zip")
  void restoresAStoredContinuousBackup(String archive) throws Exception {
    unpack(STORED.resolve(archive));
    new PointInTime(new Archive(new LocalFolder(root.resolve("continuous"))), null)
        .restoreAsNew(new ClusterDirectory(root.resolve("restored")), Layouts.smallest(), PASSWORD);
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("restored"))) {
      assertThat(run(cluster, "questions.sql"))
          .isEqualTo(Files.readString(root.resolve("answers-of-backup")));
      assertThat(ask(cluster, "SELECT table_name FROM turntable.adopted")).isEqualTo("adopted");
      run(cluster, "writes.sql");
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void buildsTheIndexesThatAStoredClusterDeclares(Path archive) throws Exception {
    try (EmbeddedCluster cluster = PortableCluster.start(unpack(archive))) {
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      for (String condition : List.of("reference = 'p7'", "paid_at = '1999-01-01'")) {
        while (!cluster
            .client("psql", "-Atc", "EXPLAIN SELECT * FROM books.payments WHERE " + condition)
            .toString()
            .contains("Index on")) {
          assertThat(deadline.passed()).as("no index serves " + condition).isFalse();
        }
      }
      assertThat(run(cluster, "questions.sql"))
          .isEqualTo(Files.readString(root.resolve("answers-of-cluster")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fd38b102.zip", "a4f7e0ac.zip", "e0207af34.zip"})
  void aStoredClusterKeepsItsSubscriptionAndItsPast(String archive) throws Exception {
    try (EmbeddedCluster cluster = PortableCluster.start(unpack(STORED.resolve(archive)))) {
      await(cluster, "SELECT state = 'disabled' FROM turntable.subscriptions");
      assertThat(ask(cluster, "SELECT sum(id) FROM public.subscribed")).isEqualTo("6");
      String then = Files.readString(root.resolve("past"));
      assertThat(ask(cluster, "SET turntable.as_of = '" + then + "'", "TABLE public.bygone"))
          .isEqualTo("1");
    }
  }

  @Test
  void aNewerCatalogIsRefusedAndLeftAsItWas() throws Exception {
    ClusterDirectory directory = unpack(archives().getLast());
    Path identity = directory.dataRoot().resolve("catalog-1/identity");
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(identity));
    file.putInt(16, 99);
    file.putInt(4, checksum(file.slice(12, file.getInt(0))));
    file.putInt(8, checksum(file.slice(0, 8)));
    Files.write(identity, file.array());
    directory.describe(PortableCluster.layout());

    try (turntable.cli.cluster.Node node =
        new turntable.cli.cluster.Node(directory, "catalog-1", transport -> transport)) {
      assertThatThrownBy(node::start)
          .hasMessageContaining("has format version 99")
          .hasMessageContaining("newer build");
    }
    assertThat(identity).hasBinaryContent(file.array());
  }

  @Test
  void aNewerDataFileIsRefusedAndNotTakenForDamage() throws Exception {
    ClusterDirectory directory = unpack(archives().getLast());
    List<Path> files;
    try (Stream<Path> all = Files.walk(directory.dataRoot().resolve("blob-1"))) {
      files = all.filter(file -> file.toString().endsWith(".parquet")).toList();
    }
    for (Path path : files) {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
      int seed = file.getInt(12) ^ checksum(file.slice(0, 12));
      file.putInt(4, 99).putInt(12, seed ^ checksum(file.slice(0, 12)));
      Files.write(path, file.array());
    }

    try (EmbeddedCluster cluster = PortableCluster.start(directory)) {
      assertThatThrownBy(() -> run(cluster, "questions.sql"))
          .hasMessageContaining("has format version 99")
          .hasMessageContaining("upgrade");
    }
    assertThat(files).isNotEmpty().allMatch(Files::exists);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /**
   * The cluster is itself a restored one, so that its catalog has a snapshot as well as a log.
   * PostgreSQL gives the answers.
   */
  @Test
  @EnabledIfSystemProperty(named = "turntable.store", matches = ".+")
  void make(@TempDir Path scratch) throws Exception {
    for (String script :
        List.of("tables.sql", "changes.sql", "only-here.sql", "questions.sql", "writes.sql")) {
      Files.copy(STORED.resolve(script), root.resolve(script));
    }
    Files.writeString(
        root.resolve("turns.sql"), String.join("\n", TURNS).repeat(TURN_TAKERS * TURNS_EACH));
    try (Server postgres = new Postgres()) {
      run(postgres, "tables.sql");
      run(postgres, "changes.sql");
      Files.writeString(root.resolve("answers-of-backup"), run(postgres, "questions.sql"));
      run(postgres, "changes.sql");
      run(postgres, "turns.sql");
      Files.writeString(root.resolve("answers-of-cluster"), run(postgres, "questions.sql"));
    }

    ClusterDirectory first = new ClusterDirectory(scratch.resolve("first"));
    ClusterDescription layout = Layouts.smallest();
    first.create(layout, PASSWORD, () -> first.foundCatalog(layout, layout.nodes()));
    try (EmbeddedCluster cluster = new EmbeddedCluster(first.root())) {
      run(cluster, "tables.sql");
      run(cluster, "only-here.sql");
      subscribe(cluster);
      command(first, "blob", "retention", String.valueOf(KEPT.toMinutes()));
      command(first, "migrate", "--to", "b", "--tables", "kinds.*");
      adopt(first, scratch.resolve("lake"));
      command(first, "backup", root.resolve("continuous").toString(), "--continuous");
      new LocalCluster(first)
          .withCatalog((transport, catalog) -> {
            try (TailFlusher flusher =
                new TailFlusher(catalog, new ReplicatedStore(transport, catalog), 0)) {
              flusher.flush(
                  List.copyOf(
                      catalog
                          .allTables(Deadline.after(Duration.ofSeconds(30)))
                          .join()
                          .tables()
                          .keySet()));
              return flusher;
            }
          });
      run(cluster, "changes.sql");
      command(first, "backup", "--stop");
      command(first, "backup", root.resolve("backup").toString());
    }
    ClusterDirectory kept = new ClusterDirectory(root.resolve("cluster"));
    new Backup(root.resolve("backup")).restoreAsNew(kept, PortableCluster.layout(), PASSWORD);
    try (EmbeddedCluster cluster = PortableCluster.start(kept)) {
      run(cluster, "changes.sql");
      takeTurns(cluster);
      Files.writeString(root.resolve("past"), makePast(cluster));
    }
    Files.writeString(kept.root().resolve("secret"), PASSWORD);
    Files.delete(kept.root().resolve("env"));

    Archives.pack(root, STORED.resolve(System.getProperty("turntable.store") + ".zip"));
  }

  private static void command(ClusterDirectory cluster, String... arguments) {
    List<String> command = new ArrayList<>(ProcessCluster.command(arguments));
    command.addAll(List.of("--dir", cluster.root().toString()));
    Shell.run(Map.of(), command).checked();
  }

  /** Only its description is stored. Its files stay behind. */
  private static void adopt(ClusterDirectory cluster, Path lake) throws IOException {
    String write =
        "import sys, pyarrow as a, pyarrow.parquet as p; p.write_table(a.table({'n': [1]}), sys.argv[1])";
    Path file = Files.createDirectory(lake).resolve("part.parquet");
    Shell.run(Map.of(), List.of(Installed.program("python"), "-c", write, file.toString()))
        .checked();
    command(cluster, "adopt", "--location", lake.toUri().toString(), "--as", "public.adopted");
  }

  private String run(Server server, String script) {
    return server
        .client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-f", root.resolve(script).toString())
        .checked();
  }

  /** Leaves commits in the log that queued for a row, and were written together. */
  private static void takeTurns(Server cluster) throws Exception {
    Callable<Boolean> taker =
        () -> {
          try (Connection connection = cluster.connect();
              Statement statement = connection.createStatement()) {
            for (int i = 0; i < TURNS_EACH; i++) {
              for (String turn : TURNS) {
                statement.execute(turn);
              }
            }
            return true;
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (var done : threads.invokeAll(Collections.nCopies(TURN_TAKERS, taker))) {
        done.get();
      }
    }
  }

  /** Leaves a disabled subscription, which has copied two rows and followed a third. */
  private static void subscribe(Server cluster) {
    try (Postgres source = new Postgres("-c wal_level=logical")) {
      String table = "CREATE TABLE public.subscribed (id int PRIMARY KEY)";
      ask(
          source,
          table,
          "INSERT INTO subscribed VALUES (1), (2)",
          "CREATE PUBLICATION p FOR ALL TABLES");
      Map<String, String> login = source.environment();
      ask(
          cluster,
          table,
          "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=%s user=%s dbname=%s' PUBLICATION p"
              .formatted(login.get("PGPORT"), login.get("PGUSER"), login.get("PGDATABASE")));
      await(cluster, "SELECT state = 'following' FROM turntable.subscriptions");
      ask(source, "INSERT INTO subscribed VALUES (3)");
      await(cluster, "SELECT count(*) = 3 FROM public.subscribed");
      ask(cluster, "ALTER SUBSCRIPTION s DISABLE");
    }
  }

  /** Returns a time at which a table that is now dropped held the value 1. */
  private static String makePast(Server cluster) {
    ask(cluster, "CREATE TABLE public.bygone AS SELECT 1 AS n", "SELECT pg_sleep(2)");
    String then = ask(cluster, "SELECT now()");
    ask(
        cluster,
        "SELECT pg_sleep(2)",
        "UPDATE public.bygone SET n = 2",
        "DROP TABLE public.bygone");
    return then;
  }

  private static void await(Server server, String condition) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (!ask(server, condition).equals("t")) {
      assertThat(deadline.passed()).as(condition).isFalse();
    }
  }

  private static String ask(Server server, String... statements) {
    Stream<String> options = Stream.of("psql", "-XAtq", "-v", "ON_ERROR_STOP=1");
    Stream<String> commands = Stream.of(statements).map(sql -> "--command=" + sql);
    return server.client(Stream.concat(options, commands).toArray(String[]::new)).checked().strip();
  }

  private ClusterDirectory unpack(Path archive) throws IOException {
    Archives.unpack(archive, root);
    return new ClusterDirectory(root.resolve("cluster"));
  }
}
