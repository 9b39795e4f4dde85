package turntable.bench;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.work.Operation;
import turntable.bench.work.Workload;
import turntable.client.Endpoint;

/**
 * Open-loop load. Statements fall due at random times whatever the server does, and each is timed
 * from then, through any wait for a free client and any retry, until its whole answer has arrived.
 */
final class Traffic implements AutoCloseable {
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long LONGEST_BACK_OFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A sleep ends about this late, which would count as the server's. */
  private static final long OVERSLEEP_NANOS = 100_000;

  private static final long LATE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int LATE_BATCH = 16;

  private record Due(Operation operation, long nanoTime) {}

  private final Samples samples;
  private final Findings findings;

  /**
   * The kernel wakes these itself when an answer arrives, and shares the processors fairly among
   * checks.
   */
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final long originNanos = System.nanoTime();
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final LongAdder served = new LongAdder();
  private final LongAdder arrived = new LongAdder();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  // Both queues are guarded by this object's lock, and at most one of them has anything in it.
  private final Queue<Client> idle;
  private final Queue<Due> waiting = new ArrayDeque<>();
  private final ExecutorService arrivals = Executors.newSingleThreadExecutor();
  private final ExecutorService helpers = Executors.newFixedThreadPool(4);
  private final ExecutorService jobs = Executors.newCachedThreadPool();
  private volatile double rate;

  Traffic(List<Client> clients, Samples samples, Findings findings) {
    this.idle = new ArrayDeque<>(clients);
    this.samples = samples;
    this.findings = findings;
  }

  long nowMicros() {
    return wallMicros(System.nanoTime());
  }

  /** The longest that any statement but a job waited for its answer, or to lose its connection. */
  double longestWaitMillis() {
    return longestWaitNanos.get() / 1e6;
  }

  long served() {
    return served.sum();
  }

  long arrived() {
    return arrived.sum();
  }

  void setRate(double perSecond) {
    rate = perSecond;
  }

  private long wallMicros(long nanoTime) {
    return originMicros + (nanoTime - originNanos) / 1_000;
  }

  void start(Workload workload, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    arrivals.execute(() -> {
      List<Due> late = new ArrayList<>();
      for (long due = System.nanoTime();
          !arrivals.isShutdown();
          due += (long) (random.nextExponential() * 1e9 / rate)) {
        Operation operation = workload.next();
        if (operation == null) {
          continue;
        }
        if (System.nanoTime() - due > LATE_NANOS) {
          late.add(new Due(operation, due));
          if (late.size() == LATE_BATCH) {
            catchUp(late);
          }
          continue;
        }
        catchUp(late);
        for (long early = due - System.nanoTime(); early > 0; early = due - System.nanoTime()) {
          if (early > OVERSLEEP_NANOS) {
            LockSupport.parkNanos(early - OVERSLEEP_NANOS);
          }
        }
        arrive(new Due(operation, due));
      }
      catchUp(late);
    });
  }

  /**
   * Waking a client takes tens of microseconds, so at high rates one thread cannot wake them all.
   */
  private void catchUp(List<Due> late) {
    if (!late.isEmpty()) {
      List<Due> batch = List.copyOf(late);
      late.clear();
      helpers.execute(() -> batch.forEach(this::arrive));
    }
  }

  /** Runs a job over and over, on a thread of its own because checking it takes a while. */
  void repeat(Operation job, Client client) {
    jobs.execute(() -> {
      try (client) {
        while (!jobs.isShutdown()) {
          if (!serve(new Due(job, System.nanoTime()), client)) {
            LockSupport.parkNanos(LONGEST_BACK_OFF_NANOS);
          }
        }
      }
    });
  }

  private void arrive(Due due) {
    arrived.increment();
    Client client;
    synchronized (this) {
      client = idle.poll();
      if (client == null) {
        waiting.add(due);
        return;
      }
    }
    threads.execute(() -> {
      for (Due next = due; next != null; next = takeOrRest(client)) {
        serve(next, client);
      }
    });
  }

  private synchronized @Nullable Due takeOrRest(Client client) {
    if (waiting.isEmpty()) {
      idle.add(client);
    }
    return waiting.poll();
  }

  private boolean serve(Due due, Client client) {
    Operation operation = due.operation();
    long[] waited = {Samples.NEVER_MICROS};
    for (long backOff = TimeUnit.MILLISECONDS.toNanos(2);
        ;
        backOff = Math.min(backOff * 2, LONGEST_BACK_OFF_NANOS)) {
      if (System.nanoTime() - due.nanoTime() > GIVE_UP_NANOS) {
        findings.add(Findings.Kind.UNSERVED, operation.kind() + " on " + operation.table().name());
        break;
      }
      if (!attempt(
          operation, client, () -> waited[0] = (System.nanoTime() - due.nanoTime()) / 1_000)) {
        break;
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backOff));
    }
    samples.add(
        new Samples.Sample(
            operation.kind(),
            operation.table().number(),
            operation.otherTable().number(),
            wallMicros(due.nanoTime()),
            waited[0]));
    if (operation.kind() != Operation.Kind.JOB) {
      longestWaitNanos.accumulate(System.nanoTime() - due.nanoTime());
    }
    served.increment();
    return waited[0] != Samples.NEVER_MICROS;
  }

  /** Returns whether to try again. A write whose outcome is unknown is never repeated. */
  private boolean attempt(Operation operation, Client client, Runnable answered) {
    boolean connected = false;
    try {
      client.connection();
      connected = true;
      operation.run(client, answered);
    } catch (RuntimeException e) {
      findings.add(
          Findings.Kind.WRONG,
          e instanceof WrongAnswer ? e.getMessage() : e + " while checking " + operation);
    } catch (SQLException e) {
      String message =
          e.getSQLState()
              + " "
              + e.getMessage()
              + " ("
              + operation.kind()
              + " on "
              + operation.table().name()
              + ")";
      if (Endpoint.isRefusal(e)) {
        findings.add(Findings.Kind.REFUSED, message);
        return true;
      }
      client.close();
      if (Endpoint.isHandOver(e)) {
        findings.add(Findings.Kind.REFUSED, message);
        return true;
      }
      findings.add(Endpoint.isDoubt(e) ? Findings.Kind.IN_DOUBT : Findings.Kind.FAILED, message);
      return Endpoint.isDoubt(e) && !(connected && operation.kind() == Operation.Kind.WRITE);
    }
    return false;
  }

  /**
   * Lets the jobs finish under traffic, then stops the arrivals and waits for what is under way.
   */
  @Override
  public void close() {
    jobs.close();
    arrivals.close();
    helpers.close();
    threads.close();
  }
}
