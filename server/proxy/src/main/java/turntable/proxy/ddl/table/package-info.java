/**
 * Statements that define tables, with their columns, constraints, indexes and partitions, and
 * drops, which can reach all of those.
 *
 * <p>A statement edits a {@code TableDraft}, through {@code Columns}, {@code Constraints}, {@code
 * Indexes} and {@code Partitions}, and stages the result in its transaction. {@code Drops} first
 * gathers all that rests on an object in a {@code DropSet}.
 */
@NullMarked
package turntable.proxy.ddl.table;

import org.jspecify.annotations.NullMarked;
