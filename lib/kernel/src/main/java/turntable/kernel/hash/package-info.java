/**
 * Numbers distinct keys from zero, in order of first appearance. Once filled, a table may be
 * searched by many threads.
 */
@NullMarked
package turntable.kernel.hash;

import org.jspecify.annotations.NullMarked;
