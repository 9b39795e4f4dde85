/**
 * Flush, compaction, clean-up and checks. None of them takes a version.
 *
 * <p>A table's writer flushes its tail into a run, and the controller does so for quiet tables.
 * Whoever flushes also merges runs once the older ones are no longer much the larger, and builds
 * their indexes. {@code TableCleanUp} deletes what no retained version, open transaction, absent
 * member or backup needs.
 */
@NullMarked
package turntable.table.upkeep;

import org.jspecify.annotations.NullMarked;
