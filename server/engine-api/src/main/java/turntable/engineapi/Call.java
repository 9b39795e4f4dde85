package turntable.engineapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.sql.type.IntervalStyle;

/**
 * One run of a statement.
 *
 * @param text left out if the node should have it
 * @param shape a hash of the client's text, for the table's history
 * @param parameters as Values encodes them
 * @param binary the result formats: none for all text, one for all columns, or one for each
 * @param asValues whether the rows are for the proxy, and come as Values encodes them
 * @param zone the session's time zone
 * @param alterations by sequence, the transaction's latest alteration of it
 * @param requirements for a write that its node may commit, those of the values drawn before it
 * @param drawn what an earlier run of this statement drew, which this one takes in its place
 * @param textId tells apart the texts that have one hash at the proxy
 * @param intervalStyle null for the usual one
 */
public record Call(
    PlanHash hash,
    @Nullable StatementText text,
    Slots slots,
    long shape,
    byte[] parameters,
    List<Boolean> binary,
    boolean asValues,
    String zone,
    long transactionTime,
    long statementTime,
    long position,
    Map<Long, Long> alterations,
    List<EntryChange> requirements,
    List<Call.Table> tables,
    List<Reply.LastValue> drawn,
    long textId,
    @Nullable IntervalStyle intervalStyle,
    @Nullable Retrace retrace) {

  public Table table(long id) {
    return tables.stream().filter(table -> table.id() == id).findFirst().orElseThrow();
  }

  /** For a node that only needs to know that there is such a call. */
  public Call withoutValues() {
    Slots none = new Slots(List.of(), List.of());
    return new Call(
        hash,
        null,
        none,
        0,
        new byte[0],
        List.of(),
        false,
        "",
        0,
        0,
        0,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        null,
        null);
  }

  /** Whether it is a read whose read point is still on its way. */
  public boolean isEarly() {
    return !tables.isEmpty() && tables.getFirst().version() == Table.NEWEST;
  }

  /**
   * What the statement sees of a table: a version, the staged parts up to {@code cachedPart}, which
   * the node should have, and then {@code parts}.
   *
   * @param cachedPart a part's id, or 0
   * @param unchangedSince a position since which no row may have been written, or 0
   */
  public record Table(
      long id,
      long version,
      long position,
      long cachedPart,
      List<StagedPart> parts,
      long unchangedSince) {
    public Table(long id, long version, long position, long cachedPart, List<StagedPart> parts) {
      this(id, version, position, cachedPart, parts, 0);
    }

    /** The version that was the head at {@code position}. */
    public static final long AT_POSITION = -1;

    /** The version of a table that is not committed yet. */
    public static final long UNCOMMITTED = -2;

    /** For an early read: whichever version the node has last seen, at no position. */
    public static final long NEWEST = -3;

    /** As AT_POSITION, for a statement that is bound to the definitions of then. */
    public static final long AS_IT_WAS = -4;

    /** Runs of parts up to this length are sent each time, so short transactions churn no cache. */
    public static final int UNCACHED_PARTS = 2;
  }
}
