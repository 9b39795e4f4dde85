package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** What makes a node one of the cluster: the shared secret and, off loopback, its certificate. */
public record Credentials(byte[] secret, @Nullable Tls tls) {
  /** Both contexts present this node's certificate and trust only the cluster's authority. */
  public record Tls(SslContext server, SslContext client) {}

  /**
   * For a process that only calls, and has no certificate.
   *
   * @param authority the certificate that it trusts, or null without TLS
   */
  public static Credentials ofGuest(byte[] secret, @Nullable String authority) {
    if (authority == null) {
      return new Credentials(secret, null);
    }
    try {
      SslContext client =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(new ByteArrayInputStream(authority.getBytes(UTF_8)))
              .endpointIdentificationAlgorithm(null)
              .build();
      return new Credentials(secret, new Tls(client, client));
    } catch (SSLException e) {
      throw new IllegalArgumentException("the authority's certificate is unusable", e);
    }
  }
}
