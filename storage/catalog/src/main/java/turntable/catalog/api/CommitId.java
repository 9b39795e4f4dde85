package turntable.catalog.api;

/**
 * Names one attempt to commit. {@code unique} comes from IdSource; {@code position} is a recent
 * read point, by which ids age.
 */
public record CommitId(long position, long unique) {}
