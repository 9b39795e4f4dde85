package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Counts the round trips in sequence that common transactions take. Every link has the same delay
 * and nothing else takes time, so a count is a time divided by that of one trip. The client's own
 * trips are added, except that of a lone BEGIN.
 */
public final class RoundTrips {
  private static final int ONE_WAY_MILLIS = 5;
  private static final double TRIP_NANOS = 2e6 * ONE_WAY_MILLIS + Weather.FAIR.latencyNanos();

  /** The driver prepares a statement at its fifth run. */
  private static final int WARM_UP = 8;

  private static final int RUNS = 9;

  /** Enough for each table to get a new version in every round trip. */
  private static final int OTHER_WRITERS = 8;

  /** Its last client waits for longer than a writer's word on a lock holds. */
  private static final int LONG_QUEUE = 16;

  private static final String READ = "SELECT balance FROM accounts WHERE id = $1";
  private static final String DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE id = $1";
  private static final String CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = $2";
  private static final String FEE = "UPDATE fees SET balance = balance + 1 WHERE id = $2";
  private static final String LOCK = READ + " FOR UPDATE";
  private static final String INSERT =
      "INSERT INTO entries (account, amount) VALUES ($1, 1) RETURNING id";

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
              "COMMIT"));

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
        Scenarios.play(arguments, work.name(), bed -> new RoundTrips(bed, work).count());
      }
    }
  }

  private String count() {
    prepare();
    // Tables that are written together get one writer, and the definitions settle.
    var _ = alone();
    bed.pause(2_000);
    String trips = alone() + " trips, " + besideWriters(this::alone) + " beside writers";
    return work.holds()
        ? trips + ", held for " + held(3) + ", or " + held(LONG_QUEUE) + " in a long queue"
        : trips;
  }

  private void prepare() {
    Client client = bed.client(1);
    for (String table : List.of("accounts", "fees")) {
      client.run("CREATE TABLE " + table + " (id bigint PRIMARY KEY, balance bigint)");
      client.run("INSERT INTO " + table + " SELECT g, 0 FROM generate_series(0, 299) g");
    }
    client.run(
        "CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint REFERENCES accounts, amount bigint)");
    Cluster cluster = bed.cluster();
    cluster.members.values().forEach(member -> member.syncWithin(Duration.ofNanos(2)));
    for (Box from : cluster.boxes) {
      cluster.boxes.forEach(to -> bed.delay(from.address, to.address, ONE_WAY_MILLIS));
    }
  }

  /** The median of one client. No key comes twice, so the result cache has no answer. */
  private long alone() {
    Client client = bed.client(1);
    List<Long> counts = new ArrayList<>();
    for (int run = 0; run < WARM_UP + RUNS; run++) {
      Pause.upTo(bed.world(), 4 * ONE_WAY_MILLIS);
      keysUsed++;
      counts.add(work.requests().stream().mapToLong(sql -> wholeTrips(client, sql)).sum());
    }
    return work.clientTrips() + counts.stream().skip(WARM_UP).sorted().toList().get(RUNS / 2);
  }

  /** What is left over is a wait for the next batch to leave, which differs from run to run. */
  private long wholeTrips(Client client, String sql) {
    long start = bed.world().now();
    client.run(sql, keysUsed, 100 + keysUsed);
    return Duration.ofNanos(bed.world().now() - start).toMillis() / (2L * ONE_WAY_MILLIS);
  }

  /** Meanwhile another proxy's clients update other rows. */
  private long besideWriters(Supplier<Long> measure) {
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
    long trips = measure.get();
    over.set(true);
    requireDone(writers);
    return trips;
  }

  /** The trips from one commit to the next, while this many clients queue for the same row. */
  private long held(int clients) {
    List<Long> ends = new ArrayList<>();
    int measured = LONG_QUEUE;
    List<Client> sessions =
        IntStream.range(0, clients).mapToObj(i -> bed.client(1 + i % 2)).toList();
    together(
        sessions,
        (client, own) ->
            IntStream.range(0, WARM_UP).forEach(_ -> work.run(client, own, 100 + own)));
    together(
        sessions,
        (client, own) -> {
          while (ends.size() <= clients + measured) {
            work.run(client, 0, 100 + own);
            ends.add(bed.world().now());
          }
        });
    return Math.round((ends.get(clients + measured) - ends.get(clients)) / TRIP_NANOS / measured);
  }

  private void together(List<Client> sessions, ObjIntConsumer<Client> task) {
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
