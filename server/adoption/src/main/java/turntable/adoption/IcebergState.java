package turntable.adoption;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Host;
import turntable.table.format.ForeignTable;
import turntable.table.format.StoredFacts;

/** One version of an Iceberg table's metadata. */
record IcebergState(
    Adoption adoption, ForeignStore store, TableMetadata metadata, @Nullable String doubt)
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
  public boolean isOlderThan(ForeignTable.Origin shown) {
    return metadata.lastUpdatedMillis() < shown.changedMillis() && descentFrom(shown).isEmpty();
  }

  @Override
  public LakeSnapshot describe(LakeSnapshot previous, Host host) {
    return open(host).describe(previous);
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
