package turntable.engine.write.piece;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.OpenTransaction;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;

/** Locks that are held for pieces, under an owner of this node's own. */
final class Loan {
  private static final int STEP = 1;

  private final Workshop shop;
  private final OpenTransaction owner;
  private final Map<TableWriter, BorrowedTable> tables = new HashMap<>(4);

  Loan(Workshop shop) {
    this.shop = shop;
    long id = shop.services().ids().next();
    shop.borrowers().add(id);
    this.owner = shop.transactions().of(id, shop.self());
  }

  long id() {
    return owner.id();
  }

  /** Stands in the lock's queue, as a client's transaction would. */
  void await(Need need, Waiting waiting) {
    TableWriter writer = need.writer();
    writer.locks().acquire(owner.holderIn(writer), need.key(), need.mode(), STEP, true, waiting);
  }

  BorrowedTable table(TableWriter writer) {
    return tables.computeIfAbsent(
        writer,
        _ -> {
          Holder holder = owner.holderIn(writer);
          // A run may be thrown away, so its locks must not fail a NOWAIT or make a row be skipped.
          holder.leave();
          return new BorrowedTable(
              new Locking(owner, writer, holder, STEP, LockMode.ROW_SHARE, Waiting.NEVER));
        });
  }

  Collection<BorrowedTable> tables() {
    return tables.values();
  }

  /** It does not block. */
  void end() {
    shop.transactions().endLoneWithoutBlocking(owner);
    shop.borrowers().remove(id());
  }

  /** For when a commit that relied on the locks may yet apply. It does not block either. */
  void endInDoubt() {
    Thread.startVirtualThread(() -> {
      shop.transactions()
          .finish(new EngineProtocol.Finish(id(), EngineProtocol.Finish.IN_DOUBT, Map.of()));
      shop.borrowers().remove(id());
    });
  }
}
