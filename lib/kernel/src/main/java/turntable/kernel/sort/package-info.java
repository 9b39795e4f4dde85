/** Stable sorting, in memory, on disk, or of the first rows only. */
@NullMarked
package turntable.kernel.sort;

import org.jspecify.annotations.NullMarked;
