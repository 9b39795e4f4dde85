package turntable.lake.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Entry;
import turntable.lake.DeleteFile;
import turntable.lake.Fact;
import turntable.lake.FileErrors;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.PackedFacts;
import turntable.lake.source.IcebergPlan.Listed;
import turntable.parquet.Field;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * An Iceberg table as one metadata file has it. Iceberg's library reads the manifests, and decides
 * which deletes apply to which files.
 */
public final class IcebergSource {
  private static final int NEWEST_FORMAT = 2;

  private final ForeignStore store;
  private final UnaryOperator<Map<Integer, List<Fact>>> packing;
  private final Host host;
  private final String location;
  private final Table table;
  private final IcebergFields fields;

  /** For metadata that a catalog has sent. */
  public IcebergSource(TableMetadata metadata, ForeignStore store, Host host) {
    this(metadata, store, UnaryOperator.identity(), host);
  }

  /** {@code packing} may turn each file's facts into {@link PackedFacts}, as it is found. */
  public IcebergSource(
      TableMetadata metadata,
      ForeignStore store,
      UnaryOperator<Map<Integer, List<Fact>>> packing,
      Host host) {
    this.packing = packing;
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
    return new IcebergSource(metadataIn(location, store, host), store, host);
  }

  public static TableMetadata metadataIn(String location, ForeignStore store, Host host) {
    MetadataFiles files = new MetadataFiles(store, host);
    Holding memory = new Holding(host);
    try {
      return parsing(
          location, () -> TableMetadataParser.read(charged(files.newInputFile(location), memory)));
    } finally {
      memory.resize(0);
    }
  }

  /** The length of a compressed text is known only once it has been read. */
  private static InputFile charged(InputFile file, Host host) {
    boolean compressed =
        TableMetadataParser.Codec.fromFileName(file.location()) == TableMetadataParser.Codec.GZIP;
    try (InputStream text =
        new ChargedJson(
            compressed ? new GZIPInputStream(file.newStream()) : file.newStream(), host)) {
      text.transferTo(OutputStream.nullOutputStream());
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  /**
   * Only the files that a snapshot has added to its parent's, at a cost that does not grow with the
   * table. Null if it has done anything else, or its parent has expired.
   */
  public @Nullable LakeSnapshot describeAppended(long snapshotId, int schemaId, long nextRowId) {
    Snapshot snapshot = table.snapshot(snapshotId);
    Long parentId = snapshot == null ? null : snapshot.parentId();
    Snapshot parent = parentId == null ? null : table.snapshot(parentId);
    Schema schema = table.schemas().get(schemaId);
    if (snapshot == null || parent == null || schema == null) {
      return null;
    }
    LakeSnapshot none = new LakeSnapshot(0, List.of(), List.of(), nextRowId);
    return parsing(
            location,
            () ->
                Optional.ofNullable(
                        planOf(schema, _ -> false).readAppended(table, snapshot, parent))
                    .map(files -> describe(snapshotId, schema, files, none)))
        .orElse(null);
  }

  private IcebergPlan planOf(Schema schema, Predicate<ContentFile<?>> isOld) {
    return new IcebergPlan(scalarTypes(schema), packing, isOld, host);
  }

  /** Tells the files that are known to have been added by a snapshot, or before it. */
  private Predicate<ContentFile<?>> addedBy(long snapshotId) {
    Snapshot snapshot = table.snapshot(snapshotId);
    if (snapshot == null) {
      return _ -> false;
    }
    long sequence = snapshot.sequenceNumber();
    if (sequence > 0) {
      return file -> requireNonNullElse(file.fileSequenceNumber(), Long.MAX_VALUE) <= sequence;
    }
    // Version 1 has no sequence numbers.
    Set<String> manifests =
        snapshot.allManifests(table.io()).stream().map(ManifestFile::path).collect(toSet());
    return file -> manifests.contains(file.manifestLocation());
  }

  private LakeSnapshot describe(@Nullable Snapshot snapshot, Schema schema, LakeSnapshot previous) {
    return snapshot == null
        ? describe(0, schema, List.of(), previous)
        : describe(
            snapshot.snapshotId(),
            schema,
            planOf(schema, addedBy(previous.id())).read(table, snapshot),
            previous);
  }

  private LakeSnapshot describe(
      long snapshotId, Schema schema, List<IcebergPlan.Data> files, LakeSnapshot previous) {
    List<LakeColumn> columns =
        schema.columns().stream()
            .map(column -> new LakeColumn(column.fieldId(), fields.of(column), column.isRequired()))
            .toList();
    Map<String, Entry> entries = entriesOf(files, previous);
    Function<Listed, Entry> entryOf = file -> requireNonNull(entries.get(file.location()));
    Map<Listed, DeleteFile> deletes = new HashMap<>();
    Function<Listed, DeleteFile> described =
        file -> new DeleteFile(entryOf.apply(file), file.rows(), keyOf(file, schema));
    Succession next = new Succession(previous);
    for (IcebergPlan.Data data : files) {
      next.add(
          entryOf.apply(data.file()),
          data.file().rows(),
          data.facts(),
          data.deletes().stream().map(file -> deletes.computeIfAbsent(file, described)).toList());
    }
    return next.finish(snapshotId, columns);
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

  /** A known file must stay as it was first seen, unless a commit has added its path again. */
  private Map<String, Entry> entriesOf(List<IcebergPlan.Data> files, LakeSnapshot previous) {
    Map<String, Entry> entries = new HashMap<>();
    for (LakeFile file : previous.files()) {
      file.entries().forEach(entry -> entries.put(entry.location(), entry));
    }
    List<Listed> unknown =
        files.stream()
            .flatMap(data -> Stream.concat(Stream.of(data.file()), data.deletes().stream()))
            .filter(file -> {
              Entry known = entries.get(file.location());
              return known == null || !file.old() || known.size() != file.size();
            })
            .distinct()
            .toList();
    Succession.askForEach(unknown, this::stat, host)
        .forEach(entry -> entries.put(entry.location(), entry));
    return entries;
  }

  private Entry stat(Listed file) {
    return FileErrors.naming(
        file.location(), () -> MetadataFiles.requireSize(store.stat(file.location()), file.size()));
  }

  private List<Field> keyOf(Listed file, Schema schema) {
    Set<Integer> ids = file.keyIds();
    if (ids == null) {
      return List.of();
    }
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
