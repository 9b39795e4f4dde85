package turntable.system.operations;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;

/**
 * A cluster whose disks name no real address, so that they can be opened on whatever ports are
 * free.
 */
final class PortableCluster {
  private PortableCluster() {}

  static ClusterDescription layout() throws IOException {
    ObjectNode description = ClusterDirectory.JSON.valueToTree(Layouts.smallest());
    for (JsonNode node : description.get("nodes")) {
      if (List.of("catalog", "blob").contains(node.get("role").asText())) {
        ((ObjectNode) node).put("advertised", node.get("name").asText() + ":1");
      }
    }
    return ClusterDirectory.JSON.treeToValue(description, ClusterDescription.class);
  }

  /** Reads the stored description first, so that it too must still be readable. */
  static EmbeddedCluster start(ClusterDirectory directory) throws IOException {
    ClusterDescription layout = layout();
    assertThat(layout.catalogAddresses()).isEqualTo(directory.description().catalogAddresses());
    directory.describe(layout);
    Map<Address, Address> listening =
        layout.nodes().stream()
            .collect(Collectors.toMap(NodeDescription::address, NodeDescription::listenAddress));
    return new EmbeddedCluster(
        directory.root(), (_, network) -> new Translated(network, listening));
  }

  private record Translated(Transport network, Map<Address, Address> listening)
      implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (!listening.containsKey(to)) {
        return CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.NOT_SENT, "no node is on a spare port"));
      }
      return network.call(requireNonNull(listening.get(to)), method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(requireNonNull(listening.get(to)), method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(method, handler);
    }
  }
}
