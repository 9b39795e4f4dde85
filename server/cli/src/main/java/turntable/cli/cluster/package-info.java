/**
 * A cluster's directory: its description, its secrets, and the processes started from it on this
 * machine.
 *
 * <p>A {@code ClusterDescription} lists the nodes, and {@code Deployment} divides it among
 * machines. {@code LocalCluster} starts this machine's nodes through the {@code NodeLauncher}, with
 * a {@code Collector} that fits each heap. In each new process, {@code Node} wires the role.
 */
@NullMarked
package turntable.cli.cluster;

import org.jspecify.annotations.NullMarked;
