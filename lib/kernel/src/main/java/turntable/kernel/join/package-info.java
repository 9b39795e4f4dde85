/** Joins on equal keys, or on none. Each input has its keys as its first columns. */
@NullMarked
package turntable.kernel.join;

import org.jspecify.annotations.NullMarked;
