package turntable.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;

/** Clusters whose nodes serve health and metrics. */
public final class Monitoring {
  private Monitoring() {}

  /** Makes the cluster with an HTTP port for each node, and returns its directory. */
  public static Path create(Path root, ClusterDescription plain) throws IOException {
    ObjectNode description = ClusterDirectory.JSON.valueToTree(plain);
    for (JsonNode node : description.get("nodes")) {
      ((ObjectNode) node).put("http_port", node.get("port").asInt() + 50);
    }
    new ClusterDirectory(root)
        .create(ClusterDirectory.JSON.treeToValue(description, ClusterDescription.class));
    return root;
  }

  public static HttpResponse<String> get(@Nullable Integer port, String path)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
