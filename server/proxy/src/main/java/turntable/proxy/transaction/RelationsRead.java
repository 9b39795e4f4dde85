package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.lock.Lockable;

/**
 * The tables and views on which a transaction has taken ACCESS SHARE. A failure can free that lock
 * unnoticed. If another then commits under ACCESS EXCLUSIVE, the transaction is refused.
 */
public final class RelationsRead {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** By id, the position at which it was first read. */
  private final SequencedMap<Long, Long> reads = new LinkedHashMap<>();

  /** By table, the epoch under which it was first read. */
  private final Map<Long, Long> epochs = new HashMap<>();

  /** Up to this position, no commit has held one exclusively since it was read. */
  private long intactThrough;

  void noteLocked(long id) {
    reads.put(id, NOT_YET);
  }

  public void noteReadAt(ReadPoint point) {
    if (!reads.isEmpty()) {
      noteReadAt(point.position());
      point
          .tables()
          .forEach((id, table) -> {
            if (has(id)) {
              epochs.putIfAbsent(id, table.route().epoch());
            }
          });
    }
  }

  /** The same for a point that has other statements' tables beside these. */
  void noteReadAt(ReadPoint point, long[] tableIds) {
    noteReadAt(point.position());
    for (long id : tableIds) {
      epochs.putIfAbsent(id, requireNonNull(point.tables().get(id)).route().epoch());
    }
  }

  Map<Long, Long> epochs() {
    return epochs;
  }

  /** For a position that was confirmed after the latest locks were granted. */
  public void noteReadAt(long position) {
    for (Map.Entry<Long, Long> read : reads.reversed().entrySet()) {
      if (read.getValue() != NOT_YET) {
        return;
      }
      read.setValue(position);
      intactThrough = Math.min(intactThrough, position);
    }
  }

  boolean has(long id) {
    return reads.containsKey(id);
  }

  Set<Long> ids() {
    return reads.keySet();
  }

  public int count() {
    return reads.size();
  }

  void forgetAfter(int count) {
    while (reads.size() > count) {
      epochs.remove(reads.pollLastEntry().getKey());
    }
  }

  /** For locks after the first {@code count}, under which nothing has been read yet. */
  void forgetGoneAfter(int count, Entries committed) {
    reads.keySet().stream()
        .skip(count)
        .filter(id -> committed.byId(Lockable.relationOf(id)) == null)
        .toList()
        .forEach(reads::remove);
  }

  /**
   * Whether no commit has held one exclusively. Any table may show that commit's work, as when rows
   * were moved to an archive.
   */
  boolean areIntact(Entries committed) {
    long now = committed.definitionsAt();
    if (now > intactThrough) {
      for (Map.Entry<Long, Long> read : reads.entrySet()) {
        if (ExclusiveCommits.anyAfter(read.getValue(), read.getKey(), committed)) {
          return false;
        }
      }
      intactThrough = now;
    }
    return true;
  }
}
