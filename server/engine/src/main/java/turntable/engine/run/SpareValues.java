package turntable.engine.run;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Reply.Spare;
import turntable.sql.type.SequenceRef.Drawn;

/**
 * The sequence values that pass from one attempt at a write to the next, so that a flip leaves no
 * gap. Those that are drawn under a row's lock do not, as they must follow that row's order.
 */
public final class SpareValues {
  /** They travel in messages. */
  private static final int MAX_DRAWS = 10_000;

  // Guarded by this.
  private final List<Spare> all = new ArrayList<>(0);
  private final List<Spare> untaken = new ArrayList<>(0);
  private boolean open;
  private boolean anyReply;

  public synchronized void open(List<Spare> given) {
    all.addAll(given);
    untaken.addAll(given);
    open = true;
  }

  /** For a keyed write, whose proxy may run it again whatever its reply. */
  public synchronized void openForAnyReply() {
    open = true;
    anyReply = true;
  }

  /** Call it before any row is locked. */
  public synchronized void close() {
    open = false;
    untaken.clear();
  }

  /** Up to so many values of an earlier attempt, or null if none is left. */
  synchronized @Nullable Spare take(long sequenceId, int count) {
    for (int i = 0; i < untaken.size(); i++) {
      if (untaken.get(i).sequenceId() == sequenceId) {
        Spare next = untaken.remove(i);
        Drawn rest = next.values().after(count);
        if (rest.count() > 0) {
          untaken.add(i, next.with(rest));
        }
        return next.with(next.values().upTo(count));
      }
    }
    return null;
  }

  synchronized void add(Spare drawn) {
    if (open && all.size() < MAX_DRAWS) {
      all.add(drawn);
    }
  }

  /** Whether these may be only the first of what was drawn. */
  public static boolean mayBeCut(List<Spare> values) {
    return values.size() >= MAX_DRAWS;
  }

  /** {@code goesOn} says that the reply itself asks for another attempt. */
  synchronized List<Spare> forReply(boolean goesOn) {
    return goesOn || anyReply ? List.copyOf(all) : List.of();
  }
}
