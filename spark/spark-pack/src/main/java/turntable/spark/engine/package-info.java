/**
 * Real Spark as engine B. Spark runs inside the engine's node, in local mode, and reads each slot
 * through a DataSource V2. It only computes rows: the node commits them, so Spark has no way around
 * the fence.
 *
 * <p>{@code SparkEngine} plans a text in a session from {@code Sessions}, which turns off the
 * optimizer rules that gave wrong answers. A large {@code SlotScan} is cut into splits by ranges of
 * keys, so no flush, compaction or second attempt can repeat or drop a row. A result is computed
 * whole before its first row is sent. {@code ErrorCheck} confirms a data error on the stand-in,
 * since Spark also computes values that PostgreSQL would not.
 */
@NullMarked
package turntable.spark.engine;

import org.jspecify.annotations.NullMarked;
