package turntable.bench;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import turntable.bench.Arrivals.Due;
import turntable.bench.check.Books;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.client.Lane;
import turntable.bench.client.RawQueries;
import turntable.bench.client.Rows;
import turntable.bench.work.Observer;
import turntable.bench.work.Operation;
import turntable.bench.work.Query;
import turntable.client.Endpoint;

/**
 * Open-loop load. Statements fall due at random times whatever the server does, and each is timed
 * from then, through any wait for a free client and any retry, until its whole answer has arrived.
 *
 * <p>A few threads each sleep until one statement is due, and then send it themselves. They do
 * little else: with thousands of them busy checking answers, one that held a row lock could wait
 * seconds for a processor.
 *
 * <p>At high rates that many sleeps and wake-ups would take processors from the server. The clients
 * are then in {@link Lane}s, which send whatever is due at each tick.
 */
final class Traffic implements AutoCloseable {
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long LONGEST_BACK_OFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A sleep ends about this late, which would count as the server's. */
  private static final long OVERSLEEP_NANOS = 100_000;

  /** Enough threads sleep to cover this much of the traffic, which is time to start another. */
  private static final double SECONDS_AHEAD = 0.002;

  /** It keeps a tick short in a backlog, so that a transaction soon gets its next turn. */
  private static final int MOST_PER_TICK = 32;

  /** About a gigabyte. Past it, the senders check for themselves. */
  private static final int MOST_CHECKS_WAITING = 2_000_000;

  /** One keeps up with about 20,000 statements a second. */
  private static final int CHECKERS = Math.max(2, Runtime.getRuntime().availableProcessors() / 8);

  private final Arrivals arrivals;
  private final Samples samples;
  private final Findings findings;

  /** Platform threads, which the kernel wakes itself when an answer arrives. */
  private final ExecutorService senders = Executors.newCachedThreadPool();

  private final Queue<Due> awaitingClient = new ConcurrentLinkedQueue<>();
  private final Queue<LaneSender> unstarted = new ArrayDeque<>();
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
  private final boolean inLanes;
  private final ExecutorService jobs = Executors.newCachedThreadPool();
  private volatile double rate;

  Traffic(Arrivals arrivals, List<Client> clients, Samples samples, Findings findings) {
    this.arrivals = arrivals;
    this.idle = new IdleClients(clients);
    this.inLanes = clients.getFirst().lane() != null;
    if (inLanes) {
      clients.stream()
          .collect(Collectors.groupingBy(client -> requireNonNull(client.lane())))
          .forEach((lane, own) -> unstarted.add(new LaneSender(lane, own)));
    }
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
    for (LaneSender sender = unstarted.poll(); sender != null; sender = unstarted.poll()) {
      running.register();
      sender.lane.atEachTick(sender);
    }
    if (!inLanes) {
      addSleeperIfShort();
    }
  }

  private long wallMicros(long nanoTime) {
    return originMicros + (nanoTime - originNanos) / 1_000;
  }

