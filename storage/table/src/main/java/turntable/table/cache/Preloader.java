package turntable.table.cache;

import java.util.stream.Stream;
import turntable.net.EagerThreads;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Run;
import turntable.table.read.PageReader;
import turntable.table.read.Projection;

/**
 * Brings a table's pages into the cache before statements ask for them. It evicts nothing, and
 * gives way after each page.
 */
public final class Preloader {
  /** One table may fill one part in this many of the cache. */
  private static final int PARTS = 10;

  private final FileStore store;
  private final Projection projection;
  private long bytesLeft;

  public Preloader(FileStore store, Schema schema) {
    this.store = store;
    projection = Projection.all(schema);
    bytesLeft = store.cache().budget() / PARTS;
  }

  public void load(Run run) {
    store.openRoot(run);
    if (run.isForeign()) {
      return;
    }
    store.walk(
        run.root(),
        segment -> {
          boolean fits = bytesLeft > 0 && store.cache().hasRoom();
          if (fits && segment.isData()) {
            load(segment);
          }
          return fits;
        });
  }

  /** Loads the directories of a run's indexes, which every look-up and unique check needs. */
  public void openIndexes(Run run) {
    run.indexes().stream()
        .flatMap(index -> Stream.ofNullable(index.root()))
        .forEach(root ->
            store.walk(
                root,
                segment -> {
                  boolean fits = bytesLeft > 0 && store.cache().hasRoom();
                  if (fits && segment.isData()) {
                    bytesLeft -= IndexFile.open(store, segment).weight();
                  }
                  return fits;
                }));
  }

  private void load(Segment segment) {
    DataFile file = store.openWhole(segment);
    PageReader reader = new PageReader(file, projection, true);
    for (int page = 0; page < file.index().pages(); page++) {
      bytesLeft -= reader.preload(page, file.index().pages());
      EagerThreads.giveWay();
    }
    file.dropContents();
  }
}
