/** A table's newest state at its writer: the commits that are on their way to the log. */
@NullMarked
package turntable.engine.write.chain;

import org.jspecify.annotations.NullMarked;
