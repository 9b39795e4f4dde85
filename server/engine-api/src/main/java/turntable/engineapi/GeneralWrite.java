package turntable.engineapi;

/**
 * Any write at a snapshot starts as this. If its rows prove too many for a message, the writer
 * answers with a draft in files, and it goes on as a {@link BulkWrite}.
 */
public record GeneralWrite(
    Request.Attempt attempt,
    Request.Mode mode,
    Indexes indexes,
    boolean overtaken,
    Input.InMessage input,
    Ending ending)
    implements SnapshotWrite {}
