package turntable.system.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.catalog.api.Engine;
import turntable.net.Address;

/** A piece takes no read point, so only its locks keep the rows that it reads current. */
public final class PieceReads {
  private static final int WARM_UP_RUNS = 10;

  private PieceReads() {}

  public static void main(String[] arguments) {
    Scenarios.play(
        arguments, "a transfer and a flip", bed -> addUpBesideFlip(bed, PieceReads::transfer));
    Scenarios.play(
        arguments, "a lock and a flip", bed -> addUpBesideFlip(bed, PieceReads::lockAtOnce));
    Scenarios.play(
        arguments,
        "an update under EXCLUSIVE",
        bed -> readAfterExclusive(bed, "UPDATE rates SET n = 7 WHERE k = 1"));
    Scenarios.play(
        arguments, "a delete under EXCLUSIVE", bed -> readAfterExclusive(bed, "DELETE FROM rates"));
  }

  private static String transfer(Client mover) {
    mover.run("BEGIN");
    mover.run("UPDATE checking SET n = n + 100 WHERE k = 1");
    mover.run("UPDATE savings SET n = n - 100 WHERE k < 2");
    mover.run("COMMIT");
    return "";
  }

  /** No reader is in the way of this lock. */
  private static String lockAtOnce(Client mover) {
    mover.run("BEGIN");
    try {
      mover.run("LOCK savings IN EXCLUSIVE MODE NOWAIT");
      return ", locked";
    } catch (Client.Failure failure) {
      return ", " + failure.state;
    } finally {
      mover.run("ROLLBACK");
    }
  }

  /** The partner's table flips, and another client uses it, while its answer is on its way. */
  private static String addUpBesideFlip(Testbed bed, Function<Client, String> use) {
    Client adder = bed.client(1);
    Client mover = bed.client(2);
    mover.run("CREATE TABLE checking (k integer PRIMARY KEY, n bigint, total bigint)");
    mover.run("INSERT INTO checking VALUES (1, 0, 0)");
    Address leader = bed.writerOf(mover, "checking", Engine.A).address;
    do {
      mover.run("DROP TABLE IF EXISTS savings");
      Scenarios.createCounter(mover, "savings");
    } while (bed.writerOf(mover, "savings", Engine.A).address.equals(leader));
    mover.run("ALTER TABLE savings SET ENGINE b");
    mover.run("UPDATE savings SET n = 0 WHERE k = 1");
    String piece =
        "UPDATE checking SET total = NULL WHERE k = 1;"
            + " UPDATE checking c SET total = c.n + s.n FROM savings s WHERE c.k = 1 AND s.k = 1";
    warmUp(bed, adder, piece);

    bed.delay(bed.writerOf(mover, "savings", Engine.B).address, leader, 300);
    CompletableFuture<String> stored =
        bed.meanwhile(() -> {
          adder.runInBlock(piece);
          return "total " + adder.run("SELECT total FROM checking").number();
        });
    bed.pause(20);
    mover.run("ALTER TABLE savings SET ENGINE a");
    String seen = use.apply(mover);
    return stored.join() + seen;
  }

  /** The commit is acknowledged before the table's writer has heard of it. */
  private static String readAfterExclusive(Testbed bed, String write) {
    Client setter = bed.client(1);
    Client payer = bed.client(2);
    Scenarios.createCounter(setter, "rates");
    Scenarios.createCounter(setter, "payments");
    String piece =
        "UPDATE payments SET n = -1 WHERE k = 1;"
            + " UPDATE payments p SET n = r.n FROM rates r WHERE p.k = 1 AND r.k = 1";
    warmUp(bed, payer, piece);

    setter.run("BEGIN");
    setter.run("LOCK rates IN EXCLUSIVE MODE");
    setter.run(write);
    bed.delay(bed.proxy(1), bed.writerOf(payer, "rates", Engine.A).address, 400);
    setter.run("COMMIT");
    payer.runInBlock(piece);
    return "stored " + payer.run("SELECT n FROM payments").number();
  }

  /** A transaction goes in one piece only once it is prepared, and definitions have settled. */
  static void warmUp(Testbed bed, Client client, String piece) {
    bed.pause(2_000);
    for (int i = 0; i < WARM_UP_RUNS; i++) {
      client.runInBlock(piece);
    }
  }
}
