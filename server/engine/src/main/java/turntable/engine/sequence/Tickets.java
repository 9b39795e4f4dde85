package turntable.engine.sequence;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the values that are drawn under one lease. Those of a piece are tentative: if its commit
 * is rejected nobody has seen them, and the next draw gets them. A statement's draw waits for the
 * tentative ones before it, as it would otherwise bury them in a gap. Its caller guards it.
 */
final class Tickets {
  /** Consecutive values. */
  static final class Ticket {
    /** How many were drawn before them. */
    final long before;

    final int count;

    /** For a statement's: whether it stands. If not, it has been taken back. */
    final CompletableFuture<Boolean> stands = new CompletableFuture<>();

    private final boolean tentative;
    private boolean decided;
    private boolean doubted;
    private int kept;
    private int outstanding;

    private Ticket(long before, int count, boolean tentative) {
      this.before = before;
      this.count = count;
      this.tentative = tentative;
      kept = count;
      outstanding = count;
    }

    private boolean isUndecided() {
      return tentative && !decided;
    }

    private boolean isVoid() {
      return decided && kept == 0;
    }

    private boolean hasUnused() {
      return kept < outstanding;
    }
  }

  /** All from the oldest that may yet be taken back. */
  private final Deque<Ticket> open = new ArrayDeque<>();

  private long drawn;

  long drawn() {
    return drawn;
  }

  Ticket take(int count, boolean tentative) {
    Ticket ticket = new Ticket(drawn, count, tentative);
    drawn += count;
    if (tentative || !open.isEmpty()) {
      open.add(ticket);
    } else {
      ticket.stands.complete(true);
    }
    return ticket;
  }

  boolean areSettled() {
    return open.isEmpty();
  }

  /** For when the pieces that are under way may well be rejected, and later ones not. */
  void doubtAll() {
    open.forEach(ticket -> ticket.doubted = true);
  }

  /** Whether some values may be taken back, once the pieces that drew after them have ended. */
  boolean awaitRewind() {
    return open.stream().anyMatch(each -> each.hasUnused() || (each.doubted && each.isUndecided()));
  }

  /** Only the first {@code kept} values of a tentative ticket are used. */
  void decide(Ticket ticket, int kept) {
    if (!ticket.isUndecided()) {
      return;
    }
    ticket.decided = true;
    ticket.kept = kept;
    if (ticket.hasUnused()) {
      voidStatementsAfter(ticket);
    }
    rewind();
    while (!open.isEmpty() && !open.getFirst().isUndecided() && !open.getFirst().hasUnused()) {
      open.removeFirst().stands.complete(true);
    }
    if (open.stream().noneMatch(Ticket::isUndecided)) {
      keepAll();
    }
  }

  private void voidStatementsAfter(Ticket ticket) {
    for (Ticket later : open.reversed()) {
      if (later.equals(ticket)) {
        return;
      }
      if (!later.tentative) {
        later.decided = true;
        later.kept = 0;
        later.stands.complete(false);
      }
    }
  }

  private void rewind() {
    while (!open.isEmpty() && open.getLast().isVoid()) {
      drawn = open.removeLast().before;
    }
    if (!open.isEmpty() && open.getLast().hasUnused()) {
      Ticket last = open.getLast();
      drawn = last.before + last.kept;
      last.outstanding = last.kept;
    }
  }

  /** Always safe: what was not used leaves a gap. */
  void keepAll() {
    for (Ticket ticket = open.poll(); ticket != null; ticket = open.poll()) {
      ticket.decided = true;
      ticket.stands.complete(true);
    }
  }
}
