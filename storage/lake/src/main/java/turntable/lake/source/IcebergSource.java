package turntable.lake.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Entry;
import turntable.lake.DeleteFile;
import turntable.lake.FileErrors;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Field;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * An Iceberg table as one metadata file has it. Iceberg's library reads the manifests, and decides
 * which deletes apply to which files.
 */
public final class IcebergSource {
  private static final int NEWEST_FORMAT = 2;

  /** Each holds one whole manifest. */
  private static final int MANIFESTS_AT_ONCE = 8;

  private final ForeignStore store;
  private final Host host;
  private final String location;
  private final Table table;
  private final IcebergFields fields;

  /** For metadata that a catalog has sent. */
  public IcebergSource(TableMetadata metadata, ForeignStore store, Host host) {
    this.store = store;
    this.host = host;
    location = String.valueOf(metadata.metadataFileLocation());
    if (metadata.formatVersion() > NEWEST_FORMAT) {
      throw SqlException.unsupported("Iceberg's format version " + metadata.formatVersion());
    }
    if (metadata.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw SqlException.unsupported("an encrypted Iceberg table");
    }
    table =
        new BaseTable(
            new StaticTableOperations(metadata, new MetadataFiles(store, host)), location, _ -> {});
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    fields =
        new IcebergFields(
            mapping == null
                ? NameMapping.empty()
                : parsing(location, () -> NameMappingParser.fromJson(mapping)));
  }

  public static IcebergSource ofFile(String location, ForeignStore store, Host host) {
    MetadataFiles files = new MetadataFiles(store, host);
    return new IcebergSource(
        parsing(location, () -> TableMetadataParser.read(files, location)), store, host);
  }

