package turntable.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.stream.IntStream;

/** Finds free loopback ports below the range that the system gives to outgoing connections. */
public final class FreePorts {
  /**
   * A block looks free until its nodes have started, and while they restart. So a process listens
   * on one further port for each of its latest blocks, which keeps other processes off them.
   */
  private static final Deque<ServerSocket> CLAIMS = new ArrayDeque<>();

  private static final int CLAIMS_KEPT = 4;
  private static final int FIRST_CLAIM_PORT = 9_800;

  private FreePorts() {}

  /** The first of a hundred free ports. */
  public static synchronized int block() {
    try {
      if (CLAIMS.size() == CLAIMS_KEPT) {
        CLAIMS.remove().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Random()
        .ints(1_000, 100, 200)
        .map(hundred -> hundred * 100)
        .filter(FreePorts::claim)
        .findFirst()
        .orElseThrow();
  }

  private static boolean claim(int first) {
    try {
      // First, since testing a port takes it from its owner for a moment.
      ServerSocket claim = listen(FIRST_CLAIM_PORT + first / 100);
      if (IntStream.range(first, first + 100).allMatch(FreePorts::isFree)) {
        return CLAIMS.add(claim);
      }
      claim.close();
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = listen(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
