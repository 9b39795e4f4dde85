package turntable.table.upkeep;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.blob.ForeignStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableLog;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.TableHistory;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignStores;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edits;
import turntable.table.format.FileIndex;
import turntable.table.format.FileName;
import turntable.table.format.ForeignManifest;
import turntable.table.format.ForeignTable;
import turntable.table.format.History;
import turntable.table.format.IndexGuide;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.index.IndexCheck;
import turntable.table.layer.Chunk;
import turntable.table.layer.Contents;
import turntable.table.layer.Run;
import turntable.table.read.Base;
import turntable.table.read.LayeredSnapshot;
import turntable.table.read.PageReader;
import turntable.table.read.Projection;

/**
 * Reads every file that a retained version needs, and compares what it holds with what its parent
 * says. It also looks for rows of the newest version that break a unique key.
 */
public final class TableCheck {
  /** {@code rows} counts those stored in files, in every retained version. */
  public record Report(int tables, long files, long rows, List<String> problems) {}

  private static final int TABLES_AT_ONCE = 8;
  private static final int FOREIGN_FILES_AT_ONCE = 16;
  private static final int NAMES_AT_ONCE = 10_000;
  private static final long CACHE_BYTES = 16 << 20;

  private final Catalog catalog;
  private final BlobStore blobs;
  private final ForeignStores lakes;

  public TableCheck(Catalog catalog, BlobStore blobs) {
    this(catalog, blobs, ForeignStores.NONE);
  }

  public TableCheck(Catalog catalog, BlobStore blobs, ForeignStores lakes) {
    this.lakes = lakes;
    this.catalog = catalog;
    this.blobs = blobs;
  }

  public Report checkAll() {
    TableHistory history =
        new TableHistory(
            catalog, new FileStore(blobs, lakes, new SharedCache(CACHE_BYTES), System::nanoTime));
    ReadPoint all = Transport.await(catalog.allTables(TableHistory.deadline()));
    long horizon = history.horizon();
    List<Report> tables =
        Stream.concat(all.tables().keySet().stream(), tablesWithFiles().stream())
            .distinct()
            .sorted()
            .gather(
                Gatherers.mapConcurrent(
                    TABLES_AT_ONCE, tableId -> check(history, tableId, all.position(), horizon)))
            .toList();
    return new Report(
        all.tables().size(),
        tables.stream().mapToLong(Report::files).sum(),
        tables.stream().mapToLong(Report::rows).sum(),
        tables.stream().flatMap(table -> table.problems().stream()).toList());
  }

  /** Dropped tables are among them for as long as the past can be read. */
  private Set<Long> tablesWithFiles() {
    Set<Long> ids = new HashSet<>();
    for (List<String> page = blobs.list(FileName.PREFIX, NAMES_AT_ONCE);
        !page.isEmpty();
        page = blobs.list(page.getLast(), NAMES_AT_ONCE)) {
      page.stream()
          .flatMap(name -> Stream.ofNullable(FileName.parse(name)))
          .forEach(file -> ids.add(file.tableId()));
    }
    return ids;
  }

  private static Report check(TableHistory history, long tableId, long position, long horizon) {
    Report first = new OneTable(history, tableId).check(position, horizon);
    // Clean-up may have taken a file under our feet; a real fault shows again.
    return first.problems().isEmpty()
        ? first
        : new OneTable(history, tableId).check(history.position(), history.horizon());
  }

  private static final class OneTable {
    private final TableHistory history;
    private final FileStore store;
    private final long tableId;
    private final Set<FileName> seen = new HashSet<>();
    private final List<String> problems = new ArrayList<>();
    private long rows;

    OneTable(TableHistory history, long tableId) {
      this.history = history;
      this.store = history.store();
      this.tableId = tableId;
    }

    Report check(long position, long horizon) {
      attempt(
          "its history",
          () -> history.findLog(tableId, 0, position).ifPresent(log -> check(log, horizon)));
      attempt("its past", () -> checkFormerLogs(horizon));
      return new Report(1, seen.size(), rows, problems);
    }

    private void checkFormerLogs(long horizon) {
      for (Optional<TableLog> log = history.formerLog(tableId, horizon);
          log.isPresent();
          log = history.formerLog(tableId, log.get().position() + 1)) {
        if (log.get().position() >= log.get().horizon()) {
          checkFiles(log.get(), horizon, null);
        }
      }
    }

    private void check(TableLog log, long horizon) {
      Schema schema = new Schema(StoredObject.tableDefinition(log.definition()));
      checkFiles(log, horizon, schema);
      if (problems.isEmpty() && !schema.definition().uniqueKeys().isEmpty()) {
        checkUniqueKeys(log, schema);
      }
    }

    private void checkFiles(TableLog log, long horizon, @Nullable Schema schema) {
      Reachable reachable = new Reachable(store, log, Math.max(horizon, log.horizon()));
      for (History each : reachable.histories()) {
        seen.add(each.file());
        attempt(
            each.file(),
            () -> each.commits(store).forEach(commit -> Edits.fromBytes(commit.change())));
      }
      // A file that the newest version shares with older ones must be met there first.
      List<Run> newest =
          schema == null
              ? List.of()
              : Checkpoint.of(log).contents().with(log.tail()).layers().stream()
                  .filter(Run.class::isInstance)
                  .map(Run.class::cast)
                  .toList();
      newest.forEach(run -> check(run, schema));
      newest.stream().filter(Run::isForeign).forEach(this::checkForeignFiles);
      int ofNewest = problems.size();
      reachable.runs().forEach(run -> check(run, schema));
      problems
          .subList(ofNewest, problems.size())
          .replaceAll(
              problem -> problem + " (only past versions need it, until the retention has passed)");
    }

