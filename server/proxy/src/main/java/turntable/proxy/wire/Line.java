package turntable.proxy.wire;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * What is known of a client's connection, whichever process now has its socket.
 *
 * @param toEndpoint whether it was made to the port that a machine's proxies share
 */
public record Line(String host, int port, boolean toEndpoint) {
  public InetSocketAddress peer() {
    return new InetSocketAddress(InetAddress.ofLiteral(host), port);
  }
}
