package turntable.catalog.api;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A log position that a majority confirmed after the request was made.
 *
 * @param definitionsAt the position of the newest change to any entry, quiet ones apart
 * @param tables the requested tables that exist; it may hold others too
 * @param locks by table, the lock histories that were requested
 * @param keys by {@link #aboutKey question}, a version from which on the key has been as it is
 *     here; and the answers {@link #aboutLeases}
 * @param lineages by table, as {@link #lineageSince} gives it, where its history does not show that
 */
public record ReadPoint(
    long position,
    long definitionsAt,
    Map<Long, TableHead> tables,
    Map<Long, LockHistory> locks,
    Map<Long, Long> keys,
    Map<Long, Long> lineages) {
  private static final long KEY_QUESTION = 1L << 62;
  private static final long LEASE_QUESTION = KEY_QUESTION | 1L << 61;
  private static final int TABLE_ID_BITS = 40;
  private static final long KEY_HASH_MASK = (1 << 20) - 1;

  public ReadPoint(long position, long definitionsAt, Map<Long, TableHead> tables) {
    this(position, definitionsAt, tables, Map.of(), Map.of(), Map.of());
  }

  /**
   * In place of a table's id, asks for its lock history as well as its head. Only the few
   * statements that hold locks pay for one.
   */
  public static long withLocks(long tableId) {
    return -tableId;
  }

  /**
   * Beside a table's id, asks since when a key of it has not been written.
   *
   * @param keyHash as in {@link Part#keys}
   */
  public static long aboutKey(long tableId, long keyHash) {
    return KEY_QUESTION
        | ((HashCommon.murmurHash3(keyHash) & KEY_HASH_MASK) << TABLE_ID_BITS)
        | tableId;
  }

  /** Among the tables' ids, asks for the {@link SequenceLease#lineage} of a sequence. */
  public static long aboutLeases(long sequenceId) {
    return LEASE_QUESTION | sequenceId;
  }

  public static boolean isAboutLeases(long question) {
    return question >= LEASE_QUESTION;
  }

  /** Whether it was asked about the sequence, and no lease of this lineage had been seized. */
  public boolean confirmsLease(long sequenceId, long lineage) {
    return keys.getOrDefault(aboutLeases(sequenceId), Long.MAX_VALUE) <= lineage;
  }

  public static long tableOf(long keyQuestion) {
    return keyQuestion & ((1L << TABLE_ID_BITS) - 1);
  }

  /** Whether the key that was asked about is known to be the same here as at that version. */
  public boolean hasKeyAsAt(long question, long version) {
    Long since = keys.get(question);
    TableHead head = tables.get(tableOf(question));
    return since != null && head != null && since <= version && version <= head.version();
  }

  /** Answers a request for these ids. */
  public static ReadPoint of(
      long position,
      long definitionsAt,
      long[] requested,
      LongFunction<@Nullable TableHead> heads,
      LongFunction<LockHistory> histories,
      LongUnaryOperator lineageSince,
      LongUnaryOperator unchangedSince) {
    Map<Long, Long> lineages = new HashMap<>(0);
    Map<Long, Long> keys = new HashMap<>(0);
    Map<Long, TableHead> tables = HashMap.newHashMap(requested.length);
    Map<Long, LockHistory> locks = new HashMap<>(0);
    for (long id : requested) {
      if (id >= KEY_QUESTION) {
        keys.put(id, unchangedSince.applyAsLong(id));
        continue;
      }
      TableHead head = heads.apply(Math.abs(id));
      if (head != null) {
        tables.put(head.id(), head);
        if (id < 0) {
          LockHistory history = histories.apply(head.id());
          locks.put(head.id(), history);
          long since = lineageSince.applyAsLong(head.id());
          if (since != history.any().otherPosition()) {
            lineages.put(head.id(), since);
          }
        }
      }
    }
    return new ReadPoint(position, definitionsAt, tables, locks, keys, lineages);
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

  /** After this position, all commits with the table's locks were of one {@link Lineage}. */
  public long lineageSince(long tableId) {
    return lineages.getOrDefault(tableId, locksOf(tableId).any().otherPosition());
  }
}
