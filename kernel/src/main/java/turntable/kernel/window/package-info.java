/** Window functions over sorted input. A partition must fit in the node's query memory. */
@NullMarked
package turntable.kernel.window;

import org.jspecify.annotations.NullMarked;
