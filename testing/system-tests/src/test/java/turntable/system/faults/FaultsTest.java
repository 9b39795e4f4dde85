package turntable.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.FreePorts;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/**
 * The short form of {@code turntable faults}: three kinds of fault and a restart, each on the
 * catalog's leader and a node of each other kind together.
 */
class FaultsTest {
  @Test
  void keepsEveryPromise(@TempDir Path directory) {
    String report =
        run(directory, "corrupt-disk:one-of-each", "freeze:one-of-each", "mute:one-of-each");

    assertThat(report)
        .contains("3 faults")
        .containsPattern("\"fence\":[1-9]")
        .containsPattern("transfer +[1-9]")
        .containsPattern("under lock: table +[1-9]")
        .containsPattern("parcels: handle +[1-9]")
        .containsPattern("parcels: define +[1-9]")
        .containsPattern("log in +[1-9]")
        .containsPattern("order +[1-9]")
        .containsPattern("read tables +[1-9]");
  }

  @Test
  void aRestartShowsToNoClient(@TempDir Path directory) {
    assertThat(run(directory, "replace:one-of-each"))
        .contains("1 faults", "kept: the restart command ends no connection");
  }

  private static String run(Path directory, String... faults) {
    Shell.Result result =
        Shell.run(
            // On few cores, thirteen optimising compilers would leave little for the nodes.
            Map.of("TURNTABLE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1"),
            ProcessCluster.command(
                "faults",
                "--seed",
                "1",
                "--clients",
                "4",
                "--flip-millis",
                "300",
                "--count",
                String.valueOf(faults.length),
                "--seconds",
                "400",
                "--faults",
                String.join(",", faults),
                "--port",
                String.valueOf(FreePorts.block()),
                "--dir",
                directory.resolve("cluster").toString(),
                "--history",
                directory.resolve("history").toString()));
    // First in the message, since CI shows only a few lines of it.
    List<String> broken =
        result.output().lines().dropWhile(line -> !line.startsWith("BROKEN")).toList();
    assertThat(result.status()).as("%s%n%s", String.join("\n", broken), result.output()).isZero();
    return result.output();
  }
}
