package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import turntable.engine.run.Services;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.table.TableWriter;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.Piece;
import turntable.net.Address;

/**
 * What all the lanes of a node share.
 *
 * @param borrowers the ids under which locks are borrowed now
 */
record PieceContext(
    Services services,
    Transactions transactions,
    Waits waits,
    Address self,
    Set<Long> borrowers,
    SequenceLeases leases,
    Cache<TableWriter, GuestLine.Chain> guestChains) {

  PieceContext(
      Services services,
      Transactions transactions,
      Waits waits,
      Address self,
      SequenceLeases leases) {
    this(
        services,
        transactions,
        waits,
        self,
        ConcurrentHashMap.newKeySet(),
        leases,
        Caffeine.newBuilder().weakKeys().executor(Runnable::run).build());
  }

  /** It blocks until the writer is open. */
  TableWriter writerOf(Piece.Table table) {
    // Sending it back would cost its proxy a read point.
    transactions.writers().awaitReady(table.id());
    return table.definition() == null
        ? transactions.writers().ifOpen(table.target())
        : transactions.writers().of(table.target(), table.definition());
  }

  /**
   * After a flip, each table's writer must fetch its locks and its rows. They can do so side by
   * side.
   */
  Function<Piece.Table, TableWriter> opening(Piece piece, boolean atPartner) {
    piece.tables().stream()
        .filter(table -> table.atPartner() == atPartner)
        .skip(1)
        .forEach(this::startOpening);
    return this::writerOf;
  }

  private boolean isToBeOpened(Piece.Table table) {
    return table.definition() != null && !transactions.writers().has(table.target().head());
  }

  private void startOpening(Piece.Table table) {
    if (isToBeOpened(table)) {
      var _ = CompletableFuture.runAsync(() -> writerOf(table), Thread::startVirtualThread);
    }
  }
}
