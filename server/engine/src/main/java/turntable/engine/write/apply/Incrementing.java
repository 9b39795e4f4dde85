package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.lock.Headroom;
import turntable.engine.write.lock.Increment;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engineapi.Ending;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.table.Row;

/**
 * Writes that only add to a row. The catalog adds each amount as it commits, so none depends on
 * another's outcome. They take the row's lock in turn.
 */
public final class Incrementing {
  /** Each row that a transaction adds to rides in its log entry. */
  private static final int MAX_ROW_BYTES = 4 << 10;

  private final WriteRun run;
  private final Locking locking;
  private final Ending.Increment terms;

  public Incrementing(WriteRun run, Locking locking, Ending.Increment terms) {
    this.run = run;
    this.locking = locking;
    this.terms = terms;
  }

  /** Stages the write as an increment. Null if it must be an ordinary one. */
  public @Nullable StagedPart stage(Proposal proposal) {
    RowKey key =
        proposal.inserts()
            ? run.layout().key(RowKey.PRIMARY, proposal.toRow(0, 0, run.layout()))
            : proposal.oldKey();
    Row read = key != null && mayShare(key) ? key.findIn(run.view().own()) : null;
    Proposal update = read == null ? null : updateOf(read, proposal);
    if (key == null || read == null || update == null) {
      return null;
    }
    Map<Integer, BigDecimal> amounts = difference(read, update);
    if (amounts == null) {
      return null;
    }
    if (!proposal.inserts()) {
      // As for an ordinary update, this comes before any wait.
      Constraints.check(run, List.of(update));
    }
    Locks locks = locking.writer().locks();
    locking.acquire(key, LockMode.TURN, true);
    Increment increment =
        new Increment(key, amounts, locks.turns().nextTurn(locking.holder(), key));
    // In this order, an increment that commits meanwhile is counted twice and not missed.
    Map<Integer, Headroom.Reach> reach = locking.reserve(increment);
    Version base = locking.writer().head().versionWith(key);
    Row row = key.findIn(run.changes().at(base));
    if (row == null
        || row.id() != read.id()
        || Changes.sizeOf(row.values()) > MAX_ROW_BYTES
        || !hasRoom(update, row, increment, reach)) {
      locking.unreserve();
      // It keeps its turn for the ordinary write.
      return null;
    }
    StagedPart kept =
        locking.keep(
            new StagedPart(
                run.stamp(),
                StagedPart.Kind.INCREMENT,
                run.epoch(),
                base.number(),
                base.position(),
                new byte[0],
                increment.toBytes(),
                0,
                run.operation(),
                run.request().call().shape(),
                null),
            Map.of(key, LockMode.TURN),
            false,
            false);
    // Its answer tells only that the row is there.
    long foundAt = locks.turns().noteFound(key, row.id(), base.position());
    return kept.with(requireNonNull(kept.grant()).afterScanAt(foundAt));
  }

  private boolean mayShare(RowKey key) {
    Locks locks = locking.writer().locks();
    return (terms.sharing() != Ending.Sharing.IN_TURN_IF_BUSY
            || locks.isBusy(locking.holder(), key))
        && !locks.turns().keepsIncrementsOff(locking.holder(), key)
        && !run.hasWritten(key);
  }

  /** What the write does to the row. An upsert's own row must be valid too. */
  private @Nullable Proposal updateOf(Row read, Proposal proposal) {
    if (!proposal.inserts()) {
      return proposal;
    }
    Constraints.check(run, List.of(proposal));
    return run.resolve(
        requireNonNull(requireNonNull(run.program().onConflict()).update()), read, proposal);
  }

  /** The engine has done the statement's arithmetic, in its own dialect. */
  private @Nullable Map<Integer, BigDecimal> difference(Row old, Proposal update) {
    Map<Integer, BigDecimal> amounts = new TreeMap<>();
    for (int column : terms.columns()) {
      BigDecimal before = Increment.exact(old.values()[column]);
      BigDecimal after = Increment.exact(update.changed()[column]);
      if (before == null || after == null) {
        return null;
      }
      amounts.put(column, after.subtract(before));
    }
    return amounts;
  }

  /**
   * The proxy has seen to it that each constraint holds on a whole range if it does at both ends.
   */
  private boolean hasRoom(
      Proposal update, Row row, Increment increment, Map<Integer, Headroom.Reach> reach) {
    List<Proposal> ends = new ArrayList<>(2);
    for (boolean up : List.of(false, true)) {
      Map<Integer, BigDecimal> amounts = new TreeMap<>(increment.amounts());
      amounts.replaceAll((column, _) -> requireNonNull(reach.get(column)).toward(up));
      Row end = new Increment(increment.key(), amounts, 0).addedTo(row, row.stamp(), run.layout());
      if (end == null) {
        return false;
      }
      @Nullable Object[] values = update.changed().clone();
      System.arraycopy(end.values(), 0, values, 0, end.values().length);
      ends.add(new Proposal(update.action(), row.id(), row.stamp(), update.key(), values));
    }
    return Constraints.hold(run, ends);
  }
}
