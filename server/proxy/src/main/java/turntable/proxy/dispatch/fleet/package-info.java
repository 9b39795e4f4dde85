/**
 * Reaches the catalog and the engine nodes: chooses a node, sends it one request, and notices when
 * it fails.
 *
 * <p>{@code Nodes} picks a table's writer or a reader, and an {@code Exchange} carries one request
 * to it. {@code Links} has what they all share.
 */
@NullMarked
package turntable.proxy.dispatch.fleet;

import org.jspecify.annotations.NullMarked;
