/**
 * A cluster's directory: its description, its secrets, and the processes started from it on this
 * machine.
 */
@NullMarked
package turntable.cli.cluster;

import org.jspecify.annotations.NullMarked;
