/**
 * The turntable command: it wires each role's process, and starts and stops local clusters.
 *
 * <p>{@code Main} picks the command. Most commands read the cluster's directory, and then call the
 * catalog or a proxy as any other node or client would.
 */
@NullMarked
package turntable.cli;

import org.jspecify.annotations.NullMarked;
