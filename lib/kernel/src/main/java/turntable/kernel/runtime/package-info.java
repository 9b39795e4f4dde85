/**
 * What every operator works with: rows in flight, the state of one run, memory, scratch files and
 * helper threads.
 */
@NullMarked
package turntable.kernel.runtime;

import org.jspecify.annotations.NullMarked;
