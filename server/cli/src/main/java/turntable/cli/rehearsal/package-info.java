/**
 * Gets a starting node's code compiled before it takes work. The node first plays its role in a
 * scratch cluster, which has its own catalog, secret, ports and files, so nothing of a rehearsal
 * can reach the real one. A rehearsal that fails costs only time.
 */
@NullMarked
package turntable.cli.rehearsal;

import org.jspecify.annotations.NullMarked;
