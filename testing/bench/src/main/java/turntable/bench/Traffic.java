package turntable.bench;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import turntable.bench.Arrivals.Due;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.work.Observer;
import turntable.bench.work.Operation;
import turntable.client.Endpoint;

/**
 * Open-loop load. Statements fall due at random times whatever the server does, and each is timed
 * from then, through any wait for a free client and any retry, until its whole answer has arrived.
 *
 * <p>A few threads each sleep until one statement is due, and then send it themselves. They do
 * little else: with thousands of them busy checking answers, one that held a row lock could wait
 * seconds for a processor.
 *
 * <p>At high rates that many sleeps and wake-ups would take processors from the server. One thread
 * then starts a virtual one for each statement, which adds a little to its wait.
 */
final class Traffic implements AutoCloseable {
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long LONGEST_BACK_OFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A sleep ends about this late, which would count as the server's. */
  private static final long OVERSLEEP_NANOS = 100_000;

  private static final double HIGH_RATE = 5_000;

  /**
   * At high rates one wake-up sends all that fell due in this time, which counts in their waits.
   */
  private static final long TICK_NANOS = 400_000;

  /** Enough threads sleep to cover this much of the traffic, which is time to start another. */
  private static final double SECONDS_AHEAD = 0.002;

  /** About a gigabyte. Past it, the senders check for themselves. */
  private static final int MOST_CHECKS_WAITING = 2_000_000;

  /** One keeps up with about 20,000 statements a second. */
  private static final int CHECKERS = Math.max(2, Runtime.getRuntime().availableProcessors() / 8);

  private final Arrivals arrivals;
  private final Samples samples;
  private final Findings findings;

  /** Platform threads, which the kernel wakes itself when an answer arrives. */
  private final ExecutorService senders = Executors.newCachedThreadPool();

  private final ExecutorService virtualSenders = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger sleepers = new AtomicInteger();
  private final Phaser running = new Phaser(1);
  private final ExecutorService checkers =
      new ThreadPoolExecutor(
          CHECKERS,
          CHECKERS,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MOST_CHECKS_WAITING),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private final long originNanos = System.nanoTime();
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final LongAdder served = new LongAdder();
  private final LongAdder arrived = new LongAdder();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  private final IdleClients idle;
  private final ExecutorService jobs = Executors.newCachedThreadPool();
  private volatile double rate;

