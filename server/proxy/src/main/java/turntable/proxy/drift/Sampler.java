package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.controlapi.KnownShape;
import turntable.engineapi.Terms;
import turntable.net.Deadline;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The second layer. It spends a hundredth of the engines' processor time on shadow runs, always on
 * the shape that has had the least.
 */
final class Sampler {
  private static final Logger LOG = LoggerFactory.getLogger(Sampler.class);
  private static final double BUDGET = 0.01;

  /** Enough savings for a query of half a minute. */
  private static final double MAX_CREDIT_MICROS = 60e6;

  /**
   * How much may be borrowed for shapes' first samples. Half of what is earned pays it back, so
   * later samples go on meanwhile.
   */
  private static final double MAX_DEBT_MICROS = 1e6;

  /** A busy shape offers a newer run this often. */
  private static final long OFFER_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Far inside the retention of old versions. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_OFFERS = 5_000;
  private static final int SAMPLES_PER_TURN = 32;

  /** Steps that their functions seldom reach must not use up a turn. */
  private static final int OFFERS_PER_TURN = 512;

  /** {@code batchRows} sends B's side to the Spark cluster if the client's run went there. */
  record Offer(
      Watch watch,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      RowsRead rows,
      long at,
      long micros,
      long batchRows) {
    Offer with(Invocation values, ReadPoint other, RowsRead read) {
      return new Offer(watch, statement, values, other, read, at, micros, batchRows);
    }

    /**
     * Until the shape has been sampled, its time at the proxy stands for its cost on each engine.
     */
    long expectedMicros() {
      return watch.sampledMicros == 0 ? 2 * micros : watch.lastSampleMicros;
    }
  }

  private final Map<Watch, Offer> offers = new ConcurrentHashMap<>();
  private final Repeats repeats;
  private final Shadow shadow;
  private final Meter meter;
  private final Slowdowns slowdowns;
  private double creditMicros;
  private double debtMicros;
  private long earnedFrom;

  Sampler(Repeats repeats, Shadow shadow, Meter meter, Slowdowns slowdowns) {
    this.slowdowns = slowdowns;
    this.repeats = repeats;
    this.shadow = shadow;
    this.meter = meter;
  }

  /** Whether {@link #offer} may take a run. */
  boolean wants(Watch watch, long now) {
    return watch.firstRun == null || now - watch.offeredAt > OFFER_GAP_NANOS;
  }

  void offer(Watch watch, DriftGuard.Run run, Supplier<RowsRead> rows, long micros) {
    Statement statement = run.statement();
    Invocation invocation = run.invocation();
    ReadPoint point = run.point();
    long now = System.nanoTime();
    watch.lastRunMicros = micros;
    if (watch.firstRun == null && canBeKept(statement, invocation, point)) {
      // It is kept for long, so without its session and the other tables of a shared read point.
      Map<Long, TableHead> heads =
          Arrays.stream(statement.tableIds())
              .boxed()
              .collect(Collectors.toMap(id -> id, id -> requireNonNull(point.tables().get(id))));
      watch.firstRun =
          new Offer(
              watch,
              statement,
              Shadow.on(Engine.A, invocation, List.of(), new Cancellation()),
              new ReadPoint(point.position(), point.definitionsAt(), heads),
              RowsRead.AT_ITS_POINT,
              now,
              micros,
              batchRowsOf(statement, invocation, point));
    }
    if (now - watch.offeredAt > OFFER_GAP_NANOS
        && watch.known.verdict() == KnownShape.Verdict.PASSED
        && offers.size() < MAX_OFFERS) {
      watch.offeredAt = now;
      if (canBeKept(statement, invocation, point)) {
        offers.put(
            watch,
            new Offer(
                watch,
                statement,
                invocation,
                point,
                rows.get(),
                now,
                micros,
                batchRowsOf(statement, invocation, point)));
      }
    }
  }

  /** The cluster has not checked a shape that runs on engine A. */
  private static long batchRowsOf(Statement statement, Invocation invocation, ReadPoint point) {
    boolean onB =
        invocation.forced() != null
            ? invocation.forced() == Engine.B
            : Arrays.stream(statement.tableIds())
                .anyMatch(
                    id -> requireNonNull(point.tables().get(id)).route().engine() == Engine.B);
    return onB ? invocation.cancellation().terms().batchRows() : Terms.NEVER_BATCH;
  }

