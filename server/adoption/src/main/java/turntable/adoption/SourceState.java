package turntable.adoption;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Adoption;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Host;
import turntable.table.format.ForeignTable;

/** A source as one look found it. Its files are listed only when a step is described. */
sealed interface SourceState permits IcebergState, FolderState {
  /** One state of the source, which becomes one version of its table. */
  interface Step {
    ForeignTable.Origin origin();

    LakeSnapshot describe(LakeSnapshot previous, Host host);

    /** Only the new files, if the table differs from this state by nothing else. Or else null. */
    default @Nullable LakeSnapshot describeAppended(ForeignTable shown, Host host) {
      return null;
    }
  }

  /** The adoption that was looked at, with whatever it had left open. */
  Adoption adoption();

  Step newest();

  /**
   * The states after one that a table shows, and before the newest, oldest first. It throws if the
   * newest is older than that one.
   */
  List<Step> stepsAfter(ForeignTable.Origin shown);

  /** Whether a description needs the facts of the one before it. */
  boolean recallsFacts();

  /** Why the source may have commits that this look has missed, or null. */
  @Nullable String doubt();

  boolean hasTag(String name);
}
