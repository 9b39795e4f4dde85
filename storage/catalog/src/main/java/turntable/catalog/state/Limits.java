package turntable.catalog.state;

import java.util.Arrays;

/**
 * The bounds on what the catalog holds. They decide outcomes, so every member must use the same.
 *
 * @param idPositions for how many positions a commit id stays usable and its outcome is remembered
 * @param recentKeys how many written keys are remembered, over all tables
 * @param tableTailBytes the size at which a table's tail takes no more commits
 * @param totalTailBytes the same for all tails together
 */
public record Limits(int idPositions, int recentKeys, long tableTailBytes, long totalTailBytes) {
  /** At 50,000 commits a second, ids last as long as a statement's deadline, and keys about 3 s. */
  public static final Limits DEFAULT = new Limits(500_000, 300_000, 32L << 20, 192L << 20);

  /** For up to 200,000 commits a second. It is part of what a stored log means. */
  static final int LONGER_MEMORY = 4;

  /** Stored with the log, which means the same only under the same limits. */
  public int fingerprint() {
    return Arrays.hashCode(new long[] {idPositions, recentKeys, tableTailBytes, totalTailBytes});
  }
}
