package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.ForeignTable;
import turntable.table.format.Segment;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * Divides a scan into streams at the starts of the largest run's files, or of their pages if the
 * files are few.
 */
record Splitter(FileStore store, Pruner pruner) {
  /**
   * Each stream of a cold scan makes its own requests, so finer ones would cost more than they
   * save.
   */
  private static final int MIN_STREAM_PAGES = 16;

  private static final int MIN_SPLIT_ROWS = 32_768;

  /** Cutting at pages means opening the files first. */
  private static final int MAX_OPENED_FILES = 3;

  /** Up to {@code maxStreams} consecutive parts of a range. */
  List<KeyRange> split(List<Layer> layers, KeyRange range, int maxStreams) {
    Run largest = null;
    for (Layer layer : layers) {
      if (layer instanceof Run run
          && run.rows() >= (largest == null ? MIN_SPLIT_ROWS : largest.rows())) {
        largest = run;
      }
    }
    if (largest == null) {
      return List.of(range);
    }
    LayerReader.requireKey(largest, pruner.schema());
    List<Object[]> starts =
        largest.isForeign()
            ? foreignStarts(largest, range, maxStreams)
            : starts(largest, range, maxStreams);
    int streams = Math.min(maxStreams, starts.size());
    List<KeyRange> parts = new ArrayList<>();
    KeyRange rest = range;
    for (int i = 1; i < streams; i++) {
      Object[] cut = starts.get((int) ((long) i * starts.size() / streams));
      parts.add(rest.to(cut, false));
      rest = rest.from(cut, true);
    }
    parts.add(rest);
    return parts;
  }

  /** The first stands for the start of the range. */
  private List<Object[]> foreignStarts(Run run, KeyRange range, int maxStreams) {
    return Stream.concat(
            Stream.of(ForeignTable.FIRST_ROW_ID),
            new ForeignWalk(store, run, pruner).cuts(range, maxStreams, MIN_SPLIT_ROWS).stream())
        .map(id -> new Object[] {id})
        .toList();
  }

  private List<Object[]> starts(Run run, KeyRange range, int maxStreams) {
    List<Segment> level = List.of(run.root());
    while (!level.isEmpty() && !level.getFirst().isData() && level.size() < maxStreams) {
      level =
          level.stream()
              .flatMap(manifest -> range.overlapping(store.entries(manifest)).stream())
              .filter(pruner::mayMatch)
              .toList();
    }
    return level.size() <= MAX_OPENED_FILES && level.stream().allMatch(Segment::isData)
        ? pageStarts(level, range)
        : level.stream().map(segment -> range.order().key(segment.firstKey())).toList();
  }

  /** The first key of every so many pages. Only the first of them may lie outside the range. */
  private List<Object[]> pageStarts(List<Segment> files, KeyRange range) {
    List<Object[]> starts = new ArrayList<>();
    int pages = 0;
    for (Segment segment : files) {
      DataFile file = store.open(segment);
      for (int page = file.firstPage(range, 0), end = file.endPage(range); page < end; page++) {
        if (pages++ % MIN_STREAM_PAGES == 0) {
          starts.add(file.index().firstKey(page, range.order()));
        }
      }
    }
    return starts;
  }
}
