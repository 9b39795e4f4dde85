/**
 * Real Spark as engine B. Spark runs inside the engine's node, in local mode, and reads each slot
 * through a DataSource V2. It only computes rows: the node commits them, so Spark has no way around
 * the fence.
 */
@NullMarked
package turntable.spark.engine;

import org.jspecify.annotations.NullMarked;
