package turntable.kernel.scan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.hash.Dictionary;
import turntable.kernel.hash.LongDictionary;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Scratch;

/**
 * Reads some fields of a source. It may return rows outside its bounds and hints.
 *
 * @param bounds for each column, what the filter above implies about it, if anything
 * @param key the columns that begin the source's key, in its order
 * @param seeksAnyField whether a list of values helps the source on other fields too
 * @param computed what the filter implies for the source's indexes besides
 * @param lends as {@link #lending} says
 */
public record Scan(
    int slot,
    int[] fieldIndexes,
    List<Field> fields,
    @Nullable Bound[] bounds,
    int[] key,
    boolean seeksAnyField,
    List<FieldBound> computed,
    boolean lends)
    implements Operator {
  /** Seeking a key costs about as much as reading and joining this many rows. */
  public static final int SEEK_ROWS = 8;

  /**
   * Lists on several key columns multiply, so later ones are given as ranges beyond this many
   * seeks.
   */
  private static final int MAX_COMBINED_SEEKS = 4096;

  /** A longer list would take too much memory, and too long to sort. */
  private static final int MAX_SEEKS = 200_000;

  private static final int SEEKS_PER_STREAM = 2048;

  /** With more keys than one for this many rows, no index beats reading them all. */
  private static final int ROWS_PER_INDEX_SEEK = 32;

  /**
   * Keys this close together, on average, share pages, and reading past the rows between them is
   * cheap.
   */
  private static final int DENSE_GAP = 32;

  public Scan(
      int slot,
      int[] fieldIndexes,
      List<Field> fields,
      @Nullable Bound[] bounds,
      int[] key,
      boolean seeksAnyField,
      List<FieldBound> computed) {
    this(slot, fieldIndexes, fields, bounds, key, seeksAnyField, computed, false);
  }

  @Override
  public Operator lending() {
    return new Scan(slot, fieldIndexes, fields, bounds, key, seeksAnyField, computed, true);
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    DataSource source = run.source(slot);
    @Nullable Restriction[] byColumn = resolve(run);
    if (!hints.isEmpty()) {
      narrow(byColumn, hints, source);
    }
    List<Restriction> restrictions = restrictions(run, byColumn);
    if (restrictions == null) {
      return List.of(RowStream.EMPTY);
    }
    Restriction.OneOf sought = maxStreams == 1 ? null : firstKeyList(byColumn);
    return sought == null || sought.values().size() < 2 * SEEKS_PER_STREAM
        ? read(run, source, restrictions, maxStreams)
        : readInParts(run, source, restrictions, sought, maxStreams);
  }

  /**
   * The list of several values that comes first in the key, whose parts therefore cover consecutive
   * key ranges.
   */
  private Restriction.@Nullable OneOf firstKeyList(@Nullable Restriction[] byColumn) {
    for (int column : key) {
      if (!(byColumn[column] instanceof Restriction.OneOf listed)) {
        return null;
      }
      if (listed.values().size() > 1) {
        return listed;
      }
    }
    return null;
  }

  private List<RowStream> readInParts(
      Run run,
      DataSource source,
      List<Restriction> restrictions,
      Restriction.OneOf sought,
      int maxStreams) {
    List<Object> values = sought.values();
    int share = Math.max(SEEKS_PER_STREAM, Math.ceilDiv(values.size(), maxStreams));
    List<RowStream> streams = new ArrayList<>();
    for (int start = 0; start < values.size(); start += share) {
      Restriction part =
          new Restriction.OneOf(
              sought.field(), values.subList(start, Math.min(values.size(), start + share)));
      List<Restriction> narrowed =
          restrictions.stream().map(it -> it.field() == sought.field() ? part : it).toList();
      streams.add(RowStream.deferred(() -> RowStream.concat(read(run, source, narrowed, 1))));
    }
    return streams;
  }

  private List<RowStream> read(
      Run run, DataSource source, List<Restriction> restrictions, int maxStreams) {
    List<RowStream> streams = new ArrayList<>();
    for (BatchStream batches : source.scan(fieldIndexes, restrictions, maxStreams)) {
      streams.add(new Reader(run, batches, lends));
    }
    return streams.isEmpty() ? List.of(RowStream.EMPTY) : streams;
  }

  /** Null if no row can pass. */
  @Nullable List<Restriction> restrictions(Run run) {
    return restrictions(run, resolve(run));
  }

  private @Nullable List<Restriction> restrictions(Run run, @Nullable Restriction[] byColumn) {
    List<Restriction> restrictions = new ArrayList<>();
    for (int i = 0; i < byColumn.length + computed.size(); i++) {
      Restriction restriction =
          i < byColumn.length ? byColumn[i] : computed.get(i - byColumn.length).resolve(run);
      if (Field.isEmpty(restriction)) {
        return null;
      }
      if (restriction != null) {
        restrictions.add(restriction);
      }
    }
    return restrictions;
  }

  private @Nullable Restriction[] resolve(Run run) {
    @Nullable Restriction[] byColumn = new Restriction[bounds.length];
    for (int column = 0; column < byColumn.length; column++) {
      Bound bound = bounds[column];
      byColumn[column] =
          bound == null ? null : new FieldBound(fields.get(column), bound).resolve(run);
    }
    return byColumn;
  }

  private void narrow(@Nullable Restriction[] byColumn, List<KeyHint> hints, DataSource source) {
    long sourceRows = source.estimatedRows();
    for (KeyHint hint : hints) {
      Field field = fields.get(hint.column());
      if (hint.keys().size() == 0) {
        byColumn[hint.column()] = field.oneOf(List.of());
      } else if (hint.keys().size() <= MAX_SEEKS
          && (seeksAnyField
              || (hint.keys().size() <= sourceRows / ROWS_PER_INDEX_SEEK
                  && source.indexes().sortsBy(field.index())))) {
        byColumn[hint.column()] =
            field.intersect(field.oneOf(hint.keys().sortedValues()), byColumn[hint.column()]);
      } else if (hint.keys() instanceof LongDictionary longs) {
        byColumn[hint.column()] =
            field.intersect(
                byColumn[hint.column()],
                new Restriction.Range(field.index(), longs.min(), true, longs.max(), true));
      }
    }
    long seeks = 1;
    for (int column : key) {
      long allowed =
          seeks == 1 ? Math.clamp(sourceRows / 2, 1, MAX_SEEKS) : MAX_COMBINED_SEEKS / seeks;
      for (KeyHint hint : hints) {
        if (hint.column() == column
            && hint.keys().size() <= allowed
            && (source.onlySeeks() || !isDense(hint.keys()))) {
          byColumn[column] =
              fields
                  .get(column)
                  .intersect(
                      fields.get(column).oneOf(hint.keys().sortedValues()), byColumn[column]);
        }
      }
      if (!(byColumn[column] instanceof Restriction.OneOf listed) || listed.values().isEmpty()) {
        return;
      }
      seeks *= listed.values().size();
    }
  }

  /** Whether reading from the least key to the greatest costs less than seeking each. */
  private static boolean isDense(Dictionary keys) {
    return keys.size() > 1
        && keys instanceof LongDictionary longs
        && longs.span() < (double) keys.size() * DENSE_GAP;
  }

  private static final class Reader implements RowStream, Run.Held {
    private final Run run;
    private final BatchStream batches;
    private final boolean lends;
    private Scratch scratch = Scratch.NONE;
    private RowStream large = EMPTY;
    private boolean started;
    private boolean ended;

    Reader(Run run, BatchStream batches, boolean lends) {
      this.run = run;
      this.lends = lends;
      this.batches = batches;
    }

    @Override
    public @Nullable Rows next() {
      if (ended) {
        return null;
      }
      if (!started) {
        started = true;
        run.hold(this);
        if (lends) {
          scratch = Scratch.take();
          batches.lend();
        }
      }
      run.environment().checkCancelled();
      Rows rest = large.next();
      if (rest != null) {
        return rest;
      }
      Batch batch = batches.next();
      scratch.reuse();
      if (batch == null) {
        ended = true;
        scratch.giveBack();
        run.free(this);
        return null;
      }
      if (batch.size() <= 4 * Batches.ROWS) {
        return Rows.lent(batch, scratch);
      }
      large = RowStream.of(Rows.lent(batch, scratch));
      return large.next();
    }

    @Override
    public void free() {
      batches.close();
    }
  }
}
