package turntable.adoption;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.FolderSource;
import turntable.parquet.Host;
import turntable.table.format.ForeignTable;

/** One listing of a folder of Parquet files. */
record FolderState(Adoption adoption, ForeignStore store, List<ForeignStore.Entry> files)
    implements SourceState {
  @Override
  public ForeignTable.Origin origin() {
    long state =
        Fingerprint.of(
            files.stream().map(file -> file.location() + " " + file.size() + " " + file.version()));
    return new ForeignTable.Origin(adoption.lake(), adoption.root(), 0, state, 0);
  }

  @Override
  public LakeSnapshot describe(LakeSnapshot previous, Host host) {
    return new FolderSource(adoption.path().getFirst(), store, host).describe(files, previous);
  }

  @Override
  public boolean isOlderThan(ForeignTable.Origin shown) {
    return false;
  }

  @Override
  public boolean recallsFacts() {
    return true;
  }

  @Override
  public @Nullable String doubt() {
    return null;
  }

  @Override
  public boolean hasTag(String name) {
    return false;
  }
}
