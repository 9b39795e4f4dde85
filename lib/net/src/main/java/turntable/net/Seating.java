package turntable.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Chooses the loop of each client of a proxy. Wake-ups and small packets cost more than short
 * statements do, so a busy proxy gathers its clients on few loops, which work in rounds.
 *
 * <p>Only patient clients are gathered: those that rest between transactions for much longer than a
 * round lasts. A hurried one sends its next as soon as it has an answer, so any wait would lower
 * its rate. It gets one of the other loops.
 */
public final class Seating {
  /** With zero, clients are still gathered. See journal/decisions/rounds.md. */
  private static final long ROUND_NANOS = Long.getLong("turntable.roundMicros", 1_000) * 1_000;

  private static final long PATIENT_NANOS = 10_000_000;
  private static final long WINDOW_NANOS = 50_000_000;

  /** Rounds end by themselves once no request comes to renew them. */
  private static final Duration ROUNDS_LAST = Duration.ofNanos(4 * WINDOW_NANOS);

  interface Policy {
    /**
     * How many loops, from the first on, take patient clients from now on. Zero leaves all alone.
     */
    int after(LoopLoads.Window window, long patientRequests);
  }

  /** The requests that began on one loop. */
  private static final class Arrivals {
    final LongAdder patient = new LongAdder();
    final LongAdder hurried = new LongAdder();
    double surplusRate;
  }

  private final List<Loop> loops;
  private final List<Arrivals> arrivals;
  private final LoopLoads loads;
  private final Policy policy;
  private final AtomicInteger seats = new AtomicInteger();
  private volatile int width;

  public Seating(EventLoopGroup group) {
    this(Loop.allOf(group), WINDOW_NANOS, new Gathering(Loop.allOf(group).size()));
  }

  Seating(List<Loop> loops, long windowNanos, Policy policy) {
    this.loops = loops;
    this.policy = policy;
    this.arrivals = Stream.generate(Arrivals::new).limit(loops.size()).toList();
    this.loads = new LoopLoads(loops, windowNanos, this::adjust);
  }

  public Seat seatOf(Channel client) {
    return new Seat(client, seats.getAndIncrement() & Integer.MAX_VALUE);
  }

  private void adjust(LoopLoads.Window window) {
    long patientInAll = 0;
    for (Arrivals each : arrivals) {
      long patient = each.patient.sumThenReset();
      double surplus = (patient - each.hurried.sumThenReset()) / window.seconds();
      each.surplusRate = Gathering.averaged(each.surplusRate, surplus, window.seconds());
      patientInAll += patient;
    }
    int gathered = policy.after(window, patientInAll);
    for (int i = 0; i < loops.size(); i++) {
      loops
          .get(i)
          .setPace(
              i < gathered && arrivals.get(i).surplusRate > 0
                  ? new Loop.Pace(ROUND_NANOS, loops.size() / gathered, Deadline.after(ROUNDS_LAST))
                  : null);
    }
    width = gathered;
  }

  /** One client's place. Only the eager thread that serves the client uses it. */
  public final class Seat {
    private final Channel client;
    private final int number;
    private long usualRestNanos;

    private Seat(Channel client, int number) {
      this.client = client;
      this.number = number;
    }

    /**
     * Says that the client begins a transaction, so long after its last answer. Its socket and the
     * calling thread may move to another loop.
     */
    public void returnAfter(long restNanos) {
      Loop home = EagerThreads.home();
      int own = home == null ? -1 : loops.indexOf(home);
      if (own < 0) {
        return;
      }
      usualRestNanos += (Math.clamp(restNanos, 0, 8 * PATIENT_NANOS) - usualRestNanos) / 4;
      boolean patient = usualRestNanos >= PATIENT_NANOS;
      loads.measureIfDue();
      int chosen = choose(patient);
      (patient ? arrivals.get(chosen).patient : arrivals.get(chosen).hurried).increment();
      if (chosen != own) {
        move(loops.get(own), loops.get(chosen));
      }
    }

    private int choose(boolean patient) {
      int gathered = width % loops.size();
      return patient && gathered > 0
          ? number % gathered
          : gathered + number % (loops.size() - gathered);
    }

    private void move(Loop from, Loop to) {
      CompletableFuture<Boolean> moved = new CompletableFuture<>();
      // As a task, so that it comes after all that this thread has written.
      from.execute(() -> to.takeOver(client, moved::complete));
      if (moved.join()) {
        EagerThreads.setHome(to);
      }
    }
  }
}
