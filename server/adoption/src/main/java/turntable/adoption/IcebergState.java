package turntable.adoption;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.lake.FileErrors;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.IcebergSource;
import turntable.lake.source.PendingCommits;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.format.ForeignTable;
import turntable.table.format.StoredFacts;

/**
 * One version of an Iceberg table's metadata.
 *
 * @param claimsRoot whether its root is just where a catalog says that it lies, and not yet stored
 */
record IcebergState(
    Adoption adoption,
    ForeignStore store,
    TableMetadata metadata,
    @Nullable String doubt,
    boolean claimsRoot)
    implements SourceState {
  /** Each costs a few requests, so past this many it is sooner done to describe the whole table. */
  private static final int MAX_APPENDS = 100;

  @Override
  public ForeignTable.Origin origin() {
    Snapshot current = metadata.currentSnapshot();
    long id = current == null ? 0 : current.snapshotId();
    return new ForeignTable.Origin(
        adoption.lake(), adoption.root(), id, stateOf(id), metadata.lastUpdatedMillis());
  }

  @Override
  public String folder() {
    String own = TableFolder.around(requireNonNullElse(metadata.metadataFileLocation(), ""));
    return !own.isEmpty() && store.allows(own)
        ? own
        : TableFolder.ofRoot(adoption.root()).location() + "/";
  }

  @Override
  public boolean awaits(ForeignStore.Entry file, Host host) {
    return PendingCommits.includes(file.location(), metadata, store, host);
  }

  /** Writers' clocks differ, so an earlier time counts only if nothing shows this to be later. */
  @Override
  public boolean isOlderThan(ForeignTable.Origin shown) {
    long changed = shown.changedMillis();
    if (metadata.lastUpdatedMillis() >= changed
        || metadata.previousFiles().stream().anyMatch(file -> file.timestampMillis() >= changed)) {
      return false;
    }
    // A snapshot that became current again, by a rollback, has descendants from before that.
    Snapshot snapshot = metadata.snapshot(shown.snapshotId());
    return descentFrom(shown).isEmpty() || snapshot == null || snapshot.timestampMillis() < changed;
  }

  @Override
  public LakeSnapshot describe(LakeSnapshot previous, Host host) {
    if (claimsRoot) {
      requireOwnFolder();
    }
    return open(host).describe(previous);
  }

  /** A table's writer can move it, and the catalog then keeps its metadata in the new place. */
  private void requireOwnFolder() {
    String own = folder();
    String plain = TableFolder.plain(own);
    Predicate<String> isAnothers =
        file -> {
          String home = TableFolder.plain(TableFolder.around(file));
          return home.startsWith(plain) && !home.equals(plain) && file.contains("/metadata/");
        };
    Stream.concat(
            metadata.previousFiles().stream()
                .map(TableMetadata.MetadataLogEntry::file)
                .filter(file -> !TableFolder.plain(file).startsWith(plain)),
            FileErrors.list(
                    own,
                    store,
                    file ->
                        LaterFiles.isMetadata(file.entry().location())
                            && isAnothers.test(file.entry().location()))
                .stream()
                .map(file -> file.entry().location()))
        .findFirst()
        .ifPresent(file -> {
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "\"%s\" shows that the table has moved to \"%s\", or shares that with another; name its folder with --root"
                  .formatted(file, own));
        });
  }

  @Override
  public @Nullable LakeSnapshot describeAppended(ForeignTable shown, Host host) {
    List<Snapshot> descent = descentFrom(shown.origin());
    if (descent.size() > MAX_APPENDS
        || stateOf(shown.origin().snapshotId()) != shown.origin().state()) {
      return null;
    }
    IcebergSource source = open(host);
    List<LakeFile> files = new ArrayList<>();
    LakeSnapshot added = null;
    for (Snapshot snapshot : descent) {
      long nextRowId = added == null ? shown.nextRowId() : added.nextRowId();
      added = source.describeAppended(snapshot.snapshotId(), metadata.currentSchemaId(), nextRowId);
      if (added == null) {
        return null;
      }
      files.addAll(added.files());
    }
    return added == null
        ? null
        : new LakeSnapshot(added.id(), added.columns(), files, added.nextRowId());
  }

  private IcebergSource open(Host host) {
    return new IcebergSource(metadata, store, StoredFacts::pack, host);
  }

  /** A tag, a property or an expiry changes no row, and so makes no new state. */
  private long stateOf(long snapshotId) {
    String mapping = metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "");
    return Fingerprint.of(Stream.of(snapshotId + " " + metadata.currentSchemaId(), mapping));
  }

  /** From the shown snapshot's child to the current one. Empty unless that descends from it. */
  private List<Snapshot> descentFrom(ForeignTable.Origin shown) {
    Snapshot current = metadata.currentSnapshot();
    List<Snapshot> line = new ArrayList<>();
    if (current != null) {
      SnapshotUtil.ancestorsOf(current.snapshotId(), metadata::snapshot).forEach(line::add);
    }
    List<Snapshot> later =
        line.stream().takeWhile(each -> each.snapshotId() != shown.snapshotId()).toList();
    boolean descends =
        !later.isEmpty()
            && requireNonNullElse(later.getLast().parentId(), 0L) == shown.snapshotId();
    return descends ? later.reversed() : List.of();
  }

  @Override
  public boolean recallsFacts() {
    return false;
  }

  @Override
  public boolean hasTag(String name) {
    return metadata.ref(name) != null;
  }
}
