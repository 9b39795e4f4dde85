package turntable.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/** Finds free loopback ports below the range that the system gives to outgoing connections. */
public final class FreePorts {
  private FreePorts() {}

  /** The first of a hundred free ports. */
  public static int block() {
    return new Random()
        .ints(1_000, 100, 200)
        .map(hundred -> hundred * 100)
        .filter(first -> IntStream.range(first, first + 100).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
