package turntable.adoption;

import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.FolderSource;
import turntable.parquet.Host;
import turntable.table.format.ForeignTable;

/** One listing of a folder of Parquet files. */
record FolderState(Adoption adoption, ForeignStore store, FolderSource.Listing listing)
    implements SourceState {
  @Override
  public ForeignTable.Origin origin() {
    long state =
        Fingerprint.of(
            listing.files().stream()
                .map(file -> file.location() + " " + file.size() + " " + file.version()));
    return new ForeignTable.Origin(adoption.lake(), adoption.root(), 0, state, 0);
  }

  @Override
  public LakeSnapshot describe(LakeSnapshot previous, Host host) {
    return new FolderSource(folder(), store, host).describe(listing, previous);
  }

  @Override
  public String folder() {
    return adoption.path().getFirst();
  }

  @Override
  public boolean awaits(ForeignStore.Entry file, Host host) {
    return file.location().substring(folder().length() - 1).contains("/_temporary/")
        || (listing.empty().contains(file.location()) && file.location().endsWith(".parquet"));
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
