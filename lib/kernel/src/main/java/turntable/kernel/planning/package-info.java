/**
 * Turns a typed plan into operators in two passes. The first merges projections; the second goes
 * down the tree with the filters and columns that are wanted, and comes back up with operators and
 * estimates.
 */
@NullMarked
package turntable.kernel.planning;

import org.jspecify.annotations.NullMarked;
