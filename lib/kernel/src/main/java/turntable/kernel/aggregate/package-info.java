/** Groups rows by hash, and keeps each aggregate's state for all groups side by side. */
@NullMarked
package turntable.kernel.aggregate;

import org.jspecify.annotations.NullMarked;
