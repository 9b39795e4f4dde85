package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import turntable.system.Polling;
import turntable.system.ToleratesPauses;

/** Whatever a lake's writers do, a table has its own source's rows, or says that it has not. */
@ToleratesPauses
final class LakeWritersTest extends ClusterWithLake {
  private String count(String table) {
    return query("SELECT count(n) FROM " + table);
  }

  private static Path pathOf(String location) {
    return Path.of(location.substring("file://".length()));
  }

  @Test
  void aTableInS3ReadsOnlyItsOwnFolderOrTheRoot() {
    lake.run("create('clicks.t', batch(0))");
    lake.adopt(cluster, "clicks.t").checked();
    String outside = lake.run("put('s3://tests/wages/0.parquet', batch(1))");
    lake.run("table('clicks.t').add_files(['%s'])", outside);
    assertThat(lake.adopt(cluster, "clicks.t").output()).contains("Refused", outside, "--root");

    String endpoint = lake.server().bucket().endpoint();
    lake.run("put('s3://tests/wages2/0.parquet', batch(1))");
    assertThat(
            adopt(
                    "s3://tests/wages2",
                    "beside",
                    "--s3-endpoint",
                    endpoint,
                    "--root",
                    "s3://tests/wages")
                .output())
        .contains("Refused", "not under");

    lake.run("[create('wide.' + name, pa.table({'n': [1]})) for name in 'ab']");
    lake.run(
        "table('wide.a').add_files([put('s3://warehouse/wide/b/data/0.parquet', pa.table({'n': [2]}))])");
    assertThat(lake.adopt(cluster, "wide.a").output()).contains("Refused", "not under");
    lake.adopt(cluster, "wide.a", "--root", "s3://warehouse/wide").checked();
    assertThat(query("SELECT sum(n) FROM wide.a")).isEqualTo("3");
  }

