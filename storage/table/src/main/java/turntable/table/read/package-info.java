/**
 * Reads a stack of layers as one table, skipping the files and pages that hold no wanted row.
 *
 * <p>A {@code SnapshotScan} has a cursor for each layer, and newer layers hide the rows of older
 * ones. The {@code Pruner} rules out files and pages by their bounds. {@code ForeignWalk} and
 * {@code ForeignCursor} do the same for adopted files. The {@code Splitter} cuts a scan into ranges
 * of keys for Spark.
 */
@NullMarked
package turntable.table.read;

import org.jspecify.annotations.NullMarked;
