package turntable.table.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.format.Segment;

/** Gives the data files under a segment that may hold wanted rows, in order, and then null. */
public final class FileWalk implements Supplier<@Nullable Segment> {
  /**
   * A probe reads one manifest of each level. A walk that has read more is long, and reads ahead.
   */
  private static final int READ_AHEAD_AFTER = 4;

  private static final int READ_AHEAD_MANIFESTS = 16;

  private static final class Level {
    private final List<Segment> segments;
    private int next;
    private int fetchedTo;

    Level(List<Segment> segments) {
      this.segments = segments;
    }
  }

  private final FileStore store;
  private final KeyRange range;
  private final Pruner pruner;
  private final Deque<Level> path = new ArrayDeque<>(4);
  private int manifestsRead;

  public FileWalk(FileStore store, Segment root, KeyRange range, Pruner pruner) {
    this.store = store;
    this.range = range;
    this.pruner = pruner;
    if (range.overlaps(root)) {
      path.push(new Level(List.of(root)));
    }
  }

  @Override
  public @Nullable Segment get() {
    while (!path.isEmpty()) {
      Level level = path.getFirst();
      if (level.next == level.segments.size()) {
        path.pop();
        continue;
      }
      Segment segment = level.segments.get(level.next++);
      if (pruner.mayMatch(segment)) {
        if (segment.isData()) {
          return segment;
        }
        if (++manifestsRead > READ_AHEAD_AFTER && level.next > level.fetchedTo) {
          level.fetchedTo = Math.min(level.segments.size(), level.next + READ_AHEAD_MANIFESTS);
          store.prefetch(
              level.segments.subList(level.next - 1, level.fetchedTo).stream()
                  .filter(pruner::mayMatch)
                  .toList());
        }
        path.push(new Level(store.manifest(segment).candidates(range, pruner)));
      }
    }
    return null;
  }
}
