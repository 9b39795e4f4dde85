package turntable.kernel.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.SpillFile;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.RowOrder;
import turntable.sql.memory.Effort;

/**
 * Sorts the rows it is given. It keeps only as many as are wanted, and writes sorted runs to disk
 * when memory is short.
 */
public final class Sorter {
  public static final long ALL = Long.MAX_VALUE;

  /** A sort needs its input, one copy of it end to end, and its index arrays. */
  private static final int COPIES = 3;

  /** A pass over the runs takes this many times the memory that any operator may have. */
  private static final int PASS_SHARES = 4;

  private final Run run;
  private final Ordering ordering;
  private final long wanted;
  private final Reservation memory;
  private final List<Batch> buffer = new ArrayList<>();
  private final List<RowStream> sortedRuns = new ArrayList<>();
  private @Nullable SpillFile file;
  private long bufferedRows;
  private long bufferedBytes;

  /** The last wanted row so far. A later row matters only if it sorts before this one. */
  private @Nullable Rows cutoff;

  /** The output may have more than {@code wanted} rows, of which only that many are right. */
  public Sorter(Run run, Ordering ordering, long wanted) {
    this.run = run;
    this.ordering = ordering;
    this.wanted = wanted;
    this.memory = new Reservation(run);
  }

  public void add(Rows rows) {
    Rows useful = cutoff == null ? rows : before(cutoff, rows);
    if (useful.size() == 0) {
      return;
    }
    keep(useful.toBatch());
    if (bufferedRows / 2 >= wanted && bufferedRows >= Batches.ROWS) {
      Batch first = takeSorted().toBatch();
      keep(first);
      cutoff = Rows.of(Batches.slice(first, first.size() - 1, 1));
    }
    if (!memory.tryHold(COPIES * bufferedBytes)) {
      spill();
    }
  }

  /** Takes over the rows of a sorter that read later input. */
  public void absorb(Sorter later) {
    later.memory.release();
    RowStream.concat(later.sortedRuns).forEach(this::add);
    later.buffer.forEach(batch -> add(Rows.of(batch)));
    later.buffer.clear();
    later.release();
  }

  public RowStream finish() {
    SpillFile spilled = file;
    if (spilled != null) {
      if (!buffer.isEmpty()) {
        spill();
      }
      memory.release();
      mergeUntilRunsFit(spilled);
    } else if (!buffer.isEmpty()) {
      sortedRuns.add(RowStream.of(takeSorted()));
    }
    return Merge.of(sortedRuns, ordering)
        .map(rows -> {
          Effort.pause();
          return rows;
        })
        .then(this::release);
  }

  private void release() {
    sortedRuns.clear();
    memory.release();
    if (file != null) {
      file.delete();
    }
  }

  private Rows before(Rows last, Rows rows) {
    RowOrder order = ordering.between(rows, last);
    int[] earlier = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < earlier.length; row++) {
      if (order.compare(row, 0) < 0) {
        earlier[count++] = row;
      }
    }
    return rows.keep(earlier, count);
  }

  private void keep(Batch batch) {
    buffer.add(batch);
    bufferedRows += batch.size();
    bufferedBytes += Batches.bytes(batch);
  }

  private Rows takeSorted() {
    Rows all = Rows.of(Batches.concat(buffer));
    buffer.clear();
    bufferedRows = 0;
    bufferedBytes = 0;
    return ordering.sort(all, (int) Math.min(wanted, all.size()));
  }

  private void spill() {
    SpillFile target = file == null ? new SpillFile(run) : file;
    file = target;
    addRun(target, RowStream.of(takeSorted()));
  }

  /**
   * Leaves so few runs that there is room to merge them all at once. A cursor keeps that memory for
   * as long as it is open, so it comes from the share of work that can spill.
   */
  private void mergeUntilRunsFit(SpillFile first) {
    SpillFile source = first;
    while (sortedRuns.size() > 1
        && (sortedRuns.size() > Merge.MAX_STREAMS
            || !memory.tryHold(sortedRuns.size() * bytesToRead(source)))) {
      source = mergeGroups(source);
    }
    memory.holdAnyway(source.largestBatch());
  }

  /** Moves the runs to a new file, in which neighbours have become one. */
  private SpillFile mergeGroups(SpillFile source) {
    long room = PASS_SHARES * run.resources().leastOperatorBytes();
    int width = Math.clamp(room / bytesToRead(source), 2, Merge.MAX_STREAMS);
    List<RowStream> runs = List.copyOf(sortedRuns);
    sortedRuns.clear();
    SpillFile target = new SpillFile(run);
    file = target;
    // Two batches that need more are counted already, from when they were written.
    run.memory().holdAnyway(room);
    try {
      for (int i = 0; i < runs.size(); i += width) {
        addRun(target, Merge.of(runs.subList(i, Math.min(i + width, runs.size())), ordering));
      }
    } finally {
      run.memory().release(room);
    }
    source.delete();
    return target;
  }

  private void addRun(SpillFile target, RowStream rows) {
    long start = target.end();
    target.writeAll(rows);
    sortedRuns.add(target.stream(start, target.end()));
  }

  /** Merging holds a batch of each run, and as many that it has made of them. */
  private static long bytesToRead(SpillFile file) {
    return 2L * Math.max(1, file.largestBatch());
  }
}
