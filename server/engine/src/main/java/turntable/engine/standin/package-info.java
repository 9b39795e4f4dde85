/** The two built-in engines. Each has its own dialect, and both run their plans on the kernel. */
@NullMarked
package turntable.engine.standin;

import org.jspecify.annotations.NullMarked;
