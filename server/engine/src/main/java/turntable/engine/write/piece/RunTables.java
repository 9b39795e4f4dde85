package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.table.Row;

/** The tables that one run of a piece has used on this node, and the locks that it has wanted. */
final class RunTables {
  /** The last lock that was wanted is another's. */
  static final class BlockedException extends RuntimeException {
    BlockedException() {
      super(null, null, false, false);
    }
  }

  record Wanted(int position, Need.Here need) {}

  private final Arrival arrival;
  private final Loan loan;
  private final List<PieceTable> used = new ArrayList<>(4);
  private final List<Wanted> wanted = new ArrayList<>();

  RunTables(Arrival arrival, Loan loan) {
    this.arrival = arrival;
    this.loan = loan;
  }

  /** By rising id. */
  Collection<PieceTable> all() {
    return used;
  }

  List<Wanted> wanted() {
    return wanted;
  }

  PieceTable get(long id) {
    int place = 0;
    while (place < used.size() && used.get(place).id() < id) {
      place++;
    }
    if (place == used.size() || used.get(place).id() != id) {
      used.add(
          place,
          new PieceTable(
              loan.table(arrival.writer(id)),
              arrival.piece().table(id).target(),
              arrival.piece().isolated()));
    }
    return used.get(place);
  }

  void lock(int position, PieceTable table, @Nullable RowKey key, LockMode mode) {
    Need.Here need = new Need.Here(table.writer(), key, mode);
    wanted.add(new Wanted(position, need));
    if (!gets(table, need)) {
      loan.barred().add(need);
      throw new BlockedException();
    }
  }

  private boolean gets(PieceTable table, Need.Here need) {
    return (loan.barred().isEmpty() || !loan.barred().contains(need))
        && table.tryLock(need.key(), need.mode());
  }

  /** Whether another run under this loan would get the same locks, and find the same rows. */
  boolean holdUnder(Loan now) {
    if (!now.equals(loan)) {
      return false;
    }
    for (PieceTable table : used) {
      if (!table.findsTheSame()) {
        return false;
      }
    }
    for (Wanted each : wanted) {
      if (!gets(get(each.need().tableId()), each.need())) {
        return false;
      }
    }
    return true;
  }

  void lock(int position, Piece.KeyLock lock) {
    PieceTable table = get(lock.tableId());
    lock(position, table, null, LockMode.ROW_SHARE);
    lock(
        position,
        table,
        table.writer().layout().key(RowKey.PRIMARY, List.copyOf(lock.key())),
        lock.mode());
  }

  /** False if there is none. */
  boolean lockParent(int position, long tableId, int constraint, List<Object> values) {
    PieceTable parents = get(tableId);
    lock(position, parents, null, LockMode.ROW_SHARE);
    Layout layout = parents.writer().layout();
    RowKey key = layout.key(constraint, values);
    Row unlocked = parents.findParent(key);
    unlocked = unlocked != null ? unlocked : parents.find(key);
    if (unlocked == null) {
      return false;
    }
    RowKey primary = layout.primaryKey(unlocked);
    lock(position, parents, primary, LockMode.FOR_KEY_SHARE);
    Row parent = parents.findParent(key);
    if (parent == null || !layout.primaryKey(parent).equals(primary)) {
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    parents.noteParent(key, parent);
    return true;
  }
}
