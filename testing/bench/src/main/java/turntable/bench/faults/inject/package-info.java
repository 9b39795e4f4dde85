/**
 * Starts a cluster of its own and breaks it. It signals only the processes that this cluster's
 * status names.
 */
@NullMarked
package turntable.bench.faults.inject;

import org.jspecify.annotations.NullMarked;
