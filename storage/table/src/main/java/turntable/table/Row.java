package turntable.table;

import org.jspecify.annotations.Nullable;

/**
 * One state of a row. Its key is its primary key's values, or its id in a table without one.
 *
 * @param id kept for life, through updates and compaction
 * @param stamp unique to the statement that wrote this state, so equal stamps mean that the row has
 *     not changed
 * @param deleted whether this removes the row at its key
 * @param values in the order of the definition's columns
 */
public record Row(long id, long stamp, boolean deleted, @Nullable Object[] values) {}
