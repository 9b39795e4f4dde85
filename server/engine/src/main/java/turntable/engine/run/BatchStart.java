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
 * Tells a node of the Spark cluster that is starting, which takes many seconds, from one that has
 * failed. Any job waits for a planned start. After a failure, only the writes that it cut short do.
 */
public final class BatchStart {
  /** Several times what a start usually takes. */
  public static final Duration LONGEST = Duration.ofSeconds(60);

  /** A start that takes longer has failed, however busy the machine is. */
  public static final Duration SLOWEST = Duration.ofMinutes(3);

  private static final Duration REPEAT = Duration.ofMillis(500);

  private final Announcements planned = new Announcements(BatchProtocol.STARTING);
  private final Announcements recovery = new Announcements(BatchProtocol.RECOVERING);

  /** On the batch node: keeps the engine nodes waiting until it has joined the fleet. */
  public static void announce(Transport transport, Catalog catalog, Member self) {
    announce(transport, catalog, Member.Role.ENGINE_B, () -> hasJoined(catalog, self));
  }

  /** On a batch node that follows a failed one: until its executors work, or none can come. */
  public static void announceRecovery(Transport transport, Catalog catalog, Member self) {
    if (catalog.version() >= BatchProtocol.RECOVERING_SINCE) {
      repeat(
          BatchProtocol.RECOVERING,
          transport,
          catalog,
          Member.Role.ENGINE_B,
          () ->
              hasJoined(catalog, self)
                  && (catalog.fleet().withRole(Member.Role.SPARK_WORKER).isEmpty()
                      || isStaffed(transport, self)));
    }
  }

  private static boolean hasJoined(Catalog catalog, Member self) {
    return catalog.fleet().members().contains(self);
  }

  private static boolean isStaffed(Transport transport, Member node) {
    return transport
        .call(node.address(), BatchProtocol.STAFFED, Method.NOTHING, Deadline.after(REPEAT))
        .exceptionally(_ -> false)
        .join();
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
    repeat(BatchProtocol.STARTING, transport, catalog, to, started);
  }

  private static void repeat(
      Method<Method.Nothing, Method.Nothing> message,
      Transport transport,
      Catalog catalog,
      Member.Role to,
      BooleanSupplier started) {
    Deadline end = Deadline.after(SLOWEST);
    Thread.startVirtualThread(() -> {
      while (!started.getAsBoolean() && !end.passed()) {
        for (Member node : catalog.fleet().withRole(to)) {
          transport.send(node.address(), message, Method.NOTHING);
        }
        LockSupport.parkNanos(REPEAT.toNanos());
      }
    });
  }

  /** On the node that waits. */
  public void listen(Transport transport) {
    planned.listen(transport);
    recovery.listen(transport);
  }

  /** Whether a planned start is. */
  public boolean isUnderWay() {
    return planned.goOn();
  }

  public boolean isRecovering() {
    return recovery.goOn();
  }

  private static final class Announcements {
    private final Method<Method.Nothing, Method.Nothing> message;
    private volatile Deadline heardUntil = Deadline.after(Duration.ZERO);

    Announcements(Method<Method.Nothing, Method.Nothing> message) {
      this.message = message;
    }

    void listen(Transport transport) {
      transport.serve(
          message,
          nothing -> {
            heardUntil = Deadline.after(REPEAT.multipliedBy(10));
            return CompletableFuture.completedFuture(nothing);
          });
    }

    boolean goOn() {
      return !heardUntil.passed();
    }
  }
}
