package turntable.proxy.dispatch.fleet;

/**
 * Says over how many nodes a table's reads should be spread. With hundreds of proxies, none has
 * enough requests under way to see that a node is busy, but each sees about the same mix of tables.
 * So a table gets nodes by its share of this proxy's recent reads. Its lock guards every field.
 */
final class HotTables {
  /** No table should give a node more than half of the mean node's reads. */
  private static final int NODES_PER_SHARE = 2;

  private final RecentUses reads = new RecentUses();

  /** Counts a read, and returns a number from 1 to {@code nodes}. */
  synchronized int spreadOf(long tableId, int nodes) {
    long count = reads.count(tableId);
    int total = Math.max(reads.total(), RecentUses.WINDOW / 8);
    return Math.clamp(Math.ceilDiv(count * NODES_PER_SHARE * nodes, total), 1, nodes);
  }
}
