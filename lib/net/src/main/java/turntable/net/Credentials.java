package turntable.net;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** What makes a node one of the cluster: the shared secret and, off loopback, its certificate. */
public record Credentials(byte[] secret, @Nullable Tls tls) {
  /** Both contexts present this node's certificate and trust only the cluster's authority. */
  public record Tls(SslContext server, SslContext client) {}
}
