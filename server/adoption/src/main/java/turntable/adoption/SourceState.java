package turntable.adoption;

import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Host;
import turntable.table.format.ForeignTable;

/**
 * A source as one look found it, which becomes one version of its table. Its files are listed only
 * when it is described.
 */
sealed interface SourceState permits IcebergState, FolderState {
  /** The adoption that was looked at, with whatever it had left open. */
  Adoption adoption();

  ForeignTable.Origin origin();

  /** It is confined to the adoption's root. */
  ForeignStore store();

  /** Where the source's writers put their files. It ends with a slash. */
  String folder();

  /** Whether a file in that folder is part of a commit that has been begun, and not finished. */
  boolean awaits(ForeignStore.Entry file, Host host);

  /** Whether this is known to be from before the state that a table shows. */
  boolean isOlderThan(ForeignTable.Origin shown);

  LakeSnapshot describe(LakeSnapshot previous, Host host);

  /** Only the new files, if the table differs from this state by nothing else. Or else null. */
  default @Nullable LakeSnapshot describeAppended(ForeignTable shown, Host host) {
    return null;
  }

  /** Whether a description needs the facts of the one before it. */
  boolean recallsFacts();

  /** Why the source may have commits that this look has missed, or null. */
  @Nullable String doubt();

  boolean hasTag(String name);
}
