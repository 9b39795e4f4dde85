package turntable.iceberg;

import java.net.InetSocketAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.net.http.HttpPort;

/**
 * The port that Iceberg's readers use. Until the first request it holds a socket and nothing else.
 */
public final class IcebergNode implements AutoCloseable {
  /**
   * How it listens.
   *
   * @param secret signs tokens and keys, which then outlive a restart
   * @param tls null to serve plain HTTP
   */
  public record Settings(String host, int port, byte[] secret, @Nullable SSLContext tls) {}

  private static final int MAX_REQUEST_BYTES = 1 << 14;

  private final HttpPort port;
  private final Supplier<Requests> starter;
  private @Nullable Requests handler;

  public IcebergNode(Catalog catalog, BlobStore blobs, Settings settings) {
    starter = () -> new Requests(catalog, blobs, settings.secret());
    port =
        new HttpPort(
            new HttpPort.Settings(
                "iceberg_port",
                new InetSocketAddress(settings.host(), settings.port()),
                MAX_REQUEST_BYTES,
                settings.tls()),
            exchange ->
                Thread.startVirtualThread(() -> {
                  try (exchange) {
                    handler().handle(exchange);
                  }
                }));
  }

  private synchronized Requests handler() {
    if (handler == null) {
      handler = starter.get();
    }
    return handler;
  }

  @Override
  public void close() {
    port.close();
  }
}
