package turntable.engineapi;

import java.util.List;
import turntable.sql.type.ChanceLog;

/**
 * Any write at a snapshot starts as this. If its rows prove too many for a message, the writer
 * answers with a draft in files, and it goes on as a {@link BulkWrite}.
 *
 * @param foretells whether its proxy must hear what it has drawn before it commits
 */
public record GeneralWrite(
    Request.Attempt attempt,
    Request.Mode mode,
    Indexes indexes,
    boolean overtaken,
    Input.InMessage input,
    Ending ending,
    List<Reply.Spare> spare,
    boolean foretells,
    List<ChanceLog.Entry> chances)
    implements SnapshotWrite {}
