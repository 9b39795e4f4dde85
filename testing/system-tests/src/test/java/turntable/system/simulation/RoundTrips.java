package turntable.system.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Counts the round trips in sequence that common transactions take. Every link has the same delay
 * and nothing else takes time, so a count is a time divided by that of one trip. The client's own
 * trips are added, except that of a lone BEGIN. Nothing is rounded to whole trips, and no run of a
 * lone client is left out. The package's comment explains the figures.
 */
public final class RoundTrips {
  static final int ONE_WAY_MILLIS = 5;

  /** What the simulated threads take, on average, for the two messages of a trip. */
  private static final double THREADS_NANOS = 180_000;

  static final double TRIP_NANOS = 2e6 * ONE_WAY_MILLIS + THREADS_NANOS;

  /** The driver prepares a statement at its fifth run. */
  private static final int UNPREPARED = 5;

  private static final int RUNS = 6;

  /** Beside writers a request may wait for a batch, so only the mean of many runs is steady. */
  private static final int CROWDED_RUNS = 40;

  /** Enough for each table to get a new version in every round trip. */
  private static final int OTHER_WRITERS = 8;

  /** Its last client waits for longer than a writer's word on a lock holds. */
  private static final int LONG_QUEUE = 16;

  private static final int OTHER_TABLES = 48;

  private static final String READ = "SELECT balance FROM accounts WHERE id = $1";
  private static final String DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE id = $1";
  private static final String CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = $2";
  private static final String FEE = "UPDATE fees SET balance = balance + 1 WHERE id = $2";
  private static final String LOCK = READ + " FOR UPDATE";
  private static final String INSERT =
      "INSERT INTO entries (account, amount) VALUES ($1, 1) RETURNING id";

  private static final String TRIGGERED = "transfer with a trigger";

  /** Each statement is a request of its own. With {@code holds}, it keeps row $1 locked. */
  private record Work(String name, boolean holds, List<String> requests) {
    Work(String name, boolean holds, String... requests) {
      this(name, holds, List.of(requests));
    }

    void run(Client client, long first, long second) {
      requests.forEach(sql -> client.run(sql, first, second));
    }

    long clientTrips() {
      return requests.stream().filter(sql -> !sql.equals("BEGIN")).count();
    }
  }

  private static final List<Work> WORKS =
      List.of(
          new Work("key read", false, READ),
          new Work("read in a transaction", false, "BEGIN", READ, "COMMIT"),
          new Work("keyed write", false, DEBIT),
          new Work("insert with a serial and a foreign key", false, INSERT),
          new Work("that insert in a transaction", false, "BEGIN", INSERT, "COMMIT"),
          new Work("transfer", true, "BEGIN", DEBIT, CREDIT, "COMMIT"),
          new Work("transfer between tables", true, "BEGIN", DEBIT, FEE, "COMMIT"),
          new Work("transfer in one piece", true, "BEGIN;" + DEBIT + ";" + CREDIT + ";COMMIT"),
          new Work("lock, insert and update", true, "BEGIN", LOCK, INSERT, DEBIT, "COMMIT"),
          new Work(
              "read, lock, insert and update",
              true,
              "BEGIN",
              "SELECT balance FROM fees WHERE id = $2",
              LOCK,
              INSERT,
              DEBIT,
              "COMMIT"),
          new Work(
              "lock, insert under another row, and update",
              true,
              "BEGIN",
              LOCK,
              INSERT.replace("$1", "$2"),
              DEBIT,
              "COMMIT"),
          new Work("update, lock and update", true, "BEGIN", FEE, LOCK, DEBIT, "COMMIT"),
          new Work(
              "the same, and three inserts",
              true,
              "BEGIN",
              FEE,
              LOCK,
              DEBIT,
              INSERT,
              INSERT,
              INSERT,
              "COMMIT"),
          new Work(
              "update, and insert three rows",
              true,
              "BEGIN",
              DEBIT,
              INSERT.replace("($1, 1)", "($1, 1), ($1, 2), ($1, 3)"),
              "COMMIT"),
          new Work(TRIGGERED, true, "BEGIN", CREDIT, DEBIT, "COMMIT"));