    private void check(Run run, @Nullable Schema schema) {
      // A run from before the primary key changed can be fetched, but not put in order.
      Schema known =
          schema != null && run.keyIds().equals(schema.layout().keyIds()) ? schema : null;
      check(run.root(), known);
      run.indexes().forEach(index -> check(run, index, known));
    }

    /**
     * Only that they are still what was adopted, since reading a lake would take days. Those of
     * past versions are the source's to expire.
     */
    private void checkForeignFiles(Run run) {
      attempt(
          "its adopted files",
          () -> {
            ForeignTable table = store.foreign().table(run.root()).stored();
            ForeignStore lake = store.foreign().storeOf(table);
            store
                .foreign()
                .manifests(table)
                .flatMap(each ->
                    Stream.concat(
                        each.files().stream().map(ForeignManifest.Data::file),
                        each.deletes().stream().map(ForeignManifest.Deletes::file)))
                .gather(
                    Gatherers.mapConcurrent(
                        FOREIGN_FILES_AT_ONCE, file -> faultOf(file.entry(), lake)))
                .flatMap(Optional::stream)
                .distinct()
                .forEach(fault -> problems.add("table " + tableId + ", " + fault));
          });
    }

    private static Optional<String> faultOf(ForeignStore.Entry file, ForeignStore lake) {
      try {
        lake.requireUnchanged(file);
        return Optional.empty();
      } catch (BlobException e) {
        return Optional.of(file.location() + ": " + e.getMessage());
      }
    }

    private void checkUniqueKeys(TableLog log, Schema schema) {
      Contents newest = Checkpoint.of(log).contents().with(log.tail());
      Base base = new Base(tableId, log.head().version(), newest, () -> newest);
      Duplicates duplicates =
          new Duplicates(new LayeredSnapshot(store, base, schema, Contents.EMPTY), schema);
      for (Definition.Key key : schema.definition().uniqueKeys()) {
        attempt(
            "unique key \"" + key.name() + '"',
            () -> {
              List<String> found = duplicates.of(key);
              expect(found.isEmpty(), "several rows have " + String.join(", and ", found));
            });
      }
    }

    private void check(Run run, Run.Index index, @Nullable Schema schema) {
      Segment guide = index.guide();
      if (guide != null && seen.add(guide.file())) {
        attempt(
            guide.file(),
            () -> IndexGuide.STORED.unwrap(store.get(guide.file(), 0, guide.bytes())));
      }
      Segment root = index.root();
      if (root == null || !seen.contains(root.file())) {
        attempt(
            "the index in " + (root == null ? run.root() : root).file(),
            () -> {
              Stream.ofNullable(root)
                  .forEach(top -> store.walk(top, segment -> seen.add(segment.file())));
              String problem = new IndexCheck(store, run).problem(index, schema);
              expect(problem == null, String.valueOf(problem));
            });
      }
    }

    private void check(Segment segment, @Nullable Schema schema) {
      if (!seen.add(segment.file())) {
        return;
      }
      attempt(
          segment.file(),
          () -> {
            if (segment.isForeign()) {
              if (segment.isData()) {
                store.foreign().manifest(segment);
              } else {
                store.entries(segment).forEach(entry -> check(entry, schema));
              }
              return;
            }
            if (!segment.isData()) {
              List<Segment> entries = store.entries(segment);
              expect(
                  entries.stream().mapToLong(Segment::rows).sum() == segment.rows(),
                  "its files do not add up to its row count");
              for (int i = 1; schema != null && i < entries.size(); i++) {
                expect(
                    schema
                            .order()
                            .compare(
                                schema.order().key(entries.get(i - 1).lastKey()),
                                schema.order().key(entries.get(i).firstKey()))
                        < 0,
                    "its files overlap");
              }
              entries.forEach(entry -> check(entry, schema));
              return;
            }
            byte[] contents = store.get(segment.file(), 0, segment.bytes());
            DataFile file =
                new DataFile(
                    store,
                    segment.file(),
                    FileIndex.STORED.unwrap(contents, segment.indexAt(), segment.indexBytes()));
            expect(file.index().rows() == segment.rows(), "its row count is not its manifest's");
            rows += segment.rows();
            if (schema != null) {
              checkRows(file, contents, segment, schema);
            }
          });
    }

    private static void checkRows(DataFile file, byte[] contents, Segment segment, Schema schema) {
      KeyOrder order = schema.order();
      PageReader reader = new PageReader(file, Projection.all(schema), false).over(contents);
      Object[] last = null;
      for (int page = 0; page < file.index().pages(); page++) {
        Chunk chunk = requireNonNull(reader.read(page, null, 0));
        Object[] first = order.key(chunk, 0);
        expect(
            order.compare(first, file.index().firstKey(page, order)) == 0,
            "its page index is wrong");
        expect(
            last == null
                ? order.compare(first, order.key(segment.firstKey())) == 0
                : order.compare(last, first) < 0,
            "a page starts at the wrong key");
        for (int row = 1; row < chunk.size(); row++) {
          expect(order.compare(chunk, row - 1, chunk, row) < 0, "its keys are out of order");
        }
        last = order.key(chunk, chunk.size() - 1);
      }
      expect(
          last != null && order.compare(last, order.key(segment.lastKey())) == 0,
          "it ends at the wrong key");
    }

    private static void expect(boolean holds, String otherwise) {
      if (!holds) {
        throw new SqlException(SqlState.DATA_CORRUPTED, otherwise);
      }
    }

    private void attempt(Object what, Runnable check) {
      try {
        check.run();
      } catch (RuntimeException e) {
        problems.add("table " + tableId + ", " + what + ": " + e.getMessage());
      }
    }
  }
}
