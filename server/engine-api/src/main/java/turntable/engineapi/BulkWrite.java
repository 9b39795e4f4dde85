package turntable.engineapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.ChanceLog;

/**
 * Applies a large draft. It always comes back staged, so there is never an outcome to ask for.
 *
 * @param alone whether its proxy will commit it at once
 */
public record BulkWrite(
    Request.Attempt attempt,
    Request.Mode mode,
    Indexes indexes,
    boolean overtaken,
    Draft.Large input,
    Progress progress,
    List<Reply.Spare> spare,
    List<ChanceLog.Entry> chances,
    boolean alone)
    implements SnapshotWrite {
  /**
   * What earlier attempts have done of a spooled draft.
   *
   * @param lots how many of the draft's have been applied
   * @param applied what those did, and their locks; null if there are none
   * @param saved the rows of the SAVED slots that those have read
   */
  public record Progress(long lots, @Nullable StagedPart applied, Map<Integer, Draft.Saved> saved) {
    public static final Progress NONE = new Progress(0, null, Map.of());
  }

  @Override
  public Ending ending() {
    return Ending.STAGE;
  }
}
