/**
 * Scratch files for rows that do not fit in memory. They are unlinked when opened, so they never
 * outlive their process.
 */
@NullMarked
package turntable.kernel.spill;

import org.jspecify.annotations.NullMarked;
