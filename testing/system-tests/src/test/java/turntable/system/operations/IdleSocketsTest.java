package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.system.Monitoring;
import turntable.system.ProcessCluster;

/** Sockets that say nothing must not keep others out. The limits are those of a real process. */
class IdleSocketsTest {
  private static final int IDLE = 1100;

  private static ClusterDescription description;
  private static ProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path root) throws IOException {
    Monitoring.create(root, Layouts.smallest());
    description = new ClusterDirectory(root).description();
    cluster = new ProcessCluster(root);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static int statusBehindIdleSockets(int port, String path) throws Exception {
    List<Socket> idle = new ArrayList<>();
    try {
      while (idle.size() < IDLE) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      return Monitoring.get(port, path).statusCode();
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void aProxyStillTellsItsLoadBalancerThatItAccepts() throws Exception {
    assertThat(statusBehindIdleSockets(description.node("proxy-1").httpPort(), "/accepting"))
        .isEqualTo(200);
  }

  @Test
  void theIcebergPortStillAnswers() throws Exception {
    assertThat(statusBehindIdleSockets(description.icebergPort(), "/v1/config")).isEqualTo(401);
  }

  @Test
  void theConsoleStillAnswers() throws Exception {
    assertThat(statusBehindIdleSockets(description.consolePort(), "/")).isEqualTo(401);
  }
}
