package turntable.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import turntable.bench.check.Audit;
import turntable.bench.check.Books;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.client.Lane;
import turntable.bench.data.Dataset;
import turntable.bench.data.Loader;
import turntable.bench.payment.PaymentTables;
import turntable.bench.payment.Payments;
import turntable.bench.work.Operation.Kind;
import turntable.bench.work.Share;
import turntable.bench.work.Workload;
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.client.Progress;

/** One run: load, connect, send traffic before, during and after a move, and audit. */
public final class Bench {
  /** Up to this rate each statement has a thread of its own, which times it more exactly. */
  private static final double HIGH_RATE = 5_000;

  /** It keeps a lane about half busy. */
  private static final double RATE_PER_LANE = 5_000;

  private static final long FLIP_WINDOW_MICROS = 1_000_000;
  private static final int SETTLE_SECONDS = 5;
  private static final double KEEPING_UP = 0.95;

  /** Something that the caller does in the course of a run. */
  public interface Step {
    void run() throws SQLException, IOException;
  }

  private record Period(String name, long fromMicros, long untilMicros) implements LongPredicate {
    @Override
    public boolean test(long micros) {
      return micros >= fromMicros && micros < untilMicros;
    }
  }

  private final Endpoint endpoint;
  private final BenchOptions options;
  private final Progress progress = new Progress();
  private final Samples samples = new Samples();
  private final Findings findings = new Findings();
  private final List<Period> periods = new ArrayList<>();
  private final List<Double> moveSeconds = new ArrayList<>();

  public Bench(Endpoint endpoint, BenchOptions options) {
    options.validate();
    this.endpoint = endpoint;
    this.options = options;
  }

  /** {@code afterMove} runs under traffic, once the tables have moved. */
  public Report run(Step afterMove) throws SQLException, IOException {
    Loader.Loaded loaded =
        Loader.ensure(
            endpoint,
            new Dataset(
                options.schema(),
                options.tables,
                options.rows,
                options.seed,
                options.mix == Workload.Mix.INDEXED),
            counting("Loading tables", options.tables));
    List<Books> tables = loaded.dataset().tables().stream().map(Books::new).toList();
    Share share = Share.parse(options.share);
    Payments payments = options.mix.hasPayments() && share.number() == 1 ? openPayments() : null;
    // Generators must agree on which tables are popular, and so on who owns each.
    Workload workload =
        new Workload(
            options.mix,
            tables,
            share.of() > 1 ? loaded.dataset().seed() : options.seed,
            share,
            payments);
    List<Books> own = tables.stream().filter(workload::owns).toList();
    if (loaded.reused()) {
      endpoint.forEach(own, counting("Reading tables", own.size()), Audit::adopt);
    }
    List<String> setUp =
        options.resultCache ? List.of() : List.of("SET turntable.result_cache = off");
    List<Lane> lanes = Stream.generate(Lane::new).limit(laneCount()).toList();
    List<Client> clients =
        IntStream.range(0, options.connections)
            .mapToObj(number -> newClient(number, setUp, lanes))
            .toList();
    Traffic traffic =
        new Traffic(
            new Arrivals(workload, options.seed + share.number() - 1), clients, samples, findings);
    try {
      endpoint.forEach(
          clients, counting("Connecting", clients.size()), (_, client) -> client.connection());
      try (traffic) {
        awaitStart();
        workload
            .jobs(options.jobSeconds)
            .forEach(
                job -> traffic.repeat(job, new Client(endpoint, 0, setUp, !options.unnamed, null)));
        traffic.setRate(Math.max(1, options.rate / 20.0));
        runPhases(traffic, afterMove);
      }

    } finally {
      clients.forEach(Client::close);
      lanes.forEach(Lane::close);
    }
    endpoint.forEach(own, counting("Auditing tables", own.size()), this::audit);
    if (payments != null) {
      audit(payments);
    }
    Predicate<Samples.Sample> flipping = nearFlip(tables, !moveSeconds.isEmpty() || share.of() > 1);
    Predicate<Samples.Sample> nearFlip = sample -> sample.isShort() && flipping.test(sample);
    Report report =
        report(nearFlip, sample -> sample.kind() == Kind.PAYMENT && flipping.test(sample), traffic);
    if (options.json != null) {
      new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(options.json.toFile(), report);
    }
    if (options.timeline != null) {
      Files.write(options.timeline, timeline());
    }
    if (options.slowest != null) {
      Files.write(options.slowest, slowest(nearFlip));
    }
    if (options.histograms != null) {
      Files.write(options.histograms, Histograms.of(samples, nearFlip));
    }
    return report;
  }

