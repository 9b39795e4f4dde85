package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Queues for rows that move, but slowly. */
public final class SlowQueues {
  private static final String UPDATE = "UPDATE t SET n = n + 1 WHERE k = ";
  private static final int CLIENTS_PER_ROW = 7;
  private static final int TURN_MILLIS = 400;

  private SlowQueues() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "a piece in two slow queues", SlowQueues::payThroughBoth);
    Scenarios.play(arguments, "a turn after eight seconds", SlowQueues::commitLate);
  }

  private static String commitLate(Testbed bed) {
    Client last = bed.client(1);
    Scenarios.createCounter(last, "t");
    for (int i = 0; i < 8_000 / TURN_MILLIS; i++) {
      Client client = bed.client(2);
      var _ = bed.meanwhile(() -> takeTurns(bed, client, 1, new AtomicBoolean(true)));
    }
    bed.pause(200);
    // SHOW keeps it from running as a piece.
    return bed.meanwhile(() -> last.run("SHOW search_path; " + UPDATE + "1").count()).join();
  }

  /** In PostgreSQL it would stand in each queue once, for under three seconds. */
  private static String payThroughBoth(Testbed bed) {
    Client payer = bed.client(1);
    Scenarios.createCounter(payer, "t");
    payer.run("INSERT INTO t VALUES (2, 0)");
    AtomicBoolean over = new AtomicBoolean();
    List<CompletableFuture<String>> crowd = new ArrayList<>();
    for (int i = 0; i < 2 * CLIENTS_PER_ROW; i++) {
      Client client = bed.client(2);
      int row = 1 + i % 2;
      crowd.add(bed.meanwhile(() -> takeTurns(bed, client, row, over)));
    }
    bed.pause(1_000);
    String outcome = bed.meanwhile(() -> payer.run(UPDATE + "1; " + UPDATE + "2").count()).join();
    over.set(true);
    return outcome
        + ", the others "
        + crowd.stream().map(CompletableFuture::join).distinct().toList();
  }

  private static String takeTurns(Testbed bed, Client client, int row, AtomicBoolean over) {
    do {
      client.run("BEGIN");
      client.run(UPDATE + row);
      bed.pause(TURN_MILLIS);
      client.run("COMMIT");
    } while (!over.get());
    return "done";
  }
}
