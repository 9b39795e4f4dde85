package turntable.system.operations;

import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.BlobStore;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Member;
import turntable.cli.backup.Continuity;
import turntable.cli.backup.PointInTime;
import turntable.cli.cluster.BackupPlaces;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.S3Service;
import turntable.control.backup.Archive;
import turntable.control.backup.BackupKeeper;
import turntable.control.backup.Expiry;
import turntable.control.backup.Folder;
import turntable.control.backup.LocalFolder;
import turntable.control.backup.Recovery;
import turntable.control.backup.Shipper;
import turntable.controlapi.ContinuousBackup;
import turntable.controlapi.ContinuousBackup.Progress;
import turntable.controlapi.ControlProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.system.EmbeddedCluster;
import turntable.system.Server;
import turntable.system.TextRows;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;

/** A continuous backup in a directory. {@code LostClusterTest} has one in S3, and kills nodes. */
class ContinuousBackupTest {
  @TempDir Path root;

  private int restores;

  private Path destination() {
    return root.resolve("backup");
  }

  private Archive archive() {
    return new Archive(new LocalFolder(destination()));
  }

  private static Continuity continuity(EmbeddedCluster cluster) throws IOException {
    return new Continuity(cluster.directory(), new LocalCluster(cluster.directory()));
  }

  private void start(EmbeddedCluster cluster) throws IOException {
    continuity(cluster).start(destination().toString(), new S3Service(), null);
  }

  private EmbeddedCluster restore(EmbeddedCluster old, @Nullable Instant time) throws IOException {
    Path directory = root.resolve("restored-" + ++restores);
    new PointInTime(archive(), time == null ? null : time.toString())
        .restoreAsNew(
            new ClusterDirectory(directory), Layouts.smallest(), old.directory().firstPassword());
    return new EmbeddedCluster(directory);
  }