  /** The library wraps our errors, and has many kinds of its own for what it cannot read. */
  private static <T> T parsing(String location, Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      Throwable root = e;
      while (!(root instanceof SqlException) && root.getCause() != null) {
        root = root.getCause();
      }
      if (root instanceof InterruptedException) {
        throw e;
      }
      throw root instanceof SqlException own
          ? own
          : FileErrors.named(
              location,
              new SqlException(
                  SqlState.DATA_CORRUPTED, "it, or a manifest that it names, is damaged: " + root));
    }
  }

  /** The ids of the current snapshot and of those ancestors that have not expired, oldest first. */
  public List<Long> history() {
    return parsing(location, () -> SnapshotUtil.currentAncestorIds(table).reversed());
  }

  /** The table as it is now, in its newest schema. */
  public LakeSnapshot describe(LakeSnapshot previous) {
    return parsing(location, () -> describe(table.currentSnapshot(), table.schema(), previous));
  }

  /** One of its {@link #history}, in the schema of its time. */
  public LakeSnapshot describe(long snapshotId, LakeSnapshot previous) {
    Snapshot snapshot = table.snapshot(snapshotId);
    if (snapshot == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD, "\"" + location + "\" has no snapshot " + snapshotId);
    }
    return parsing(
        location, () -> describe(snapshot, SnapshotUtil.schemaFor(table, snapshotId), previous));
  }

  private LakeSnapshot describe(@Nullable Snapshot snapshot, Schema schema, LakeSnapshot previous) {
    List<LakeColumn> columns =
        schema.columns().stream()
            .map(column -> new LakeColumn(column.fieldId(), fields.of(column), column.isRequired()))
            .toList();
    List<FileScanTask> tasks = snapshot == null ? List.of() : plan(snapshot);
    Map<String, Entry> entries = entriesOf(tasks, previous);
    Map<String, DeleteFile> deletes = new HashMap<>();
    Map<Integer, Type> types = scalarTypes(schema);
    Succession next = new Succession(previous, host);
    for (FileScanTask task : tasks) {
      List<DeleteFile> applying = new ArrayList<>();
      for (ContentFile<?> file : task.deletes()) {
        applying.add(
            deletes.computeIfAbsent(
                file.location(),
                name ->
                    new DeleteFile(
                        requireNonNull(entries.get(name)),
                        file.recordCount(),
                        keyOf(file, schema))));
      }
      next.add(
          requireNonNull(entries.get(task.file().location())),
          task.file().recordCount(),
          FileErrors.naming(
              task.file().location(), () -> IcebergFacts.of(task.file(), task.spec(), types)),
          applying);
    }
    return next.finish(snapshot == null ? 0 : snapshot.snapshotId(), columns);
  }

  /**
   * A dropped column counts too, since an equality delete may still go by its partition's value.
   */
  private Map<Integer, Type> scalarTypes(Schema schema) {
    Map<Integer, Type> types = new HashMap<>();
    schemasBackFrom(schema)
        .flatMap(each -> each.columns().stream())
        .filter(column -> column.type().isPrimitiveType())
        .forEach(column -> types.putIfAbsent(column.fieldId(), column.type()));
    return types;
  }

  private Stream<Schema> schemasBackFrom(Schema schema) {
    return Stream.concat(
        Stream.of(schema),
        table.schemas().values().stream()
            .sorted(Comparator.comparingInt(Schema::schemaId).reversed()));
  }

  /** In the order of their partitions, so that a partition's rows get neighbouring ids. */
  private List<FileScanTask> plan(Snapshot snapshot) {
    TableScan scan = table.newScan().useSnapshot(snapshot.snapshotId()).includeColumnStats();
    List<Map.Entry<String, FileScanTask>> tasks = new ArrayList<>();
    try (ExecutorService threads =
            Executors.newFixedThreadPool(MANIFESTS_AT_ONCE, Thread.ofVirtual().factory());
        CloseableIterable<FileScanTask> planned = scan.planWith(threads).planFiles()) {
      for (FileScanTask task : planned) {
        host.checkCancelled();
        tasks.add(
            Map.entry(
                task.spec().partitionToPath(task.partition()) + task.file().location(), task));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String expected =
        snapshot.summary() == null
            ? null
            : snapshot.summary().get(SnapshotSummary.TOTAL_DATA_FILES_PROP);
    if (snapshot.allManifests(table.io()).isEmpty() && expected != null && !expected.equals("0")) {
      throw FileErrors.named(
          snapshot.manifestListLocation(),
          new SqlException(SqlState.DATA_CORRUPTED, "it is empty, and its snapshot has files"));
    }
    return tasks.stream().sorted(Map.Entry.comparingByKey()).map(Map.Entry::getValue).toList();
  }

  /** Iceberg never writes a file twice, so a known one must stay as it was first seen. */
  private Map<String, Entry> entriesOf(List<FileScanTask> tasks, LakeSnapshot previous) {
    Map<String, Entry> entries = new HashMap<>();
    for (LakeFile file : previous.files()) {
      entries.put(file.location(), file.entry());
      file.deletes().forEach(each -> entries.put(each.entry().location(), each.entry()));
    }
    Map<String, ContentFile<?>> unknown = new HashMap<>();
    tasks.stream()
        .<ContentFile<?>>flatMap(
            task -> Stream.concat(Stream.of(task.file()), task.deletes().stream()))
        .filter(file -> !entries.containsKey(file.location()))
        .forEach(file -> unknown.put(file.location(), file));
    Succession.askForEach(List.copyOf(unknown.values()), this::stat, host)
        .forEach(entry -> entries.put(entry.location(), entry));
    return entries;
  }

  private Entry stat(ContentFile<?> file) {
    return FileErrors.naming(
        file.location(),
        () -> {
          if (file.format() != FileFormat.PARQUET) {
            throw SqlException.unsupported("a file in the format " + file.format());
          }
          return MetadataFiles.requireSize(store.stat(file.location()), file.fileSizeInBytes());
        });
  }

  private List<Field> keyOf(ContentFile<?> file, Schema schema) {
    if (file.content() == FileContent.POSITION_DELETES) {
      return List.of();
    }
    Set<Integer> ids = Set.copyOf(file.equalityFieldIds());
    return schemasBackFrom(schema)
        .filter(each -> !ids.isEmpty() && ids.stream().allMatch(id -> each.findField(id) != null))
        .findFirst()
        .map(each -> TypeUtil.select(each, ids).columns().stream().map(fields::of).toList())
        .orElseThrow(() ->
            FileErrors.named(
                file.location(),
                SqlException.unsupported(
                    "a delete by the fields " + ids + ", which no schema has,")));
  }
}
