package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locks that a writer took from a transaction whose commit may have been on its way.
 *
 * @param parts the ids of its parts, which a session may bring again under another owner
 * @param keys null if they cannot be listed, so that any key may be among them
 * @param seenThrough the writer had seen every commit up to here before it freed them
 * @param lastChance no commit under them comes after this position
 */
public record RevokedLocks(
    long transaction,
    List<Long> parts,
    List<LockMode> onTable,
    @Nullable List<Key> keys,
    long seenThrough,
    long lastChance) {
  public record Key(long hash, LockMode mode) {}

  public RevokedLocks endingBy(long position) {
    return position >= lastChance
        ? this
        : new RevokedLocks(transaction, parts, onTable, keys, seenThrough, position);
  }
}