  Traffic(Arrivals arrivals, List<Client> clients, Samples samples, Findings findings) {
    this.arrivals = arrivals;
    this.idle = new IdleClients(clients);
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

  /** The first call starts the traffic. */
  void setRate(double perSecond) {
    rate = perSecond;
    arrivals.setRate(perSecond);
    addSleeperIfShort();
  }

  private long wallMicros(long nanoTime) {
    return originMicros + (nanoTime - originNanos) / 1_000;
  }

  private int wantedSleepers() {
    return rate > HIGH_RATE ? 1 : Math.max(1, (int) (rate * SECONDS_AHEAD));
  }

  private void addSleeperIfShort() {
    if (sleepers.get() < wantedSleepers()) {
      sleepers.incrementAndGet();
      running.register();
      senders.execute(() -> {
        try {
          sendWhileNeeded();
        } finally {
          running.arriveAndDeregister();
        }
      });
    }
  }

  private void sendWhileNeeded() {
    for (Due due = arrivals.next(); due != null; due = arrivals.next()) {
      sleepUntil(due.nanoTime());
      arrived.increment();
      Client client = idle.takeOrQueue(due);
      if (client != null && rate <= HIGH_RATE) {
        sleepers.decrementAndGet();
        addSleeperIfShort();
        serveWhileAnyWait(due, client);
        sleepers.incrementAndGet();
      } else if (client != null) {
        Due first = due;
        virtualSenders.execute(() -> serveWhileAnyWait(first, client));
      }
      int most = rate > HIGH_RATE ? 1 : 4 * wantedSleepers();
      int present = sleepers.get();
      if (present > most && sleepers.compareAndSet(present, present - 1)) {
        return;
      }
    }
  }

  private void serveWhileAnyWait(Due first, Client client) {
    serveOnFitThread(first, client, true);
    for (Due next = idle.nextOrRest(client); next != null; next = idle.nextOrRest(client)) {
      serveOnFitThread(next, client, false);
    }
  }

  /** One that holds locks must not queue for a carrier, and Linux times only a platform thread. */
  private void serveOnFitThread(Due due, Client client, boolean clientWasFree) {
    Runnable work =
        () -> serve(due, client, clientWasFree ? System.nanoTime() - due.nanoTime() : 0);
    if (due.operation().isTransaction() && Thread.currentThread().isVirtual()) {
      CompletableFuture.runAsync(work, senders).join();
    } else {
      work.run();
    }
  }

  private void sleepUntil(long nanoTime) {
    long spin = rate > HIGH_RATE ? 0 : OVERSLEEP_NANOS;
    for (long early = nanoTime - System.nanoTime();
        early > 0;
        early = nanoTime - System.nanoTime()) {
      if (early > spin) {
        LockSupport.parkNanos(rate > HIGH_RATE ? Math.max(early, TICK_NANOS) : early - spin);
      }
    }
  }

  /** Runs a job over and over, on a thread of its own because checking it takes a while. */
  void repeat(Operation job, Client client) {
    jobs.execute(() -> {
      try (client) {
        while (!jobs.isShutdown()) {
          if (!serve(new Due(job, System.nanoTime()), client, 0)) {
            LockSupport.parkNanos(LONGEST_BACK_OFF_NANOS);
          }
        }
      }
    });
  }

  private final class Timing implements Observer {
    private final Due due;
    private long waitMicros = Samples.NEVER_MICROS;
    private long lateNanos;

    Timing(Due due) {
      this.due = due;
    }

    @Override
    public void answered() {
      waitMicros = (System.nanoTime() - due.nanoTime()) / 1_000;
    }

    @Override
    public void delayed(long nanos) {
      lateNanos += nanos;
    }

    @Override
    public void checkLater(Runnable check) {
      checkers.execute(() -> {
        try {
          check.run();
        } catch (RuntimeException e) {
          recordWrong(due.operation(), e);
        }
      });
    }
  }

  private void recordWrong(Operation operation, RuntimeException e) {
    findings.add(
        Findings.Kind.WRONG,
        e instanceof WrongAnswer ? e.getMessage() : e + " while checking " + operation);
  }

  private boolean serve(Due due, Client client, long lateNanos) {
    Operation operation = due.operation();
    Timing timing = new Timing(due);
    timing.delayed(lateNanos);
    for (long backOff = TimeUnit.MILLISECONDS.toNanos(2);
        ;
        backOff = Math.min(backOff * 2, LONGEST_BACK_OFF_NANOS)) {
      if (System.nanoTime() - due.nanoTime() > GIVE_UP_NANOS) {
        findings.add(Findings.Kind.UNSERVED, operation.kind() + " on " + operation.table().name());
        break;
      }
      if (!attempt(operation, client, timing)) {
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
            timing.waitMicros,
            timing.lateNanos / 1_000));
    if (operation.kind() != Operation.Kind.JOB) {
      longestWaitNanos.accumulate(System.nanoTime() - due.nanoTime());
    }
    served.increment();
    return timing.waitMicros != Samples.NEVER_MICROS;
  }

  /** Returns whether to try again. A write whose outcome is unknown is never repeated. */
  private boolean attempt(Operation operation, Client client, Observer observer) {
    boolean connected = false;
    try {
      client.connection();
      connected = true;
      operation.run(client, observer);
    } catch (RuntimeException e) {
      recordWrong(operation, e);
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
    arrivals.setRate(0);
    running.arriveAndAwaitAdvance();
    virtualSenders.close();
    senders.close();
    checkers.close();
  }
}
