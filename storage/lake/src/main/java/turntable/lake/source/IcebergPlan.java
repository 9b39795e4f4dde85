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
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Scan;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import turntable.lake.Fact;
import turntable.lake.FileErrors;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The files of one snapshot, as its manifests give them. The library's entries take several times
 * the room of these, so each is converted and counted as it comes.
 */
final class IcebergPlan {
  /** Each holds one whole manifest. */
  private static final int MANIFESTS_AT_ONCE = 8;

  /**
   * @param keyIds are null unless it is a file of equality deletes
   * @param old whether it is known to have been added no later than the snapshot described before
   */
  record Listed(
      String location, long size, long rows, @Nullable Set<Integer> keyIds, boolean old) {}

  record Data(
      Listed file, String partition, Map<Integer, List<Fact>> facts, List<Listed> deletes) {}

  private final Map<Integer, Type> types;
  private final UnaryOperator<Map<Integer, List<Fact>>> packing;
  private final Predicate<ContentFile<?>> isOld;
  private final Host host;
  private final Map<Integer, PartitionSpec> specs = new HashMap<>();
  private final Map<String, Listed> deletes = new HashMap<>();

  /** {@code types} are those of the columns that are not nested, by id. */
  IcebergPlan(
      Map<Integer, Type> types,
      UnaryOperator<Map<Integer, List<Fact>>> packing,
      Predicate<ContentFile<?>> isOld,
      Host host) {
    this.isOld = isOld;
    this.packing = packing;
    this.types = types;
    this.host = host;
  }

  /** In the order of their partitions, so that a partition's rows get neighbouring ids. */
  List<Data> read(Table table, Snapshot snapshot) {
    List<ManifestFile> manifests = snapshot.allManifests(table.io());
    requireManifests(manifests, snapshot);
    return read(table, manifests, table.newScan().useSnapshot(snapshot.snapshotId()));
  }

  /**
   * Only the files that a snapshot has added. Null unless it has all its parent's manifests, and
   * others whose files are all new, so that no delete applies to them.
   */
  @Nullable List<Data> readAppended(Table table, Snapshot snapshot, Snapshot parent) {
    List<ManifestFile> added = new ArrayList<>(snapshot.allManifests(table.io()));
    List<ManifestFile> earlier = parent.allManifests(table.io());
    requireManifests(earlier, parent);
    int all = added.size();
    added.removeAll(Set.copyOf(earlier));
    if (added.size() != all - earlier.size()
        || !added.stream().allMatch(manifest -> onlyAdds(manifest, snapshot))) {
      return null;
    }
    List<Data> files =
        read(
            table,
            added,
            table
                .newIncrementalAppendScan()
                .fromSnapshotExclusive(parent.snapshotId())
                .toSnapshot(snapshot.snapshotId()));
    return files.size() == added.stream().mapToLong(ManifestFile::addedFilesCount).sum()
        ? files
        : null;
  }

  private static boolean onlyAdds(ManifestFile manifest, Snapshot snapshot) {
    return manifest.content() == ManifestContent.DATA
        && manifest.addedFilesCount() != null
        && !manifest.hasExistingFiles()
        && !manifest.hasDeletedFiles()
        && manifest.minSequenceNumber() == snapshot.sequenceNumber();
  }

  private <S extends Scan<S, FileScanTask, ?>> List<Data> read(
      Table table, List<ManifestFile> manifests, S scan) {
    manifests.stream()
        .map(ManifestFile::partitionSpecId)
        .distinct()
        .flatMap(id -> requireNonNull(table.specs().get(id)).fields().stream())
        .forEach(part -> requireReadable(part, table));
    List<Data> files = new ArrayList<>();
    try (ExecutorService threads =
            Executors.newFixedThreadPool(MANIFESTS_AT_ONCE, Thread.ofVirtual().factory());
        CloseableIterable<FileScanTask> tasks =
            scan.includeColumnStats().planWith(threads).planFiles()) {
      for (FileScanTask task : tasks) {
        host.checkCancelled();
        Data file = dataOf(task);
        host.reserve(Succession.bytesOf(file.facts(), file.deletes().size()));
        files.add(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    files.sort(Comparator.comparing(Data::partition).thenComparing(data -> data.file().location()));
    return files;
  }

  /** A list that was cut just after its header is a sound Avro file. */
  private static void requireManifests(List<ManifestFile> manifests, Snapshot snapshot) {
    Map<String, String> summary = snapshot.summary() == null ? Map.of() : snapshot.summary();
    if (manifests.isEmpty()
        && !summary.getOrDefault(SnapshotSummary.TOTAL_DATA_FILES_PROP, "0").equals("0")) {
      throw FileErrors.named(
          snapshot.manifestListLocation(),
          new SqlException(SqlState.DATA_CORRUPTED, "it is empty, and its snapshot has files"));
    }
  }

  /**
   * The library takes the first of a partition's fixed bytes for a length, and misreads the rest.
   */
  private static void requireReadable(PartitionField part, Table table) {
    if (part.transform().isIdentity()
        && table.schemas().values().stream()
            .anyMatch(schema -> schema.findType(part.sourceId()) instanceof Types.FixedType)) {
      throw SqlException.unsupported(
          "the partition \"" + part.name() + "\", which is of Iceberg's type fixed,");
    }
  }

  private Data dataOf(FileScanTask task) {
    // A task parses its spec and the whole schema anew.
    PartitionSpec spec = specs.computeIfAbsent(task.file().specId(), _ -> task.spec());
    return new Data(
        listed(task.file()),
        spec.partitionToPath(task.file().partition()),
        packing.apply(
            FileErrors.naming(
                task.file().location(), () -> IcebergFacts.of(task.file(), spec, types))),
        task.deletes().stream()
            .map(file -> deletes.computeIfAbsent(file.location(), _ -> listed(file)))
            .toList());
  }

  private Listed listed(ContentFile<?> file) {
    if (file.format() != FileFormat.PARQUET) {
      throw FileErrors.named(
          file.location(), SqlException.unsupported("a file in the format " + file.format()));
    }
    boolean byValue = file.content() == FileContent.EQUALITY_DELETES;
    return new Listed(
        file.location(),
        file.fileSizeInBytes(),
        file.recordCount(),
        byValue ? Set.copyOf(file.equalityFieldIds()) : null,
        isOld.test(file));
  }
}
