package turntable.catalog.state;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.state.Past.FormerEntry;
import turntable.catalog.state.Past.FormerTable;

/** Definitions and tables that commits have replaced, oldest first. */
final class Replaced {
  final RunQueue<FormerEntry> entries = new RunQueue<>(FormerEntry::bytes);
  final RunQueue<FormerTable> tables = new RunQueue<>(FormerTable::bytes);
  long entryBytes;
  long tableBytes;

  /** The first position whose definitions are all known, or zero before any is. */
  long knownFrom;

  void add(Entry entry, @Nullable TableState table, long until) {
    add(new FormerEntry(entry, until));
    if (table != null) {
      add(new FormerTable(table.withOwnTail(), until));
    }
  }

  void add(FormerEntry former) {
    entries.add(former);
    entryBytes += former.bytes();
  }

  void add(FormerTable former) {
    tables.add(former);
    tableBytes += former.bytes();
  }

  void forgetOldestTable() {
    tableBytes -= tables.removeFirst().bytes();
  }

  void forgetBefore(long position) {
    if (knownFrom != 0) {
      knownFrom = Math.max(knownFrom, position);
    }
    while (entries.size() > 0 && entries.first().until() <= position) {
      entryBytes -= entries.removeFirst().bytes();
    }
    while (tables.size() > 0 && tables.first().until() <= position) {
      forgetOldestTable();
    }
  }

  void addTo(StateCopy copy, long newestMillis) {
    copy.add(new StateChunk.PastBounds(knownFrom, newestMillis));
    copy.addRuns(entries.runs(), StateChunk.FormerEntryRun::new);
    copy.addRuns(tables.runs(), StateChunk.FormerTableRun::new);
  }
}
