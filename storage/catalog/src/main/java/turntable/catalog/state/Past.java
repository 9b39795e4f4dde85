package turntable.catalog.state;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Earlier;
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

  /** Of either bound, or a full past would lose even the last moment to one temporary table. */
  private static final long TEMPORARY_SHARE_BYTES = 8 << 20;

  private final Timeline timeline = new Timeline();
  private final Replaced lasting = new Replaced();

  /** These come and go all day, and matter to one session, so they are forgotten first. */
  private final Replaced temporary = new Replaced();

  /** The time of the newest position, or zero if it has none. */
  private long newestMillis;

  /** Called before the command at {@code position} is applied. */
  void advance(long position, long millis) {
    if (lasting.knownFrom == 0) {
      lasting.knownFrom = position;
      temporary.knownFrom = position;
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
    note(lasting, entry, table, position);
  }

  /** The same for a temporary schema, or what is in one. */
  void noteTemporary(Entry entry, @Nullable TableState table, long position) {
    note(temporary, entry, table, position);
  }

  private void note(Replaced among, Entry entry, @Nullable TableState table, long position) {
    if (lasting.knownFrom == 0 || !entry.hasPast()) {
      return;
    }
    among.knownFrom = Math.max(among.knownFrom, lasting.knownFrom);
    among.add(entry, table, position);
    while (lasting.entryBytes + temporary.entryBytes > MAX_ENTRY_BYTES) {
      if (temporary.entryBytes > TEMPORARY_SHARE_BYTES) {
        temporary.forgetBefore(temporary.entries.first().until());
      } else {
        forgetBefore(lasting.entries.first().until());
      }
    }
    while (lasting.tableBytes + temporary.tableBytes > MAX_TABLE_BYTES) {
      (temporary.tableBytes > TEMPORARY_SHARE_BYTES ? temporary : lasting).forgetOldestTable();
    }
  }

  void forgetBefore(long position) {
    timeline.forgetBefore(position);
    lasting.forgetBefore(position);
    temporary.forgetBefore(position);
  }

  // What the next five return may be asked without the state's lock.

  Supplier<Earlier> find(long millis, long newest, long nowMillis) {
    Stream<Tick> ticks = Stream.concat(timeline.all(), Stream.of(new Tick(newestMillis, newest)));
    TimeSearch search = new TimeSearch(millis, timeline.thinnedThrough());
    return () -> {
      ticks.filter(tick -> tick.millis() != 0).forEachOrdered(search::take);
      return search.result(nowMillis);
    };
  }

  Supplier<Optional<List<Entry>>> entriesAt(long position) {
    return position < temporary.knownFrom ? Optional::empty : lastingEntriesAt(position);
  }

  /** Temporary ones may be missing from these. */
  Supplier<Optional<List<Entry>>> lastingEntriesAt(long position) {
    if (lasting.knownFrom == 0 || position < lasting.knownFrom) {
      return Optional::empty;
    }
    List<List<FormerEntry>> runs = runsOf(lasting.entries, temporary.entries);
    return () ->
        Optional.of(
            runs.stream()
                .flatMap(List::stream)
                .filter(each -> each.entry().definedAt() <= position && position < each.until())
                .map(FormerEntry::entry)
                .toList());
  }

  Supplier<Optional<FormerTable>> tableAfter(long tableId, long position) {
    List<List<FormerTable>> runs = runsOf(lasting.tables, temporary.tables);
    return () ->
        runs.stream()
            .flatMap(List::stream)
            .filter(each -> each.table().head().id() == tableId && position < each.until())
            .min(Comparator.comparingLong(FormerTable::until));
  }

  LongFunction<Optional<Entry>> entriesById() {
    List<List<FormerEntry>> runs = runsOf(lasting.entries, temporary.entries);
    return id ->
        runs.stream()
            .flatMap(List::stream)
            .map(FormerEntry::entry)
            .filter(entry -> entry.id() == id)
            .findFirst();
  }

  private static <T> List<List<T>> runsOf(RunQueue<T> first, RunQueue<T> second) {
    return Stream.concat(first.runs().stream(), second.runs().stream()).toList();
  }

  /** In a snapshot, the temporary ones follow bounds of their own. */
  Replaced restoring() {
    return temporary.knownFrom == 0 ? lasting : temporary;
  }

  void restore(StateChunk.PastBounds bounds) {
    (lasting.knownFrom == 0 ? lasting : temporary).knownFrom = bounds.knownFrom();
    newestMillis = bounds.newestMillis();
  }

  void restore(StateChunk.TickRun run) {
    timeline.restore(run);
  }

  void addTo(StateCopy copy) {
    if (lasting.knownFrom != 0) {
      timeline.addTo(copy);
      lasting.addTo(copy, newestMillis);
    }
    if (temporary.knownFrom != 0) {
      temporary.addTo(copy, newestMillis);
    }
  }
}
