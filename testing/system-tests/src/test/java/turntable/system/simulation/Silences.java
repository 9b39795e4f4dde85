package turntable.system.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;

/**
 * A node stands still, mostly a proxy whose client has locks. They are played as {@link Scenarios}
 * are.
 */
public final class Silences {
  private static final String LOCK = "SELECT n FROM t WHERE k = $1 FOR UPDATE";
  private static final int SILENT_MILLIS = 2_000;

  private static final int TABLES = 40;

  private Silences() {}

  public static void main(String[] arguments) {
    for (boolean flip : new boolean[] {false, true}) {
      String after = flip ? " after a flip" : "";
      play(arguments, "another row" + after, flip, other -> other.run(LOCK, 2).count());
      play(arguments, "its row" + after, flip, other -> other.run(LOCK, 1).count());
      play(arguments, "NOWAIT" + after, flip, other -> other.run(LOCK + " NOWAIT", 1).count());
    }
    play(
        arguments,
        "SKIP LOCKED",
        false,
        other -> other.run("SELECT n FROM t FOR UPDATE SKIP LOCKED").count());
    play(arguments, "another advisory lock", false, other -> tryLock(other, 2));
    play(arguments, "its advisory lock", false, other -> tryLock(other, 1));
    Scenarios.play(arguments, "many holders, short write", bed -> passMany(bed, 100));
    Scenarios.play(arguments, "many holders, large write", bed -> passMany(bed, 5_000));
    Scenarios.play(arguments, "many tables", Silences::renewMany);
    Scenarios.play(arguments, "many tables, another row", bed -> loseOneOfMany(bed, "2"));
    Scenarios.play(arguments, "many tables, its row", bed -> loseOneOfMany(bed, "1"));
    Scenarios.play(arguments, "young holder", bed -> waitBehindYoungHolder(bed, false));
    Scenarios.play(arguments, "young holder and a flip", bed -> waitBehindYoungHolder(bed, true));
    Scenarios.play(arguments, "history at a frozen node", bed -> readHistory(bed, true));
    Scenarios.play(arguments, "history at a node that is cut off", bed -> readHistory(bed, false));
  }

  private static String readHistory(Testbed bed, boolean frozen) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    Box writer = bed.writerOf(client, "t", Engine.A);
    if (frozen) {
      writer.process().freeze();
    } else {
      bed.cluster().wires.cut(bed.proxy(1), writer.address);
    }
    long start = bed.world().now();
    String count =
        bed.meanwhile(() -> client.run("SELECT count(*) FROM turntable.commits").number()).join();
    return count + (bed.world().now() - start < 2_000_000_000 ? " after one silence" : " late");
  }

  /**
   * The writer is already asking the proxy about an older transaction, and a flip gives the lock to
   * one that has not asked at all. Neither may make the waiter sit through a second silence.
   */
  private static String waitBehindYoungHolder(Testbed bed, boolean flip) {
    Client older = bed.client(1);
    Client holder = bed.client(1);
    Client other = bed.client(2);
    Scenarios.createCounter(other, "t");
    older.run("BEGIN; INSERT INTO t VALUES (2, 0)");
    bed.pause(500);
    holder.run("BEGIN");
    holder.run(LOCK, 1);
    holder.proxy.process.freeze();
    long start = bed.world().now();
    CompletableFuture<String> got = bed.meanwhile(() -> other.run(LOCK, 1).count());
    if (flip) {
      bed.pause(900);
      bed.client(2).run("ALTER TABLE t SET ENGINE b");
    }
    return got.join()
        + (bed.world().now() - start < 1_500_000_000 ? " after one silence" : " late");
  }

  private static Client lockManyTables(Testbed bed) {
    Client holder = bed.client(1);
    IntStream.range(0, TABLES).forEach(i -> Scenarios.createCounter(holder, "t" + i));
    holder.run("BEGIN");
    IntStream.range(0, TABLES).forEach(i -> holder.run("SELECT n FROM t" + i + " FOR UPDATE"));
    return holder;
  }

  /** Asking about the tables one by one would take longer than an answer holds. */
  private static String renewMany(Testbed bed) {
    Client holder = lockManyTables(bed);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 20);
    bed.pause(1_000);
    long start = bed.world().now();
    IntStream.range(0, 10).forEach(_ -> holder.run("UPDATE t0 SET n = n + 1"));
    boolean prompt = bed.world().now() - start < 1_000_000_000;
    holder.run("COMMIT");
    return holder.run("SELECT n FROM t0").number() + (prompt ? " at once" : " late");
  }

  /** The rival commits nothing, so only the writer can tell the holder. */
  private static String loseOneOfMany(Testbed bed, String wanted) {
    Client holder = lockManyTables(bed);
    holder.proxy.process.freeze();
    bed.pause(SILENT_MILLIS);
    bed.client(2).run("BEGIN; SELECT n FROM t7 WHERE k = " + wanted + " FOR UPDATE");
    holder.proxy.process.thaw();
    return bed.meanwhile(() -> holder.run("SELECT 1").number()).join();
  }

  private static String passMany(Testbed bed, int rows) {
    Client other = bed.client(2);
    Scenarios.createCounter(other, "t");
    other.run("INSERT INTO t SELECT g, 0 FROM generate_series(2, $1) g", rows);
    for (int key = 1; key <= 30; key++) {
      Client holder = bed.client(1);
      holder.run("BEGIN");
      holder.run("UPDATE t SET n = 1 WHERE k = $1", key);
    }
    bed.client(1).proxy.process.freeze();
    bed.pause(SILENT_MILLIS);
    long start = bed.world().now();
    String outcome = bed.meanwhile(() -> other.run("UPDATE t SET n = n + 1").count()).join();
    return outcome + (bed.world().now() - start < 200_000_000 ? " at once" : " late");
  }

  private static String tryLock(Client client, int key) {
    return client.run("SELECT pg_try_advisory_xact_lock($1)", key).rows().getFirst()[0];
  }

  private static void play(
      String[] arguments, String name, boolean flip, Function<Client, Object> step) {
    Scenarios.play(arguments, name, bed -> standStill(bed, flip, step));
  }

  /** Meanwhile another proxy's client takes the step, in a transaction that writes. */
  private static String standStill(Testbed bed, boolean flip, Function<Client, Object> step) {
    Client holder = bed.client(1);
    Client other = bed.client(2);
    Scenarios.createCounter(other, "t");
    other.run("INSERT INTO t VALUES (2, 0)");
    holder.run("BEGIN");
    holder.run(LOCK, 1);
    tryLock(holder, 1);

    holder.proxy.process.freeze();
    bed.pause(SILENT_MILLIS);
    if (flip) {
      other.run("ALTER TABLE t SET ENGINE b");
    }
    long start = bed.world().now();
    other.run("BEGIN");
    Object got = step.apply(other);
    other.run("INSERT INTO t VALUES (3, 0)");
    other.run("COMMIT");
    boolean prompt = bed.world().now() - start < 200_000_000;
    bed.pause(SILENT_MILLIS);
    holder.proxy.process.thaw();

    return "got %s %s, the holder %s"
        .formatted(
            got,
            prompt ? "at once" : "late",
            bed.meanwhile(
                    () -> {
                      holder.run("UPDATE t SET n = 1 WHERE k = 1");
                      holder.run("COMMIT");
                      return "commits";
                    })
                .join());
  }
}
