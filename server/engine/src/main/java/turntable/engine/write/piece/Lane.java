package turntable.engine.write.piece;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Outcome;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.EagerThreads;

/**
 * Runs the pieces of some tables, one batch at a time. Its monitor guards its fields and its waits.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** Others wait for a batch's locks while it runs, which this keeps to some milliseconds. */
  private static final int MAX_BATCH = 256;

  /**
   * While no more than this are about, a piece does not wait long here. It runs statement by
   * statement, and so holds its earlier locks as in PostgreSQL. In a crowd it would hold up all the
   * others, who would then do the same.
   */
  private static final int FEW = 4;

  /** A batch waits for its partner, so pieces that need different tables there do not share one. */
  record Key(long tableHere, long tableAtPartner) {}

  private final PieceContext context;
  private final Function<Address, Line> lines;
  private final Consumer<Lane> onIdle;
  private final Queue<Arrival> queue =
      new PriorityQueue<>(Comparator.comparingLong(piece -> piece.number));
  private final Map<List<Need>, SharedWait> waits = new HashMap<>(0);

  /** The locks that waits have got since the last batch began. */
  private final Deque<Loan> granted = new ArrayDeque<>(0);

  /** When the last few sessions sent their latest pieces. */
  private final SequencedMap<Integer, Long> lastSeen = new LinkedHashMap<>();

  private long arrivals;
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
    synchronized (this) {
      if (closed) {
        return false;
      }
      piece.number = arrivals++;
      queue.add(piece);
      lastSeen.putLast(piece.job().terms().session(), System.nanoTime());
      if (lastSeen.size() > FEW + 1) {
        lastSeen.pollFirstEntry();
      }
    }
    wake();
    return true;
  }

  /** Whether its last batch had to fetch rows, one piece after the other. */
  boolean waitsForStorage() {
    return waitsForStorage;
  }

  /** Whether many wait, with these others in a lock's queue, or many have come since then. */
  synchronized boolean isCrowded(int others, long sinceNanos) {
    return others + waits.values().stream().mapToInt(SharedWait::size).sum() > FEW
        || (lastSeen.size() > FEW && lastSeen.firstEntry().getValue() - sinceNanos > 0);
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
      Set<Need> barred = new HashSet<>(0);
      synchronized (this) {
        loans = List.copyOf(granted);
        granted.clear();
        if (queue.isEmpty() && loans.isEmpty()) {
          running = false;
          closed = waits.isEmpty();
          if (closed) {
            onIdle.accept(this);
          }
          return;
        }
        partner =
            loans.isEmpty()
                ? queue.element().piece().partner()
                : loans.getFirst().partner().address();
        List<Arrival> others = new ArrayList<>(0);
        while (batch.size() < MAX_BATCH && !queue.isEmpty()) {
          Arrival piece = queue.remove();
          (Objects.equals(piece.piece().partner(), partner) ? batch : others).add(piece);
        }
        queue.addAll(others);
        waits.values().forEach(wait -> barred.add(wait.awaited()));
      }
      try {
        for (int i = 1; i < loans.size(); i++) {
          loans.getFirst().merge(loans.get(i));
        }
        if (partner == null
            && loans.isEmpty()
            && !waitsForStorage
            && batch.size() > SlicedBatch.SLICE) {
          Loan first = barring(new Loan(context, null), barred);
          SlicedBatch sliced = new SlicedBatch(context, first);
          sliced.play(batch, this::setAside);
          waitsForStorage = sliced.waitedForStorage();
          if (batch.isEmpty()) {
            continue;
          }
          barred.addAll(first.barred());
        }
        Loan loan = loans.isEmpty() ? new Loan(context, partner) : loans.getFirst();
        if (partner != null) {
          loan.partner().follow(lines.apply(partner));
        }
        WholeBatch whole = new WholeBatch(context, barring(loan, barred), batch);
        whole.play().forEach(this::setAside);
        waitsForStorage = whole.waitedForStorage();
      } catch (RuntimeException | Error failure) {
        LOG.warn("A batch of pieces failed", failure);
        // The lane must go on. Each proxy finds out from the catalog whether its piece committed.
        batch.forEach(piece -> piece.reply().complete(Commits.replyTo(new Outcome.Unknown())));
      }
    }
  }

  private static Loan barring(Loan loan, Set<Need> needs) {
    loan.barred().addAll(needs);
    loan.barred().removeAll(loan.awaited());
    return loan;
  }

  private synchronized void setAside(PieceRun blocked) {
    Arrival piece = blocked.arrival();
    List<Need> path = piece.pathPast(blocked.needs());
    if (path.isEmpty()) {
      piece.sendBack(Reply.Why.WOULD_WAIT);
      return;
    }
    if (granted.stream().anyMatch(loan -> loan.awaited().contains(path.getLast()))) {
      queue.add(piece);
      return;
    }
    SharedWait wait = waits.get(path);
    if (wait == null || !wait.join(piece)) {
      SharedWait fresh = new SharedWait(context, this, path, piece);
      waits.put(path, fresh);
      Thread.startVirtualThread(() -> keep(fresh));
    }
  }

  private void keep(SharedWait wait) {
    Loan loan = wait.awaitLocks();
    if (loan != null && wait.isBetterWithoutLocks()) {
      loan.end();
      loan = null;
    }
    List<Arrival> members;
    synchronized (this) {
      waits.remove(wait.path(), wait);
      members = wait.dismiss();
      queue.addAll(members);
      if (loan != null && !members.isEmpty()) {
        granted.add(loan);
      }
    }
    if (loan != null && members.isEmpty()) {
      // The last to leave has dismissed the partner, which may free the locks at any moment.
      loan.abandon();
    }
    wake();
  }
}
