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
import turntable.lake.LakeSnapshot;
import turntable.lake.source.IcebergSource;
import turntable.net.Trace.Step;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.format.ForeignTable;
import turntable.table.format.StoredFacts;

/** One version of an Iceberg table's metadata. */
record IcebergState(
    Adoption adoption, ForeignStore store, TableMetadata metadata, @Nullable String doubt)
    implements SourceState {
  /** A snapshot, or none, in one of the table's schemas. */
  private record At(IcebergState source, @Nullable Snapshot snapshot, int schemaId, boolean newest)
      implements Step {
    @Override
    public ForeignTable.Origin origin() {
      long id = snapshot == null ? 0 : snapshot.snapshotId();
      return new ForeignTable.Origin(
          source.adoption.lake(),
          source.adoption.root(),
          id,
          source.stateOf(id, schemaId),
          snapshot == null || newest
              ? source.metadata.lastUpdatedMillis()
              : snapshot.timestampMillis());
    }

    @Override
    public LakeSnapshot describe(LakeSnapshot previous, Host host) {
      return snapshot == null || newest
          ? source.open(host).describe(previous)
          : source.open(host).describe(snapshot.snapshotId(), previous);
    }

    @Override
    public @Nullable LakeSnapshot describeAppended(ForeignTable shown, Host host) {
      Long parent = snapshot == null ? null : snapshot.parentId();
      return snapshot == null
              || parent == null
              || source.stateOf(parent, schemaId) != shown.origin().state()
          ? null
          : source.open(host).describeAppended(snapshot.snapshotId(), schemaId, shown.nextRowId());
    }
  }

  @Override
  public Step newest() {
    return new At(this, metadata.currentSnapshot(), metadata.currentSchemaId(), true);
  }

  private IcebergSource open(Host host) {
    return new IcebergSource(metadata, store, StoredFacts::pack, host);
  }

  /** A tag, a property or an expiry changes no row, and so makes no new state. */
  private long stateOf(long snapshotId, int schemaId) {
    String mapping = metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "");
    return Fingerprint.of(Stream.of(snapshotId + " " + schemaId, mapping));
  }

  @Override
  public List<Step> stepsAfter(ForeignTable.Origin shown) {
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
    if (!descends && metadata.lastUpdatedMillis() < shown.changedMillis()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the source's metadata is older than the snapshot that the table shows");
    }
    // After a roll-back, the line also has snapshots from before the one that is shown.
    return later.stream()
        .skip(1)
        .filter(each -> descends || each.timestampMillis() > shown.changedMillis())
        .map(this::stepTo)
        .toList()
        .reversed();
  }

  private Step stepTo(Snapshot snapshot) {
    return new At(
        this, snapshot, requireNonNullElse(snapshot.schemaId(), metadata.currentSchemaId()), false);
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