  private Client newClient(int number, List<String> setUp, List<Lane> lanes) {
    int set = number / Client.KINDS;
    boolean raw = sendsRaw() && set % options.driverOneIn() != 0;
    // Each sort is dealt out by itself, so that every lane has its share of both.
    int dealt =
        !sendsRaw() ? set : raw ? set - set / options.driverOneIn() : set / options.driverOneIn();
    return new Client(
        endpoint,
        // Only those with even numbers prepare their statements.
        options.tidy && options.mix == Workload.Mix.PAYMENTS ? 2 * number : number,
        setUp,
        !options.unnamed,
        lanes.isEmpty() ? null : lanes.get(dealt % lanes.size()),
        raw);
  }

  private boolean sendsRaw() {
    return options.driverOneIn() > 1 && endpoint.settings().isEmpty();
  }

  private Payments openPayments() throws SQLException {
    try (Connection connection = endpoint.connect()) {
      return new Payments(connection, options.schema(), options.payments, options.tidy);
    }
  }

  private void awaitStart() {
    while (options.startAt != null && Instant.now().isBefore(options.startAt)) {
      LockSupport.parkNanos(Duration.between(Instant.now(), options.startAt).toNanos());
    }
  }

  private IntConsumer counting(String step, int total) {
    return done -> progress.show(step, done, total, "");
  }

  private void runPhases(Traffic traffic, Step afterMove) throws SQLException, IOException {
    for (int second = 1; second <= options.warmUp; second++) {
      traffic.setRate(options.rate * Math.min(1, 2.0 * second / options.warmUp));
      tick("Warming up", second, options.warmUp, traffic);
    }
    boolean moving = options.move != BenchOptions.Destination.NONE;
    hold(moving ? "Before the move" : "Steady", options.before, options.rate, traffic);
    if (moving) {
      move(traffic);
      afterMove.run();
      hold("After the move", options.after, options.rate, traffic);
    }
    if (options.overload > 0) {
      hold("Overloaded", options.overload, options.rate * 2.0, traffic);
      hold("Recovering", 10, options.rate, traffic);
      hold("Recovered", 10, options.rate, traffic);
    }
    for (int rate : options.furtherRates) {
      traffic.setRate(rate);
      for (int second = 1; second <= SETTLE_SECONDS; second++) {
        tick("Rising to " + rate, second, SETTLE_SECONDS, traffic);
      }
      long served = traffic.served();
      long arrived = traffic.arrived();
      hold("At " + rate + "/s", options.before, rate, traffic);
      if (traffic.served() - served < KEEPING_UP * (traffic.arrived() - arrived)) {
        break;
      }
    }
  }

  private void hold(String name, int seconds, double rate, Traffic traffic) {
    traffic.setRate(rate);
    long from = traffic.nowMicros();
    for (int second = 1; second <= seconds; second++) {
      tick(name, second, seconds, traffic);
    }
    if (seconds > 0) {
      periods.add(new Period(name, from, traffic.nowMicros()));
    }
  }

  private void tick(String name, int second, int seconds, Traffic traffic) {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    progress.show(name, second, seconds, checked(traffic));
  }

  private String checked(Traffic traffic) {
    return String.format(
        Locale.ROOT,
        "%,d answers checked, %d wrong, %d failed",
        traffic.served(),
        findings.count(Findings.Kind.WRONG),
        findings.count(Findings.Kind.FAILED));
  }

