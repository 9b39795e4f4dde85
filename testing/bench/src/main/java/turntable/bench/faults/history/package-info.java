/** The record of a run, which is all that the checker knows about it. */
@NullMarked
package turntable.bench.faults.history;

import org.jspecify.annotations.NullMarked;
