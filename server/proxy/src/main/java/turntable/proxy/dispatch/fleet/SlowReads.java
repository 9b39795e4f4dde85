package turntable.proxy.dispatch.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.PlanHash;
import turntable.net.Deadline;
import turntable.net.Share;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Futures;

/**
 * Bounds a proxy's reads that stand in one engine node's queues. Each of those costs both nodes
 * wake-ups and probes, and thousands would leave them no time for work. Further reads wait here,
 * for nothing. There is a line for each role's runs of each plan, so a read waits only for its
 * like. Safe for several threads.
 */
public final class SlowReads {
  /** Enough to keep a large node busy. The lines share them evenly. */
  private static final int PLACES = 64;

  private static final int LEAST_PLACES_OF_A_LINE = 2;

  /** A read that is let in still needs a turn, its work, and slack for a full machine's pauses. */
  private static final Duration LEAST_TO_START = Duration.ofSeconds(3);

  private record Kind(Share share, PlanHash plan) {}

  private static final class Line {
    private final SequencedSet<Place> waiting = new LinkedHashSet<>();
    private int taken;
  }

  /** Only the kinds that have slow reads. This object's monitor guards all changes. */
  private final Map<Kind, Line> lines = new ConcurrentHashMap<>();

  private final int places;

  SlowReads() {
    this(PLACES);
  }

  SlowReads(int places) {
    this.places = places;
  }

  /** The place must be left. A read that has been sent already need not await it. */
  public Place arrive(Share share, PlanHash plan) {
    Place place = new Place(new Kind(share, plan));
    if (hasLines() && lines.containsKey(place.kind)) {
      queueIfFull(place);
    }
    return place;
  }

  boolean hasLines() {
    return !lines.isEmpty();
  }

  private synchronized void queueIfFull(Place place) {
    Line line = lines.get(place.kind);
    if (line != null && (!line.waiting.isEmpty() || line.taken >= placesOfALine())) {
      place.turn = new CompletableFuture<>();
      line.waiting.add(place);
    }
  }

  private synchronized boolean hasWaiting(Kind kind) {
    Line line = lines.get(kind);
    return line != null && !line.waiting.isEmpty();
  }

  private int placesOfALine() {
    return Math.max(LEAST_PLACES_OF_A_LINE, places / lines.size());
  }

  private synchronized void count(Place place) {
    if (!place.counts) {
      place.counts = true;
      Line line = lines.computeIfAbsent(place.kind, _ -> new Line());
      line.waiting.remove(place);
      line.taken++;
    }
  }

  /** Returns the turns of those whom it lets in. */
  private synchronized List<CompletableFuture<Boolean>> passOn(Place leaving, boolean wasQuick) {
    Line line = lines.get(leaving.kind);
    List<CompletableFuture<Boolean>> turns = new ArrayList<>(2);
    if (line == null) {
      return turns;
    }
    line.waiting.remove(leaving);
    line.taken -= leaving.counts ? 1 : 0;
    // Once the node is quick again, each read lets two in, so the line is soon gone.
    int owed = leaving.counts && wasQuick ? 2 : 0;
    while (!line.waiting.isEmpty() && (turns.size() < owed || line.taken < placesOfALine())) {
      Place next = line.waiting.removeFirst();
      count(next);
      turns.add(requireNonNull(next.turn));
    }
    if (line.taken == 0) {
      lines.remove(leaving.kind);
    }
    return turns;
  }

  /** One read's. Only that read's thread may call it. */
  public final class Place {
    private final Kind kind;

    /** Null unless it had to wait. */
    private @Nullable CompletableFuture<Boolean> turn;

    /** Guarded by the lines' monitor. */
    private boolean counts;

    private boolean slow;
    private boolean left;

    private Place(Kind kind) {
      this.kind = kind;
    }

    public boolean mustWait() {
      return turn != null && !turn.isDone();
    }

    /** Whether others wait in its line. */
    public boolean isAwaited() {
      return hasWaiting(kind);
    }

    /** For a read that has no thread to wait on. Null if it was let in at once. */
    public @Nullable CompletionStage<?> turn() {
      return turn;
    }

    /** Throws if the read is cancelled, or its turn does not come in time. */
    public void await(Cancellation cancellation, Deadline deadline) {
      CompletableFuture<Boolean> own = turn;
      if (own == null) {
        return;
      }
      long nanos = deadline.remainingNanos() - LEAST_TO_START.toNanos();
      cancellation.whenCancelled(() -> own.complete(false));
      boolean ended = Futures.awaitSlice(own, Math.clamp(nanos, 1, TimeLimits.MEMORY.toNanos()));
      cancellation.whenCancelled(null);
      cancellation.throwIfCancelled();
      if (!ended) {
        throw RetryBudget.refusal("too many statements like this one are waiting for an engine");
      }
    }

    /** For a read that has gone a while without an answer. */
    public void noteSlow() {
      if (!slow && !left) {
        slow = true;
        count(this);
      }
    }

    /** For a read that has ended, or is seen to be in no queue. It may be called again. */
    public void leave() {
      if (!left && (slow || turn != null)) {
        passOn(this, !slow).forEach(next -> next.complete(true));
      }
      left = true;
    }
  }
}
