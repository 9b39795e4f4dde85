package turntable.system.operations;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A relay on loopback that can drop a connection's bytes, as a firewall that has forgotten it does.
 */
final class FadingLink implements AutoCloseable {
  private static final int BUSY_BYTES = 300_000;

  private final ServerSocket entrance = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicBoolean armed = new AtomicBoolean();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  FadingLink(int to) throws IOException {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            while (true) {
              relay(entrance.accept(), to);
            }
          } catch (IOException _) {
            // It has been closed.
          }
        });
  }

  private void relay(Socket client, int to) throws IOException {
    try {
      Socket server = new Socket(InetAddress.getLoopbackAddress(), to);
      sockets.addAll(List.of(client, server));
      AtomicBoolean silent = new AtomicBoolean();
      Thread.ofPlatform().daemon().start(() -> pass(client, server, silent));
      Thread.ofPlatform().daemon().start(() -> pass(server, client, silent));
    } catch (ConnectException _) {
      client.close();
    }
  }

  int port() {
    return entrance.getLocalPort();
  }

  void silenceNextBusyConnection() {
    armed.set(true);
  }

  private void pass(Socket from, Socket to, AtomicBoolean silent) {
    try {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[8192];
      for (int total = 0, count;
          (count = from.getInputStream().read(bytes)) > 0 && !silent.get();
          total += count) {
        to.getOutputStream().write(bytes, 0, count);
        if (total > BUSY_BYTES && armed.getAndSet(false)) {
          silent.set(true);
        }
      }
      if (!silent.get()) {
        to.close();
      }
    } catch (IOException _) {
      // One side has gone.
    }
  }

  @Override
  public void close() throws IOException {
    entrance.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