  private static void run(Server cluster, String... statements) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (String each : statements) {
        statement.execute(each);
      }
    }
  }

  private static String value(Server cluster, String query) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return TextRows.of(connection, query).getFirst().getFirst();
    }
  }

  /** Between the milliseconds of what came before and what comes next. */
  private static Instant mark() throws InterruptedException {
    Thread.sleep(5);
    Instant now = Instant.now();
    Thread.sleep(5);
    return now;
  }

  private void awaitShipped(Instant time) {
    Deadline patience = Deadline.after(Duration.ofSeconds(60));
    while (!patience.passed() && new Recovery(archive()).at(null).time().isBefore(time)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  private static String bulk(String table) {
    return "CREATE TABLE %s AS SELECT g, md5(g::text) FROM generate_series(1, 30000) g"
        .formatted(table);
  }

  @Test
  void eachTimeHasItsRowsRolesAndRoutesThoughTheDestinationWasAway() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      Transfers transfers = new Transfers(old);
      Instant early;
      Instant away;
      try (transfers) {
        transfers.await(20);
        start(old);
        run(old, "CREATE TABLE late (id int)");
        transfers.await(50);
        early = mark();
        run(old, "CREATE ROLE auditor", "ALTER TABLE late SET ENGINE b");
        Files.move(destination(), root.resolve("unmounted"));
        transfers.await(100);
        away = mark();
        while (continuity(old).show(false)) {
          transfers.await(10);
        }
        Files.move(root.resolve("unmounted"), destination());
        transfers.await(20);
      }
      awaitShipped(away);
      String rolesAndRoutes =
          "SELECT (SELECT count(*) FROM pg_roles WHERE rolname = 'auditor') || engine FROM turntable.routes WHERE table_name = 'late'";
      try (EmbeddedCluster restored = restore(old, early)) {
        transfers.checkRestored(restored, early);
        assertThat(value(restored, rolesAndRoutes)).isEqualTo("0a");
      }
      try (EmbeddedCluster restored = restore(old, away)) {
        transfers.checkRestored(restored, away);
        assertThat(value(restored, rolesAndRoutes)).isEqualTo("1b");
        LocalCluster local = new LocalCluster(restored.directory());
        assertThat(
                local
                    .withCatalog((transport, catalog) ->
                        new TableCheck(catalog, restored.directory().openStore(transport, catalog))
                            .checkAll())
                    .problems())
            .isEmpty();

        assertThat(continuity(restored).show(false)).isFalse();
        assertThatThrownBy(() -> start(restored)).hasMessageContaining("another cluster");
      }
      assertThat(continuity(old).show(false)).isTrue();
    }
  }

  @Test
  void aGapOrALostFileIsRefusedAndExpiryKeepsWhatIsNeeded() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      run(old, bulk("kept"), bulk("dropped"));
      start(old);
      continuity(old).stop();
      Instant unwatched = mark().plusSeconds(1);
      Thread.sleep(1_100);
      run(old, "DROP TABLE dropped");
      sweep(old, () -> {});
      start(old);
      assertThatThrownBy(() -> new Recovery(archive()).at(unwatched))
          .hasMessageContaining("has a gap at that time; the last time that it can give is");

      List<Path> withDropped = objects();
      new Expiry(archive()).keepFrom(System.currentTimeMillis());
      List<Path> withoutDropped = objects();
      assertThat(withoutDropped).hasSizeLessThan(withDropped.size());

      Instant beforeLost = mark();
      run(old, bulk("lost"));
      Instant afterLost = mark();
      continuity(old).stop();
      for (Path file : objects()) {
        if (!withoutDropped.contains(file) && file.toString().endsWith(".parquet")) {
          Files.delete(file);
        }
      }
      assertThatThrownBy(() -> new Recovery(archive()).at(null))
          .hasMessageContaining(".parquet is missing")
          .satisfies(refusal -> {
            Instant last = Instant.parse(refusal.getMessage().replaceAll(".* ", ""));
            assertThat(last).isBetween(beforeLost, afterLost);
            try (EmbeddedCluster restored = restore(old, last)) {
              assertThat(value(restored, "SELECT count(DISTINCT md5) FROM kept"))
                  .isEqualTo("30000");
            }
          });
    }
  }

  @Test
  void aDestinationThatGoesBackIsFilledAgain() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      start(old);
      Path earlier = Files.createDirectories(root.resolve("earlier"));
      for (String folder : List.of("continuous", "heads", "log", "bases", "catalogs")) {
        copy(destination().resolve(folder), earlier.resolve(folder));
      }
      run(old, bulk("later"));
      awaitShipped(mark());
      Files.move(destination(), root.resolve("unmounted"));
      Files.move(earlier, destination());

      // Until a second run begins, a restore is rightly refused.
      Deadline patience = Deadline.after(Duration.ofSeconds(60));
      while (new LocalFolder(destination()).list("heads/").count() < 2) {
        assertThat(patience.passed()).as("the loss goes unnoticed").isFalse();
        Thread.sleep(50);
      }
      awaitShipped(mark());
      try (EmbeddedCluster restored = restore(old, null)) {
        assertThat(value(restored, "SELECT count(DISTINCT md5) FROM later")).isEqualTo("30000");
      }
    }
  }

  @Test
  void anEmptiedDestinationIsStartedAnewUnderWrites() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"));
        Transfers transfers = new Transfers(old)) {
      start(old);
      Files.move(destination(), root.resolve("emptied"));
      while (continuity(old).show(false)) {
        transfers.await(10);
      }
      assertThat(progress(old).reach()).isNull();

      // The run that is held up may store a segment as soon as the command has marked the place.
      Path log = Files.createDirectories(destination().resolve("log"));
      try (Stream<Path> runs = Files.list(root.resolve("emptied/heads"))) {
        Path ofRun = Files.createDirectory(log.resolve(runs.toList().getFirst().getFileName()));
        Files.createFile(ofRun.resolve("00000000000000ff"));
      }
      Files.copy(root.resolve("emptied/continuous"), destination().resolve("continuous"));

      start(old);
      Instant again = mark();
      awaitShipped(again);
      assertThat(new Recovery(archive()).at(again).time()).isCloseTo(again, within(1, SECONDS));
    }
  }

  @Test
  void aFirstCopyThatLacksItsHeadIsNoDamageButALostHeadIs() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      start(old);
      run(old, "CREATE TABLE kept AS SELECT 1 AS v");
      continuity(old).stop();
      Files.move(destination().resolve("heads"), root.resolve("heads"));
      assertThatThrownBy(() -> start(old)).hasMessageContaining("too damaged");

      // What is left if a first copy ends after its base, beside a segment of the run before it.
      Files.move(destination().resolve("log"), root.resolve("log"));
      Path ofEarlierRun = destination().resolve("log/0000000000000000-0000000000000007");
      Files.createFile(Files.createDirectories(ofEarlierRun).resolve("00000000000000ff"));

      start(old);
      try (EmbeddedCluster restored = restore(old, null)) {
        assertThat(value(restored, "SELECT v FROM kept")).isEqualTo("1");
      }
    }
  }

  @Test
  void aStopFailsAndTheBackupGoesOnUntilItHasTheLastCommit() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      start(old);
      Files.move(destination(), root.resolve("unmounted"));
      run(old, "CREATE TABLE last AS SELECT 1 AS v");
      assertThatThrownBy(() -> continuity(old).stop()).hasMessageContaining("--force");

      Files.move(root.resolve("unmounted"), destination());
      continuity(old).stop();
      assertThat(new LocalFolder(destination()).list("bases/")).hasSize(1);
      assertThat(new Recovery(archive()).at(null).catalog().tables()).hasSize(1);
    }
  }

  @Test
  void aSecondClusterIsRefusedFromTheFirstByteOfAnothersCopy() throws Exception {
    try (EmbeddedCluster first = new EmbeddedCluster(root.resolve("first"));
        EmbeddedCluster second = new EmbeddedCluster(root.resolve("second"))) {
      run(first, "CREATE TABLE own AS SELECT 1 AS v");
      // A broken link in a folder's place holds the first copy up, after it has stored the catalog.
      Files.createDirectories(destination());
      archive().mark();
      Path obstacle =
          Files.createSymbolicLink(destination().resolve("bases"), root.resolve("none"));
      CompletableFuture<Void> started =
          CompletableFuture.runAsync(
              () ->
                  EmbeddedCluster.unchecked(() -> {
                    start(first);
                    return first;
                  }),
              Thread::startVirtualThread);
      while (!Files.exists(destination().resolve("catalogs")) && !started.isDone()) {
        Thread.sleep(20);
      }
      assertThatThrownBy(() -> start(second)).hasMessageContaining("another cluster");
      assertThat(progress(second).orderedAt()).isZero();

      Files.delete(obstacle);
      start(first);
      assertThat(new Recovery(archive()).at(null).catalog().tables()).hasSize(1);
      continuity(first).stop();
      started.exceptionally(_ -> null).join();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFilesOfALongLoadAreCopiedBeforeItsCommit(boolean loadIsOlder) throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"));
        Connection loader = old.connect();
        Statement load = loader.createStatement()) {
      if (!loadIsOlder) {
        start(old);
      }
      loader.setAutoCommit(false);
      load.execute(bulk("loaded"));
      if (loadIsOlder) {
        run(old, "CREATE TABLE later (id int)");
        start(old);
      }
      Folder folder = new LocalFolder(destination());
      Deadline patience = Deadline.after(Duration.ofSeconds(40));
      while (folder.list("objects/tables/").noneMatch(name -> name.endsWith(".parquet"))) {
        assertThat(patience.passed()).as("nothing is copied before the commit").isFalse();
        Thread.sleep(100);
      }
      loader.commit();
      continuity(old).stop();
      try (EmbeddedCluster restored = restore(old, null)) {
        assertThat(value(restored, "SELECT count(DISTINCT md5) FROM loaded")).isEqualTo("30000");
      }
    }
  }

  @Test
  void aLostFileOfAnEmptiedTableStopsNoFirstCopy() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      run(old, bulk("reloaded"));
      new LocalCluster(old.directory())
          .withCatalog((transport, catalog) -> {
            try (BlobStore store = old.directory().openStore(transport, catalog)) {
              List<String> files = store.list("tables/", 1_000);
              files.stream().filter(name -> name.endsWith(".parquet")).forEach(store::delete);
              return files;
            }
          });
      run(old, "TRUNCATE reloaded", "INSERT INTO reloaded VALUES (1, 'again')");
      start(old);
      assertThat(new Recovery(archive()).at(null).catalog().tables()).hasSize(1);
    }
  }

  @Test
  void aBackupThatIsStartedAgainKeepsItsRetention() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"))) {
      continuity(old).start(destination().toString(), new S3Service(), "30d");
      continuity(old).stop();
      start(old);
      Entry order =
          new LocalCluster(old.directory())
              .withCatalog((_, catalog) ->
                  ContinuousBackup.stored(catalog, Deadline.after(Duration.ofSeconds(30)))
                      .orElseThrow());
      assertThat(ContinuousBackup.TYPE.read(order).retention()).hasDays(30);
    }
  }

  private static Progress progress(EmbeddedCluster cluster) throws IOException {
    return new LocalCluster(cluster.directory())
        .withCatalog((transport, catalog) -> {
          Deadline deadline = Deadline.after(Duration.ofSeconds(30));
          Member controller =
              catalog.currentFleet(deadline).join().withRole(Member.Role.CONTROLLER).getFirst();
          return transport
              .call(controller.address(), ControlProtocol.BACKUP, Method.NOTHING, deadline)
              .join();
        });
  }

  private static void copy(Path from, Path to) throws IOException {
    if (Files.exists(from)) {
      try (Stream<Path> files = Files.walk(from)) {
        for (Path file : files.toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
  }

  private List<Path> objects() throws IOException {
    try (Stream<Path> files = Files.walk(destination().resolve("objects/tables"))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  /** Sweeps with no retention, until it has deleted something. */
  private static boolean sweep(EmbeddedCluster cluster, Runnable awaitBackup) throws IOException {
    return new LocalCluster(cluster.directory())
        .withCatalog((transport, catalog) -> {
          try (BlobStore store = cluster.directory().openStore(transport, catalog)) {
            TableCleanUp cleanUp = new TableCleanUp(catalog, store, awaitBackup);
            Deadline patience = Deadline.after(Duration.ofSeconds(60));
            while (cleanUp.sweep(Long.MAX_VALUE).deleted() == 0) {
              assertThat(patience.passed()).isFalse();
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            return true;
          }
        });
  }

  @Test
  void cleanUpWaitsForFilesThatHaveYetToBeShipped() throws Exception {
    try (EmbeddedCluster old = new EmbeddedCluster(root.resolve("old"));
        Network network = new Network(null, old.directory().credentials());
        CatalogClient catalog =
            CatalogClient.connect(network, old.description().catalogAddresses());
        BlobStore store = old.directory().openStore(network, catalog);
        BackupKeeper keeper =
            new BackupKeeper(
                new Shipper.Cluster(
                    catalog,
                    store,
                    old.description().database(),
                    old.description().administrator()),
                new BackupPlaces(old.directory())::open)) {
      start(old);
      old.stop("controller-1");
      Files.move(destination(), root.resolve("unmounted"));
      run(old, bulk("brief"));
      Instant between = mark();
      run(old, "DROP TABLE brief");
      catalog.readPoint(new long[0], Deadline.after(Duration.ofSeconds(30))).join();
      keeper.tend(true);

      CompletableFuture<Boolean> swept =
          CompletableFuture.supplyAsync(
              () -> EmbeddedCluster.unchecked(() -> sweep(old, keeper::awaitCopies)),
              Thread::startVirtualThread);
      assertThatThrownBy(() -> swept.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      Files.move(root.resolve("unmounted"), destination());
      assertThat(swept.get(60, TimeUnit.SECONDS)).isTrue();

      try (EmbeddedCluster restored = restore(old, between)) {
        assertThat(value(restored, "SELECT count(DISTINCT md5) FROM brief")).isEqualTo("30000");
      }
    }
  }
}
