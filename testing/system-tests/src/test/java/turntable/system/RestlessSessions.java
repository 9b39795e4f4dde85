package turntable.system;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Member;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;
import turntable.net.Address;
import turntable.net.Network;
import turntable.proxy.move.Balance;

/**
 * Keeps a cluster's sessions moving between its proxies, by telling each that the other is far
 * emptier. A test that still passes shows that its sessions' state goes along.
 */
public final class RestlessSessions implements AutoCloseable {
  private static final int EVERY_MILLIS = 10;
  private static final int FAR_EMPTIER = -1_000;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Network network;

  public RestlessSessions(ClusterDirectory directory) throws IOException {
    network = new Network(null, directory.credentials());
    List<NodeDescription> proxies = directory.description().withRole(Member.Role.PROXY);
    for (int i = 0; i < proxies.size(); i++) {
      Address from = proxies.get(i).address();
      Balance.Load next =
          new Balance.Load(proxies.get((i + 1) % proxies.size()).member(1), FAR_EMPTIER);
      var _ =
          timer.scheduleWithFixedDelay(
              () -> network.send(from, Balance.TELL, next), 0, EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    timer.close();
    network.close();
  }
}
