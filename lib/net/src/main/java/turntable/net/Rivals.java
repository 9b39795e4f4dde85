package turntable.net;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The priorities of the clients that a node has served lately. Safe for several threads. */
final class Rivals {
  /** A client that pauses for longer is slowed for a statement or two when it returns. */
  private static final Duration REMEMBERED = Duration.ofSeconds(10);

  private final AtomicReference<@Nullable Deadline> high = new AtomicReference<>();
  private final AtomicReference<@Nullable Deadline> normal = new AtomicReference<>();

  /** It seldom writes, since every turn of every thread comes here. */
  void note(Share share, long now) {
    if (share.priority() != Priority.LOW && !share.equals(Share.OF_NODE)) {
      var until = share.priority() == Priority.HIGH ? high : normal;
      Deadline known = until.get();
      if (known == null || known.nanoTime() - now < REMEMBERED.toNanos() / 2) {
        until.set(Deadline.after(REMEMBERED));
      }
    }
  }

  boolean outrank(Share share) {
    return switch (share.priority()) {
      case HIGH -> false;
      case NORMAL -> isAbout(high);
      case LOW -> isAbout(high) || isAbout(normal);
    };
  }

  private static boolean isAbout(AtomicReference<@Nullable Deadline> until) {
    Deadline known = until.get();
    return known != null && !known.passed();
  }
}
