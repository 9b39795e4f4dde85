package turntable.catalog.api;

import java.util.List;

/**
 * Applied whole or not at all. Parts are checked against the definitions as they were before {@code
 * changes}.
 */
public record Commit(CommitId id, List<Part> parts, List<EntryChange> changes) {}
