/**
 * Tables as sorted runs of Parquet files under a tail of small commits. A snapshot never changes,
 * and reads whole or fails.
 */
@NullMarked
package turntable.table;

import org.jspecify.annotations.NullMarked;
