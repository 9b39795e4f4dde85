package turntable.engine.write.piece;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.table.Row;

/**
 * The batches of another node's lane that are open here. Each uses the locks of those before it and
 * reads their rows, so none waits for an outcome. Their leader sends the commits, which are links
 * of one guest chain in each table, and so fall together. See journal/decisions/guest-links.md.
 */
final class GuestLine {
  /** A row whose commit is on its way. Its key has been locked {@code since} that position. */
  record Pending(@Nullable Row row, long batch, long since) {}

  /** It is passed from one line to the next, as the catalog remembers only a few. */
  static final class Chain {
    private final long id;
    private final Map<RowKey, Pending> rows = new ConcurrentHashMap<>();
    private volatile long nextLink;

    private Chain(long id) {
      this.id = id;
    }

    long id() {
      return id;
    }

    long nextLink() {
      return nextLink;
    }
  }

  private final PieceContext context;
  private final Map<TableWriter, Chain> chains = new ConcurrentHashMap<>();
  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();

  /** What each batch has sealed last, in the order of its commits. */
  private final Map<Long, List<PieceTable>> unsent = new HashMap<>();

  private boolean broken;

  GuestLine(PieceContext context) {
    this.context = context;
  }

  void join(Loan batch) {
    loans.put(batch.batch(), batch);
  }

  List<Long> batches() {
    return List.copyOf(loans.keySet());
  }

  /** Whether another waits for one of its locks, and would do so for as long as it goes on. */
  boolean isInTheWay() {
    return loans.values().stream()
        .anyMatch(loan -> loan.tables().stream().anyMatch(BorrowedTable::isAwaited));
  }

  @Nullable Pending pending(TableWriter writer, RowKey key) {
    Chain chain = chains.get(writer);
    return chain == null ? null : chain.rows.get(key);
  }

  boolean hasPending(TableWriter writer) {
    Chain chain = chains.get(writer);
    return chain != null && !chain.rows.isEmpty();
  }

  Chain chainOf(TableWriter writer) {
    return chains.computeIfAbsent(
        writer,
        _ ->
            Objects.requireNonNullElseGet(
                context.guestChains().asMap().remove(writer),
                () -> new Chain(context.services().ids().next())));
  }

  /** Throws if the batch may have missed rows of an earlier one that can still commit. */
  synchronized void noteSealed(long batch, List<PieceTable> links) {
    if (broken) {
      throw AgainException.overtaken();
    }
    unsent.put(batch, links);
  }

  /** Later batches build on its last seals from now on. */
  synchronized void noteSent(long batch) {
    List<PieceTable> links = unsent.remove(batch);
    if (links != null) {
      for (PieceTable link : links) {
        Chain chain = chainOf(link.writer());
        chain.nextLink = chain.nextLink() + 1;
        link.written()
            .forEach((key, row) -> chain.rows.put(key, new Pending(row, batch, link.ownSince())));
      }
    }
  }

  /** Call it before a batch's locks are freed. If it is {@code whole}, the heads have its rows. */
  synchronized void forget(long batch, boolean whole) {
    broken |= !whole;
    unsent.remove(batch);
    chains.values().forEach(chain -> chain.rows.values().removeIf(row -> row.batch() == batch));
  }

  /** For a batch that has no locks left. Returns whether the line has ended with it. */
  synchronized boolean leave(long batch) {
    loans.remove(batch);
    if (loans.isEmpty() && !broken) {
      context.guestChains().putAll(chains);
    }
    return loans.isEmpty();
  }
}
