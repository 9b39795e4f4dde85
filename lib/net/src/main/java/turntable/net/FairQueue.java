package turntable.net;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A queue for each {@link Share}. The roles of one priority take turns, and each role's items keep
 * their order. Not safe for several threads.
 */
public final class FairQueue<T> {
  /** Comparing a few roles evens their loads out, however many wait. */
  private static final int ROLES_COMPARED = 8;

  /** The role whose turn is next comes first. No queue is empty. */
  private final Map<Priority, SequencedMap<Share, Queue<T>>> roles = new EnumMap<>(Priority.class);

  public void add(Share share, T item) {
    rolesAt(share.priority()).computeIfAbsent(share, _ -> new ArrayDeque<>(2)).add(item);
  }

  public boolean has(Priority priority) {
    return !rolesAt(priority).isEmpty();
  }

  /** The highest priority that waits, or null if nothing does. */
  public @Nullable Priority highest() {
    for (Priority priority : Priority.HIGHEST_FIRST) {
      if (has(priority)) {
        return priority;
      }
    }
    return null;
  }

  /** Whether a newcomer of this priority would stand behind anything. */
  public boolean hasAtOrAbove(Priority priority) {
    Priority highest = highest();
    return highest != null && !priority.isAbove(highest);
  }

  /** The item whose turn is next. */
  public @Nullable T peek() {
    Priority highest = highest();
    return highest == null ? null : rolesAt(highest).firstEntry().getValue().peek();
  }

  /** Takes the next item of a priority that waits. */
  public T take(Priority priority) {
    return take(priority, _ -> 0);
  }

  /** The same, but of the next few roles the one with the least load goes first. */
  public T take(Priority priority, ToIntFunction<Share> load) {
    SequencedMap<Share, Queue<T>> waiting = rolesAt(priority);
    Map.Entry<Share, Queue<T>> chosen = waiting.firstEntry();
    if (waiting.size() > 1) {
      int least = Integer.MAX_VALUE;
      var each = waiting.entrySet().iterator();
      for (int seen = 0; seen < ROLES_COMPARED && least > 0 && each.hasNext(); seen++) {
        Map.Entry<Share, Queue<T>> role = each.next();
        int own = load.applyAsInt(role.getKey());
        if (own < least) {
          least = own;
          chosen = role;
        }
      }
    }
    T item = chosen.getValue().remove();
    endTurn(chosen.getKey(), chosen.getValue());
    return item;
  }

  /** Takes an item out. If it was its role's first, that role has had its turn. */
  public void remove(Share share, T item) {
    Queue<T> own = rolesAt(share.priority()).get(share);
    if (own != null) {
      boolean first = own.element().equals(item);
      if (own.remove(item) && first) {
        endTurn(share, own);
      }
    }
  }

  public void removeIf(Predicate<T> gone) {
    for (SequencedMap<Share, Queue<T>> waiting : roles.values()) {
      waiting.values().removeIf(own -> own.removeIf(gone) && own.isEmpty());
    }
  }

  private void endTurn(Share share, Queue<T> own) {
    if (own.isEmpty()) {
      rolesAt(share.priority()).remove(share);
    } else {
      rolesAt(share.priority()).putLast(share, own);
    }
  }

  private SequencedMap<Share, Queue<T>> rolesAt(Priority priority) {
    return roles.computeIfAbsent(priority, _ -> new LinkedHashMap<>());
  }
}
