package turntable.catalog.api;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A log position that a majority confirmed after the request was made.
 *
 * @param definitionsAt the position of the newest change to any entry, quiet ones apart
 * @param tables the requested tables that exist; it may hold others too
 * @param locks by table, the lock histories that were requested
 */
public record ReadPoint(
    long position, long definitionsAt, Map<Long, TableHead> tables, Map<Long, LockHistory> locks) {
  public ReadPoint(long position, long definitionsAt, Map<Long, TableHead> tables) {
    this(position, definitionsAt, tables, Map.of());
  }

  /**
   * In place of a table's id, asks for its lock history as well as its head. Only the few
   * statements that hold locks pay for one.
   */
  public static long withLocks(long tableId) {
    return -tableId;
  }

  /** Answers a request for these ids. */
  public static ReadPoint of(
      long position,
      long definitionsAt,
      long[] requested,
      LongFunction<@Nullable TableHead> heads,
      LongFunction<LockHistory> histories) {
    Map<Long, TableHead> tables = HashMap.newHashMap(requested.length);
    Map<Long, LockHistory> locks = new HashMap<>(0);
    for (long id : requested) {
      TableHead head = heads.apply(Math.abs(id));
      if (head != null) {
        tables.put(head.id(), head);
        if (id < 0) {
          locks.put(head.id(), histories.apply(head.id()));
        }
      }
    }
    return new ReadPoint(position, definitionsAt, tables, locks);
  }

  /** Whether the table's entry of that position has the definition that its rows have here. */
  public boolean hasAsDefinedAt(long tableId, long entryPosition) {
    TableHead head = tables.get(tableId);
    return head != null && head.definedAt() <= entryPosition && entryPosition <= position;
  }

  /** The history of a table that exists and was requested {@link #withLocks}. */
  public LockHistory locksOf(long tableId) {
    return requireNonNull(locks.get(tableId), "the lock history was not requested");
  }
}