  @Test
  void theMetadataDoesNotChooseItsFolder() throws Exception {
    lake.run("create('disk.widened', batch(0), within=local)");
    String location =
        lake.run(
            "((t := table('disk.widened', local)).add_files([put('wages/0.parquet', batch(1))]), t.metadata_location)[1]");
    Path file = pathOf(location);
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("\"location\":\"[^\"]*\"", "\"location\":\"file://" + directory + '"'));
    assertThat(adopt(location, "widened").output()).contains("Refused", "wages/0.parquet");
    adopt(location, "widened", "--root", directory.toString()).checked();
    assertThat(count("widened")).isEqualTo("20");
  }

  @Test
  void aLinkDoesNotLeadOutOfAFolder() throws Exception {
    lake.run("[put(name + '/0.parquet', batch(0)) for name in ['linked', 'private']]");
    Path folder = directory.resolve("linked");
    String byLink = "file://" + Files.createSymbolicLink(directory.resolve("current"), folder);
    adopt(byLink, "by_link").checked();
    Files.createSymbolicLink(folder.resolve("1.parquet"), Path.of("0.parquet"));
    adopt("file://" + folder, "linked").checked();
    Polling.until(() -> count("by_link").equals("20"));

    Files.createSymbolicLink(folder.resolve("more"), directory.resolve("private"));
    assertThat(adopt("file://" + folder, "linked").output()).contains("Refused", "linked/more");
    assertThat(adopt(byLink, "by_link").output()).contains("Refused", "current/more");
    Files.move(folder, directory.resolve("unlinked"));
    Files.createSymbolicLink(folder, directory.resolve("private"));
    assertThat(adopt("file://" + folder, "linked").output()).contains("Refused", "not under");
  }

  @Test
  void aBucketIsKnownByItsServer() throws Exception {
    String endpoint = lake.server().bucket().endpoint();
    lake.run("put('s3://tests/same/0.parquet', batch(0))");
    adopt("s3://tests/same", "here", "--s3-endpoint", endpoint).checked();
    lake.run("create('served.t', batch(0))");
    lake.adopt(cluster, "served.t").checked();
    try (SeaweedFs second = new SeaweedFs(directory.resolve("second"))) {
      String other = second.bucket().endpoint();
      lake.run("put('s3://tests/same/0.parquet', batch(7).slice(5), '%s')", other);
      adopt("s3://tests/same", "there", "--s3-endpoint", other).checked();
      adopt("s3://tests/same", "here").checked();
      assertThat(count("here")).isEqualTo("10");
      assertThat(count("there")).isEqualTo("5");
      assertThat(adopt("s3://tests/same", "which").output()).contains(endpoint, other);

      assertThat(adopt("s3://tests/same", "here", "--s3-endpoint", other).status()).isNotZero();
      assertThat(
              cluster
                  .turntable("adopt", "--catalog", lake.server().catalog(), "--s3-endpoint", other)
                  .output())
          .contains("other files");
      assertThat(count("here")).isEqualTo("10");
      assertThat(count("served.t")).isEqualTo("10");

      adopt("s3://tests/same", "there", "--s3-endpoint", other.replace("127.0.0.1", "localhost"))
          .checked();
      assertThat(count("there")).isEqualTo("5");
    }
  }

  @Test
  void anOlderMetadataFileDoesNotUndoARollback() {
    lake.run("create('disk.undone', batch(0), within=local)");
    String older = lake.run("append('disk.undone', batch(1), local)");
    adopt(older, "undone").checked();
    lake.run(
        "(t := table('disk.undone', local)).manage_snapshots().rollback_to_snapshot(t.snapshots()[0].snapshot_id).commit()");
    adopt(lake.run("table('disk.undone', local).metadata_location"), "undone").checked();
    assertThat(adopt(older, "undone").output()).contains("Refused", "older");
    assertThat(count("undone")).isEqualTo("10");
  }

  @Test
  void aTakeOverNoticesALaterMetadataFileOfAnyName() throws Exception {
    Path first = pathOf(lake.run("create('disk.renumbered', batch(0), within=local)"));
    String renamed = "file://" + Files.move(first, first.resolveSibling("v7.metadata.json"));
    adopt(renamed, "renumbered").checked();
    lake.run("local.register_table('disk.registered', '%s')", renamed);
    String next = lake.run("append('disk.registered', batch(1), local)");
    assertThat(takeOver("renumbered").output()).contains("Refused", next);
    adopt(next, "renumbered").checked();
    takeOver("renumbered").checked();
    assertThat(count("renumbered")).isEqualTo("20");
  }

  @Test
  void aTakeOverNoticesCommitsWhoseMetadataIsElsewhere() {
    adopt(lake.run("create('disk.moved', batch(0), within=local)"), "moved").checked();
    lake.run(
        "table('disk.moved', local).transaction().set_properties({'write.metadata.path': 'file://%s/elsewhere'}).commit_transaction()",
        directory);
    lake.run("append('disk.moved', batch(1), local)");
    assertThat(takeOver("moved").output()).contains("Refused", "moved/data/");
  }

  @Test
  void aFolderThatAJobHasEmptiedIsNotTakenOver() throws Exception {
    lake.run("put('overwritten/0.parquet', batch(0))");
    Path folder = directory.resolve("overwritten");
    adopt("file://" + folder, "overwritten").checked();
    Files.delete(folder.resolve("0.parquet"));
    Files.createDirectories(folder.resolve("_temporary/0"));
    assertThat(takeOver("overwritten").output()).contains("Refused", "no Parquet file");
    lake.run("put('overwritten/1.parquet', batch(1))");
    takeOver("overwritten").checked();
    assertThat(count("overwritten")).isEqualTo("10");
  }

  @Test
  void noTagIsSetWhileACommitIsUnderWay() {
    lake.run("create('racing.t', batch(0))");
    lake.adopt(cluster, "racing.t").checked();
    lake.run("(commit := table('racing.t').transaction()).append(batch(1))");
    assertThat(takeOver("racing.t").output()).contains("Refused", "stop the writers");
    assertThat(lake.run("list(table('racing.t').refs())")).isEqualTo("['main']");
    lake.run("commit.commit_transaction()");
    takeOver("racing.t").checked();
    assertThat(count("racing.t")).isEqualTo("20");
  }
}
