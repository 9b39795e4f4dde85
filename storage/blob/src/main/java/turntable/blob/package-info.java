/**
 * Immutable, checksummed, uniquely named objects on several nodes. An acknowledged put survives the
 * loss of one.
 *
 * <p>A name hashes to a group of three nodes in different zones ({@code Placement}). The {@code
 * ReplicatedStore} puts to all three, and reads from the nearest that answers. {@code BlobRepair}
 * finds missing copies, which the nodes fetch straight from each other. {@code LostNodes} decides
 * when a dead node is replaced.
 */
@NullMarked
package turntable.blob;

import org.jspecify.annotations.NullMarked;
