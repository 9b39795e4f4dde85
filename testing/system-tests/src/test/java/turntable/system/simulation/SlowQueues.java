package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;

/** Queues and hand-overs that move, but slowly. */
public final class SlowQueues {
  private static final String UPDATE = "UPDATE t SET n = n + 1 WHERE k = ";
  private static final int CLIENTS_PER_ROW = 7;

  private SlowQueues() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "a piece in two slow queues", SlowQueues::payThroughBoth);
    Scenarios.play(arguments, "a turn after eight seconds", SlowQueues::commitLate);
    Scenarios.play(
        arguments,
        "a piece that times out for a place",
        Weather.STILL,
        SlowQueues::timeOutAtTheDoor);
    Scenarios.play(arguments, "a release between two flips", SlowQueues::releaseBetweenFlips);
    for (String flipped : List.of("notes", "t")) {
      Scenarios.play(
          arguments, "a piece through flips of " + flipped, bed -> payThroughFlips(bed, flipped));
    }
  }

  private static String timeOutAtTheDoor(Testbed bed) {
    Client hasty = bed.client(1);
    Scenarios.createCounter(hasty, "t");
    String piece = UPDATE + "1; " + UPDATE + "1";
    List<Client> crowd = loggedIn(bed, 1, 95);
    hasty.run(piece);
    hasty.run("SET statement_timeout = 20");
    for (Client client : crowd) {
      var _ = bed.meanwhile(() -> client.run("SELECT pg_sleep(1)"));
    }
    bed.pause(10);
    return bed.meanwhile(() -> hasty.run(piece).count()).join()
        + ", n = "
        + bed.client(2).run("SELECT n FROM t").number();
  }

  /** The second writer is asked for the locks while it still waits for its peer's answer. */
  private static String releaseBetweenFlips(Testbed bed) {
    Client holder = bed.client(1);
    Client rival = bed.client(2);
    Scenarios.createCounter(rival, "t");
    holder.run("BEGIN; SAVEPOINT before");
    holder.run(UPDATE + "1");
    bed.delayToAll(bed.writerOf(rival, "t", Engine.B).address, Role.ENGINE_B, 500);
    for (String engine : List.of("b", "a")) {
      rival.run("ALTER TABLE t SET ENGINE " + engine);
      var _ = bed.meanwhile(() -> bed.client(2).run(UPDATE + "2"));
      bed.pause(100);
    }
    holder.run("ROLLBACK TO before");
    bed.pause(3_000);
    return bed.meanwhile(() -> rival.run("SELECT n FROM t FOR UPDATE NOWAIT").count()).join();
  }

  private static String commitLate(Testbed bed) {
    Client last = bed.client(1);
    Scenarios.createCounter(last, "t");
    for (Client client : loggedIn(bed, 2, 10)) {
      var _ = bed.meanwhile(() -> takeTurns(bed, client, 1, 800, new AtomicBoolean(true)));
    }
    bed.pause(200);
    // The proxy commits a block, where the writer would commit a lone write.
    return bed.meanwhile(() -> last.run("DO 'BEGIN " + UPDATE + "1; END'").count()).join();
  }

  /** In PostgreSQL it would stand in each queue once, for under three seconds. */
  private static String payThroughBoth(Testbed bed) {
    Client payer = bed.client(1);
    Scenarios.createCounter(payer, "t");
    return amongCrowd(bed, payer, UPDATE + "1; " + UPDATE + "2", new AtomicBoolean());
  }

  /** Its turn takes longer to come than the next flip, which sends it back to its proxy. */
  private static String payThroughFlips(Testbed bed, String flipped) {
    Client payer = bed.client(1);
    Client mover = bed.client(1);
    Scenarios.createCounter(payer, "t");
    Scenarios.createCounter(payer, "notes");
    AtomicBoolean over = new AtomicBoolean();
    var _ =
        bed.meanwhile(() -> {
          for (int i = 0; !over.get(); i++) {
            bed.pause(2_000);
            mover.run("ALTER TABLE " + flipped + " SET ENGINE " + (i % 2 == 0 ? "b" : "a"));
          }
          return "done";
        });
    return amongCrowd(
        bed, payer, UPDATE + "1; " + UPDATE + "2; UPDATE notes SET n = 1 WHERE k = 1", over);
  }

  private static String amongCrowd(Testbed bed, Client payer, String piece, AtomicBoolean over) {
    payer.run("INSERT INTO t VALUES (2, 0)");
    List<CompletableFuture<String>> crowd = new ArrayList<>();
    for (int i = 0; i < 2 * CLIENTS_PER_ROW; i++) {
      Client client = bed.client(2);
      int row = 1 + i % 2;
      crowd.add(bed.meanwhile(() -> takeTurns(bed, client, row, 400, over)));
    }
    bed.pause(1_000);
    String outcome = bed.meanwhile(() -> payer.run(piece).count()).join();
    over.set(true);
    return outcome
        + ", the others "
        + crowd.stream().map(CompletableFuture::join).distinct().toList();
  }

  static List<Client> loggedIn(Testbed bed, int proxy, int count) {
    List<Client> clients = Stream.generate(() -> bed.client(proxy)).limit(count).toList();
    clients.forEach(client -> client.run(""));
    return clients;
  }

  private static String takeTurns(
      Testbed bed, Client client, int row, int millis, AtomicBoolean over) {
    do {
      client.run("BEGIN");
      client.run(UPDATE + row);
      bed.pause(millis);
      client.run("COMMIT");
    } while (!over.get());
    return "done";
  }
}
