package turntable.catalog.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * The keys that recent commits wrote. It is bounded by a count, so every member forgets at the same
 * moment.
 */
final class KeyWindow {
  record Written(long tableId, long version, long chain, long[] keys) {}

  /** The last write of a key, and the last one before it by anyone outside that write's chain. */
  private record LastWrite(long tableId, long version, long chain, long versionOutsideChain) {
    long versionOutside(long other) {
      return other != 0 && other == chain ? versionOutsideChain : version;
    }
  }

  /**
   * One map for all tables misses the cache least. Keys of two tables that share a slot count as a
   * conflict.
   */
  private final Long2ObjectMap<LastWrite> bySlot;

  private final RunQueue<Written> writes =
      new RunQueue<>(written -> (long) Long.BYTES * written.keys().length);
  private long keyCount;

  KeyWindow(int expectedKeys) {
    bySlot = new Long2ObjectOpenHashMap<>(expectedKeys);
  }

  boolean writtenAfter(long tableId, long version, long outsideChain, long[] keys) {
    for (long key : keys) {
      LastWrite last = bySlot.get(slot(tableId, key));
      if (last != null
          && (last.tableId() != tableId || last.versionOutside(outsideChain) > version)) {
        return true;
      }
    }
    return false;
  }

  void add(Written written) {
    LastWrite fresh = new LastWrite(written.tableId(), written.version(), written.chain(), 0);
    for (long key : written.keys()) {
      long slot = slot(written.tableId(), key);
      LastWrite last = bySlot.put(slot, fresh);
      if (last != null) {
        bySlot.put(
            slot,
            new LastWrite(
                written.tableId(),
                written.version(),
                written.chain(),
                last.versionOutside(written.chain())));
      }
    }
    writes.add(written);
    keyCount += written.keys().length;
  }

  long keyCount() {
    return keyCount;
  }

  /** The caller must raise the table's floor to the version returned. */
  Written forgetOldest() {
    Written oldest = writes.removeFirst();
    keyCount -= oldest.keys().length;
    for (long key : oldest.keys()) {
      long slot = slot(oldest.tableId(), key);
      LastWrite last = bySlot.get(slot);
      if (last != null && last.version() == oldest.version()) {
        bySlot.remove(slot);
      }
    }
    return oldest;
  }

  List<List<Written>> runs() {
    return writes.runs();
  }

  private static long slot(long tableId, long key) {
    return HashCommon.murmurHash3(tableId) ^ key;
  }
}
