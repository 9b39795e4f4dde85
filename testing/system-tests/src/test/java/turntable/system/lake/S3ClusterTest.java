package turntable.system.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import turntable.bench.faults.inject.Disks;
import turntable.blob.BlobException;
import turntable.blob.ClaimedStore;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.Node;
import turntable.cli.cluster.S3Access;
import turntable.net.Deadline;
import turntable.s3.Bucket;
import turntable.s3.S3Store;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.TlsDeployment;
import turntable.system.protocol.Psql;
import turntable.system.transactions.Client;

/** A cluster whose files are in SeaweedFS. */
final class S3ClusterTest {
  private static final String TOTALS = "SELECT count(*), sum(v), sum(length(note)) FROM t";
  private static final String EXPECTED = "100000|5000050000|3200000";
  private static final Map<String, String> KEY =
      Map.of(
          "TURNTABLE_S3_KEY_ID", SeaweedFs.KEY.id(), "TURNTABLE_S3_SECRET", SeaweedFs.KEY.secret());
  private static final List<String> SMALL =
      List.of("--catalogs=1", "--proxies=1", "--engines-a=1", "--engines-b=1", "--memory=2000");

  @TempDir static Path root;
  private static SeaweedFs s3;

  @BeforeAll
  static void start() throws Exception {
    s3 = new SeaweedFs(root.resolve("weed"));
  }

