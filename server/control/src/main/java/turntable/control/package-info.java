/**
 * The controller: migrations and upkeep. It holds nothing that it cannot read again, so it may die
 * at any step.
 */
@NullMarked
package turntable.control;

import org.jspecify.annotations.NullMarked;
