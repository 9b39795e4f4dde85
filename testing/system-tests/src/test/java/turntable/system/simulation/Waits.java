package turntable.system.simulation;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member.Role;
import turntable.net.TimeLimits;

/**
 * Requests of many steps over slow links, and a node that joins, played as {@link Scenarios} are.
 */
public final class Waits {
  private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE k = 1";
  private static final String READ = "SELECT n FROM t WHERE k = 1 AND random() < 2";
  private static final String SLEEP = "SELECT pg_sleep(1)";

  private Waits() {}

  public static void main(String[] arguments) {
    Scenarios.play(
        arguments, "100 writes as a piece, slow link", bed -> send(bed, "", INCREMENT, 100, 95));
    // SHOW takes no round trip, and keeps the writes from running as a piece.
    Scenarios.play(
        arguments,
        "100 writes, slow link",
        bed -> send(bed, "", "SHOW search_path;" + INCREMENT, 100, 95));
    Scenarios.play(arguments, "100 reads, slow link", bed -> send(bed, "", READ, 100, 95));
    Scenarios.play(
        arguments,
        "140 reads of one snapshot, slow link",
        bed -> send(bed, "BEGIN ISOLATION LEVEL REPEATABLE READ", READ, 140, 90));
    Scenarios.play(arguments, "2,000 writes, calm", bed -> send(bed, "", INCREMENT, 2_000, 6));
    Scenarios.play(arguments, "500 writes, busy", bed -> send(bed, "", INCREMENT, 500, 20));
    Scenarios.play(
        arguments, "pipeline of sleeps", bed -> pipeline(bed, List.of(SLEEP, INCREMENT), 12, 0));
    Scenarios.play(
        arguments, "pipeline of writes", bed -> pipeline(bed, List.of(INCREMENT), 1_000, 12));
    Scenarios.play(
        arguments, "pipeline, slow link", bed -> pipeline(bed, List.of(INCREMENT), 150, 95));
    Scenarios.play(arguments, "timeout with no catalog", Waits::timeOutWithNoCatalog);
    Scenarios.play(arguments, "slow proxy, then a slow holder", Waits::followSlowHolder);
    Scenarios.play(arguments, "outages close together", Waits::loseEngineTwice);
    Scenarios.play(arguments, "lock through waves", Waits::lockThroughWaves);
  }

  /** As {@link #send}, but each statement is a request, and has its own answer. */
  private static String pipeline(Testbed bed, List<String> round, int times, int millis) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    bed.delayToAll(bed.proxy(1), Role.CATALOG, millis);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, millis);
    long start = bed.world().now();
    int failed =
        client.pipeline(Collections.nCopies(times, round).stream().flatMap(List::stream).toList());
    boolean inTime = bed.world().now() - start <= TimeLimits.PROMISED.toNanos();
    return (failed == 0 ? "done" : "some refused") + (inTime ? " in time" : " later");
  }

  private static String timeOutWithNoCatalog(Testbed bed) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    client.run("SET statement_timeout = 1500");
    bed.cluster().members.keySet().forEach(Box::kill);
    long start = bed.world().now();
    String outcome = bed.meanwhile(() -> client.run(READ).number()).join();
    return outcome + " after " + (bed.world().now() - start) / 1_000_000_000 + " s";
  }

  /** The sleep stands for a cold proxy's own work. Neither it nor the holder lasts long. */
  private static String followSlowHolder(Testbed bed) {
    Client holder = bed.client(1);
    Scenarios.createCounter(holder, "t");
    holder.run("BEGIN; " + INCREMENT);
    long start = bed.world().now();
    CompletableFuture<String> outcome =
        bed.meanwhile(() -> bed.client(2).run("SELECT pg_sleep(3); " + INCREMENT).count());
    bed.pause(6_000);
    bed.cluster().members.keySet().forEach(Box::kill);
    return outcome.join() + " after " + (bed.world().now() - start) / 1_000_000_000 + " s";
  }

  /** A write waits for the end of a short outage, although a long one has only just ended. */
  private static String loseEngineTwice(Testbed bed) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    List<Box> nodes =
        bed.cluster().boxes.stream().filter(box -> box.role == Role.ENGINE_A).toList();
    Supplier<CompletableFuture<String>> write =
        () -> bed.meanwhile(() -> client.run(INCREMENT).count());
    nodes.forEach(Box::kill);
    write.get().join();
    bed.pause(500);
    write.get().join();
    nodes.forEach(Box::startIfDown);
    while (write.get().join().equals("40001")) {
      bed.pause(20);
    }
    nodes.forEach(Box::kill);
    bed.pause(100);
    CompletableFuture<String> outcome = write.get();
    bed.pause(1_000);
    nodes.forEach(Box::startIfDown);
    return outcome.join();
  }

  /** A table leaves its writer and comes back, twice, while a transaction has a row of it. */
  private static String lockThroughWaves(Testbed bed) {
    Client holder = bed.client(1);
    Client rival = bed.client(2);
    // Each node hears that the other stands in for no table.
    for (int i = 0; i < 8; i++) {
      Scenarios.createCounter(holder, "other" + i);
    }
    Scenarios.createCounter(holder, "t");
    Box first = bed.writerOf(holder, "t", Engine.A);
    bed.cluster().catalogsOfEngines.get(first.address).askForShare(Fleet.WHOLE_SHARE);
    bed.pause(1_000);
    holder.run("BEGIN");
    holder.run(INCREMENT);
    StringBuilder seen = new StringBuilder();
    for (int share : new int[] {0, Fleet.WHOLE_SHARE, 0, Fleet.WHOLE_SHARE}) {
      Box before = bed.writerOf(rival, "t", Engine.A);
      bed.cluster().catalogsOfEngines.get(first.address).askForShare(share);
      delayAnswersToEngines(bed, 400);
      while (bed.writerOf(rival, "t", Engine.A) == before) {
        bed.pause(5);
      }
      seen.append(bed.writerOf(rival, "t", Engine.A) == first ? "back " : "away ")
          .append(
              bed.meanwhile(() -> rival.run("SELECT n FROM t FOR UPDATE NOWAIT").count()).join())
          .append(", ");
      delayAnswersToEngines(bed, 0);
      bed.pause(3_000);
    }
    holder.run("COMMIT");
    return seen + "n = " + rival.run("SELECT n FROM t").number();
  }

  /** So the proxies hear of a new fleet first. */
  private static void delayAnswersToEngines(Testbed bed, int millis) {
    bed.cluster()
        .members
        .keySet()
        .forEach(box -> bed.delayToAll(box.address, Role.ENGINE_A, millis));
  }

  /** Each round trip of the session's proxy takes {@code millis} longer. */
  private static String send(Testbed bed, String first, String sql, int times, int millis) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    client.run(first);
    bed.delayToAll(bed.proxy(1), Role.CATALOG, millis);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, millis);
    String script = String.join(";", Collections.nCopies(times, sql));
    long start = bed.world().now();
    String outcome =
        bed.meanwhile(
                () -> {
                  client.run(script);
                  return "done";
                })
            .join();
    boolean inTime = bed.world().now() - start <= TimeLimits.PROMISED.toNanos();
    return outcome
        + (inTime ? " in time" : " later")
        + ", n = "
        + bed.client(2).run("SELECT n FROM t").number();
  }
}
