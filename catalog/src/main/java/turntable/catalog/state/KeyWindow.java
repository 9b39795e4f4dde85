package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;

/**
 * The keys that recent commits wrote. It is bounded by a count, so every member forgets at the same
 * moment.
 */
final class KeyWindow {
  record Written(long tableId, long version, long chain, long[] keys) {}

  /** The last write of a key, and the last one before it by anyone outside that write's chain. */
  private record LastWrite(long version, long chain, long versionOutsideChain) {
    long versionOutside(long other) {
      return other != 0 && other == chain ? versionOutsideChain : version;
    }
  }

  private final Long2ObjectMap<Long2ObjectMap<LastWrite>> byTable = new Long2ObjectOpenHashMap<>();
  private AppendList<Written> writes = AppendList.of(List.of());
  private long keyCount;

  boolean writtenAfter(long tableId, long version, long outsideChain, long[] keys) {
    Long2ObjectMap<LastWrite> index = byTable.get(tableId);
    for (int i = 0; index != null && i < keys.length; i++) {
      LastWrite last = index.get(keys[i]);
      if (last != null && last.versionOutside(outsideChain) > version) {
        return true;
      }
    }
    return false;
  }

  void add(Written written) {
    Long2ObjectMap<LastWrite> index =
        byTable.computeIfAbsent(written.tableId(), _ -> new Long2ObjectOpenHashMap<>(4));
    for (long key : written.keys()) {
      LastWrite last = index.get(key);
      index.put(
          key,
          new LastWrite(
              written.version(),
              written.chain(),
              last == null ? 0 : last.versionOutside(written.chain())));
    }
    writes = writes.plus(written);
    keyCount += written.keys().length;
  }

  long keyCount() {
    return keyCount;
  }

  /** The caller must raise the table's floor to the version returned. */
  Written forgetOldest() {
    Written oldest = writes.getFirst();
    writes = writes.skip(1);
    keyCount -= oldest.keys().length;
    Long2ObjectMap<LastWrite> index = Objects.requireNonNull(byTable.get(oldest.tableId()));
    for (long key : oldest.keys()) {
      LastWrite last = index.get(key);
      if (last != null && last.version() == oldest.version()) {
        index.remove(key);
      }
    }
    if (index.isEmpty()) {
      byTable.remove(oldest.tableId());
    }
    return oldest;
  }

  List<Written> writes() {
    return writes;
  }
}
