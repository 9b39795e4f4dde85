package turntable.cli.cluster;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/**
 * The other processes of one node.
 *
 * @param predecessor the one that this process replaces, while that still serves
 * @param anyWorks whether any of them is still part of the cluster
 */
record Namesakes(@Nullable Address predecessor, BooleanSupplier anyWorks) {
  static final Namesakes NONE = new Namesakes(null, () -> false);
}
