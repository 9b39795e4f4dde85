/**
 * Window functions over sorted input. Row numbers, ranks and running aggregates stream; for the
 * others a partition must fit in the node's query memory.
 */
@NullMarked
package turntable.kernel.window;

import org.jspecify.annotations.NullMarked;
