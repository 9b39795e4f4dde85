package turntable.bench.faults.inject;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/**
 * Stands between the nodes, each of which has a loopback address of its own. A cut link holds its
 * bytes and delivers them when it heals, as TCP does, so stale messages arrive late.
 */
final class Forwarders implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  /** One direction between two hosts. */
  record Link(String from, String to) {}

  private final Map<InetSocketAddress, ServerSocket> listeners = new ConcurrentHashMap<>();
  private final Map<Link, CountDownLatch> cuts = new ConcurrentHashMap<>();
  private final Map<Link, Supplier<Duration>> delays = new ConcurrentHashMap<>();

  /** Passes connections to {@code advertised} on to the node, unless it already does. */
  void open(InetSocketAddress advertised, InetSocketAddress node) throws IOException {
    if (listeners.containsKey(advertised)) {
      return;
    }
    ServerSocket listener = new ServerSocket();
    listeners.put(advertised, listener);
    listener.bind(advertised);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = listener.accept();
          Thread.startVirtualThread(() -> forward(caller, node));
        }
      } catch (IOException _) {
        // It was shut.
      }
    });
  }

  /** Refuses new connections, as a dead node's port does. */
  void shut(InetSocketAddress advertised) {
    Optional.ofNullable(listeners.remove(advertised)).ifPresent(Forwarders::drop);
  }

  void cut(Link link) {
    cuts.putIfAbsent(link, new CountDownLatch(1));
  }

  /** Holds each burst of bytes, and those that come meanwhile. */
  void delay(Link link, Supplier<Duration> each) {
    delays.put(link, each);
  }

  void heal() {
    delays.clear();
    cuts.values().forEach(CountDownLatch::countDown);
    cuts.clear();
  }

  private void forward(Socket caller, InetSocketAddress node) {
    String from = caller.getInetAddress().getHostAddress();
    String to = node.getAddress().getHostAddress();
    try (caller;
        Socket callee = new Socket(node.getAddress(), node.getPort())) {
      Thread.startVirtualThread(() -> pump(callee, caller, new Link(to, from)));
      pump(caller, callee, new Link(from, to));
    } catch (IOException _) {
      // The node is not listening, and the caller sees its connection end.
    }
  }

  private void pump(Socket source, Socket sink, Link link) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      OutputStream out = sink.getOutputStream();
      while (true) {
        int length = in.read(buffer);
        CountDownLatch cut = cuts.get(link);
        if (cut != null) {
          cut.await();
        }
        if (length < 0) {
          return;
        }
        Supplier<Duration> delay = delays.get(link);
        if (delay != null) {
          Thread.sleep(delay.get());
        }
        out.write(buffer, 0, length);
        if (delay != null) {
          out.write(in.readNBytes(in.available()));
        }
      }
    } catch (IOException _) {
      // One end is gone, and closing tells the other.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void drop(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    heal();
    listeners.keySet().forEach(this::shut);
  }
}
