package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;

/**
 * Reads a stack of layers, newest first, as one. Unless {@code keep}, what it decodes stays out of
 * the cache.
 */
public record LayerReader(FileStore store, Projection projection, boolean keep) {
  /** The newest row with this key, which may be a delete. */
  @Nullable Chunk find(List<? extends Layer> layers, Object[] key) {
    KeyRange point = new KeyRange(projection.order(), key, true, key, true);
    if (!ProbedKeys.areAtHand()) {
      openAhead(layers, point);
    }
    for (int i = 0; i < layers.size(); i++) {
      Chunk row =
          switch (requireKey(layers.get(i), projection.schema())) {
            case MemoryLayer memory -> memory.find(key, projection);
            case Run run when run.isForeign() ->
                point.overlaps(run.root())
                    ? new ForeignLookUp(store, run, projection).find((Long) key[0])
                    : null;
            case Run run -> find(run, point, i == layers.size() - 1);
          };
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  private @Nullable Chunk find(Run run, KeyRange point, boolean likely) {
    Optional<Chunk> known = ProbedKeys.find(run, projection, point.low());
    if (known != null) {
      return known.orElse(null);
    }
    Segment file =
        !point.overlaps(run.root())
            ? null
            : run.root().isData()
                ? run.root()
                : store.dataFiles(run.root(), point, Pruner.none(projection.schema())).get();
    return file == null
        ? null
        : new PageReader(store.open(file), projection, keep).find(point.low(), likely);
  }

  void openAhead(List<? extends Layer> layers, KeyRange range) {
    if (store.isSlow()) {
      layers.forEach(layer -> requireKey(layer, projection.schema()));
      store.openAhead(layers, range);
    }
  }

  /** Each key's newest row, deletes included. */
  public Cursor merge(List<? extends Layer> layers, KeyRange range) {
    return merge(layers, range, new ScanHost());
  }

  /** As above, with its pages charged to {@code host}. */
  public Cursor merge(List<? extends Layer> layers, KeyRange range, Host host) {
    return merge(layers, KeyRanges.of(range), Pruner.none(projection.schema()), true, host);
  }

  /** As above, but rows that the pruner rules out may be missing, or come as deletes. */
  Cursor merge(List<? extends Layer> layers, KeyRanges ranges, Pruner pruner) {
    return merge(layers, ranges, pruner, true, new ScanHost());
  }

  /** Unless the caller {@code needsKeys}, see {@link Chunk#keysAfter}. */
  Cursor merge(
      List<? extends Layer> layers, KeyRanges ranges, Pruner pruner, boolean needsKeys, Host host) {
    List<Cursor> cursors = new ArrayList<>(layers.size());
    for (int i = 0; i < layers.size(); i++) {
      switch (requireKey(layers.get(i), projection.schema())) {
        case MemoryLayer memory -> cursors.add(memory.scan(ranges, projection));
        case Run run -> {
          if (ranges.hull().overlaps(run.root())) {
            List<? extends Layer> fromHere = layers.subList(i, layers.size());
            cursors.add(
                run.isForeign()
                    ? new ForeignCursor(store, run, projection, ranges, pruner, host)
                    : new RunCursor(store, fromHere, projection, ranges, pruner, keep, host));
          }
        }
      }
    }
    if (cursors.isEmpty()) {
      return Cursor.EMPTY;
    }
    // The oldest layer has most of the rows, so they go through only one merge.
    Cursor oldest = cursors.removeLast();
    Overlay all =
        cursors.isEmpty()
            ? null
            : new Overlay(
                oldest,
                overlay(cursors, Overlay.Tie.NEWER_WINS),
                projection.order(),
                Overlay.Tie.NEWER_WINS);
    if (!needsKeys && oldest instanceof RunCursor run) {
      run.leaveOutKeysWhere(all == null ? _ -> true : all::isClearUpTo);
    }
    return all == null ? oldest : all;
  }

  /** Merges one or more cursors, newest first, as a balanced tree. */
  public Cursor overlay(List<Cursor> cursors, Overlay.Tie tie) {
    int half = Math.ceilDiv(cursors.size(), 2);
    return cursors.size() == 1
        ? cursors.getFirst()
        : new Overlay(
            overlay(cursors.subList(half, cursors.size()), tie),
            overlay(cursors.subList(0, half), tie),
            projection.order(),
            tie);
  }

  public static Layer requireKey(Layer layer, Schema schema) {
    List<Integer> written = layer.keyIds();
    List<Integer> wanted = schema.layout().keyIds();
    // Each look-up comes here for each layer, and List.equals would allocate.
    boolean same = written.size() == wanted.size();
    for (int i = 0; same && i < written.size(); i++) {
      same = written.get(i).equals(wanted.get(i));
    }
    if (!same) {
      throw SqlException.unsupported("reading rows that were written under another primary key");
    }
    return layer;
  }
}
