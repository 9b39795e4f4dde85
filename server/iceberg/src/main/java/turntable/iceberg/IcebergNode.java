package turntable.iceberg;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;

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

  private final HttpServer server;
  private final Supplier<HttpHandler> starter;
  private @Nullable HttpHandler handler;

  public IcebergNode(Catalog catalog, BlobStore blobs, Settings settings) {
    starter = () -> new Requests(catalog, blobs, settings.secret());
    InetSocketAddress address = new InetSocketAddress(settings.host(), settings.port());
    try {
      if (settings.tls() == null) {
        server = HttpServer.create(address, 0);
      } else {
        HttpsServer secure = HttpsServer.create(address, 0);
        secure.setHttpsConfigurator(new HttpsConfigurator(settings.tls()));
        server = secure;
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot listen on iceberg_port " + settings.port() + ": " + e.getMessage(), e);
    }
    server.createContext("/", exchange -> handler().handle(exchange));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private synchronized HttpHandler handler() {
    if (handler == null) {
      handler = starter.get();
    }
    return handler;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
