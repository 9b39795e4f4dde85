package turntable.system.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;

/** A lake's catalog may quote the token that it refuses, so its words are not passed on. */
@ToleratesPauses
class CatalogErrorsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"error\": {\"code\": 403, \"type\": \"ForbiddenException\", \"message\": \"not %s\"}}",
        "%s"
      })
  void neitherTheErrorNorTheClientsLogShowsTheToken(String refusal) throws IOException {
    HttpServer catalog =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    catalog.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String token = exchange.getRequestHeaders().getFirst("Authorization").split(" ", -1)[1];
            exchange.sendResponseHeaders(403, 0);
            exchange.getResponseBody().write(refusal.formatted(token).getBytes(UTF_8));
          }
        });
    catalog.start();
    try {
      Shell.Result adoption =
          Shell.run(
              Map.of("TURNTABLE_LAKE_CATALOG_TOKEN", "hush"),
              ProcessCluster.command(
                  "adopt",
                  "--dir=" + EmbeddedCluster.shared().directory().root(),
                  "--catalog=http://127.0.0.1:" + catalog.getAddress().getPort()));
      assertThat(adoption.output()).doesNotContain("hush").contains("it refused the keys");
    } finally {
      catalog.stop(0);
    }
  }
}
