package turntable.proxy.dispatch.fleet;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Request;
import turntable.net.Deadline;

/** The tables that this proxy has lately written, as their last read points showed them. */
public final class RecentTargets {
  /** Shorter than a writer stays open when it is idle. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(8);

  /** Tables that share a slot push each other out, which costs them only a read point. */
  private static final int SLOTS = 1 << 13;

  /** How long after a wait for a table's locks others are expected to wait too. */
  private static final Duration CONTENDED_FOR = Duration.ofMillis(500);

  private record Recent(Request.Target target, Deadline expiry) {}

  private final AtomicReferenceArray<@Nullable Recent> slots = new AtomicReferenceArray<>(SLOTS);

  private final AtomicReferenceArray<@Nullable Deadline> contended =
      new AtomicReferenceArray<>(SLOTS);

  public void noteWaitedFor(long tableId) {
    contended.lazySet(slotOf(tableId), Deadline.after(CONTENDED_FOR));
  }

  public boolean isContended(long tableId) {
    Deadline until = contended.get(slotOf(tableId));
    return until != null && !until.passed();
  }

  public void note(Request.Target target) {
    slots.lazySet(slotOf(target.head().id()), new Recent(target, Deadline.after(KEPT_FOR)));
  }

  public void forget(long tableId) {
    if (of(tableId) != null) {
      slots.lazySet(slotOf(tableId), null);
    }
  }

  /** Forgets those of the requested tables that the read point shows to have flipped. */
  public void forgetMoved(long[] requested, ReadPoint point) {
    for (long id : requested) {
      Recent recent = slots.get(slotOf(Math.abs(id)));
      TableHead head = recent == null ? null : point.tables().get(recent.target().head().id());
      if (recent != null
          && head != null
          && head.route().epoch() > recent.target().head().route().epoch()) {
        slots.compareAndSet(slotOf(head.id()), recent, null);
      }
    }
  }

  public Request.@Nullable Target of(long tableId) {
    Recent recent = slots.get(slotOf(tableId));
    return recent != null && recent.target().head().id() == tableId && !recent.expiry().passed()
        ? recent.target()
        : null;
  }

  private static int slotOf(long tableId) {
    return (int) HashCommon.mix(tableId) & (SLOTS - 1);
  }
}
