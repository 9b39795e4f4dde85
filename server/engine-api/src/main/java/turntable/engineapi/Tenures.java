package turntable.engineapi;

import java.util.List;

/**
 * What the catalog's check of a commit's locks has shown: that up to {@code position}, no rival
 * committed in some tables. The next holder of its rows then need not ask about that stretch.
 */
public record Tenures(long position, List<Unbroken> tables) {
  /** No commit under another tenure held the table's locks after {@code since}. */
  public record Unbroken(long tableId, long tenure, long since) {}

  /**
   * The position through which locks are now known to have lasted, if they did through {@code
   * since}.
   */
  public long extend(long tableId, long tenure, long since) {
    for (Unbroken table : tables) {
      if (table.tableId() == tableId && table.tenure() == tenure && table.since() <= since) {
        return Math.max(since, position);
      }
    }
    return since;
  }
}
