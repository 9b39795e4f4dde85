/**
 * An engine node's side of the Spark cluster. The node decides whether a statement goes there, and
 * stays in charge of it: it answers the proxy, and it alone locks and seals a write. If the batch
 * node is lost, the job starts over at the same snapshot, before any row has been passed on.
 */
@NullMarked
package turntable.engine.batch;

import org.jspecify.annotations.NullMarked;
