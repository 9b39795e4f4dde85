/** The commands that load and break a cluster. No node has them on its class path. */
@NullMarked
package turntable.demo;

import org.jspecify.annotations.NullMarked;
