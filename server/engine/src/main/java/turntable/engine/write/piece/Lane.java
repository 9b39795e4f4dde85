package turntable.engine.write.piece;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Outcome;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.EagerThreads;

/**
 * Runs the pieces of some tables, one batch at a time. Its monitor guards its fields and its
 * vigils.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** Others wait for a batch's locks while it runs, which this keeps to some milliseconds. */
  private static final int MAX_BATCH = 256;

  /** A batch waits for its partner, so pieces that need different tables there do not share one. */
  record Key(long tableHere, long tableAtPartner) {}

  private final Workshop shop;
  private final Consumer<Lane> onIdle;
  private final Deque<Arrival> queue = new ArrayDeque<>();
  private final Map<List<Need>, Vigil> vigils = new HashMap<>(0);

  /** The locks that vigils have got since the last batch began. */
  private final Deque<Loan> granted = new ArrayDeque<>(0);

  /** The pieces whose vigils have ended since then. They go first in the next batch. */
  private final Map<List<Need>, List<Arrival>> called = new LinkedHashMap<>(0);

  private final Crowd crowd = new Crowd();
  private int batchesBeside;
  private boolean running;
  private boolean closed;
  private volatile boolean waitsForStorage;

  Lane(Workshop shop, Consumer<Lane> onIdle) {
    this.shop = shop;
    this.onIdle = onIdle;
  }

  /** False if the lane has just closed for lack of work. */
  boolean offer(Arrival piece) {
    synchronized (this) {
      if (closed) {
        return false;
      }
      queue.add(piece);
      crowd.noteArrival();
    }
    wake();
    return true;
  }

  /** Whether its last batch had to fetch rows, one piece after the other. */
  boolean waitsForStorage() {
    return waitsForStorage;
  }

  private void wake() {
    synchronized (this) {
      if (running) {
        return;
      }
      running = true;
    }
    EagerThreads.start(this::drain);
  }

  private void drain() {
    while (true) {
      List<Arrival> batch = new ArrayList<>();
      List<Loan> loans;
      Address partner;
      synchronized (this) {
        loans = List.copyOf(granted);
        granted.clear();
        called.values().forEach(pieces -> pieces.reversed().forEach(queue::addFirst));
        called.clear();
        if (queue.isEmpty() && loans.isEmpty()) {
          running = false;
          closed = vigils.isEmpty() && batchesBeside == 0;
          if (closed) {
            onIdle.accept(this);
          }
          return;
        }
        partner =
            loans.isEmpty()
                ? queue.getFirst().piece().partner()
                : loans.getFirst().partner().address();
        queue.removeIf(
            piece -> batch.size() < MAX_BATCH && piece.hasPartner(partner) && batch.add(piece));
      }
      if (loans.size() > 1) {
        loans.getFirst().adopt(loans.subList(1, loans.size()));
      }
      play(batch, partner, loans.isEmpty() ? null : loans.getFirst());
    }
  }

  private void play(List<Arrival> batch, @Nullable Address partner, @Nullable Loan loan) {
    try {
      if (partner == null && loan == null && !waitsForStorage && batch.size() > Conveyor.SLICE) {
        Conveyor conveyor = new Conveyor(shop);
        conveyor.play(batch, this::setAside);
        waitsForStorage = conveyor.waitedForStorage();
        if (batch.isEmpty()) {
          return;
        }
      }
      Round round = new Round(shop, loan == null ? new Loan(shop, partner) : loan, batch);
      round.play().forEach(this::setAside);
      waitsForStorage = round.waitedForStorage();
    } catch (RuntimeException | Error failure) {
      LOG.warn("A batch of pieces failed", failure);
      // The lane must go on. Each proxy finds out from the catalog whether its piece committed.
      batch.forEach(piece -> piece.reply().complete(Commits.replyTo(new Outcome.Unknown())));
    }
  }

  private synchronized void setAside(PieceRun blocked) {
    Arrival piece = blocked.arrival();
    List<Need> path = piece.pathPast(blocked.needs());
    if (path.isEmpty()) {
      piece.sendBack(Reply.Why.WOULD_WAIT);
      return;
    }
    List<Arrival> fellows = called.get(path);
    if (fellows != null) {
      // Their turn came during its batch. In a new vigil, later pieces would pass it.
      fellows.add(piece);
      return;
    }
    Vigil vigil = vigils.get(path);
    if (vigil == null || !vigil.join(piece)) {
      Vigil fresh = new Vigil(shop, path, piece, crowd);
      vigils.put(path, fresh);
      Thread.startVirtualThread(() -> keep(fresh));
    }
  }

  private void keep(Vigil vigil) {
    Loan loan = vigil.awaitLocks();
    List<Arrival> urgent = dismiss(vigil, loan);
    if (loan != null && !urgent.isEmpty()) {
      play(urgent, loan.partner().address(), loan);
      synchronized (this) {
        batchesBeside--;
      }
    }
    wake();
  }

  /**
   * Gives a vigil's pieces to the next batch. If a busy row's queue waits for them, it returns them
   * instead, as the lane may be waiting for a commit.
   */
  private synchronized List<Arrival> dismiss(Vigil vigil, @Nullable Loan loan) {
    vigils.remove(vigil.path(), vigil);
    List<Arrival> pieces = vigil.dismiss();
    if (loan != null
        && loan.partner().exists()
        && loan.hasStoodAside()
        && !pieces.isEmpty()
        && pieces.size() <= MAX_BATCH
        && pieces.stream().allMatch(piece -> piece.hasPartner(loan.partner().address()))) {
      batchesBeside++;
      return pieces;
    }
    called.computeIfAbsent(vigil.path(), _ -> new ArrayList<>()).addAll(pieces);
    if (loan != null) {
      granted.add(loan);
    }
    return List.of();
  }
}
