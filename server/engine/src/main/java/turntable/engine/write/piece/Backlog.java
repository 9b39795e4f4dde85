package turntable.engine.write.piece;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/**
 * The pieces of a lane that are in no batch, and the choice of the next. A few pieces wait for
 * their locks in PostgreSQL's order. A crowd waits as one: when any of it gets a row, all who wait
 * for that row go along. Its lane guards it. See journal/decisions/crowded-lanes.md.
 */
final class Backlog {
  /** Others wait for a batch's locks while it runs, which this keeps to some milliseconds. */
  private static final int MAX_BATCH = 256;

  /** A piece that fails at the partner makes all those behind it in its batch run again. */
  private static final int MAX_BATCH_WITH_PARTNER = 64;

  /**
   * While no more than this are about, a piece does not wait long here. It runs statement by
   * statement, and so holds its earlier locks as in PostgreSQL. In a crowd it would hold up all the
   * others, who would then do the same.
   */
  private static final int FEW = 4;

  /** Longer than a client holds a busy row. After that, pieces that need other rows go on. */
  private static final Duration LONGEST_REST = Duration.ofMillis(100);

  /**
   * The pieces of one batch, and the locks that it starts with.
   *
   * @param granted the locks that waits have got for it
   * @param joined the waits whose members go along, and that end with it
   * @param lenders the owners whose locks it may use besides
   * @param barred the locks that earlier pieces still wait for
   */
  record Lot(
      List<Arrival> pieces,
      @Nullable Address partner,
      boolean crowded,
      List<Loan> granted,
      List<SharedWait> joined,
      List<Long> lenders,
      Set<Need> barred,
      NearTurn turn) {
    /** Only once. */
    Loan loan(PieceContext context) {
      Loan loan = granted.isEmpty() ? new Loan(context, partner) : granted.getFirst();
      loan.borrowFrom(lenders);
      granted.stream().skip(1).forEach(loan::merge);
      joined.forEach(wait -> loan.atEnd(wait::giveUp));
      joined.stream()
          .filter(wait -> wait.expected)
          .forEach(wait -> loan.awaited().addAll(wait.path()));
      loan.barred().addAll(barred);
      loan.barred().removeAll(loan.awaited());
      return loan;
    }
  }

  private final Queue<Arrival> queue =
      new PriorityQueue<>(Comparator.comparingLong(piece -> piece.number));

  private final Set<SharedWait> waits = new LinkedHashSet<>(0);

  /** The waits whose turns are near, and that have a partner to ask. */
  private final SequencedSet<SharedWait> near = new LinkedHashSet<>(0);

  /** The wait that a newcomer may join. */
  private final Map<List<Need>, SharedWait> byPath = new HashMap<>(0);

  /** The locks that waits have got since the last batch began, and for how many pieces. */
  private final List<Loan> granted = new ArrayList<>(0);

  private int grantedPieces;

  /** When the last few sessions sent their latest pieces. */
  private final SequencedMap<Integer, Long> lastSeen = new LinkedHashMap<>();

  private long arrivals;

  /** When a wait last got its locks, or the first began. */
  private long movedAt;

  void add(Arrival piece) {
    piece.number = arrivals++;
    queue.add(piece);
    lastSeen.putLast(piece.job().terms().session(), System.nanoTime());
    if (lastSeen.size() > FEW + 1) {
      lastSeen.pollFirstEntry();
    }
  }

  void putBack(Arrival piece) {
    queue.add(piece);
  }

  /** For one that is likely to need the locks that a wait has just got. */
  void putBackForGrant(Arrival piece) {
    queue.add(piece);
    grantedPieces++;
  }

  boolean hasGrant() {
    return !granted.isEmpty();
  }

  void add(SharedWait wait) {
    if (waits.isEmpty()) {
      movedAt = System.nanoTime();
    }
    waits.add(wait);
    byPath.put(wait.path(), wait);
  }

  /** For a piece that has met the last lock of this path. False if it needs a wait of its own. */
  boolean findsPlace(Arrival piece, List<Need> path) {
    if (isGranted(path.getLast())) {
      putBackForGrant(piece);
      return true;
    }
    SharedWait wait = byPath.get(path);
    return wait != null && wait.join(piece);
  }

  /** A crowd shares its one trip under the locks, and would not gain by another run. */
  void noteNear(SharedWait wait) {
    if (waits.contains(wait) && queue.size() + waiting() <= FEW) {
      near.add(wait);
    }
  }