  private static final Work SPREAD = new Work("transfers to many writers' tables", true);

  private final Testbed bed;
  private final Work work;
  private int keysUsed;

  private RoundTrips(Testbed bed, Work work) {
    this.bed = bed;
    this.work = work;
  }

  public static void main(String[] arguments) {
    for (Work work : WORKS) {
      if (work.name().matches(System.getProperty("simulation.only", ".*"))) {
        Scenarios.play(
            arguments, work.name(), Weather.STILL, bed -> new RoundTrips(bed, work).count());
      }
    }
    if (SPREAD.name().matches(System.getProperty("simulation.only", ".*"))) {
      Scenarios.play(
          arguments,
          SPREAD.name(),
          Weather.STILL,
          bed -> new RoundTrips(bed, SPREAD).countSpread());
    }
  }

  /** Clients pay from the busy row into many tables, which have other writers. */
  private String countSpread() {
    Client owner = bed.client(1);
    for (int i = 0; i < OTHER_TABLES; i++) {
      // Half of them have lower ids than the busy table.
      if (i == OTHER_TABLES / 2) {
        createTables();
      }
      Scenarios.createCounter(owner, "other_" + i);
      owner.run("ALTER TABLE other_" + i + " SET ENGINE b");
    }
    slowLinks(bed);
    AtomicInteger sent = new AtomicInteger();
    Supplier<List<String>> steps =
        () -> {
          String other = "other_" + sent.incrementAndGet() % OTHER_TABLES;
          return List.of(
              "BEGIN", DEBIT, "UPDATE " + other + " SET n = n + 1 WHERE k = 1", "COMMIT");
        };
    Supplier<Work> piece = () -> new Work("", true, String.join(";", steps.get()));
    Supplier<Work> mixed =
        () -> sent.get() % 5 == 0 ? new Work("", true, steps.get()) : piece.get();
    return String.format(
        Locale.ROOT,
        "held %.1f, queue %.1f; with a fifth statement by statement %.1f, queue %.1f",
        held(3, LONG_QUEUE, piece),
        held(LONG_QUEUE, 5 * LONG_QUEUE, piece),
        held(3, 5 * LONG_QUEUE, mixed),
        held(LONG_QUEUE, 5 * LONG_QUEUE, mixed));
  }

  private String count() {
    createTables();
    slowLinks(bed);
    List<Double> cold = runs(UNPREPARED + RUNS);
    // Tables that are written together get one writer, and the definitions settle.
    bed.pause(2_000);
    List<Double> settled = runs(UNPREPARED + RUNS);
    syncIn(bed, (long) TRIP_NANOS);
    // The least, since now and then a member syncs a new file of its log too.
    double syncs = prepared(runs(UNPREPARED + RUNS)).getMin() - prepared(settled).getMin();
    syncIn(bed, 1);
    double crowded = besideWriters(() -> prepared(runs(UNPREPARED + CROWDED_RUNS)).getAverage());
    String trips =
        String.format(
            Locale.ROOT,
            "%.1f trips, %.1f syncs; crowded %.1f, unprepared %.1f, rested %.1f, new tables %.1f",
            prepared(settled).getMax(),
            Math.abs(syncs),
            crowded,
            Collections.max(settled.subList(1, UNPREPARED)),
            settled.getFirst(),
            cold.stream().mapToDouble(each -> each).average().orElseThrow());
    return work.holds()
        ? String.format(Locale.ROOT, "%s; held %.1f, queue %.1f", trips, held(3), held(LONG_QUEUE))
        : trips;
  }