  private static boolean canBeKept(Statement statement, Invocation invocation, ReadPoint point) {
    return !Shapes.isLong(statement)
        && Shadow.repeatable(statement, invocation, point)
        && !Shapes.areLarge(invocation.parameters());
  }

  /** Runs a few samples if the budget allows. */
  synchronized void takeTurn(Predicate<Watch> allowed) {
    long earned = meter.engineMicros();
    double income = (earned - earnedFrom) * BUDGET;
    double repaid = Math.min(debtMicros, income / 2);
    debtMicros -= repaid;
    creditMicros = Math.min(MAX_CREDIT_MICROS, creditMicros + income - repaid);
    earnedFrom = earned;
    long now = System.nanoTime();
    offers.values().removeIf(offer -> now - offer.at() > MAX_AGE_NANOS);
    // Counting what it would cost lets cheap shapes go first, and makes the budget save up for a
    // dear one in its turn.
    Comparator<Offer> leastSampled =
        Comparator.comparing((Offer offer) -> !isFirst(offer))
            .thenComparingLong(offer -> offer.watch().sampledMicros + offer.expectedMicros());
    int taken = 0;
    for (Offer next :
        offers.values().stream().sorted(leastSampled).limit(OFFERS_PER_TURN).toList()) {
      boolean paidFor = creditMicros >= next.expectedMicros();
      if (!paidFor && !(isFirst(next) && debtMicros + next.expectedMicros() <= MAX_DEBT_MICROS)) {
        return;
      }
      offers.remove(next.watch());
      long micros = allowed.test(next.watch()) ? sample(next) : 0;
      if (micros > 0) {
        meter.sampled(micros);
        if (paidFor) {
          creditMicros -= micros;
        } else {
          debtMicros += micros;
        }
        if (++taken == SAMPLES_PER_TURN) {
          return;
        }
      }
    }
  }

  /** Outside the budget, samples the shapes that have had no sample or were slow, dearest first. */
  synchronized void catchUp(Collection<Watch> shapes, Predicate<Watch> allowed, Deadline deadline) {
    List<Offer> due =
        shapes.stream()
            .filter(watch -> watch.known.verdict() == KnownShape.Verdict.PASSED)
            .filter(watch -> watch.sampledMicros == 0 || slowdowns.has(watch))
            .flatMap(watch -> Stream.ofNullable(offers.getOrDefault(watch, watch.firstRun)))
            .sorted(Comparator.comparingLong(Offer::micros).reversed())
            .toList();
    for (Offer next : due) {
      if (next.expectedMicros() * 1_000 < deadline.remainingNanos() && allowed.test(next.watch())) {
        offers.remove(next.watch());
        var _ = sample(next);
      }
    }
  }

  /** A dear statement has to save up like any other. */
  private static boolean isFirst(Offer offer) {
    return offer.watch().sampledMicros == 0 && offer.expectedMicros() < MAX_DEBT_MICROS;
  }

  /** Returns what it cost, which is zero if there was nothing to repeat. */
  private long sample(Offer offer) {
    long start = System.nanoTime();
    long micros = 0;
    long wasted = 0;
    try {
      List<Offer> runs = repeats.of(offer);
      if (runs.isEmpty()) {
        return 0;
      }
      for (int i = 0; i < runs.size(); i++) {
        Offer run = runs.get(i);
        Shadow.Outcome outcome = shadow.compare(run);
        micros += Math.max(1, outcome.microsOnA() + outcome.microsOnB());
        if (i == runs.size() - 1) {
          slowdowns.note(
              run.watch(),
              run.statement(),
              outcome.microsOnA(),
              outcome.microsOnB(),
              () -> shadow.onB(run).cpuMicros());
        } else if (outcome.finding() == Shadow.Finding.DRIFTED) {
          break;
        }
      }
      if (offer.batchRows() == Terms.ALWAYS_BATCH) {
        // No engine node sees the executors' time.
        micros = Math.max(micros, (System.nanoTime() - start) / 1_000);
      }
    } catch (SqlException | RerunException e) {
      LOG.debug("a sample was skipped: {}", e.getMessage());
      micros = Math.max(1, offer.expectedMicros());
      if (e instanceof SqlException error && error.state() == SqlState.QUERY_CANCELED) {
        // Only this shape has to save up for that. The others' samples go on.
        wasted = (System.nanoTime() - start) / 1_000;
      }
    }
    offer.watch().sampledMicros += micros + wasted;
    offer.watch().lastSampleMicros = micros + wasted;
    return micros;
  }
}
