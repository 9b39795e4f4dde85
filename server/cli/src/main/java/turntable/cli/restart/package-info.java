/** Replaces the nodes of one machine while they serve. */
@NullMarked
package turntable.cli.restart;

import org.jspecify.annotations.NullMarked;
