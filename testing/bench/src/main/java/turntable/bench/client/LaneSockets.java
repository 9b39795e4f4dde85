package turntable.bench.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Gives the driver, which knows this class by its name, the socket of the client that connects. */
public final class LaneSockets extends SocketFactory {
  static final ScopedValue<Client> CONNECTING = ScopedValue.newInstance();

  private final Client client = CONNECTING.get();

  @Override
  public Socket createSocket() throws IOException {
    return client.newSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) {
    throw new UnsupportedOperationException();
  }
}
