/**
 * Row and table locks, the waits for them, and deadlock detection.
 *
 * <p>Locks are only in the writer's memory, and are granted under a tenure. Whatever loses a lock
 * ends the tenure, and the catalog rejects a commit if another tenure has committed in between.
 * Taking one holder's locks away begins the next tenure of the same lineage. The writer remembers
 * what it took ({@code Revocations}), which shows that the other holders had no rival. At a flip
 * the locks, the tenure and the order of the queues ({@code Places}) pass to the new writer.
 */
@NullMarked
package turntable.engine.write.lock;

import org.jspecify.annotations.NullMarked;