  private int wantedSleepers() {
    return Math.max(1, (int) (rate * SECONDS_AHEAD));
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
      if (client != null) {
        sleepers.decrementAndGet();
        addSleeperIfShort();
        serveWhileAnyWait(due, client);
        sleepers.incrementAndGet();
      }
      int most = 4 * wantedSleepers();
      int present = sleepers.get();
      if (present > most && sleepers.compareAndSet(present, present - 1)) {
        return;
      }
    }
  }

  /**
   * Sends a lane's share, which is whatever has fallen due when it looks. Only its lane runs it.
   */
  private final class LaneSender implements Runnable {
    private final Lane lane;
    private final Queue<Client> free;
    private final int clients;

    LaneSender(Lane lane, List<Client> own) {
      this.lane = lane;
      this.free = new ArrayDeque<>(own);
      this.clients = own.size();
    }

    @Override
    public void run() {
      long now = System.nanoTime();
      for (int sent = 0; sent < MOST_PER_TICK; sent++) {
        Due queued = free.isEmpty() ? null : awaitingClient.poll();
        Due due = queued != null ? null : arrivals.dueBy(now);
        if (queued != null) {
          send(queued, false);
        } else if (due == null) {
          break;
        } else {
          arrived.increment();
          if (free.isEmpty()) {
            awaitingClient.add(due);
          } else {
            send(due, true);
          }
        }
      }
      if (free.size() == clients && arrivals.haveEnded() && awaitingClient.isEmpty()) {
        lane.atEachTick(() -> {});
        running.arriveAndDeregister();
      }
    }

    private void send(Due due, boolean clientWasFree) {
      Client client = free.remove();
      RawQueries raw = client.raw();
      if (raw != null && due.operation() instanceof Query query && !isGivenUp(due)) {
        long[] values = query.plainValues();
        if (values != null) {
          Timing timing = new Timing(due, client, lateNanos(due, clientWasFree));
          raw.send(query.sql(), values, new RawAttempt(query, client, timing));
          return;
        }
      }
      inThread(client, due, () -> serve(due, client, lateNanos(due, clientWasFree)));
    }

    private static long lateNanos(Due due, boolean clientWasFree) {
      return clientWasFree ? System.nanoTime() - due.nanoTime() : 0;
    }

    private void inThread(Client client, Due due, Runnable work) {
      lane.start(
          () -> {
            try {
              work.run();
            } finally {
              free.add(client);
            }
          },
          due.operation().isTransaction());
    }

    /** A query's first attempt. The driver makes any further ones. */
    private final class RawAttempt implements RawQueries.Outcome {
      private final Query query;
      private final Client client;
      private final Timing timing;
      private final Books.Read read;

      RawAttempt(Query query, Client client, Timing timing) {
        this.query = query;
        this.client = client;
        this.timing = timing;
        read = query.books().read();
      }

      @Override
      public void answered(Rows rows) {
        timing.answered();
        try (read) {
          query.check(rows, read, client.zone(), timing);
        } catch (SQLException | RuntimeException e) {
          recordWrong(query, e);
        }
        timing.record();
        free.add(client);
      }

      @Override
      public void failed(SQLException failure) {
        read.close();
        inThread(
            client,
            timing.due,
            () -> {
              if (mayRetry(failure, query, client, true)) {
                attemptUntilServed(client, timing);
              }
              timing.record();
            });
      }
    }
  }

  private void serveWhileAnyWait(Due first, Client client) {
    serve(first, client, System.nanoTime() - first.nanoTime());
    for (Due next = idle.nextOrRest(client); next != null; next = idle.nextOrRest(client)) {
      serve(next, client, 0);
    }
  }

  private static void sleepUntil(long nanoTime) {
    for (long early = nanoTime - System.nanoTime();
        early > 0;
        early = nanoTime - System.nanoTime()) {
      if (early > OVERSLEEP_NANOS) {
        LockSupport.parkNanos(early - OVERSLEEP_NANOS);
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
    private final LongSupplier delays;
    private final long delaysBefore;
    private final boolean onRawClient;
    private long waitMicros = Samples.NEVER_MICROS;
    private long lateNanos;

    Timing(Due due, Client client, long sentLateNanos) {
      this.due = due;
      this.onRawClient = client.raw() != null;
      this.delays =
          client.lane() != null || due.operation().isTransaction() ? client::delayNanos : () -> 0;
      this.delaysBefore = delays.getAsLong();
      this.lateNanos = sentLateNanos;
    }

    @Override
    public void answered() {
      waitMicros = (System.nanoTime() - due.nanoTime()) / 1_000;
      lateNanos += delays.getAsLong() - delaysBefore;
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

    void record() {
      Operation operation = due.operation();
      samples.add(
          new Samples.Sample(
              operation.kind(),
              operation.table().number(),
              operation.otherTable().number(),
              wallMicros(due.nanoTime()),
              waitMicros,
              lateNanos / 1_000,
              onRawClient));
      if (operation.kind() != Operation.Kind.JOB) {
        longestWaitNanos.accumulate(System.nanoTime() - due.nanoTime());
      }
      served.increment();
    }
  }

  private void recordWrong(Operation operation, Exception e) {
    findings.add(
        Findings.Kind.WRONG,
        e instanceof WrongAnswer ? e.getMessage() : e + " while checking " + operation);
  }

  private boolean serve(Due due, Client client, long lateNanos) {
    Timing timing = new Timing(due, client, lateNanos);
    attemptUntilServed(client, timing);
    timing.record();
    return timing.waitMicros != Samples.NEVER_MICROS;
  }

  private static boolean isGivenUp(Due due) {
    return System.nanoTime() - due.nanoTime() > GIVE_UP_NANOS;
  }

  private void attemptUntilServed(Client client, Timing timing) {
    Operation operation = timing.due.operation();
    for (long backOff = TimeUnit.MILLISECONDS.toNanos(2);
        ;
        backOff = Math.min(backOff * 2, LONGEST_BACK_OFF_NANOS)) {
      if (isGivenUp(timing.due)) {
        findings.add(Findings.Kind.UNSERVED, operation.kind() + " on " + operation.table().name());
        break;
      }
      if (!attempt(operation, client, timing)) {
        break;
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backOff));
    }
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
      return mayRetry(e, operation, client, connected);
    }
    return false;
  }

  private boolean mayRetry(SQLException e, Operation operation, Client client, boolean connected) {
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

  /**
   * Lets the jobs finish under traffic, then stops the arrivals and waits for what is under way.
   */
  @Override
  public void close() {
    jobs.close();
    arrivals.setRate(0);
    running.arriveAndAwaitAdvance();

    senders.close();
    checkers.close();
  }
}
