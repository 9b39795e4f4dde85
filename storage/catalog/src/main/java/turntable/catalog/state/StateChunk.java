package turntable.catalog.state;

import java.util.List;
import java.util.Map;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Outcome;

/**
 * One piece of a snapshot. Pieces are immutable and share their contents with the running state.
 */
public sealed interface StateChunk {
  /** Always the first. */
  record Header(
      long position,
      long definitionsAt,
      long horizon,
      Map<Long, Long> counters,
      Map<Outcome.Reason, Long> rejections)
      implements StateChunk {}

  record EntryRun(List<Entry> entries) implements StateChunk {}

  record TableRun(List<TableState> tables) implements StateChunk {}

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
}