  @AfterAll
  static void stop() {
    if (s3 != null) {
      s3.close();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "turntable.engines", matches = ".+")
  void sparksExecutorsReadAndWriteWithNoKey() throws SQLException {
    try (ProcessCluster cluster =
            new ProcessCluster(
                root.resolve("spark"),
                KEY,
                "--catalogs=1",
                "--proxies=1",
                "--engines-a=1",
                "--engines-b=1",
                "--spark-workers=1",
                "--s3=s3://tests/spark",
                "--s3-endpoint=" + s3.bucket().endpoint());
        Client client = new Client(cluster.connect())) {
      client.must(
          "CREATE TABLE t (v bigint PRIMARY KEY, note text)",
          "ALTER TABLE t SET ENGINE b",
          "SET turntable.batch = on",
          "INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 100000) i");
      assertThat(client.must(TOTALS)).isEqualTo(EXPECTED);
      assertThat(client.must("SET turntable.engine = a", TOTALS)).isEqualTo(EXPECTED);
    }
  }

  private static Shell.Result turntable(
      Map<String, String> environment, String directory, String... words) {
    return Shell.run(
        environment,
        ProcessCluster.command(
            Stream.concat(Stream.of(words), Stream.of("--dir", root.resolve(directory).toString()))
                .toArray(String[]::new)));
  }

  private static Shell.Result create(
      Map<String, String> environment, String directory, boolean inS3, String... words) {
    return turntable(
        environment,
        directory,
        Stream.of(
                List.of(words),
                SMALL,
                List.of("--port=" + FreePorts.block()),
                inS3
                    ? List.of("--s3=s3://tests/a/b", "--s3-endpoint=" + s3.bucket().endpoint())
                    : List.<String>of())
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private static void restoreOnTwoMachines() throws IOException {
    Path description =
        Files.writeString(
            root.resolve("two.json"),
            """
            {"format": 1, "database": "turntable", "administrator": "admin",
             "endpoint_port": 7000, "console_port": 7001,
             "s3": {"endpoint": "%s", "region": "us-east-1", "bucket": "tests", "prefix": "two"},
             "nodes": [
              {"name": "catalog-1", "role": "catalog", "host": "127.0.0.2", "port": 7010, "memory_mb": 1024},
              {"name": "engine-a-1", "role": "engine-a", "host": "127.0.0.1", "port": 7011, "memory_mb": 1024},
              {"name": "proxy-1", "role": "proxy", "host": "127.0.0.1", "port": 7012, "sql_port": 7013, "memory_mb": 1024},
              {"name": "controller-1", "role": "controller", "host": "127.0.0.1", "port": 7014, "memory_mb": 1024}]}
            """
                .formatted(s3.bucket().endpoint()));
    String out = root.resolve("two").toString();
    Shell.run(KEY, ProcessCluster.command("deploy", description.toString(), "--out", out))
        .checked();
    String backup = root.resolve("backup").toString();
    assertThat(turntable(Map.of(), "two/machines/127.0.0.2", "restore", backup).checked())
        .contains("run restore on 127.0.0.1")
        .doesNotContain("Start them");
    assertThat(turntable(Map.of(), "two/machines/127.0.0.1", "restore", backup).checked())
        .contains("Start them");
  }

  @Test
  void listsAndRangesAreAsWithBlobNodes() {
    try (S3Store store = new S3Store(s3.bucket().within("plain"), SeaweedFs.KEY)) {
      List<String> names =
          IntStream.range(0, 1_100).mapToObj(i -> "tables/%03d/%04d".formatted(i / 7, i)).toList();
      names.parallelStream().forEach(name -> store.put(name, name.getBytes(UTF_8)));
      assertThat(store.list("leases/", 10_000)).isEqualTo(names);
      assertThat(store.list("tables/", 1_050)).isEqualTo(names.subList(0, 1_050));
      assertThat(store.list(names.get(500), 3)).isEqualTo(names.subList(501, 504));
      assertThat(store.list(names.getLast(), 3)).isEmpty();

      byte[] large = new byte[20 << 20];
      new Random(1).nextBytes(large);
      store.put("large", large);
      assertThat(store.get("large", new int[] {large.length - 1, 3}, new int[] {1, 1}))
          .containsExactly(large[large.length - 1], large[3]);
      store.delete("large");
      store.delete("large");
      assertThatThrownBy(() -> store.get("large", 0, 1))
          .isInstanceOfSatisfying(
              BlobException.class,
              gone -> assertThat(gone.reason()).isEqualTo(BlobException.Reason.MISSING));
    }
  }

  @Test
  void aMissingOrWrongKeyIsRefusedBeforeThereIsACluster() {
    assertThat(create(Map.of(), "refused", true, "up", "--detach").output())
        .contains("set TURNTABLE_S3_KEY_ID");
    assertThat(
            create(
                    Map.of(
                        "TURNTABLE_S3_KEY_ID",
                        SeaweedFs.KEY.id(),
                        "TURNTABLE_S3_SECRET",
                        "mistyped"),
                    "refused",
                    true,
                    "up",
                    "--detach")
                .output())
        .contains("403 SignatureDoesNotMatch")
        .doesNotContain("mistyped");
    assertThat(new ClusterDirectory(root.resolve("refused")).exists()).isFalse();
  }

  @Test
  void aCopiedDirectoryDoesNotStartBesideItsOriginal() throws Exception {
    create(KEY, "original", true, "up", "--detach").checked();
    turntable(Map.of(), "original", "down").checked();
    Disks.copy(root.resolve("original"), root.resolve("copy"));
    ClusterDirectory copy = new ClusterDirectory(root.resolve("copy"));
    try (Node node = new Node(copy, "catalog-1", transport -> transport)) {
      assertThatThrownBy(node::start).hasMessageContaining("is a copy of");
    }

    // As on another machine, where only the bucket can tell.
    Files.delete(copy.root().resolve("s3-home"));
    try (S3Store store =
        new S3Store(
            new S3Access(copy, requireNonNull(copy.description().s3())).folder(), SeaweedFs.KEY)) {
      for (String name : List.of("original", "copy")) {
        assertThat(ClaimedStore.isShared(store)).isFalse();
        List<String> marks = store.list("marks/", 1);
        try (EmbeddedCluster _ = new EmbeddedCluster(root.resolve(name))) {
          for (Deadline patience = Deadline.after(Duration.ofMinutes(1));
              store.list("marks/", 1).equals(marks) && !ClaimedStore.isShared(store);
              Thread.sleep(50)) {
            assertThat(patience.passed()).isFalse();
          }
        }
      }
      assertThat(ClaimedStore.isShared(store)).isTrue();
    }
  }

  @Test
  void aDeploymentWithTlsServesIcebergReadersFromS3() throws IOException {
    ClusterDescription local =
        CommandLine.populateCommand(new LocalSize(), SMALL.toArray(String[]::new))
            .describe(FreePorts.block())
            .withS3(s3.bucket());
    Path out = root.resolve("deployed");
    try (EmbeddedCluster cluster = new EmbeddedCluster(TlsDeployment.of(local, KEY, out))) {
      Psql.run(cluster, "-c", "CREATE TABLE t AS SELECT 7 AS id");
      Map<String, String> trusting = new HashMap<>(cluster.environment());
      assertThat(trusting.get("PYICEBERG_CATALOG__TURNTABLE__URI"))
          .startsWith("https://localhost:");
      List.of("REQUESTS_CA_BUNDLE", "SSL_CERT_FILE")
          .forEach(variable -> trusting.put(variable, out.resolve("ca.crt").toString()));
      try (Tools.Reader reader = Tools.pyIceberg(trusting)) {
        assertThat(reader.ask("rows('public.t')")).isEqualTo("7");
      }
    }
  }

  @Test
  void tablesSurviveAnOutageAndGoThroughBackupsToEitherStore() throws IOException {
    create(KEY, "first", true, "up", "--detach").checked();
    turntable(Map.of(), "first", "down").checked();
    Files.writeString(root.resolve("first/s3-key"), "revoked\nsecret\n");
    Map<String, String> login = new HashMap<>(KEY);
    try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("first"))) {
      login.put("PGPASSWORD", cluster.directory().firstPassword());
      Psql.run(cluster, "-c", "CREATE TABLE t (id int PRIMARY KEY, v int, note text)");
      String load = "INSERT INTO t SELECT g, g, md5(g::text) FROM generate_series(1, 100000) g";
      assertThat(cluster.client("psql", "-v", "VERBOSITY=verbose", "-c", load).output())
          .contains("58030", "InvalidAccessKeyId");
      new S3Access(cluster.directory(), requireNonNull(cluster.description().s3())).takeKey(KEY);
      Psql.run(cluster, "-c", load);
      s3.signal("STOP");
      try {
        assertThat(
                cluster
                    .client(
                        "psql",
                        "-v",
                        "VERBOSITY=verbose",
                        "-c",
                        "INSERT INTO t SELECT g, g FROM generate_series(200001, 300000) g")
                    .output())
            .contains("40001");
      } finally {
        s3.signal("CONT");
      }
      assertThat(Psql.query(cluster, TOTALS)).isEqualTo(EXPECTED);
      try (Tools.Reader reader = Tools.pyIceberg(cluster.environment())) {
        assertThat(reader.ask("digest public.t")).startsWith("100000|id=");
      }
      assertThat(turntable(Map.of(), "first", "check").checked()).contains("All is sound");
      assertThat(turntable(Map.of(), "first", "blob", "remove", "blob-1").output()).contains("S3");
      turntable(Map.of(), "first", "backup", root.resolve("backup").toString()).checked();

      Bucket folder = new S3Access(cluster.directory(), s3.bucket()).folder();
      try (S3Store store = new S3Store(folder, SeaweedFs.KEY)) {
        store.list("tables/", 1_000).forEach(store::delete);
      }
      assertThat(turntable(Map.of(), "first", "check").output())
          .contains("NoSuchKey", "The check failed");
    }
    for (boolean inS3 : List.of(true, false)) {
      create(login, "restored-" + inS3, inS3, "restore", root.resolve("backup").toString())
          .checked();
      try (EmbeddedCluster restored = new EmbeddedCluster(root.resolve("restored-" + inS3))) {
        assertThat(Psql.query(restored, TOTALS)).isEqualTo(EXPECTED);
      }
    }
    restoreOnTwoMachines();
    assertThat(
            Shell.run(
                    Map.of(),
                    List.of(
                        "grep",
                        "-rlF",
                        SeaweedFs.KEY.secret(),
                        root.resolve("first").toString(),
                        root.resolve("backup").toString()))
                .checked()
                .lines())
        .containsExactly(root.resolve("first/s3-key").toString());
  }
}