  private void move(Traffic traffic) throws SQLException {
    String destination = options.move.name().toLowerCase(Locale.ROOT);
    long from = traffic.nowMicros();
    try (PaymentFlips _ =
        paymentsMoveApart()
            ? new PaymentFlips(
                endpoint, new PaymentTables(options.schema()), destination, options.seed, findings)
            : null) {
      moveTo(destination, traffic);
      while (traffic.nowMicros() - from < TimeUnit.SECONDS.toMicros(options.during)) {
        moveTo(destination.equals("a") ? "b" : "a", traffic);
        moveTo(destination, traffic);
      }
    }
    periods.add(new Period("During the move", from, traffic.nowMicros()));
  }

  private boolean paymentsMoveApart() {
    return options.mix.hasPayments() && !options.tidy;
  }

  private void moveTo(String engine, Traffic traffic) throws SQLException {
    long from = traffic.nowMicros();
    if (options.oneByOne) {
      Move.oneByOne(
          endpoint, engine, options.schema(), counting("Moving to " + engine, options.tables));
    } else {
      try {
        migrateTo(engine, traffic);
      } catch (SQLException e) {
        if (!Endpoint.isDoubt(e) && !Endpoint.isRefusal(e)) {
          throw e;
        }
        // A failure met the start of the move, which may be under way all the same.
        Move.follow(endpoint, _ -> {});
        migrateTo(engine, traffic);
      }
    }
    moveSeconds.add((traffic.nowMicros() - from) / 1e6);
  }

  private void migrateTo(String engine, Traffic traffic) throws SQLException {
    Move.Status end =
        Move.run(
            endpoint,
            engine,
            // Only the numbered tables have an underscore.
            options.schema() + (paymentsMoveApart() ? ".*_*" : ".*"),
            status ->
                progress.show(
                    "Moving to " + engine, status.moved(), status.total(), checked(traffic)));
    if (!end.state().equals("done") || end.moved() != end.total()) {
      findings.add(Findings.Kind.FAILED, "the move ended as " + end);
    }
  }

  private void audit(Connection connection, Books books) throws SQLException {
    try {
      Audit.verify(connection, books);
    } catch (WrongAnswer e) {
      findings.add(Findings.Kind.WRONG, e.getMessage());
    }
  }

  private void audit(Payments payments) throws SQLException {
    try (Connection connection = endpoint.connect()) {
      payments.audit(connection);
    } catch (WrongAnswer e) {
      findings.add(Findings.Kind.WRONG, e.getMessage());
    }
  }

  private Report report(
      Predicate<Samples.Sample> nearFlip, Predicate<Samples.Sample> paidNearFlip, Traffic traffic) {
    return new Report(
        options.seed,
        periods.stream().map(this::phase).toList(),
        samples.waits(nearFlip),
        samples.waits(paidNearFlip),
        moveSeconds,
        samples.waits(sample -> sample.kind() == Kind.JOB),
        traffic.longestWaitMillis(),
        traffic.served(),
        findings.count(Findings.Kind.WRONG),
        findings.count(Findings.Kind.FAILED),
        findings.count(Findings.Kind.REFUSED),
        findings.count(Findings.Kind.IN_DOUBT),
        findings.count(Findings.Kind.UNSERVED),
        findings.examples());
  }

  private Report.Phase phase(Period period) {
    Function<Kind, Report.Waits> ofKind =
        kind -> samples.waits(sample -> sample.kind() == kind && period.test(sample.dueMicros()));
    double seconds = (period.untilMicros() - period.fromMicros()) / 1e6;
    return new Report.Phase(
        period.name(),
        seconds,
        samples.waits(sample -> period.test(sample.dueMicros())).count() / seconds,
        samples.waits(sample -> period.test(sample.dueMicros() + sample.waitMicros())).count()
            / seconds,
        samples.spread(
            sample -> sample.isShort() && period.test(sample.dueMicros()),
            Samples.Sample::lateMicros),
        samples.waits(sample -> sample.isShort() && period.test(sample.dueMicros())),
        samples.waits(
            sample -> sample.isShort() && !sample.onRawClient() && period.test(sample.dueMicros())),
        ofKind.apply(Kind.READ),
        ofKind.apply(Kind.WRITE),
        ofKind.apply(Kind.DASHBOARD),
        ofKind.apply(Kind.CATALOG),
        new Report.Payments(
            ofKind.apply(Kind.PAYMENT),
            ofKind.apply(Kind.UNPAID),
            samples.spread(
                sample -> sample.kind() == Kind.PAYMENT && period.test(sample.dueMicros()),
                Samples.Sample::lateMicros),
            samples
                    .waits(sample ->
                        sample.kind() == Kind.PAYMENT
                            && period.test(sample.dueMicros() + sample.waitMicros()))
                    .count()
                / seconds));
  }

