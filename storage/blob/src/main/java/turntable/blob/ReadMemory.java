package turntable.blob;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has a node's long reads take turns at an eighth of its heap. The largest run alone. */
final class ReadMemory {
  private static final int KB = 1 << 10;

  /** A statement's look-up must not wait behind whole files. */
  private static final int SHORT_BYTES = 256 << 10;

  private final int totalKb = (int) (Runtime.getRuntime().maxMemory() / 8 / KB);
  private final Semaphore freeKb = new Semaphore(totalKb, true);

  <T extends @Nullable Object> T inTurn(long bytes, Supplier<T> read) {
    if (bytes <= SHORT_BYTES) {
      return read.get();
    }
    int kb = Math.clamp(bytes / KB, 1, totalKb);
    freeKb.acquireUninterruptibly(kb);
    try {
      return read.get();
    } finally {
      freeKb.release(kb);
    }
  }
}
