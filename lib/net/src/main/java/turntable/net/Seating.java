package turntable.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Chooses the loop of each client of a proxy. Wake-ups and small packets cost more than short
 * statements do, so a busy proxy gathers its clients on few loops, which work in rounds.
 *
 * <p>Only patient clients are gathered: those that rest between transactions for much longer than a
 * round lasts. A hurried one sends its next as soon as it has an answer, so any wait would lower
 * its rate. It gets one of the other loops.
 */
public final class Seating {
  /**
   * A round lasts this long for each loop that works in rounds, so a busier proxy makes larger
   * batches. With zero, clients are still gathered. See journal/decisions/rounds.md.
   */
  private static final long ROUND_NANOS = Long.getLong("turntable.roundMicros", 1_000) * 1_000;

  private static final int MAX_STRETCH = 4;

  /** A round lets its statements in all at once, while the last one's are still under way. */
  private static final int LEAST_CROWDING = 2;

  private static final long PATIENT_NANOS = 10_000_000;
  private static final long WINDOW_NANOS = 50_000_000;

  /** Rounds end by themselves once no request comes to renew them. */
  private static final Duration ROUNDS_LAST = Duration.ofNanos(4 * WINDOW_NANOS);

  interface Policy {
    /**
     * How many loops, from the first on, take patient clients from now on. Zero leaves all alone.
     */
    int after(LoopLoads.Window window, long patient, long hurried);
  }

  private final List<Loop> loops;
  private final LongAdder patientArrivals = new LongAdder();
  private final LongAdder hurriedArrivals = new LongAdder();
  private final LoopLoads loads;
  private final Policy policy;
  private final AtomicInteger seats = new AtomicInteger();
  private final Strand withoutLoop = new CallersStrand();
  private volatile int width;

  public Seating(EventLoopGroup group) {
    this(Loop.allOf(group), WINDOW_NANOS, new Gathering(Loop.allOf(group).size()));
  }

  Seating(List<Loop> loops, long windowNanos, Policy policy) {
    this.loops = loops;
    this.policy = policy;

    this.loads = new LoopLoads(loops, windowNanos, this::adjust);
  }

  public Seat seatOf(Channel client) {
    return new Seat(client, seats.getAndIncrement() & Integer.MAX_VALUE);
  }

  private void adjust(LoopLoads.Window window) {
    long patient = patientArrivals.sumThenReset();
    long hurried = hurriedArrivals.sumThenReset();
    int gathered = policy.after(window, patient, hurried);
    // One slow statement can fill a window too.
    boolean many = patient + hurried > Gathering.LEAST_RATE * window.seconds();
    for (int i = 0; i < loops.size(); i++) {
      loops.get(i).setFull(many && window.busy()[i] > Gathering.FULL);
      loops
          .get(i)
          .setPace(
              i < gathered
                  ? new Loop.Pace(
                      ROUND_NANOS * Math.min(gathered, MAX_STRETCH),
                      Math.max(LEAST_CROWDING, loops.size() / gathered),
                      Deadline.after(ROUNDS_LAST))
                  : null);
    }
    width = gathered;
  }

  /** One client's place. Its socket and its eager thread move together. */
  public final class Seat {
    private final Channel client;
    private final int number;
    private long usualRestNanos;
    private volatile boolean resting;

    private Seat(Channel client, int number) {
      this.client = client;
      this.number = number;
    }

    /** Says that the client's next message will begin a transaction. */
    public void rest() {
      resting = true;
    }

    /** Says that the client is inside a transaction, which may have begun in a batch. */
    public void stayAwake() {
      resting = false;
    }

    /** On the client's loop: tells the thread that serves it of a message. */
    public void wake(Thread waiting) {
      if (resting && client.eventLoop() instanceof PacedLoop loop) {
        loop.wakeInNextRound(waiting);
      } else {
        LockSupport.unpark(waiting);
      }
    }

    /** Where the client's bytes are read. */
    public Strand strand() {
      return client.eventLoop() instanceof PacedLoop paced ? paced.loop() : withoutLoop;
    }

    /** Says that the client begins a transaction, so long after its last answer. */
    public void returnAfter(long restNanos) {
      resting = false;
      moveTo(placeAfter(restNanos));
    }

    /** The same on its loop, which cannot move it. False if it should be elsewhere. */
    public boolean staysAfter(long restNanos) {
      int place = placeAfter(restNanos);
      return loops.isEmpty() || loops.get(place).equals(strand());
    }

    private int placeAfter(long restNanos) {
      usualRestNanos += (Math.clamp(restNanos, 0, 8 * PATIENT_NANOS) - usualRestNanos) / 4;
      boolean patient = usualRestNanos >= PATIENT_NANOS;
      (patient ? patientArrivals : hurriedArrivals).increment();
      loads.measureIfDue();
      int gathered = width;
      return patient && gathered > 0 ? amongFirst(gathered) : amongRest(gathered);
    }

    /** When a loop is added, only the clients that it takes change places. */
    private int amongFirst(int count) {
      int chosen = 0;
      SplittableRandom draws = new SplittableRandom(number);
      for (int last = 1; last < count; last++) {
        chosen = draws.nextInt(last + 1) == 0 ? last : chosen;
      }
      return chosen;
    }

    private int amongRest(int first) {
      return first + number % Math.max(1, loops.size() - first);
    }

    private void moveTo(int index) {
      Loop from = EagerThreads.home();
      if (from == null || loops.isEmpty()) {
        return;
      }
      Loop to = loops.get(index);
      if (to.equals(from)) {
        return;
      }
      CompletableFuture<Boolean> moved = new CompletableFuture<>();
      // As a task, so that it comes after all that this thread has written.
      from.execute(() -> to.takeOver(client, moved::complete));
      if (moved.join()) {
        EagerThreads.setHome(to);
      }
    }
  }
}
