package turntable.table.read;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.lake.Fact;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeReader;
import turntable.lake.LakeScan;
import turntable.parquet.RowFilter;
import turntable.parquet.Span;
import turntable.sql.memory.Effort;
import turntable.sql.type.Types;
import turntable.table.cache.DecodedBlock;
import turntable.table.cache.DecodedColumn;
import turntable.table.cache.ForeignFiles;

/**
 * Some positions of an adopted file. A row group whose columns have been read before comes from
 * their {@link DecodedColumn decoded form}, and any other from the file.
 */
final class DecodedScan implements BatchStream {
  /** A scan that skips more than all but this part of a row group does not count as reading it. */
  private static final int READ_PARTS = 8;

  private final ForeignFiles files;
  private final LakeReader reader;
  private final LakeScan wanted;
  private final LakeFile file;
  private final long end;
  private final BitSet skipped;
  private final Iterator<Span> groups;
  private final List<RowFilter> filters;
  private final boolean[] isStored;

  /** The group's columns that have been needed so far, which the cache may drop meanwhile. */
  private final Map<Integer, List<DecodedBlock>> held = new HashMap<>();

  private Span group = new Span(0, 0);
  private List<DecodedColumn> columns = List.of();
  private long position;
  private LakeReader.@Nullable Scan fromFile;

  /** {@code groups} are all those of the file. */
  DecodedScan(
      ForeignFiles files,
      LakeReader reader,
      LakeScan wanted,
      LakeFile file,
      List<Span> groups,
      Span rows,
      BitSet skipped) {
    this.files = files;
    this.reader = reader;
    this.wanted = wanted;
    this.file = file;
    this.skipped = skipped;
    this.groups = groups.stream().filter(each -> each.end() > rows.start()).iterator();
    position = rows.start();
    end = rows.end();
    isStored = new boolean[wanted.columns().size()];
    for (int i = 0; i < isStored.length; i++) {
      LakeColumn column = wanted.columns().get(i);
      isStored[i] = !column.equals(LakeColumn.ROW_ID) && file.constantOf(column.id()) == null;
    }
    filters =
        wanted.restrictions().stream()
            .map(
                each -> new RowFilter(each, Types.codec(wanted.columns().get(each.field()).type())))
            .toList();
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = null;
    while (batch == null && position < end) {
      if (fromFile != null) {
        batch = nextFromFile(fromFile);
      } else if (position >= group.end()) {
        openGroup();
      } else {
        batch = nextBlock();
      }
    }
    return batch;
  }

  private void openGroup() {
    Effort.pause();
    group = groups.next();
    columns =
        wanted.columns().stream()
            .map(column -> files.decoded(file, column, group.start()))
            .toList();
    held.clear();
    if (columns.stream().allMatch(DecodedColumn::isDue)) {
      skipped.or(reader.deleted(file));
    } else {
      goOnFromFile();
    }
  }

  private void goOnFromFile() {
    Span rest = new Span(position, Math.min(end, group.end()));
    fromFile = reader.scan(wanted, file, rest, (BitSet) skipped.clone());
  }

  private @Nullable Batch nextFromFile(LakeReader.Scan scan) {
    Batch batch = scan.next();
    if (batch == null) {
      if (scan.rowsExamined() >= Math.ceilDiv(group.length(), READ_PARTS)) {
        columns.forEach(DecodedColumn::noteRead);
      }
      close();
      position = group.end();
    }
    return batch;
  }

  /** Null if no row of the next block is wanted, or the group must come from the file after all. */
  private @Nullable Batch nextBlock() {
    int number = (int) ((position - group.start()) / Batches.ROWS);
    long first = group.start() + (long) number * Batches.ROWS;
    int size = (int) Math.min(Batches.ROWS, group.end() - first);
    long stop = Math.min(end, first + size);
    try {
      Batch batch = read(new Block(number, first, size), stop);
      position = stop;
      return batch;
    } catch (NotDecoded _) {
      goOnFromFile();
      return null;
    }
  }

  private record Block(int number, long first, int size) {}

  private static final class NotDecoded extends RuntimeException {
    NotDecoded() {
      super(null, null, false, false);
    }
  }

  private @Nullable Batch read(Block block, long stop) {
    for (RowFilter filter : filters) {
      DecodedBlock stored = stored(filter.restriction().field(), block);
      if (stored != null && !stored.mayHold(filter.restriction(), filter.codec())) {
        return null;
      }
    }
    int[] picks = live(block, stop);
    for (RowFilter filter : filters) {
      // The caller has a quicker way with a long list.
      if (!(filter.restriction() instanceof Restriction.OneOf list && list.values().size() > 1)) {
        picks = narrowed(picks, filter, block);
      }
    }
    if (picks != null && picks.length == 0) {
      return null;
    }
    Vector[] vectors = new Vector[columns.size()];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = vector(i, block, picks);
    }
    return new Batch(vectors, picks == null ? block.size() : picks.length);
  }

  /** Null if that is all the block's rows. */
  private int @Nullable [] live(Block block, long stop) {
    int first = (int) block.first();
    BitSet gone = skipped.isEmpty() ? skipped : skipped.get(first, first + block.size());
    return gone.isEmpty() && stop - position == block.size()
        ? null
        : IntStream.range((int) (position - block.first()), (int) (stop - block.first()))
            .filter(row -> !gone.get(row))
            .toArray();
  }

  /** Picking most of the rows would cost more than it saves, and the caller tests them again. */
  private int @Nullable [] narrowed(int @Nullable [] picks, RowFilter filter, Block block) {
    int[] kept = filter.keep(vector(filter.restriction().field(), block, picks));
    if (kept == null || (picks == null && kept.length > block.size() / 2)) {
      return picks;
    }
    for (int i = 0; picks != null && i < kept.length; i++) {
      kept[i] = picks[kept[i]];
    }
    return kept;
  }

  private Vector vector(int i, Block block, int @Nullable [] picks) {
    int count = picks == null ? block.size() : picks.length;
    DecodedBlock stored = stored(i, block);
    if (stored != null) {
      return picks == null ? stored.all() : stored.gather(picks, count);
    }
    LakeColumn column = wanted.columns().get(i);
    Fact.Constant constant = file.constantOf(column.id());
    if (constant != null) {
      return Vectors.constant(column.type(), constant.value(), count);
    }
    long[] ids = new long[count];
    long base = file.idBase() + block.first();
    for (int row = 0; row < count; row++) {
      ids[row] = base + (picks == null ? row : picks[row]);
    }
    return new Vector.Longs(ids, null, count);
  }

  /** Null for the row id and for a partition's value, which the file does not hold. */
  private @Nullable DecodedBlock stored(int i, Block block) {
    if (!isStored[i]) {
      return null;
    }
    List<DecodedBlock> blocks = held.get(i);
    if (blocks == null) {
      LakeColumn column = wanted.columns().get(i);
      blocks = columns.get(i).blocks(column.type(), () -> reader.scanAll(column, file, group));
      if (blocks == null) {
        throw new NotDecoded();
      }
      held.put(i, blocks);
    }
    return blocks.get(block.number());
  }

  @Override
  public void close() {
    if (fromFile != null) {
      fromFile.close();
      fromFile = null;
    }
  }
}
