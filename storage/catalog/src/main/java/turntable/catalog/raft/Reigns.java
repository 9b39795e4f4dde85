package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import turntable.catalog.api.Sighting;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Operation;

/**
 * Who led each term of a log, and from which index. Members with old disks use terms and indexes
 * again, so only this tells two histories apart. It is immutable.
 */
final class Reigns {
  /** A leader of an earlier release does not name itself. */
  static final long UNNAMED = 0;

  static final Reigns NONE = unknownThrough(0, 0);

  /** About 300 kB of a snapshot. */
  private static final int MAX_TERMS = 10_000;

  private record Start(long leader, long index) {}

  /** Every term of the log from the first key on. */
  private final NavigableMap<Integer, Start> starts;

  private Reigns(NavigableMap<Integer, Start> starts) {
    this.starts = starts;
  }

  private static Reigns unknownThrough(int term, long index) {
    return new Reigns(new TreeMap<>(Map.of(term, new Start(UNNAMED, index))));
  }

  /** Those of a snapshot that ends at this term and index. */
  static Reigns in(List<StateChunk> chunks, int term, long index) {
    if (chunks.size() == 1 || !(chunks.getLast() instanceof StateChunk.Header last)) {
      // No leader wrote a restore's snapshot, and the first may use its term.
      return index == 1 ? NONE : unknownThrough(term, index);
    }
    NavigableMap<Integer, Start> starts = new TreeMap<>();
    last.counters()
        .forEach((key, first) -> {
          if (key >= 0) {
            starts.put(
                key.intValue(), new Start(last.counters().getOrDefault(~key, UNNAMED), first));
          }
        });
    return new Reigns(starts);
  }

  /** A second header, since that is the only chunk which earlier releases skip. */
  StateChunk toChunk() {
    Map<Long, Long> numbers = new TreeMap<>();
    starts.forEach((term, start) -> {
      numbers.put(term.longValue(), start.index());
      numbers.put(~term.longValue(), start.leader());
    });
    return new StateChunk.Header(0, 0, 0, numbers, Map.of());
  }

  /** The incarnation that a term's first entry names. */
  static long leaderIn(Object first) {
    return first instanceof Operation.Rejoin(long leader) ? leader : UNNAMED;
  }

  int lastTerm() {
    return starts.lastKey();
  }

  /** With the log's next entry. */
  Reigns with(LogEntry next) {
    if (next.getTerm() <= lastTerm()) {
      return this;
    }
    NavigableMap<Integer, Start> more = new TreeMap<>(starts);
    more.put(next.getTerm(), new Start(leaderIn(next.getOperation()), next.getIndex()));
    if (more.size() > MAX_TERMS) {
      more.pollFirstEntry();
    }
    return new Reigns(more);
  }

  /** With the entries that have not been applied yet. */
  Reigns withRestOf(RaftState raft) {
    RaftLog log = raft.log();
    Reigns all = this;
    for (long index = Math.max(raft.lastApplied(), log.snapshotIndex()) + 1;
        index <= log.lastLogOrSnapshotIndex() && all.lastTerm() < log.lastLogOrSnapshotTerm();
        index++) {
      all = all.with(log.getLogEntry(index));
    }
    return all;
  }

  long leaderOf(int term) {
    Start start = starts.get(term);
    return start == null ? UNNAMED : start.leader();
  }

  /** Whether another than this leader is known to have led the term. */
  boolean contradict(int term, long leader) {
    long own = leaderOf(term);
    return own != UNNAMED && leader != UNNAMED && own != leader;
  }

  /**
   * Through which index this log has the entries of the leader that was seen: 0 if it has none, and
   * without end if no other has followed. Of a term before those known, only the end is checked.
   */
  long endOf(Sighting seen) {
    if (contradict(seen.term(), seen.leader())
        || (seen.term() > starts.firstKey() && !starts.containsKey(seen.term()))) {
      return 0;
    }
    Map.Entry<Integer, Start> next = starts.higherEntry(seen.term());
    return next == null ? Long.MAX_VALUE : next.getValue().index() - 1;
  }
}