  private static DoubleSummaryStatistics prepared(List<Double> runs) {
    return runs.stream().skip(UNPREPARED).mapToDouble(each -> each).summaryStatistics();
  }

  private static void syncIn(Testbed bed, long nanos) {
    bed.cluster().members.values().forEach(member -> member.syncIn(nanos));
  }

  private void createTables() {
    Client client = bed.client(1);
    for (String table : List.of("accounts", "fees")) {
      client.run("CREATE TABLE " + table + " (id bigint PRIMARY KEY, balance bigint)");
      client.run("INSERT INTO " + table + " SELECT g, 0 FROM generate_series(0, 299) g");
    }
    client.run(
        "CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint REFERENCES accounts, amount bigint)");
    if (work.name().equals(TRIGGERED)) {
      client.run(
          "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'");
      client.run(
          "CREATE TRIGGER pass BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION pass()");
    }
  }

  static void slowLinks(Testbed bed) {
    Cluster cluster = bed.cluster();
    syncIn(bed, 1);
    for (Box from : cluster.boxes) {
      cluster.boxes.forEach(to -> bed.delay(from.address, to.address, ONE_WAY_MILLIS));
    }
  }

  /** The trips of each run of a new client. No key comes twice, so no result is cached. */
  private List<Double> runs(int count) {
    Client client = bed.client(1);
    List<Double> trips = new ArrayList<>();
    for (int run = 0; run < count; run++) {
      Pause.upTo(bed.world(), 4 * ONE_WAY_MILLIS);
      keysUsed++;
      long start = bed.world().now();
      work.run(client, keysUsed, 100 + keysUsed);
      trips.add(work.clientTrips() + (bed.world().now() - start) / TRIP_NANOS);
    }
    return trips;
  }

  /** Meanwhile another proxy's clients update other rows. */
  private double besideWriters(Supplier<Double> measure) {
    AtomicBoolean over = new AtomicBoolean();
    List<CompletableFuture<String>> writers = new ArrayList<>();
    for (int i = 0; i < OTHER_WRITERS; i++) {
      Client client = bed.client(2);
      String sql = i % 2 == 0 ? DEBIT : FEE;
      long key = 200L + i;
      writers.add(
          bed.meanwhile(() -> {
            while (!over.get()) {
              client.run(sql, key, key);
            }
            return "done";
          }));
      bed.pause(ONE_WAY_MILLIS - 1);
    }
    double trips = measure.get();
    over.set(true);
    requireDone(writers);
    return trips;
  }

  /** The trips from one commit to the next, while this many clients queue for the same row. */
  private double held(int clients) {
    return held(clients, LONG_QUEUE, () -> work);
  }

  private double held(int clients, int measured, Supplier<Work> next) {
    List<Long> ends = new ArrayList<>();
    List<Client> sessions =
        IntStream.range(0, clients).mapToObj(i -> bed.client(1 + i % 2)).toList();
    together(
        bed,
        sessions,
        (client, own) ->
            IntStream.range(0, UNPREPARED + 1)
                .forEach(_ -> next.get().run(client, own, 100 + own)));
    together(
        bed,
        sessions,
        (client, own) -> {
          while (ends.size() <= clients + measured) {
            next.get().run(client, 0, 100 + own);
            ends.add(bed.world().now());
          }
        });
    return (ends.get(clients + measured) - ends.get(clients)) / TRIP_NANOS / measured;
  }

  static void together(Testbed bed, List<Client> sessions, ObjIntConsumer<Client> task) {
    requireDone(
        IntStream.range(0, sessions.size())
            .mapToObj(i ->
                bed.meanwhile(() -> {
                  task.accept(sessions.get(i), i);
                  return "done";
                }))
            .toList());
  }

  private static void requireDone(List<CompletableFuture<String>> tasks) {
    for (CompletableFuture<String> task : tasks) {
      if (!task.join().equals("done")) {
        throw new IllegalStateException("a statement failed with " + task.join());
      }
    }
  }
}
