package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.system.ProcessCluster;

class RehearsalTest {
  @TempDir private Path directory;

  @Test
  void nodesRehearseUnseenUnlessTheClusterNeedsThemOrTheyCannot() throws Exception {
    String size = "--proxies 1 --engines-a 1 --engines-b 0 --blobs 1 --catalogs 1";
    try (ProcessCluster cluster =
        new ProcessCluster(directory, ProcessCluster.rehearsing(1), size.split(" ", -1))) {
      for (String node : List.of("catalog-1", "engine-a-1", "proxy-1")) {
        assertThat(log(node)).as(node).contains("rehearsed, after");
      }
      assertThat(directory.resolve("run/rehearsal/log")).content().containsPattern("played [1-9]");
      int first = new ClusterDirectory(directory).description().endpointPort();
      assertThat(scratchPorts())
          .hasSizeGreaterThan(5)
          .allMatch(port -> port >= first && port <= first + 99);
      assertThat(count(cluster, "SELECT count(*) FROM turntable.routes")).isZero();
      assertThat(count(cluster, "SELECT sum(statements) FROM turntable.engines")).isZero();
      assertThat(count(cluster, "SELECT count(*) FROM turntable.commits")).isZero();

      cluster.signal("KILL", "engine-a-1");
      cluster.turntable("node", "start", "engine-a-1").checked();
      assertThat(log("engine-a-1")).contains("since the cluster needs this node");

      cluster.signal("KILL", "proxy-1");
      Files.move(directory.resolve("run/rehearsal"), directory.resolve("moved"));
      Files.writeString(directory.resolve("run/rehearsal"), "no folder");
      cluster.turntable("node", "start", "proxy-1").checked();
      assertThat(log("proxy-1")).contains("could not rehearse");
      assertThat(count(cluster, "SELECT 7")).isEqualTo(7);
    }
  }

  private List<Integer> scratchPorts() throws IOException {
    return Pattern.compile("on the ports \\[(.*)]")
        .matcher(Files.readString(directory.resolve("run/rehearsal/log")))
        .results()
        .flatMap(found -> Stream.of(found.group(1).split(", ", -1)))
        .map(Integer::valueOf)
        .toList();
  }

  private String log(String node) throws IOException {
    return Files.readString(directory.resolve("logs/" + node + ".log"));
  }

  private static long count(ProcessCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
