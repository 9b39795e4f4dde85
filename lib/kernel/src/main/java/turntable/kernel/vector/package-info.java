/** Columns of values. A vector never changes once built, so caches and queries share it freely. */
@NullMarked
package turntable.kernel.vector;

import org.jspecify.annotations.NullMarked;
