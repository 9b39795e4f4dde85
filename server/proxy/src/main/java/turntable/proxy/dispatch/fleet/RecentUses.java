package turntable.proxy.dispatch.fleet;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** How often each table has been used lately. Its owner's lock guards it. */
public final class RecentUses {
  /** The counts are halved on reaching this many uses, so they follow the traffic. */
  static final int WINDOW = 4_096;

  /** A table may be used this often in a window by chance. */
  private static final int CHANCE = 3;

  private final Long2IntOpenHashMap uses = new Long2IntOpenHashMap();
  private int total;

  /** Counts a use, and returns those of the table that chance does not explain. */
  public int count(long tableId) {
    if (total == WINDOW) {
      uses.replaceAll((_, count) -> count / 2);
      uses.values().removeIf((int count) -> count == 0);
      total /= 2;
    }
    total++;
    return Math.max(0, uses.addTo(tableId, 1) + 1 - CHANCE);
  }

  int total() {
    return total;
  }
}
