package turntable.engine.write.piece;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Outcome;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.EagerThreads;
import turntable.sql.memory.Futures;

/**
 * Runs the pieces of some tables, one batch at a time. Its monitor guards its fields and its {@link
 * Backlog}.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** A batch waits for its partner, so pieces that need different tables there do not share one. */
  record Key(long tableHere, long tableAtPartner) {}

  private final PieceContext context;
  private final Function<Address, Line> lines;
  private final Consumer<Lane> onIdle;
  private final Backlog backlog = new Backlog();

  /** Completes when one of its waits next ends. */
  private CompletableFuture<Void> waitEnded = new CompletableFuture<>();

  private boolean running;
  private boolean closed;
  private volatile boolean waitsForStorage;

  Lane(PieceContext context, Function<Address, Line> lines, Consumer<Lane> onIdle) {
    this.lines = lines;
    this.context = context;
    this.onIdle = onIdle;
  }

  /** False if the lane has just closed for lack of work. */
  boolean offer(Arrival piece) {
    return ifOpen(() -> backlog.add(piece));
  }

  /** For one that has left its wait. It keeps its place. */
  void runAgain(Arrival piece) {
    if (!ifOpen(() -> backlog.putBack(piece))) {
      piece.sendBack(Reply.Why.OVERTAKEN);
    }
  }

  /** For a wait whose turn is near. Its pieces ask their partner while the row is on its way. */
  void askAhead(SharedWait wait) {
    var _ = ifOpen(() -> backlog.noteNear(wait));
  }

  private boolean ifOpen(Runnable addition) {
    synchronized (this) {
      if (closed) {
        return false;
      }
      addition.run();
    }
    wake();
    return true;
  }

  /** Those in a batch are left to find out for themselves. */
  void sendBack(Predicate<Arrival> isOutdated) {
    List<Arrival> outdated;
    synchronized (this) {
      outdated = backlog.remove(isOutdated);
    }
    outdated.forEach(piece -> piece.sendBack(Reply.Why.OVERTAKEN));
  }

  /** Whether its last batch had to fetch rows, one piece after the other. */
  boolean waitsForStorage() {
    return waitsForStorage;
  }

  /** See {@link Backlog#isCrowded}. */
  synchronized boolean isCrowded(int others, long sinceNanos) {
    return backlog.isCrowded(others, sinceNanos);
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
    for (Backlog.Lot lot = next(); lot != null; lot = next()) {
      try {
        play(lot);
      } catch (RuntimeException | Error failure) {
        LOG.warn("A batch of pieces failed", failure);
        // The lane must go on. Each proxy finds out from the catalog whether its piece committed.
        lot.pieces()
            .forEach(piece -> piece.reply().complete(Commits.replyTo(new Outcome.Unknown())));
      }
    }
  }

  /** Null once it has stopped for lack of work. */
  private Backlog.@Nullable Lot next() {
    while (true) {
      long rest;
      CompletableFuture<Void> woken;
      synchronized (this) {
        if (!backlog.hasWork()) {
          running = false;
          closed = !backlog.hasWaits();
          if (closed) {
            onIdle.accept(this);
          }
          return null;
        }
        rest = backlog.restNanos();
        if (rest <= 0) {
          return backlog.take();
        }
        woken = waitEnded;
      }
      Futures.awaitFor(woken, rest);
    }
  }

  private void play(Backlog.Lot lot) {
    if (lot.crowded()) {
      EagerThreads.beLate();
    }
    Address partner = lot.partner();
    Loan loan = lot.loan(context);
    try {
      if (partner != null) {
        loan.partner().follow(lines.apply(partner));
      }
      if (lot.pieces().size() > SlicedBatch.SLICE) {
        screen(lot.pieces(), loan);
      }
    } catch (RuntimeException | Error failure) {
      // No batch has begun that would give back the locks which its pieces have waited for.
      loan.dismissLenders();
      loan.abandon();
      throw failure;
    }
    if (partner == null && !waitsForStorage && lot.pieces().size() > SlicedBatch.SLICE) {
      SlicedBatch sliced = new SlicedBatch(context, loan);
      boolean spent = sliced.play(lot.pieces(), this::setAside);
      waitsForStorage = sliced.waitedForStorage();
      if (lot.pieces().isEmpty()) {
        return;
      }
      loan = spent ? loan.successor() : loan;
    }
    WholeBatch whole = new WholeBatch(context, loan, lot.pieces());
    whole.play(lot.crowded(), lot.turn()).forEach(this::setAside);
    waitsForStorage = whole.waitedForStorage();
  }

  private void screen(List<Arrival> pieces, Loan loan) {
    List<Arrival> deferred =
        new Screening(context, loan, this::setAside).sort(pieces, this::hasGrant);
    synchronized (this) {
      deferred.forEach(backlog::putBackForGrant);
    }
  }

  private synchronized boolean hasGrant() {
    return backlog.hasGrant();
  }

  private synchronized void setAside(PieceRun blocked) {
    Arrival piece = blocked.arrival();
    List<Need> path = piece.pathPast(blocked.needs());
    if (path.isEmpty()) {
      piece.sendBack(Reply.Why.WOULD_WAIT);
    } else if (!backlog.findsPlace(piece, path)) {
      SharedWait fresh = new SharedWait(context, this, path, piece);
      backlog.add(fresh);
      Thread.startVirtualThread(() -> keep(fresh));
    }
  }

  private void keep(SharedWait wait) {
    Loan loan = wait.awaitLocks();
    wait.turn.complete(null);
    if (loan != null && wait.isBetterWithoutLocks()) {
      loan.end();
      loan = null;
    }
    boolean wanted;
    CompletableFuture<Void> ended;
    synchronized (this) {
      wanted = backlog.end(wait, loan);
      ended = waitEnded;
      waitEnded = new CompletableFuture<>();
    }
    if (loan != null && !wanted) {
      loan.abandon();
    }
    ended.complete(null);
    wake();
  }
}
