package turntable.metadata;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import turntable.catalog.api.Entry;
import turntable.net.Deadline;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * The definitions that only sessions in the past need. They share one copy of each, which counts in
 * the node's memory while a transaction holds it. Safe for several threads.
 */
public final class FormerItems {
  /** About what a session's own {@link Entries} take to find one. */
  private static final int BYTES_PER_HOLDER = 400;

  private record Version(long id, long definedAt) {}

  private final Map<Version, Item> known =
      Caffeine.newBuilder().weakValues().<Version, Item>build().asMap();
  private final CatalogTurns turns = new CatalogTurns();
  private final Charge memory = MemoryAccount.ofHeap().open("the definitions of that moment");

  // Guarded by this.
  private final Map<Item, Integer> holders = new HashMap<>();

  FormerItems() {}

  /** The contents are compared, since a forced recovery can use a position again. */
  Item itemOf(Entry entry) {
    return known.compute(
        new Version(entry.id(), entry.definedAt()),
        (_, item) ->
            item != null
                    && item.entry().name().equals(entry.name())
                    && Arrays.equals(item.entry().definition(), entry.definition())
                ? item
                : new Item(entry, UnaryOperator.identity(), false));
  }

  /** The catalog's answer is a whole copy, so one session at a time asks for it. */
  public <T> T fetch(Deadline deadline, Supplier<T> request) {
    return turns.take(deadline, request);
  }

  /** Throws, and holds none of them, if there is no room. */
  public synchronized void hold(List<Item> items) {
    long bytes = bytesOfOneHolder(items);
    if (memory.bytes() + bytes <= Charge.SMALL_BYTES) {
      memory.overdraw(bytes);
    } else if (bytes > 0 && !memory.addIfHalfFree(bytes)) {
      throw memory.refusal(bytes, true);
    }
    items.forEach(item -> holders.merge(item, 1, Integer::sum));
  }

  /** Undoes one {@link #hold}. */
  public synchronized void release(List<Item> items) {
    items.forEach(item -> holders.computeIfPresent(item, (_, n) -> n == 1 ? null : n - 1));
    memory.remove(bytesOfOneHolder(items));
  }

  private long bytesOfOneHolder(List<Item> items) {
    return items.stream()
        .mapToLong(item -> BYTES_PER_HOLDER + (holders.containsKey(item) ? 0 : item.bytes()))
        .sum();
  }
}