  private Predicate<Samples.Sample> nearFlip(List<Books> tables, boolean mayHaveMoved)
      throws SQLException {
    if (!mayHaveMoved) {
      return _ -> false;
    }
    try (Connection connection = endpoint.connect()) {
      Map<String, List<Long>> byName = Move.flipTimes(connection, options.schema());
      List<List<Long>> flips =
          Stream.concat(
                  Stream.of(PaymentTables.NAMES),
                  tables.stream().map(books -> List.of(books.table().name())))
              .map(names ->
                  names.stream()
                      .flatMap(name -> byName.getOrDefault(name, List.of()).stream())
                      .toList())
              .toList();
      return sample ->
          Stream.concat(flips.get(sample.table()).stream(), flips.get(sample.otherTable()).stream())
              .anyMatch(flip -> Math.abs(flip - sample.dueMicros()) <= FLIP_WINDOW_MICROS);
    }
  }

  private List<String> slowest(Predicate<Samples.Sample> nearFlip) {
    List<String> lines =
        new ArrayList<>(List.of("phase,due_us,wait_us,late_us,kind,table,near_flip"));
    for (Period period : periods) {
      Predicate<Samples.Sample> timed =
          sample -> sample.isShort() && period.test(sample.dueMicros());
      double p99Micros = samples.waits(timed).p99() * 1_000;
      samples.forEach(sample -> {
        if (timed.test(sample) && sample.waitMicros() >= p99Micros) {
          lines.add(
              String.format(
                  Locale.ROOT,
                  "%s,%d,%d,%d,%s,%d,%b",
                  period.name(),
                  sample.dueMicros(),
                  sample.waitMicros(),
                  sample.lateMicros(),
                  sample.table() == sample.otherTable() ? sample.kind() : "TRANSFER",
                  sample.table(),
                  nearFlip.test(sample)));
        }
      });
    }
    return lines;
  }

  private List<String> timeline() {
    Map<Long, Histogram> seconds = new TreeMap<>();
    Map<Long, Long> answered = new TreeMap<>();
    samples.forEach(sample -> {
      if (sample.isShort()) {
        if (sample.waitMicros() != Samples.NEVER_MICROS) {
          answered.merge(sample.dueMicros() / 1_000_000, sample.waitMicros(), Math::max);
        }
        seconds
            .computeIfAbsent(sample.dueMicros() / 1_000_000, _ -> new Histogram(2))
            .recordValue(sample.waitMicros());
      }
    });
    List<String> lines =
        new ArrayList<>(List.of("time,phase,statements,p50_ms,p99_ms,worst_ms,worst_answered_ms"));
    seconds.forEach((second, waits) ->
        lines.add(
            String.format(
                Locale.ROOT,
                "%s,%s,%d,%.2f,%.2f,%.2f,%.2f",
                Instant.ofEpochSecond(second),
                periods.stream()
                    .filter(period -> period.test(second * 1_000_000))
                    .map(Period::name)
                    .findFirst()
                    .orElse(""),
                waits.getTotalCount(),
                waits.getValueAtPercentile(50) / 1e3,
                waits.getValueAtPercentile(99) / 1e3,
                waits.getMaxValue() / 1e3,
                answered.getOrDefault(second, 0L) / 1e3)));
    return lines;
  }

  /** TLS about doubles what a statement costs its lane. */
  private long laneCount() {
    double highest =
        options.furtherRates.stream()
            .mapToDouble(rate -> rate)
            .reduce(options.rate * (options.overload > 0 ? 2.0 : 1), Math::max);
    return highest <= HIGH_RATE && !sendsRaw()
        ? 0
        : Math.min(
            (long) Math.ceil(highest * (endpoint.settings().isEmpty() ? 1 : 2) / RATE_PER_LANE),
            Runtime.getRuntime().availableProcessors());
  }
}
