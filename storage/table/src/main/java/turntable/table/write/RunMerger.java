package turntable.table.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Host;
import turntable.sql.memory.MemoryAccount;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.index.IndexBuilder;
import turntable.table.layer.Cursor;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;

/** Merges neighbouring layers into one run, and says when that is worth doing. */
public record RunMerger(FileStore store, long tableId, long position, Schema schema) {
  /**
   * Each run must outweigh all the newer ones by this much, so 10 million rows make five runs at
   * most.
   */
  private static final int SIZE_RATIO = 4;

  /** A run or file this small is cheaper to rewrite than to keep apart. */
  static final int TINY_ROWS = 8192;

  /** Unless it has more bytes than this, or each flush would rewrite a table of large rows. */
  private static final long TINY_BYTES = 4 << 20;

  private static final long GUESSED_ROW_BYTES = 200;
  private static final int COPIES_OF_A_FILE = 4;

  /**
   * How many of these layers, from the newest, should become one run. Rows in memory always must,
   * and foreign files never do.
   */
  public static int countToMerge(List<? extends Layer> layers) {
    int count = 0;
    long above = 0;
    for (int i = 0; i < layers.size() && !layers.get(i).isForeign(); i++) {
      Layer layer = layers.get(i);
      if (layer instanceof MemoryLayer
          || (i > 0 && layer.rows() <= Math.max(TINY_ROWS, SIZE_RATIO * above))) {
        count = i + 1;
      }
      above += layer.rows();
    }
    return count;
  }

  /**
   * About how much heap merging these layers takes: a file's rows, gathered, copied and encoded.
   */
  public static long workingBytes(List<? extends Layer> layers) {
    long rows = 0;
    long rowBytes = GUESSED_ROW_BYTES;
    for (Layer layer : layers) {
      rows += layer.rows();
      if (layer instanceof MemoryLayer memory) {
        rowBytes = Math.max(rowBytes, memory.tree().bytes() / Math.max(1, memory.rows()));
      }
    }
    long fileBytes = Math.min(Math.min(rows, RunWriter.FILE_ROWS) * rowBytes, RunWriter.FILE_BYTES);
    return Math.min(COPIES_OF_A_FILE * fileBytes, MemoryAccount.ofHeap().largestCharge() / 2);
  }

  /**
   * With {@code oldest}, nothing lies underneath, so deletes are dropped. The result has one run,
   * or none.
   */
  public List<Run> merge(List<? extends Layer> layers, boolean oldest) {
    Run merged = mergeInSteps(layers, oldest);
    return merged == null
        ? List.of()
        : List.of(
            new IndexBuilder(store, tableId, position, schema).completeMerged(merged, layers));
  }

  /** Layers whose pages do not fit side by side are merged in halves. Clean-up takes those. */
  private @Nullable Run mergeInSteps(List<? extends Layer> layers, boolean oldest) {
    try (LotMemory lots = new LotMemory();
        MergeMemory pages = new MergeMemory(store.coding().wideMerges(), layers.size() > 2)) {
      return mergeRows(layers, oldest, lots, pages);
    } catch (MergeMemory.TooWideException _) {
      int half = layers.size() / 2;
      return mergeInSteps(
          Stream.concat(
                  asOne(layers.subList(0, half), false),
                  asOne(layers.subList(half, layers.size()), oldest))
              .toList(),
          oldest);
    }
  }

  private Stream<Layer> asOne(List<? extends Layer> layers, boolean oldest) {
    return Stream.ofNullable(layers.size() == 1 ? layers.getFirst() : mergeInSteps(layers, oldest));
  }

  private @Nullable Run mergeRows(
      List<? extends Layer> layers, boolean oldest, LotMemory lots, Host pages) {
    Projection projection = Projection.all(schema);
    LayerReader reader = new LayerReader(store, projection, false);
    RunWriter writer = new RunWriter(store, tableId, position, projection);
    writer.keepInCache();
    Consumer<KeyRange> rewrite =
        range -> {
          Cursor rows = reader.merge(layers, range, pages);
          (oldest ? rows.withoutDeletes() : rows).forEach(chunk -> lots.add(writer, chunk));
        };
    KeyRange rest = KeyRange.all(schema.order());
    for (Segment file : untouchedFiles(layers, oldest)) {
      KeyRange covered = KeyRange.of(schema.order(), file);
      rewrite.accept(rest.to(covered.low(), false));
      writer.reuse(file);
      rest = rest.from(covered.high(), false);
    }
    rewrite.accept(rest);
    return writer.finish();
  }

  private boolean isTiny(Segment file) {
    return file.rows() <= TINY_ROWS
        && file.bytes() <= TINY_BYTES
        && Arrays.stream(store.open(file).index().rawLengths()).asLongStream().sum() <= TINY_BYTES;
  }

  /** The files, in key order, among whose keys no other layer has one. */
  private List<Segment> untouchedFiles(List<? extends Layer> layers, boolean oldest) {
    LayerReader keys = new LayerReader(store, new Projection(schema, new int[0]), false);
    List<Segment> untouched = new ArrayList<>();
    for (int i = 0; i < layers.size(); i++) {
      if (layers.get(i) instanceof Run run) {
        LayerReader.requireKey(run, schema);
        List<Layer> others = new ArrayList<>(layers);
        others.remove(i);
        store.walk(
            run.root(),
            segment -> {
              if (segment.isData()
                  && !isTiny(segment)
                  && !(oldest && segment.deletes() > 0)
                  && keys.merge(others, KeyRange.of(schema.order(), segment)).next() == null) {
                untouched.add(segment);
              }
              return true;
            });
      }
    }
    untouched.sort(
        Comparator.comparing(file -> schema.order().key(file.firstKey()), schema.order()::compare));
    return untouched;
  }
}
