package turntable.catalog.state;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Room;
import turntable.catalog.state.Timeline.Tick;

/**
 * What it takes to read as of an earlier position, back to the horizon: times, and the definitions
 * that have been replaced. No command's outcome depends on it.
 */
public final class Past {
  /** The cluster version from which snapshots may hold it. */
  public static final int SINCE_VERSION = 5;

  /** An entry that the commit at {@code until} replaced or dropped. */
  public record FormerEntry(Entry entry, long until) {
    long bytes() {
      return OVERHEAD_BYTES + Room.bytesOf(entry);
    }
  }

  /**
   * A table just before the commit at {@code until} dropped or redefined it. Files that are written
   * after that may lack its columns.
   */
  public record FormerTable(TableState table, long until) {
    long bytes() {
      return OVERHEAD_BYTES + table.tailBytes() + table.checkpoint().length;
    }
  }

  private static final int OVERHEAD_BYTES = 200;

  /** They are sent in one reply, which may be as long as a table's tail. */
  static final long MAX_ENTRY_BYTES = 32 << 20;

  /** Enough for the longest tail, and small beside all tails. */
  private static final long MAX_TABLE_BYTES = 40 << 20;

  private final Timeline timeline = new Timeline();
  private final RunQueue<FormerEntry> entries = new RunQueue<>(FormerEntry::bytes);
  private final RunQueue<FormerTable> tables = new RunQueue<>(FormerTable::bytes);
  private long entryBytes;
  private long tableBytes;

  /** The first position whose definitions are all known, or zero before any is. */
  private long knownFrom;

  /** The time of the newest position, or zero if it has none. */
  private long newestMillis;

  /** Called before the command at {@code position} is applied. */
  void advance(long position, long millis) {
    if (knownFrom == 0) {
      knownFrom = position;
    }
    if (millis == 0) {
      // Only a restore has no time. The backup's last tick must not stand for what came after it.
      timeline.forgetBefore(position);
    } else if (millis != newestMillis && newestMillis != 0) {
      timeline.add(new Tick(newestMillis, position - 1));
    }
    newestMillis = millis;
  }

  /** {@code table} is null unless the change concerns the rows of one. */
  void noteReplaced(Entry entry, @Nullable TableState table, long position) {
    if (knownFrom == 0 || !entry.kind().isDefinition()) {
      return;
    }
    add(new FormerEntry(entry, position));
    if (table != null) {
      add(new FormerTable(table.withOwnTail(), position));
    }
    while (entryBytes > MAX_ENTRY_BYTES) {
      forgetBefore(entries.first().until());
    }
    while (tableBytes > MAX_TABLE_BYTES) {
      tableBytes -= tables.removeFirst().bytes();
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

  void forgetBefore(long position) {
    if (knownFrom != 0) {
      knownFrom = Math.max(knownFrom, position);
    }
    timeline.forgetBefore(position);
    while (entries.size() > 0 && entries.first().until() <= position) {
      entryBytes -= entries.removeFirst().bytes();
    }
    while (tables.size() > 0 && tables.first().until() <= position) {
      tableBytes -= tables.removeFirst().bytes();
    }
  }

  // What the next three return may be asked without the state's lock.

  /** The nearest tick counts, so a leader with a wrong clock spoils only its own term. */
  LongSupplier positionBefore(long millis, long newest) {
    Stream<Tick> ticks = Stream.concat(timeline.all(), Stream.of(new Tick(newestMillis, newest)));
    return () ->
        ticks
            .filter(tick -> tick.millis() != 0 && tick.millis() < millis)
            .max(Comparator.comparingLong(Tick::millis))
            .map(Tick::position)
            .orElse(0L);
  }

  Supplier<Optional<List<Entry>>> entriesAt(long position) {
    if (knownFrom == 0 || position < knownFrom) {
      return Optional::empty;
    }
    List<List<FormerEntry>> runs = entries.runs();
    return () ->
        Optional.of(
            runs.stream()
                .flatMap(List::stream)
                .filter(each -> each.entry().definedAt() <= position && position < each.until())
                .map(FormerEntry::entry)
                .toList());
  }

  Supplier<Optional<FormerTable>> tableAfter(long tableId, long position) {
    List<List<FormerTable>> runs = tables.runs();
    return () ->
        runs.stream()
            .flatMap(List::stream)
            .filter(each -> each.table().head().id() == tableId && position < each.until())
            .findFirst();
  }

  void restore(StateChunk.PastBounds bounds) {
    knownFrom = bounds.knownFrom();
    newestMillis = bounds.newestMillis();
  }

  void restore(StateChunk.TickRun run) {
    timeline.restore(run);
  }

  void addTo(StateCopy copy) {
    if (knownFrom != 0) {
      copy.add(new StateChunk.PastBounds(knownFrom, newestMillis));
      timeline.addTo(copy);
      copy.addRuns(entries.runs(), StateChunk.FormerEntryRun::new);
      copy.addRuns(tables.runs(), StateChunk.FormerTableRun::new);
    }
  }
}
