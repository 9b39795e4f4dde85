/** A version of a table as plain Parquet files, for readers outside the cluster. */
@NullMarked
package turntable.table.export;

import org.jspecify.annotations.NullMarked;
