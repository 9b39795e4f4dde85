/** The operators that need no package of their own. */
@NullMarked
package turntable.kernel.operator;

import org.jspecify.annotations.NullMarked;
