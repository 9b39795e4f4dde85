package turntable.table.read;

import java.util.List;
import turntable.table.cache.FileStore;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.Contents;
import turntable.table.layer.Cursor;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * Tells whether two stacks of layers have a key in common, a delete's included. It reads only keys,
 * and only where ranges meet.
 */
public record KeyOverlap(FileStore store, Schema schema) {
  public boolean between(Contents first, Contents second) {
    return first.truncated()
        || second.truncated()
        || first.layers().stream()
            .anyMatch(left ->
                second.layers().stream()
                    .anyMatch(right -> meet(keys(left, right), keys(right, left))));
  }

  private Cursor keys(Layer layer, Layer other) {
    KeyRange range =
        LayerReader.requireKey(other, schema) instanceof Run run
            ? KeyRange.of(schema.order(), run.root())
            : KeyRange.all(schema.order());
    return new LayerReader(store, new Projection(schema, new int[0]), false)
        .merge(List.of(layer), range);
  }

  private boolean meet(Cursor lefts, Cursor rights) {
    KeyOrder order = schema.order();
    Chunk left = lefts.next();
    Chunk right = rights.next();
    for (int i = 0, j = 0; left != null && right != null; ) {
      int side = order.compare(left, i, right, j);
      if (side == 0) {
        return true;
      }
      if (side < 0) {
        i = order.seek(left, i + 1, right, j);
      } else {
        j = order.seek(right, j + 1, left, i);
      }
      if (i == left.size()) {
        left = lefts.next();
        i = 0;
      } else if (j == right.size()) {
        right = rights.next();
        j = 0;
      }
    }
    return false;
  }
}
