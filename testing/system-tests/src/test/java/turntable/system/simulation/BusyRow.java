package turntable.system.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Counts what one busy row can take. Many clients queue for it with a mix of writes, of which one
 * is a transfer that is sent statement by statement. The figure is the round trips from one such
 * transfer to the next, and here the clients are a trip away too.
 */
public final class BusyRow {
  private static final int CLIENTS = 40;
  private static final int OTHER_TABLES = 24;
  private static final int UNCOUNTED = 8;
  private static final int COUNTED = 24;

  private static final String BUSY = "UPDATE busy SET n = n + 1 WHERE k = $1";
  private static final String OTHER = "UPDATE other_# SET n = n + 1 WHERE k = $2";

  private static final List<String> FIRST = List.of("BEGIN; " + BUSY, OTHER, "COMMIT");
  private static final List<String> SECOND = List.of("BEGIN; " + OTHER, BUSY, "COMMIT");
  private static final List<String> UPDATE = List.of(BUSY);
  private static final List<String> UPSERT =
      List.of("INSERT INTO busy VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = busy.n + 1");
  private static final List<String> PIECE_FIRST = List.of(BUSY + "; " + OTHER);
  private static final List<String> PIECE_SECOND = List.of(OTHER + "; " + BUSY);

  /** The writes that come with each such transfer. */
  private record Mix(String name, List<List<String>> others) {}

  private static final List<Mix> MIXES =
      List.of(
          new Mix("transfers alone", List.of()),
          new Mix("and four updates", Collections.nCopies(4, UPDATE)),
          new Mix("and four pieces", List.of(PIECE_FIRST, PIECE_FIRST, PIECE_SECOND, PIECE_SECOND)),
          new Mix(
              "the peak day's mix",
              List.of(
                  UPDATE,
                  UPDATE,
                  UPDATE,
                  UPDATE,
                  UPSERT,
                  PIECE_FIRST,
                  PIECE_FIRST,
                  PIECE_SECOND,
                  PIECE_SECOND)));

  private static final String AT_RANDOM = "that mix at random moments";

  private final Testbed bed;
  private final List<String> transfer;
  private final Mix mix;
  private final List<List<String>> deck = new ArrayList<>();
  private final Random random = new Random(0);
  private final List<Long> transfersEnded = new ArrayList<>();
  private int dealt;

  private BusyRow(Testbed bed, List<String> transfer, Mix mix) {
    this.bed = bed;
    this.transfer = transfer;
    this.mix = mix;
  }

  public static void main(String[] arguments) {
    for (Mix mix : MIXES) {
      if (mix.name().matches(System.getProperty("simulation.only", ".*"))) {
        Scenarios.play(arguments, mix.name(), Weather.STILL, bed -> count(bed, mix));
      }
    }
    if (AT_RANDOM.matches(System.getProperty("simulation.only", ".*"))) {
      Scenarios.play(arguments, AT_RANDOM, Weather.STILL, BusyRow::countWaits);
    }
  }

  private static String countWaits(Testbed bed) {
    prepare(bed);
    return String.format(
        Locale.ROOT,
        "a write takes %.1f with a transfer every 16 trips, %.1f with one every 8",
        new BusyRow(bed, FIRST, MIXES.getLast()).meanWait(16),
        new BusyRow(bed, FIRST, MIXES.getLast()).meanWait(8));
  }

  private static String count(Testbed bed, Mix mix) {
    prepare(bed);
    return String.format(
        Locale.ROOT,
        "%.1f if the transfer takes it first, %.1f if second",
        new BusyRow(bed, FIRST, mix).trips(),
        new BusyRow(bed, SECOND, mix).trips());
  }

  private static void prepare(Testbed bed) {
    createTables(bed.client(1));
    // Both proxies learn the tables' routes, and which is the busier.
    for (Client client : List.of(bed.client(1), bed.client(2))) {
      for (int table = 0; table < OTHER_TABLES; table++) {
        client.run(PIECE_FIRST.getFirst().replace("#", String.valueOf(table)), 0, 1);
      }
    }
    RoundTrips.slowLinks(bed);
  }

  private static void createTables(Client owner) {
    for (int i = 0; i <= OTHER_TABLES; i++) {
      // Half of the others have lower ids than the busy table.
      String table = i == OTHER_TABLES / 2 ? "busy" : "other_" + (i < OTHER_TABLES / 2 ? i : i - 1);
      owner.run("CREATE TABLE " + table + " (k bigint PRIMARY KEY, n bigint)");
      owner.run("INSERT INTO " + table + " SELECT generate_series(0, " + CLIENTS + "), 0");
      if (!table.equals("busy")) {
        owner.run("ALTER TABLE " + table + " SET ENGINE b");
      }
    }
  }

  private double trips() {
    List<CompletableFuture<String>> clients = new ArrayList<>();
    for (int i = 1; i <= CLIENTS; i++) {
      Client client = bed.client(1 + i % 2);
      int ownRow = i;
      clients.add(bed.meanwhile(() -> write(client, ownRow)));
    }
    RoundTrips.requireDone(clients);
    return (transfersEnded.get(UNCOUNTED + COUNTED) - transfersEnded.get(UNCOUNTED))
        / RoundTrips.TRIP_NANOS
        / COUNTED;
  }

  private String write(Client client, int ownRow) {
    while (transfersEnded.size() <= UNCOUNTED + COUNTED) {
      send(client, ownRow);
    }
    return "done";
  }

  /** No write waits for another's answer before it is sent. */
  private double meanWait(int tripsPerTransfer) {
    int kinds = 1 + mix.others().size();
    Deque<Client> idle = new ArrayDeque<>();
    List<CompletableFuture<String>> waits = new ArrayList<>();
    for (int i = 0; i < COUNTED * kinds; i++) {
      Pause.of(
          (long) (random.nextExponential() * RoundTrips.TRIP_NANOS * tripsPerTransfer / kinds));
      Client client = idle.isEmpty() ? bed.client(1 + i % 2) : idle.remove();
      int ownRow = 1 + i % CLIENTS;
      long start = bed.world().now();
      waits.add(
          bed.meanwhile(() -> {
            send(client, ownRow);
            idle.add(client);
            return (bed.world().now() - start) / RoundTrips.TRIP_NANOS;
          }));
    }
    return waits.stream()
        .mapToDouble(wait -> Double.parseDouble(wait.join()))
        .average()
        .orElseThrow();
  }

  private void send(Client client, int ownRow) {
    List<String> requests = deal();
    String table = String.valueOf(dealt % OTHER_TABLES);
    for (String sql : requests) {
      Pause.of((long) RoundTrips.TRIP_NANOS);
      client.run(sql.replace("#", table), 0, ownRow);
    }
    if (requests.equals(transfer)) {
      transfersEnded.add(bed.world().now());
    }
  }

  private List<String> deal() {
    if (deck.isEmpty()) {
      deck.add(transfer);
      deck.addAll(mix.others());
      Collections.shuffle(deck, random);
    }
    dealt++;
    return deck.removeLast();
  }
}
