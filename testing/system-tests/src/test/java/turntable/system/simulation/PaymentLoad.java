package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The benchmark's untidy payments in an open loop, at a round trip of 1 ms. Computing takes no time
 * here, so it shows the best that the protocols allow. {@code simulation.only} has its steps, such
 * as {@code 2500:,2500:history+entries,2500:flips}: a rate, and the tables that are on engine B.
 */
public final class PaymentLoad {
  private static final long ONE_WAY_NANOS = 450_000;
  private static final long SYNC_NANOS = 300_000;
  private static final int CONNECTIONS = 512;
  private static final int MERCHANTS = 2_000;
  private static final int CUSTOMERS = 8_000;
  private static final int MILLIS = Integer.getInteger("simulation.millis", 2_000);
  private static final List<String> TABLES = List.of("accounts", "history", "payments", "entries");

  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE accounts (id integer PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0), changed_at timestamptz)",
          """
          CREATE TABLE history (id bigserial PRIMARY KEY, account integer NOT NULL,
            cents_before bigint NOT NULL, cents_after bigint NOT NULL, changed_at timestamptz)\
          """,
          "CREATE TABLE payments (key bigint PRIMARY KEY, made_at timestamptz NOT NULL DEFAULT now())",
          """
          CREATE TABLE entries (id bigserial PRIMARY KEY, payment bigint NOT NULL REFERENCES payments,
            account integer NOT NULL REFERENCES accounts, cents bigint NOT NULL)\
          """,
          """
          INSERT INTO accounts SELECT id, CASE WHEN mod(id, 50) = 0 THEN 5000 ELSE 1000000000000 END
            FROM generate_series(0, %d) id\
          """
              .formatted(MERCHANTS + CUSTOMERS),
          """
          CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            NEW.changed_at := now(); RETURN NEW; END $$\
          """,
          """
          CREATE FUNCTION keep_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO history (account, cents_before, cents_after, changed_at)
              VALUES (NEW.id, OLD.cents, NEW.cents, NEW.changed_at); RETURN NULL; END $$\
          """,
          "CREATE TRIGGER stamp BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION stamp()",
          "CREATE TRIGGER keep AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep_history()");

  private static final String POST =
      "UPDATE accounts SET cents = cents + $%d WHERE id = $%d::integer RETURNING cents";

  /** The key, and then an account and a change for the customer, the merchant and the fee. */
  private static final List<String> PAYMENT =
      List.of(
          "INSERT INTO payments (key) VALUES ($1)",
          POST.formatted(3, 2),
          POST.formatted(5, 4),
          POST.formatted(7, 6),
          "INSERT INTO entries (payment, account, cents) VALUES ($1, $2, $3), ($1, $4, $5), ($1, $6, $7) RETURNING id");

  private static final String WHOLE = String.join(";", PAYMENT);

  private static final String BREAKS_IN_HISTORY =
      """
      SELECT count(*) FROM (SELECT cents_before, lag(cents_after) OVER (PARTITION BY account ORDER BY id) AS left_by_last
        FROM history) h WHERE cents_before <> left_by_last\
      """;

  private final Testbed bed;
  private final Random random;
  private final Deque<Client> idle = new ArrayDeque<>();
  private final Deque<CompletableFuture<Client>> queue = new ArrayDeque<>();
  private final List<Long> waits = new ArrayList<>();
  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final Map<String, Boolean> onB = new TreeMap<>();
  private long keys;
  private long paid;

  private PaymentLoad(Testbed bed) {
    this.bed = bed;
    this.random = new Random(bed.world().random.nextLong());
  }

  public static void main(String[] arguments) {
    System.setProperty(Cluster.FULL_SIZE, "true");
    Scenarios.play(arguments, "payments", Weather.STILL, bed -> new PaymentLoad(bed).run());
  }

  private String run() {
    Client owner = bed.client(1);
    SCHEMA.forEach(owner::run);
    for (int i = 0; i < CONNECTIONS; i++) {
      idle.add(bed.client(1 + i % 2));
      idle.getLast().run("");
    }
    Cluster cluster = bed.cluster();
    cluster.members.values().forEach(member -> member.syncIn(SYNC_NANOS));
    for (Box from : cluster.boxes) {
      for (Box to : cluster.boxes) {
        cluster.wires.slow(from.address, to.address, Duration.ofNanos(ONE_WAY_NANOS), false);
      }
    }
    for (String step : System.getProperty("simulation.only").split(",", -1)) {
      String[] parts = step.split(":", -1);
      TABLES.forEach(table -> place(owner, table, parts[1].contains(table)));
      // Tables that are written together get one writer.
      var _ = offer(100, 1_200);
      CompletableFuture<String> flips = bed.meanwhile(() -> flip(owner, parts[1].equals("flips")));
      System.out.println(step + " " + offer(Integer.parseInt(parts[0]), MILLIS) + flips.join());
    }
    long fees = owner.run("SELECT cents FROM accounts WHERE id = 0").number() - 5_000;
    long rows = owner.run("SELECT count(*) FROM history").number();
    long entries = owner.run("SELECT count(*) FROM entries").number();
    long breaks = owner.run(BREAKS_IN_HISTORY).number();
    return fees == paid && rows == 3 * paid && entries == rows && breaks == 0 ? "right" : "wrong";
  }

  private void place(Client owner, String table, boolean toB) {
    if (onB.getOrDefault(table, false) != toB) {
      owner.run("ALTER TABLE " + table + " SET ENGINE " + (toB ? "b" : "a"));
      onB.put(table, toB);
    }
  }

  private String flip(Client owner, boolean wanted) {
    StringBuilder flipped = new StringBuilder();
    for (int at = 0; wanted && at + 1_000 <= MILLIS; at += 1_000) {
      bed.pause(500);
      String table = TABLES.get(random.nextInt(TABLES.size()));
      place(owner, table, !onB.getOrDefault(table, false));
      flipped.append(' ').append(table);
      bed.pause(500);
    }
    return flipped.toString();
  }

  private String offer(int rate, int millis) {
    waits.clear();
    outcomes.clear();
    List<CompletableFuture<String>> all = new ArrayList<>();
    long start = bed.world().now();
    for (long due = start; due < start + millis * 1_000_000L; ) {
      due += (long) (random.nextExponential() * 1e9 / rate);
      if (due > bed.world().now()) {
        Pause.of(due - bed.world().now());
      }
      long since = due;
      int course = random.nextInt(100);
      long cents = random.nextInt(2, 10_000);
      long merchant = course == 1 ? -1 : zipf(MERCHANTS);
      long[] values = {++keys, MERCHANTS + zipf(CUSTOMERS), -cents, merchant, cents - 1, 0, 1};
      all.add(bed.meanwhile(() -> pay(since, course, values)));
    }
    all.forEach(each -> outcomes.merge(each.join(), 1, Integer::sum));
    Collections.sort(waits);
    return String.format(
        Locale.ROOT,
        "served %.0f, p50 %.1f, p99 %.1f, worst %.1f ms %s",
        all.size() * 1e9 / (bed.world().now() - start),
        waits.get(waits.size() / 2) / 1e6,
        waits.get(waits.size() * 99 / 100) / 1e6,
        waits.getLast() / 1e6,
        outcomes);
  }

  /** As skewed as in the benchmark, whose tables are ten times as large. */
  private long zipf(int count) {
    return 1 + (long) Math.exp(random.nextDouble() * Math.log(10.0 * count)) % count;
  }

  private String pay(long since, int course, long[] values) {
    Client client = idle.poll();
    if (client == null) {
      queue.add(new CompletableFuture<>());
      client = queue.getLast().join();
    }
    try {
      if (course == 0) {
        send(client, "BEGIN;" + WHOLE + ";ROLLBACK", values);
        return "undone";
      }
      if (course == 2) {
        client.run("BEGIN");
        for (String statement : PAYMENT) {
          send(client, statement, values);
        }
        send(client, "COMMIT", values);
      } else {
        send(client, WHOLE, values);
      }
      paid++;
      waits.add(bed.world().now() - since);
      return "paid";
    } catch (Client.Failure failure) {
      if (course == 0 || course == 2) {
        send(client, "ROLLBACK", values);
      }
      throw failure;
    } finally {
      if (queue.isEmpty()) {
        idle.add(client);
      } else {
        queue.remove().complete(client);
      }
    }
  }

  private static void send(Client client, String sql, long[] values) {
    Pause.of(ONE_WAY_NANOS);
    client.run(sql, values);
    Pause.of(ONE_WAY_NANOS);
  }
}
