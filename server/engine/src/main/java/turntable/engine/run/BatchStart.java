package turntable.engine.run;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.engineapi.BatchProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * Tells a node of the Spark cluster that makes a planned start, which takes many seconds, from one
 * that has failed.
 */
public final class BatchStart {
  /** Several times what a start usually takes. */
  public static final Duration LONGEST = Duration.ofSeconds(60);

  /** A start that takes longer has failed, however busy the machine is. */
  public static final Duration SLOWEST = Duration.ofMinutes(3);

  private static final Duration REPEAT = Duration.ofMillis(500);

  private volatile Deadline heardUntil = Deadline.after(Duration.ZERO);

  /** On the batch node: keeps the engine nodes waiting until it has joined the fleet. */
  public static void announce(Transport transport, Catalog catalog, Member self) {
    announce(
        transport, catalog, Member.Role.ENGINE_B, () -> catalog.fleet().members().contains(self));
  }

  /** On a worker: keeps the batch node waiting for the executor. */
  public static void announceWorker(Transport transport, Catalog catalog) {
    Deadline end = Deadline.after(LONGEST.dividedBy(2));
    announce(transport, catalog, Member.Role.BATCH, end::passed);
  }

  /** For a command that replaces either node, as neither process can speak between the two. */
  public static void announceRestart(Transport transport, Catalog catalog, BooleanSupplier done) {
    announce(transport, catalog, Member.Role.ENGINE_B, done);
    announce(transport, catalog, Member.Role.BATCH, done);
  }

  private static void announce(
      Transport transport, Catalog catalog, Member.Role to, BooleanSupplier started) {
    Deadline end = Deadline.after(SLOWEST);
    Thread.startVirtualThread(() -> {
      while (!started.getAsBoolean() && !end.passed()) {
        for (Member node : catalog.fleet().withRole(to)) {
          transport.send(node.address(), BatchProtocol.STARTING, Method.NOTHING);
        }
        LockSupport.parkNanos(REPEAT.toNanos());
      }
    });
  }

  /** On the node that waits. */
  public void listen(Transport transport) {
    transport.serve(
        BatchProtocol.STARTING,
        nothing -> {
          heardUntil = Deadline.after(REPEAT.multipliedBy(10));
          return CompletableFuture.completedFuture(nothing);
        });
  }

  public boolean isUnderWay() {
    return !heardUntil.passed();
  }
}
