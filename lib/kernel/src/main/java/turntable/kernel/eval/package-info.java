/**
 * Evaluates expressions a column at a time. A primitive loop that meets anything unusual gives the
 * whole batch to the function's own body, so results and errors are always the dialect's.
 */
@NullMarked
package turntable.kernel.eval;

import org.jspecify.annotations.NullMarked;
