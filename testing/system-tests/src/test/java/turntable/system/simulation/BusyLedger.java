package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * A steady stream of payments in one piece meets one upset. They share a fee row, and a few other
 * accounts are popular. It tells how many fell back to single statements, and the longest wait.
 */
public final class BusyLedger {
  private static final int ACCOUNTS = 400;
  private static final int CONNECTIONS = 100;
  private static final int PER_TRIP = 4;
  private static final int BEFORE_UPSET = 100;
  private static final int AFTER_UPSET = 400;
  private static final int STEPWISE = 5;

  private static final List<String> STATEMENTS =
      List.of(
          "UPDATE accounts SET cents = cents - 2 WHERE id = $1",
          "UPDATE accounts SET cents = cents + 1 WHERE id = $2",
          "UPDATE accounts SET cents = cents + 1 WHERE id = 0",
          "INSERT INTO entries (account) VALUES ($1) RETURNING id");

  private final Testbed bed;
  private final Client owner;
  private final Random random = new Random(0);
  private final Deque<Client> idle = new ArrayDeque<>();
  private final List<CompletableFuture<String>> payments = new ArrayList<>();
  private final long[] tableIds;
  private int singleWrites;
  private double longestWait;

  private BusyLedger(Testbed bed) {
    this.bed = bed;
    owner = bed.client(1);
    owner.run("CREATE TABLE accounts (id bigint PRIMARY KEY, cents bigint)");
    owner.run("INSERT INTO accounts SELECT generate_series(0, " + 2 * ACCOUNTS + "), 0");
    owner.run(
        "CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint REFERENCES accounts)");
    tableIds = new long[] {idOf("accounts"), idOf("entries")};
    // The tables get one writer.
    for (int i = 0; i < 10; i++) {
      owner.run(String.join(";", STATEMENTS), 1, 2);
    }
    bed.pause(2_000);
    for (Engine engine : List.of(Engine.B, Engine.A)) {
      flipTo(engine);
      owner.run(String.join(";", STATEMENTS), 1, 2);
    }
    for (int i = 0; i < CONNECTIONS; i++) {
      idle.add(bed.client(1 + i % 2));
      idle.getLast().run("");
    }
    RoundTrips.slowLinks(bed);
  }

  private long idOf(String table) {
    return owner.run("SELECT '" + table + "'::regclass::oid").number();
  }

  public static void main(String[] arguments) {
    play(arguments, "a few payments statement by statement", BusyLedger::payStepwise);
    play(arguments, "a flip", BusyLedger::flip);
  }

  private static void play(String[] arguments, String name, Consumer<BusyLedger> upset) {
    if (name.matches(System.getProperty("simulation.only", ".*"))) {
      Scenarios.play(arguments, name, Weather.STILL, bed -> new BusyLedger(bed).run(upset));
    }
  }

  private String run(Consumer<BusyLedger> upset) {
    stream(BEFORE_UPSET);
    RoundTrips.requireDone(payments);
    longestWait = 0;
    stream(BEFORE_UPSET);
    bed.cluster().wires.listener =
        message -> {
          if (message instanceof Request request && request.work() instanceof Request.Write) {
            singleWrites++;
          }
        };
    upset.accept(this);
    stream(AFTER_UPSET);
    RoundTrips.requireDone(payments);
    return String.format(
        Locale.ROOT,
        "%d went statement by statement, and no piece took over %.0f trips",
        singleWrites / STATEMENTS.size(),
        Math.ceil(longestWait));
  }

  private void stream(int count) {
    for (int i = 0; i < count; i++) {
      Pause.of((long) (random.nextExponential() * RoundTrips.TRIP_NANOS / PER_TRIP));
      pay(List.of(String.join(";", STATEMENTS)));
    }
  }

  private void payStepwise() {
    List<String> requests = new ArrayList<>(STATEMENTS);
    requests.addFirst("BEGIN");
    requests.add("COMMIT");
    for (int i = 0; i < STEPWISE; i++) {
      pay(requests);
    }
  }

  private void flip() {
    payments.add(
        bed.meanwhile(() -> {
          flipTo(Engine.B);
          return "done";
        }));
  }

  /** As a migration does it: the new writer is told first, and one entry moves both tables. */
  private void flipTo(Engine engine) {
    Catalog catalog = owner.proxy.catalog;
    Deadline patience = Deadline.after(Duration.ofSeconds(1));
    long position = catalog.readPoint(tableIds, patience).join().position();
    Address writer = catalog.fleet().writer(engine, tableIds[0]).address();
    EngineProtocol.Warm warning = new EngineProtocol.Warm(position, List.of());
    owner.proxy.transport.call(writer, EngineProtocol.WARM, warning, patience).join();
    catalog.flip(new CommitId(position, -position), tableIds, engine, false, patience).join();
  }

  private void pay(List<String> requests) {
    long payer = ACCOUNTS + popular();
    long payee = popular();
    long start = bed.world().now();
    payments.add(
        bed.meanwhile(() -> {
          while (idle.isEmpty()) {
            bed.pause(10);
          }
          Client client = idle.removeLast();
          for (String sql : requests) {
            Pause.of((long) RoundTrips.TRIP_NANOS);
            client.run(sql, payer, payee);
          }
          if (requests.size() == 1) {
            longestWait =
                Math.max(longestWait, (bed.world().now() - start) / RoundTrips.TRIP_NANOS);
          }
          idle.add(client);
          return "done";
        }));
  }

  private long popular() {
    return (long) Math.pow(ACCOUNTS, random.nextDouble());
  }
}
