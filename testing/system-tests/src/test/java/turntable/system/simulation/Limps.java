package turntable.system.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;
import turntable.net.TimeLimits;

/** Work beside a node that limps, played as {@link Scenarios} are. */
public final class Limps {
  private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE k = 1";

  private Limps() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "a stop beside a limping peer", Limps::stopBesideLimpingPeer);
    Scenarios.play(
        arguments,
        "holders on a slow proxy",
        bed -> waitBehindSlowHolders(bed, proxy -> slowDown(bed, proxy)));
    Scenarios.play(
        arguments,
        "holders on a stuttering proxy",
        bed -> waitBehindSlowHolders(bed, proxy -> stutter(bed, proxy)));
    Scenarios.play(arguments, "an idle holder there", Limps::waitBehindIdleHolder);
  }

  private static Box firstProxy(Testbed bed) {
    return bed.cluster().boxes.stream()
        .filter(box -> box.address.equals(bed.proxy(1)))
        .findAny()
        .orElseThrow();
  }

  private static void slowDown(Testbed bed, Box proxy) {
    bed.cluster().boxes.forEach(box -> bed.delay(proxy.address, box.address, 100));
  }

  private static void stutter(Testbed bed, Box proxy) {
    World world = bed.world();
    proxy.process().freeze();
    world.at(world.now() + 600_000_000, proxy.process()::thaw);
    world.at(world.now() + 605_000_000, () -> stutter(bed, proxy));
  }

  /** Each holder's client pauses for 400 ms in all, so none of them keeps the lock. */
  private static String waitBehindSlowHolders(Testbed bed, Consumer<Box> fault) {
    Client waiter = bed.client(2);
    Scenarios.createCounter(waiter, "t");
    for (int i = 0; i < 10; i++) {
      hold(bed, 4, 100);
    }
    bed.pause(30);
    fault.accept(firstProxy(bed));
    return timeIncrement(bed, waiter);
  }

  private static String waitBehindIdleHolder(Testbed bed) {
    Client waiter = bed.client(2);
    Scenarios.createCounter(waiter, "t");
    hold(bed, 1, 15_000);
    bed.pause(30);
    stutter(bed, firstProxy(bed));
    return timeIncrement(bed, waiter);
  }

  private static void hold(Testbed bed, int steps, int pauseMillis) {
    Client holder = bed.client(1);
    Supplier<Object> transaction =
        () -> {
          holder.run("BEGIN");
          for (int step = 0; step < steps; step++) {
            holder.run(INCREMENT);
            bed.pause(pauseMillis);
          }
          return holder.run("COMMIT");
        };
    firstProxy(bed).process().start(() -> bed.meanwhile(transaction).join());
  }

  private static String timeIncrement(Testbed bed, Client client) {
    long start = bed.world().now();
    String answer = bed.meanwhile(() -> client.run(INCREMENT).count()).join();
    return answer
        + (bed.world().now() - start <= TimeLimits.PROMISED.toNanos() ? " in time" : " later");
  }

  private static String stopBesideLimpingPeer(Testbed bed) {
    Client holder = bed.client(1);
    Client rival = bed.client(2);
    Scenarios.createCounter(holder, "t");
    Box writer = bed.writerOf(holder, "t", Engine.A);
    Box peer =
        bed.cluster().boxes.stream()
            .filter(box -> box.role == Role.ENGINE_A && !box.equals(writer))
            .findAny()
            .orElseThrow();
    bed.delayToAll(peer.address, Role.CATALOG, 80);
    while (!holder.proxy.catalog.fleet().limpsAt(peer.address)) {
      bed.pause(50);
    }
    holder.run("BEGIN; " + INCREMENT);
    CompletableFuture<Void> left =
        CompletableFuture.runAsync(
            () -> bed.cluster().engines.get(writer.process()).leave(_ -> {}),
            writer.process()::start);
    String answer = "55P03";
    while (answer.equals("55P03") && !writer.process().isDead()) {
      bed.pause(20);
      if (left.isDone()) {
        writer.kill();
      }
      answer = bed.meanwhile(() -> rival.run("SELECT n FROM t FOR UPDATE NOWAIT").count()).join();
    }
    bed.meanwhile(() -> holder.run("COMMIT").count()).join();
    return answer + ", n = " + rival.run("SELECT n FROM t").number();
  }
}
