package turntable.table.upkeep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.catalog.api.Hold;
import turntable.catalog.api.TableLog;
import turntable.net.Transport;
import turntable.sql.schema.StoredObject;
import turntable.table.TableHistory;
import turntable.table.cache.FileStore;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.FileName;
import turntable.table.format.History;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.index.IndexGuides;
import turntable.table.layer.Contents;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;
import turntable.table.write.RunMerger;

/**
 * Swaps a table's checkpoint for one with the same rows. A flush touches only small layers, so it
 * is quick; a compaction touches only large runs, so flushes go on while it works.
 */
public record Upkeep(TableHistory history, FileStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  /** A flush merges runs up to this size, which takes some tens of milliseconds. */
  private static final int SMALL_RUN_ROWS = 1 << 17;

  /** A longer tail, as after an outage, is flushed in parts of this size. */
  static final long PART_BYTES = 4 << 20;

  /** A swap fails only when another has just succeeded. */
  private static final int MAX_SWAP_ATTEMPTS = 10;

  private static final long MIN_GUIDE_BYTES = 4 << 20;
  private static final long MAX_GUIDE_BYTES = 32 << 20;
  private static final long GUIDE_BYTES_PER_MILLI = 256;
  private static final long GUIDE_BYTES_PER_ADDED_ROW = 64;

  /** Moves the whole tail of this log into files. Empty if another upkeep got there first. */
  public Optional<Checkpoint> flush(TableLog log) {
    Optional<Checkpoint> reached = Optional.of(Checkpoint.of(log));
    byte[] stored = log.checkpoint();
    List<TableLog.Version> tail = log.tail();
    // What came before an emptying may not fit the definition, and needs no room on a full disk.
    int emptied = tail.size() - 1;
    while (emptied >= 0 && !Edits.fromBytes(tail.get(emptied).change()).empties()) {
      emptied--;
    }
    for (int start = 0; start < tail.size() && reached.isPresent(); ) {
      int end = start <= emptied ? emptied + 1 : endOfPart(tail, start);
      Checkpoint previous = reached.get();
      Contents contents = previous.contents().with(tail.subList(Math.max(start, emptied), end));
      Checkpoint next = write(log, previous, tail.subList(start, end), contents.layers());
      reached = swap(log, stored, next, log.position()) ? Optional.of(next) : Optional.empty();
      stored = next.toBytes();
      start = end;
    }
    return reached;
  }

  private static int endOfPart(List<TableLog.Version> tail, int start) {
    int end = start;
    for (long bytes = 0; end < tail.size() && bytes < PART_BYTES; end++) {
      bytes += tail.get(end).change().length;
    }
    return end;
  }

  /** Stores the files of the checkpoint that these commits, which give these layers, lead to. */
  private Checkpoint write(
      TableLog log, Checkpoint previous, List<TableLog.Version> part, List<Layer> layers) {
    RunMerger merger = merger(log);
    List<Run> runs = new ArrayList<>();
    for (int start = 0; start < layers.size(); ) {
      List<Layer> small = layers.stream().skip(start).takeWhile(Upkeep::isSmall).toList();
      int count = RunMerger.countToMerge(small);
      if (count == 0) {
        runs.add((Run) layers.get(start++));
      } else {
        start += count;
        runs.addAll(merge(merger, small.subList(0, count), start == layers.size()));
      }
    }
    FileName name = store.newName(log.head().id(), log.position(), FileName.Kind.HISTORY);
    History commits =
        History.write(store, name, new History.Link(previous, Edits.runsAddedBy(part)), part);
    TableLog.Version last = part.getLast();
    return new Checkpoint(
        last.version(), last.position(), guides(log).renew(runs, guideBytes(log)), commits);
  }

  /**
   * Each flush writes the guides anew, so those of a table that is flushed often are kept small.
   */
  private static long guideBytes(TableLog log) {
    long millis = log.tail().getLast().timeMillis() - log.tail().getFirst().timeMillis();
    long added = Edits.runsAddedBy(log.tail()).stream().mapToLong(Run::rows).sum();
    return Math.clamp(
        GUIDE_BYTES_PER_MILLI * millis + GUIDE_BYTES_PER_ADDED_ROW * added,
        MIN_GUIDE_BYTES,
        MAX_GUIDE_BYTES);
  }

  private IndexGuides guides(TableLog log) {
    return new IndexGuides(store, log.head().id(), log.position(), schemaOf(log));
  }

  /** Stored runs that are out of reach stay as they are, so that the tail still gets shorter. */
  private static List<Run> merge(RunMerger merger, List<Layer> layers, boolean oldest) {
    try {
      return merger.merge(layers, oldest);
    } catch (BlobException e) {
      if (e.reason() != BlobException.Reason.UNAVAILABLE
          || layers.stream().allMatch(MemoryLayer.class::isInstance)) {
        throw e;
      }
      List<Run> runs = new ArrayList<>();
      for (Layer layer : layers) {
        runs.addAll(layer instanceof Run run ? List.of(run) : merger.merge(List.of(layer), false));
      }
      return runs;
    }
  }

  private static boolean isSmall(Layer layer) {
    return layer instanceof MemoryLayer || (layer.rows() <= SMALL_RUN_ROWS && !layer.isForeign());
  }

  public static boolean needsCompaction(List<? extends Layer> layers) {
    return RunMerger.countToMerge(largeRuns(layers)) > 0;
  }

  /** Whether a tail, however short, has emptied the table or left runs that should be merged. */
  public static boolean isUntidy(TableLog log) {
    List<Run> runs = new ArrayList<>(Checkpoint.of(log).runs());
    for (TableLog.Version commit : log.tail()) {
      for (Edit step : Edits.fromBytes(commit.change()).steps()) {
        if (step instanceof Edit.Clear && !runs.isEmpty()) {
          return true;
        }
        if (step instanceof Edit.Add add) {
          runs.addFirst(add.run());
        }
      }
    }
    return runs.size() > Checkpoint.of(log).runs().size()
        ? RunMerger.countToMerge(runs) > 0
        : needsCompaction(runs);
  }

  /** The runs from the newest large one down. */
  private static List<Run> largeRuns(List<? extends Layer> layers) {
    return layers.stream()
        .dropWhile(Upkeep::isSmall)
        .filter(Run.class::isInstance)
        .map(Run.class::cast)
        .toList();
  }

  /**
   * Merges the checkpoint's large runs if they have grown too alike in size. False if nothing
   * changed.
   */
  public boolean compact(long tableId, long position) {
    TableLog start = history.log(tableId, Long.MAX_VALUE, position);
    List<Run> large = largeRuns(Checkpoint.of(start).runs());
    List<Run> inputs = large.subList(0, RunMerger.countToMerge(large));
    if (inputs.isEmpty()) {
      return false;
    }
    try (Hold _ = history.catalog().holdHorizons(start.position())) {
      return replace(start, inputs, merger(start).merge(inputs, inputs.size() == large.size()));
    }
  }

  /**
   * Puts runs that were made from {@code start} in the place of its inputs, if those still stand.
   */
  boolean replace(TableLog start, List<Run> inputs, List<Run> merged) {
    long tableId = start.head().id();
    for (int attempt = 0; attempt < MAX_SWAP_ATTEMPTS; attempt++) {
      TableLog log = history.log(tableId, Long.MAX_VALUE, start.position());
      Checkpoint current = Checkpoint.of(log);
      int index = Collections.indexOfSubList(files(current.runs()), files(inputs));
      if (index < 0) {
        return false;
      }
      if (log.horizon() > start.position()) {
        LOG.warn("Clean-up has overtaken the upkeep of table {}, which must start again", tableId);
        return false;
      }
      List<Run> runs = new ArrayList<>(current.runs());
      runs.subList(index, index + inputs.size()).clear();
      runs.addAll(index, merged.stream().map(Run::withoutGuides).toList());
      // Writing guides takes time, in which a flush may get in again and again.
      if (swap(
          log,
          log.checkpoint(),
          new Checkpoint(
              current.version(),
              current.position(),
              attempt < MAX_SWAP_ATTEMPTS / 2 ? guides(log).renew(runs, MAX_GUIDE_BYTES) : runs,
              current.history()),
          start.position())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Indexes count too: a new run takes over its inputs' files, and clean-up may have deleted those
   * of an index that an input has lost. Guides change at every swap, and are never taken over.
   */
  private static List<Set<FileName>> files(List<Run> runs) {
    return runs.stream()
        .map(run ->
            run.withoutGuides().roots().stream().map(Segment::file).collect(Collectors.toSet()))
        .toList();
  }

  private RunMerger merger(TableLog log) {
    return new RunMerger(store, log.head().id(), log.position(), schemaOf(log));
  }

  static Schema schemaOf(TableLog log) {
    return new Schema(StoredObject.tableDefinition(log.definition()));
  }

  private boolean swap(
      TableLog log, byte[] expected, Checkpoint checkpoint, long oldestFilePosition) {
    return Transport.await(
        history
            .catalog()
            .swapCheckpoint(
                log.head().id(),
                expected,
                checkpoint.version(),
                checkpoint.toBytes(),
                oldestFilePosition,
                TableHistory.deadline()));
  }
}
