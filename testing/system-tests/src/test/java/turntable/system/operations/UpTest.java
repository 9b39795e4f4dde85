package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

final class UpTest {
  private static void signal(String signal, long pid) {
    Shell.run(Map.of(), List.of("sh", "-c", "kill -s " + signal + " " + pid)).checked();
  }

  @Test
  void oneFailedDiskLeavesTheOtherNodesRunning(@TempDir Path root) throws Exception {
    String size = "--proxies 1 --engines-a 1 --engines-b 0 --blobs 3 --catalogs 1";
    try (ProcessCluster cluster = new ProcessCluster(root, size.split(" "))) {
      ClusterDirectory directory = new ClusterDirectory(root);
      LocalCluster local = new LocalCluster(directory);
      var blob = local.description().node("blob-2");
      local.stop(List.of(blob, local.description().node("proxy-1")));
      Files.move(directory.dataDirectory(blob), root.resolve("failed"));
      Files.createFile(directory.dataDirectory(blob));

      assertThatThrownBy(() -> cluster.turntable("up", "--detach").checked())
          .hasMessageContaining("blob-2 stopped");
      cluster.connect().close();
      assertThatThrownBy(() -> cluster.turntable("catalog", "remove", "blob-2").checked())
          .hasMessageContaining("blob-2 is not a catalog node");
    }
  }

  @Test
  void itWaitsForANodeThatRunsButDoesNotServeYet(@TempDir Path temporary) throws Exception {
    Path root = temporary.resolve("cluster");
    String size = "--proxies 1 --engines-a 1 --engines-b 1 --blobs 1 --catalogs 1";
    try (ProcessCluster cluster = new ProcessCluster(root, size.split(" "));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      LocalCluster local = new LocalCluster(new ClusterDirectory(root));
      var proxy = local.description().node("proxy-1");
      local.stop(List.of(proxy));
      Future<?> start = threads.submit(() -> cluster.turntable("node", "start", "proxy-1"));
      while (local.process(proxy).isEmpty() && !start.isDone()) {
        Thread.sleep(1);
      }
      long pid = local.process(proxy).orElseThrow().pid();
      signal("STOP", pid);
      Future<?> up =
          threads.submit(() -> {
            local.up();
            return true;
          });
      Thread.sleep(1_000);
      boolean returnedEarly = up.isDone();
      signal("CONT", pid);
      assertThat(returnedEarly).isFalse();
      up.get();
      cluster.connect().close();
    }
  }
}
