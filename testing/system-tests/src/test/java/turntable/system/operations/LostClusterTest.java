package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.lake.SeaweedFs;

/** A continuous backup in S3 goes on through faults, and then the whole cluster is lost. */
class LostClusterTest {
  private static final String DESTINATION = "s3://tests/backups/main";
  private static final Map<String, String> KEY =
      Map.of(
          "TURNTABLE_S3_KEY_ID", SeaweedFs.KEY.id(), "TURNTABLE_S3_SECRET", SeaweedFs.KEY.secret());
  private static final List<String> SMALL =
      List.of("--proxies=1", "--engines-a=1", "--engines-b=1", "--blobs=1");

  @TempDir Path root;

  @Test
  void restoresWhatWasReportedAndATimeOfEachFault() throws Exception {
    Path old = root.resolve("old");
    try (SeaweedFs s3 = new SeaweedFs(root.resolve("weed"));
        ProcessCluster cluster = new ProcessCluster(old, KEY, SMALL.toArray(String[]::new))) {
      String endpoint = "--s3-endpoint=" + s3.bucket().endpoint();
      Transfers transfers = new Transfers(cluster);
      List<Instant> times = new ArrayList<>();
      Instant reported;
      try (transfers) {
        assertThat(cluster.turntable("backup", DESTINATION, "--continuous", endpoint).checked())
            .contains("can be restored up to");

        cluster.signal("KILL", "controller-1", leaderOf(cluster));
        transfers.await(30);
        times.add(Instant.now());
        cluster.turntable("up", "--detach").checked();
        awaitShipped(cluster);

        s3.signal("STOP");
        transfers.await(100);
        times.add(Instant.now());
        s3.signal("CONT");

        JsonNode status = awaitShipped(cluster);
        assertThat(status.get("gaps")).isEmpty();
        reported = Instant.parse(status.get("last_time").asText());
        cluster.signal(
            "KILL", cluster.status().get("nodes").findValuesAsText("name").toArray(String[]::new));
      }
      Map<String, String> variables = new HashMap<>(KEY);
      variables.put("PGPASSWORD", cluster.environment().get("PGPASSWORD"));
      for (Instant time : times) {
        assertThat(restore(variables, transfers, endpoint, "--at=" + time))
            .isEqualTo(Instant.ofEpochMilli(time.toEpochMilli()));
      }
      assertThat(restore(variables, transfers, endpoint)).isAfterOrEqualTo(reported);

      try (Stream<Path> files = Files.walk(old)) {
        assertThat(files.filter(Files::isRegularFile).filter(LostClusterTest::holdsSecret))
            .containsExactly(old.resolve("backup-key"));
      }
    }
  }

  private static boolean holdsSecret(Path file) {
    return EmbeddedCluster.unchecked(() -> Files.readString(file, StandardCharsets.ISO_8859_1))
        .contains(SeaweedFs.KEY.secret());
  }

  private static String leaderOf(ProcessCluster cluster) {
    return cluster
        .status()
        .get("nodes")
        .valueStream()
        .filter(node -> node.path("leader").asBoolean())
        .findAny()
        .orElseThrow()
        .get("name")
        .asText();
  }

  private static JsonNode awaitShipped(ProcessCluster cluster) throws IOException {
    Instant now = Instant.now();
    Deadline patience = Deadline.after(Duration.ofSeconds(90));
    while (true) {
      String printed = cluster.turntable("backup", "--status", "--json").output();
      JsonNode status = ClusterDirectory.JSON.readTree(printed.substring(printed.indexOf('{')));
      if (status.has("last_time") && Instant.parse(status.get("last_time").asText()).isAfter(now)) {
        return status;
      }
      assertThat(patience.passed()).as(printed).isFalse();
    }
  }

  /** Checks the new cluster against the time that the command gives, and returns that. */
  private Instant restore(Map<String, String> variables, Transfers transfers, String... options)
      throws Exception {
    Path directory = Files.createTempDirectory(root, "new");
    List<String> words =
        new ArrayList<>(
            List.of(
                "restore",
                DESTINATION,
                "--dir=" + directory,
                "--port=" + FreePorts.block(),
                "--catalogs=1",
                "--memory=3000"));
    words.addAll(SMALL);
    words.addAll(List.of(options));
    String printed =
        Shell.run(variables, ProcessCluster.command(words.toArray(String[]::new))).checked();
    Instant time = Instant.parse(printed.replaceAll("(?s).* as of (\\S+Z).*", "$1"));
    try (EmbeddedCluster restored = new EmbeddedCluster(directory)) {
      transfers.checkRestored(restored, time);
    }
    return time;
  }
}
