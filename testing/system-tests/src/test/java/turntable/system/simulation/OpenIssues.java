package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;

/** What shows some of the known issues, played as {@link Scenarios} are. */
public final class OpenIssues {
  private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE k = 1";

  private static final Map<String, Function<Testbed, String>> ALL =
      Map.of(
          "holders",
          OpenIssues::lockOnBothSidesOfCut,
          "pieces",
          OpenIssues::payBehindClient,
          "row",
          OpenIssues::catchUpAfterClient,
          "starved",
          OpenIssues::starveWriter);

  private OpenIssues() {}

  public static void main(String[] arguments) {
    System.setProperty("simulation.connections", "1000");
    ALL.forEach((name, scenario) -> {
      if (name.matches(System.getProperty("simulation.only", ".*"))) {
        Scenarios.play(arguments, name, Weather.STILL, scenario);
      }
    });
  }

  /** The rival cannot reach the table's writer, so another node stands in for it. */
  private static String lockOnBothSidesOfCut(Testbed bed) {
    Client holder = bed.client(1);
    Client rival = bed.client(2);
    String lock = "SELECT n FROM t WHERE k = 1 FOR UPDATE NOWAIT";
    Scenarios.createCounter(holder, "t");
    holder.run("BEGIN");
    holder.run(lock);
    bed.cluster().wires.cut(bed.proxy(2), bed.writerOf(holder, "t", Engine.A).address);
    rival.run("BEGIN");
    long answered =
        Stream.of(rival, holder)
            .filter(client -> bed.meanwhile(() -> client.run(lock).count()).join().equals("1"))
            .count();
    return answered + " answered";
  }

  private static String payBehindClient(Testbed bed) {
    Client holder = bed.client(2);
    Scenarios.createCounter(holder, "fees");
    Scenarios.createCounter(holder, "t");
    holder.run("ALTER TABLE t SET ENGINE b");
    String piece = "UPDATE fees SET n = n + 1 WHERE k = 1; " + INCREMENT;
    List<Client> crowd = SlowQueues.loggedIn(bed, 1, 400);
    crowd.subList(0, 10).forEach(client -> client.run(piece));
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 5);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_B, 5);
    holder.run("BEGIN");
    holder.run(INCREMENT);
    List<CompletableFuture<String>> payments = new ArrayList<>();
    for (Client client : crowd) {
      payments.add(bed.meanwhile(() -> client.run(piece).count()));
      bed.pause(2);
    }
    bed.pause(11_000);
    holder.run("COMMIT");
    return outcomesOf(payments);
  }

  /** A turn takes about 12 ms, and one is asked for every 20 ms. */
  private static String catchUpAfterClient(Testbed bed) {
    Client holder = bed.client(2);
    Scenarios.createCounter(holder, "t");
    List<Client> crowd = SlowQueues.loggedIn(bed, 1, 600);
    List<CompletableFuture<String>> turns = new ArrayList<>();
    for (Client client : crowd) {
      turns.add(takeTurn(bed, client, turns.size() == 100 ? 7_000 : 10));
      bed.pause(20);
    }
    return outcomesOf(turns);
  }

  private static CompletableFuture<String> takeTurn(Testbed bed, Client client, int millis) {
    return bed.meanwhile(() -> {
      client.run("BEGIN");
      long count = client.run(INCREMENT).count();
      bed.pause(millis);
      client.run("COMMIT");
      return count;
    });
  }

  private static String outcomesOf(List<CompletableFuture<String>> steps) {
    return steps.stream().map(CompletableFuture::join).distinct().sorted().toList().toString();
  }

  private static String starveWriter(Testbed bed) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    Box writer = bed.writerOf(client, "t", Engine.A);
    starve(bed.world(), writer);
    for (long end = bed.world().now() + 20_000_000_000L; bed.world().now() < end; ) {
      client.run(INCREMENT);
      bed.pause(10);
    }
    return bed.writerOf(client, "t", Engine.A).equals(writer) ? "kept" : "moved";
  }

  /** It loses two thirds of its time, in pieces too short for a late heartbeat. */
  private static void starve(World world, Box box) {
    box.process().freeze();
    world.at(world.now() + 20_000_000, box.process()::thaw);
    world.at(world.now() + 30_000_000, () -> starve(world, box));
  }
}
