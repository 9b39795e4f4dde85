package turntable.proxy.dispatch.piece;

import turntable.proxy.dispatch.fleet.RecentUses;

/**
 * Chooses which of two writers leads a piece. The other must keep its locks until the outcome, so
 * the busier table's should.
 */
final class Leaders {
  private final RecentUses writes = new RecentUses();

  /**
   * Counts a piece that writes these tables, which are in rising order. Of those that are about as
   * busy the first wins, so that all proxies agree, and their pieces meet in one batch.
   */
  synchronized long among(long[] written) {
    long lead = written[0];
    int most = 0;
    for (long table : written) {
      int count = writes.count(table);
      if (count > 1.5 * most) {
        lead = table;
        most = count;
      }
    }
    return lead;
  }
}
