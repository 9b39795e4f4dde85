package turntable.catalog.api;

import java.util.List;

/**
 * What changed among the entries up to {@code definitionsAt}. If {@code complete}, {@code put} is
 * every entry there is.
 */
public record EntryUpdates(long definitionsAt, boolean complete, List<Entry> put, long[] dropped) {}
