package turntable.catalog.api;

/**
 * A table at a read point.
 *
 * @param version zero when created; each commit that has a part for the table, and each flip, adds
 *     one
 * @param definedAt the log position of its definition, which serves as the schema version. Its
 *     entry may be newer: see {@link EntryChange.SameRows}.
 * @param rows an estimate
 */
public record TableHead(long id, long version, long definedAt, Route route, long rows) {}
