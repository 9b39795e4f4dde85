package turntable.cli.rehearsal;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process's ports in the scratch cluster. They come from the real cluster's range, and from the
 * system only if that has none left.
 */
final class ScratchPorts implements AutoCloseable {
  static final String LOOPBACK = "127.0.0.1";

  private static final String PREFERRED = "ports";

  private final Path stage;
  private final List<Socket> reservations = new ArrayList<>();
  private List<Integer> preferred = List.of();

  /** A process claims a port by locking the byte at that position. */
  private @Nullable FileChannel claims;

  private int tried;

  ScratchPorts(Path stage) {
    this.stage = stage;
  }

  void prefer(List<Integer> ports) {
    preferred = ports;
  }

  /** For the director, who does not know the real cluster. */
  void savePreferred() throws IOException {
    Files.write(stage.resolve(PREFERRED), preferred.stream().map(String::valueOf).toList());
  }

  void loadPreferred() throws IOException {
    if (Files.exists(stage.resolve(PREFERRED))) {
      prefer(Files.readAllLines(stage.resolve(PREFERRED)).stream().map(Integer::valueOf).toList());
    }
  }

  int take() throws IOException {
    while (tried < preferred.size()) {
      int port = preferred.get(tried++);
      try {
        if (claim(port)) {
          return reserve(port);
        }
      } catch (BindException _) {
        // Another program has it.
      }
    }
    return reserve(0);
  }

  private boolean claim(int port) throws IOException {
    if (claims == null) {
      claims =
          FileChannel.open(
              Files.createDirectories(stage).resolve("claims"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
    }
    return claims.tryLock(port, 1, false) != null;
  }

  /** A socket that is only bound keeps outgoing connections off its port, but not a listener. */
  private int reserve(int port) throws IOException {
    Socket socket = new Socket();
    reservations.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port));
    return socket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (Socket reservation : reservations) {
      reservation.close();
    }
    if (claims != null) {
      claims.close();
    }
  }
}