  /** Returns whether any piece is left to use the locks. */
  boolean end(SharedWait wait, @Nullable Loan locks) {
    forget(wait);
    List<Arrival> members = wait.dismiss();
    queue.addAll(members);
    if (locks != null && !members.isEmpty()) {
      granted.add(locks);
      grantedPieces += members.size();
      movedAt = System.nanoTime();
    }
    return !members.isEmpty() || wait.expected;
  }

  private void forget(SharedWait wait) {
    waits.remove(wait);
    near.remove(wait);
    byPath.remove(wait.path(), wait);
  }

  List<Arrival> remove(Predicate<Arrival> which) {
    List<Arrival> removed = new ArrayList<>(queue.stream().filter(which).toList());
    queue.removeAll(new HashSet<>(removed));
    waits.forEach(wait -> removed.addAll(wait.remove(which)));
    return removed;
  }

  boolean hasWork() {
    return !queue.isEmpty() || !granted.isEmpty() || !near.isEmpty();
  }

  boolean hasWaits() {
    return !waits.isEmpty();
  }

  /** Whether many wait, with these others in a lock's queue, or many have come since then. */
  boolean isCrowded(int others, long sinceNanos) {
    return others + waiting() > FEW
        || (lastSeen.size() > FEW && lastSeen.firstEntry().getValue() - sinceNanos > 0);
  }

  private int waiting() {
    return waits.stream().mapToInt(SharedWait::size).sum();
  }

  private boolean isGranted(Need need) {
    return granted.stream().anyMatch(loan -> loan.awaited().contains(need));
  }

  /**
   * For how long a batch would most likely run only to be set aside, unless a wait ends: one is
   * about to bring its locks, or enough for the next turn are waiting already. So a piece runs a
   * few times, however long the queue is.
   */
  long restNanos() {
    if (waits.isEmpty() || !granted.isEmpty() || !near.isEmpty()) {
      return 0;
    }
    int waiting = waiting();
    boolean needless =
        waiting >= limitFor(queue.element().piece().partner())
            || (waiting + queue.size() > FEW && waits.stream().anyMatch(SharedWait::hasItsLocks));
    return needless ? movedAt + LONGEST_REST.toNanos() - System.nanoTime() : 0;
  }

  private static int limitFor(@Nullable Address partner) {
    return partner == null ? MAX_BATCH : MAX_BATCH_WITH_PARTNER;
  }

  /** Only if it {@link #hasWork}. */
  Lot take() {
    SharedWait next = granted.isEmpty() && !near.isEmpty() ? near.getFirst() : null;
    Address partner =
        next != null
            ? next.partner()
            : granted.isEmpty()
                ? queue.element().piece().partner()
                : granted.getFirst().partner().address();
    boolean crowded = next == null && queue.size() + waiting() > FEW;
    List<Long> lenders = new ArrayList<>(0);
    List<SharedWait> joined = new ArrayList<>(0);
    Set<Need> barred = new HashSet<>(0);
    for (SharedWait wait : List.copyOf(waits)) {
      boolean goesAlong =
          Objects.equals(wait.partner(), partner)
              && (crowded || near.contains(wait))
              && (next == null ? isGranted(wait.awaited()) : wait.awaited().equals(next.awaited()));
      if ((crowded || goesAlong) && wait.owner() != 0) {
        lenders.add(wait.owner());
      }
      if (goesAlong) {
        wait.expected = next != null;
        forget(wait);
        List<Arrival> members = wait.dismiss();
        queue.addAll(members);
        grantedPieces += members.size();
        joined.add(wait);
      } else {
        barred.add(wait.awaited());
      }
    }
    List<Arrival> pieces =
        takeFirst(Math.clamp(grantedPieces, limitFor(partner), MAX_BATCH), partner);
    NearTurn turn = new NearTurn(next == null ? List.of() : joined);
    Lot lot =
        new Lot(pieces, partner, crowded, List.copyOf(granted), joined, lenders, barred, turn);
    granted.clear();
    grantedPieces = 0;
    return lot;
  }

  private List<Arrival> takeFirst(int most, @Nullable Address partner) {
    List<Arrival> taken = new ArrayList<>();
    List<Arrival> others = new ArrayList<>(0);
    while (taken.size() < most && !queue.isEmpty()) {
      Arrival piece = queue.remove();
      (Objects.equals(piece.piece().partner(), partner) ? taken : others).add(piece);
    }
    queue.addAll(others);
    return taken;
  }
}
