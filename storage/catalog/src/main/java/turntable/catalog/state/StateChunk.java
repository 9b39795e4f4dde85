package turntable.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import turntable.catalog.api.Absences;
import turntable.catalog.api.Edition;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Room;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.TableLog;
import turntable.net.Versions;
import turntable.net.codec.Since;

/**
 * One piece of a snapshot. Pieces are immutable and share their contents with the running state.
 */
public sealed interface StateChunk {
  /** Sizes at which sending a chunk does not hold up the leader for long. */
  int FULL_BYTES = 1 << 20;

  int FULL_ELEMENTS = 4096;

  /** Always the first. */
  record Header(
      long position,
      long definitionsAt,
      long horizon,
      Map<Long, Long> counters,
      Map<Outcome.Reason, Long> rejections)
      implements StateChunk {}

  record EntryRun(List<Entry> entries) implements StateChunk {}

  record TableRun(List<TableState> tables) implements StateChunk {
    public List<TableLog> logsAt(long position) {
      return tables.stream().map(table -> table.logAt(position, new byte[0], 0, 0)).toList();
    }
  }

  record KeyRun(List<KeyWindow.Written> writes) implements StateChunk {}

  record OutcomeRun(List<IdMemory.Remembered> outcomes) implements StateChunk {}

  record SequenceRun(List<Sequences.Stored> sequences) implements StateChunk {}

  record LockRun(List<LockHistories.OfTable> tables) implements StateChunk {}

  /**
   * Comes straight after the header, once memory has been lengthened. Older ids than this had been
   * forgotten by then.
   */
  record LongMemory(long oldestIdPosition) implements StateChunk {}

  record TotalRun(List<RowTotals.Row> rows) implements StateChunk {}

  record AlterationRun(List<Sequences.Count> counts) implements StateChunk {}

  record Bounds(Room room) implements StateChunk {}

  /** Comes early, so that a build that is too old says so before it meets an unknown chunk. */
  record InForce(Edition edition, byte[] zoneRules) implements StateChunk {
    public InForce {
      Versions.THIS_BUILD.requireKnown(edition.version());
    }
  }

  record OriginRun(List<Sequences.Origin> origins) implements StateChunk {}

  @Since(SequenceRequest.GiveBack.SINCE_VERSION)
  record TurnRun(List<Sequences.Turns> turns) implements StateChunk {}

  @Since(SequenceLease.SINCE_VERSION)
  record LeaseRun(List<GrantedLeases.OfSequence> sequences) implements StateChunk {}

  /** A snapshot holds no announcement, but says up to where one may be missing. */
  @Since(5)
  record LastAnnounced(long position) implements StateChunk {}

  @Since(Past.SINCE_VERSION)
  record PastBounds(long knownFrom, long newestMillis) implements StateChunk {}

  @Since(Past.SINCE_VERSION)
  record TickRun(boolean thinned, List<Timeline.Tick> ticks) implements StateChunk {}

  @Since(Past.SINCE_VERSION)
  record FormerEntryRun(List<Past.FormerEntry> entries) implements StateChunk {}

  @Since(Past.SINCE_VERSION)
  record FormerTableRun(List<Past.FormerTable> tables) implements StateChunk {}

  /** Only in a member's own snapshots, while a member is out. It is no part of the state. */
  @Since(Absences.SINCE_VERSION)
  record Absent(Absences absences) implements StateChunk {}

  /** Only while some database is held back. The header has the least of them. */
  @Since(Horizons.SINCE_VERSION)
  record HorizonsApart(Horizons horizons) implements StateChunk {}

  /** This, in pieces that are quick to send, unless one element alone is larger. */
  default List<StateChunk> cut() {
    return switch (this) {
      case EntryRun(List<Entry> entries) ->
          cut(entries, Room::bytesOf).<StateChunk>map(EntryRun::new).toList();
      case TableRun(List<TableState> tables) ->
          cut(tables, table -> table.tailBytes() + table.checkpoint().length)
              .<StateChunk>map(TableRun::new)
              .toList();
      case FormerEntryRun(List<Past.FormerEntry> entries) ->
          cut(entries, Past.FormerEntry::bytes).<StateChunk>map(FormerEntryRun::new).toList();
      case FormerTableRun(List<Past.FormerTable> tables) ->
          cut(tables, Past.FormerTable::bytes).<StateChunk>map(FormerTableRun::new).toList();
      default -> List.of(this);
    };
  }

  private static <T> Stream<List<T>> cut(List<T> all, ToLongFunction<T> size) {
    List<List<T>> pieces = new ArrayList<>();
    int from = 0;
    long bytes = 0;
    for (int to = 1; to <= all.size(); to++) {
      bytes += size.applyAsLong(all.get(to - 1));
      if (bytes >= FULL_BYTES || to == all.size()) {
        pieces.add(all.subList(from, to));
        from = to;
        bytes = 0;
      }
    }
    return pieces.stream();
  }
}
