package turntable.table.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.table.cache.FileStore;
import turntable.table.cache.IndexFile;
import turntable.table.cache.Weighed;
import turntable.table.format.FileName;
import turntable.table.format.IndexGuide;
import turntable.table.format.Manifest;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/**
 * Keeps a cold look-up by a unique key to three requests, however many runs there are. The first
 * brings a guide: every run's manifests, and the directories and filters of all but the oldest. A
 * guide holds only copies of files that never change, so one that is old or missing costs requests
 * and nothing else. New files are named by {@code position}.
 */
public record IndexGuides(FileStore store, long tableId, long position, Schema schema) {
  private static final Logger LOG = LoggerFactory.getLogger(IndexGuides.class);
  private static final int REQUESTS_WITH_GUIDE = 3;

  /** A guide is left unread if it would fill more than one part in this many of the cache. */
  private static final int CACHE_PARTS = 8;

  /** A checkpoint's runs with new guides. The older runs' directories yield to {@code maxBytes}. */
  public List<Run> renew(List<Run> runs, long maxBytes) {
    if (runs.isEmpty() || runs.getLast().indexes().isEmpty()) {
      return runs;
    }
    List<Run> renewed = new ArrayList<>();
    for (Run run : runs) {
      boolean oldest = renewed.size() == runs.size() - 1;
      renewed.add(
          new Run(
              run.keyIds(),
              run.root(),
              run.indexes().stream()
                  .map(stored ->
                      new Run.Index(
                          stored.fingerprint(),
                          stored.root(),
                          oldest ? write(stored.fingerprint(), runs, maxBytes) : null))
                  .toList()));
    }
    return renewed;
  }

  private @Nullable Segment write(long fingerprint, List<Run> runs, long maxBytes) {
    TableIndex index = schema.indexes().find(fingerprint);
    if (index == null
        || !index.filtered()
        || !TableIndexes.isBuilt(index, runs)
        || runs.stream().anyMatch(run -> !run.keyIds().equals(schema.layout().keyIds()))
        || requestsWithout(index, runs) <= REQUESTS_WITH_GUIDE) {
      return null;
    }
    try {
      byte[] bytes = IndexGuide.STORED.wrap(gather(index, runs, maxBytes));
      FileName name = store.newName(tableId, position, FileName.Kind.INDEX);
      store.put(name, bytes);
      byte[] none = {};
      return new Segment(name, bytes.length, 0, 0, 0, 0, 0, none, none, none);
    } catch (RuntimeException e) {
      LOG.debug("Table {} goes without a guide to an index: {}", tableId, e.getMessage());
      return null;
    }
  }

  private static int requestsWithout(TableIndex index, List<Run> runs) {
    int requests = 1;
    for (Run run : runs) {
      Segment root = rootOf(index, run);
      requests += root == null ? 1 : root.height() + 1;
    }
    return requests;
  }

  private IndexGuide gather(TableIndex index, List<Run> runs, long maxBytes) {
    IndexGuide guide = new IndexGuide(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    long room = maxBytes;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      Segment root = rootOf(index, run);
      if (!run.needsStoredIndexes()) {
        guide
            .small()
            .add(
                new IndexGuide.Sorted(
                    run.root().file(), CachedEntries.of(run, index, schema, store).sorted()));
      }
      if (root == null) {
        continue;
      }
      List<Segment> files = root.isData() ? List.of(root) : store.entries(root);
      if (!root.isData()) {
        room -= root.bytes();
        guide
            .manifests()
            .add(new IndexGuide.Listing(root.file(), root.bytes(), new Manifest(files)));
      }
      room -= files.stream().mapToLong(Segment::indexBytes).sum();
      if (i < runs.size() - 1 && room >= 0 && root.height() <= 1) {
        files.forEach(file ->
            guide
                .directories()
                .add(
                    new IndexGuide.Directory(
                        file.file(), IndexFile.open(store, file).directory())));
      }
    }
    return guide;
  }

  private static @Nullable Segment rootOf(TableIndex index, Run run) {
    Run.Index stored = run.index(index.fingerprint());
    return stored == null ? null : stored.root();
  }

  /** Fills the cache from the guide to these layers, if the index has not been read lately. */
  public static void load(FileStore store, TableIndex wanted, List<Layer> layers) {
    TableIndex index = layers.isEmpty() ? wanted : wanted.formIn(layers.getLast());
    Run.Index stored =
        !layers.isEmpty() && layers.getLast() instanceof Run oldest
            ? oldest.index(index.fingerprint())
            : null;
    Segment guide = stored == null ? null : stored.guide();
    if (stored == null || guide == null || guide.bytes() > store.cache().budget() / CACHE_PARTS) {
      return;
    }
    FileName top = (stored.root() == null ? guide : stored.root()).file();
    if (store.cache().peek(top, Weighed.class) == null
        && store.cache().peek(guide.file(), Weighed.class) == null) {
      store.cache().get(guide.file(), Weighed.class, () -> spread(store, index, guide));
    }
  }

  /** Returns a mark that it has been read. */
  private static Weighed spread(FileStore store, TableIndex index, Segment file) {
    try {
      IndexGuide guide = IndexGuide.STORED.unwrap(store.get(file.file(), 0, file.bytes()));
      guide.manifests().forEach(each -> store.manifest(each.file(), each.bytes(), each::manifest));
      guide.directories().forEach(each -> IndexFile.open(store, each.file(), each.directory()));
      guide.small().forEach(each -> CachedEntries.of(each.file(), index, store, each::entries));
    } catch (BlobException e) {
      LOG.debug("The guide {} is passed over: {}", file.file(), e.getMessage());
    }
    return () -> 0;
  }
}
