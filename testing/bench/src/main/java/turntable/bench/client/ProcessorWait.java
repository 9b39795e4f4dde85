package turntable.bench.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long this thread has been ready to run, but without a processor, as Linux counts it. */
final class ProcessorWait {
  private static final Path COUNTERS = Path.of("/proc/thread-self/schedstat");

  private ProcessorWait() {}

  static long nanos() {
    try {
      return Long.parseLong(Files.readString(COUNTERS).split(" ", -1)[1]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
