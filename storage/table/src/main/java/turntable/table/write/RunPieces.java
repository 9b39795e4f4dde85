package turntable.table.write;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.StoredTables;
import turntable.table.cache.FileStore;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.index.IndexBuilder;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;

/** One run that several processes write, each a range of its keys. */
public final class RunPieces {
  private static final StoredTables.Settings FILES_ONLY = new StoredTables.Settings(1, 0, 0, 1);

  private RunPieces() {}

  /** Any row that it is given ends in a file. */
  public static ChangeWriter writer(
      FileStore store, long tableId, long position, Definition.Table definition) {
    return new SortingWriter(store, tableId, position, new Schema(definition), FILES_ONLY);
  }

  /** The whole run, with its indexes. Null if the ranges of two pieces overlap. */
  public static Change.@Nullable Files join(
      FileStore store, long tableId, long position, Schema schema, List<byte[]> encoded) {
    KeyOrder order = schema.order();
    List<Run> pieces =
        encoded.stream()
            .map(Run.STORED::unwrap)
            .sorted(Comparator.comparing(run -> order.key(run.root().firstKey()), order::compare))
            .toList();
    for (int i = 1; i < pieces.size(); i++) {
      Object[] end = order.key(pieces.get(i - 1).root().lastKey());
      if (order.compare(end, order.key(pieces.get(i).root().firstKey())) >= 0) {
        return null;
      }
    }
    Projection projection = Projection.all(schema);
    LayerReader reader = new LayerReader(store, projection, false);
    RunWriter writer = new RunWriter(store, tableId, position, projection);
    try (LotMemory lots = new LotMemory()) {
      for (Run piece : pieces) {
        if (piece.root().isData() && piece.rows() <= RunMerger.TINY_ROWS) {
          reader
              .merge(List.of(piece), KeyRange.all(order))
              .forEach(chunk -> lots.add(writer, chunk));
        } else {
          store.walk(
              piece.root(),
              segment -> {
                if (segment.isData()) {
                  writer.reuse(segment);
                }
                return true;
              });
        }
      }
      Run whole =
          new IndexBuilder(store, tableId, position, schema)
              .complete(requireNonNull(writer.finish()));
      return new Change.Files(Run.STORED.wrap(whole), position, whole.rows());
    }
  }
}
