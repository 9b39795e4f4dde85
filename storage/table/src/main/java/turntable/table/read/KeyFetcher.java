package turntable.table.read;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import turntable.kernel.vector.BatchStream;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.KeyOrder;
import turntable.table.format.Segment;
import turntable.table.layer.Contents;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/** Reads the live rows that have some primary keys, in the order of the keys. */
public record KeyFetcher(FileStore store, Base base, Contents staged) {
  private static final int PAGES_AT_ONCE = 16;

  /** More rows than this mostly share their pages with others, and are read as they come. */
  private static final int MAX_PREFETCHED_KEYS = 512;

  private static final int KEYS_PER_STREAM = 2048;

  private record Page(DataFile file, int number) {}

  /** With a layer in place of the oldest, unless upkeep has replaced that one meanwhile. */
  public KeyFetcher replacing(Run oldest, Layer standIn) {
    List<Layer> layers = new ArrayList<>(base.contents().layers());
    if (staged.truncated() || layers.isEmpty() || !oldest.equals(layers.getLast())) {
      return this;
    }
    layers.set(layers.size() - 1, standIn);
    return new KeyFetcher(store, base.holding(new Contents(layers, false, 0)), staged);
  }

  /** It sorts the list, in which a key may come twice. */
  public List<BatchStream> fetch(List<Object[]> keys, Projection projection, int maxStreams) {
    List<KeyRange> points = points(keys, projection.order());
    if (points.size() > 1 && points.size() <= MAX_PREFETCHED_KEYS && store.isMissing()) {
      base.read(contents -> prefetch(staged.over(contents), points, projection));
    }
    LayerReader reader = new LayerReader(store, projection, true);
    List<BatchStream> streams = new ArrayList<>(1);
    List<List<KeyRange>> shares =
        shares(
            points,
            maxStreams < 2
                ? 1
                : ScanMemory.streamsWithRoom(
                    store.cache(), base.tableId(), projection, maxStreams));
    for (List<KeyRange> share : shares) {
      KeyRanges part = KeyRanges.of(share);
      streams.add(
          part == null
              ? () -> null
              : new SnapshotScan(
                  base, staged, reader, part, Pruner.none(projection.schema()), shares.size()));
    }
    return streams;
  }

  /** Sorts the keys, and gives a range for each distinct one. */
  static List<KeyRange> points(List<Object[]> keys, KeyOrder order) {
    keys.sort(order::compare);
    List<KeyRange> points = new ArrayList<>(keys.size());
    for (Object[] key : keys) {
      if (points.isEmpty() || order.compare(points.getLast().low(), key) != 0) {
        points.add(new KeyRange(order, key, true, key, true));
      }
    }
    return points;
  }

  /** Divides short ranges among one or more streams. */
  static List<List<KeyRange>> shares(List<KeyRange> ranges, int maxStreams) {
    int share = Math.max(KEYS_PER_STREAM, Math.ceilDiv(ranges.size(), maxStreams));
    return ranges.size() <= share
        ? List.of(ranges)
        : ranges.stream().gather(Gatherers.windowFixed(share)).toList();
  }

  /** Scattered rows lie in different pages, which a scan would ask for one after another. */
  private long prefetch(List<Layer> layers, List<KeyRange> points, Projection projection) {
    Set<Page> cold = new LinkedHashSet<>();
    for (Layer layer : layers) {
      if (LayerReader.requireKey(layer, projection.schema()) instanceof Run run
          && !run.isForeign()) {
        for (KeyRange point : points) {
          Segment segment =
              store.dataFiles(run.root(), point, Pruner.none(projection.schema())).get();
          DataFile file = segment == null ? null : store.open(segment);
          Page page =
              file == null ? null : new Page(file, file.pageOf(point.low(), projection.order()));
          if (page != null
              && page.file.page(page.number).glance() == null
              && page.file.contents() == null) {
            cold.add(page);
          }
        }
      }
    }
    return cold.size() < 2
        ? 0
        : cold.stream()
            .gather(
                Gatherers.mapConcurrent(
                    PAGES_AT_ONCE,
                    page ->
                        new PageReader(page.file, projection, true)
                            .preload(page.number, page.number + 1)))
            .mapToLong(bytes -> bytes)
            .sum();
  }
}
