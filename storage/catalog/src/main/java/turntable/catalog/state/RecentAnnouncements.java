package turntable.catalog.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Announcements;

/** The messages of the latest commits. No outcome depends on them, so members may differ. */
final class RecentAnnouncements {
  private static final long KEPT_BYTES = 32 << 20;

  /** A reply ends with the commit that takes it past this. */
  private static final long REPLY_BYTES = 1 << 20;

  private static final long OVERHEAD_BYTES = 48;

  private final Deque<Announcements.Made> kept = new ArrayDeque<>();
  private long bytes;
  private long lastForgotten;

  void add(long position, byte[] message) {
    kept.add(new Announcements.Made(position, message));
    bytes += bytesOf(kept.getLast());
    while (bytes > KEPT_BYTES) {
      lastForgotten = kept.getFirst().position();
      bytes -= bytesOf(kept.removeFirst());
    }
  }

  Announcements between(long after, long now) {
    List<Announcements.Made> wanted =
        kept.reversed().stream().takeWhile(each -> each.position() > after).toList().reversed();
    List<Announcements.Made> made = new ArrayList<>();
    long through = now;
    long size = 0;
    for (Announcements.Made each : wanted) {
      if (size >= REPLY_BYTES && each.position() > made.getLast().position()) {
        through = each.position() - 1;
        break;
      }
      made.add(each);
      size += bytesOf(each);
    }
    return new Announcements(Math.max(after, lastForgotten), through, made);
  }

  Optional<StateChunk.LastAnnounced> last() {
    long position = kept.isEmpty() ? lastForgotten : kept.getLast().position();
    return position == 0 ? Optional.empty() : Optional.of(new StateChunk.LastAnnounced(position));
  }

  void restore(StateChunk.LastAnnounced last) {
    lastForgotten = last.position();
  }

  private static long bytesOf(Announcements.Made made) {
    return OVERHEAD_BYTES + made.message().length;
  }
}
