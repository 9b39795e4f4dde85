package turntable.engine.run;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.engineapi.BatchProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Tells a batch node that is starting, which takes many seconds, from one that is gone. */
public final class BatchStart {
  /** Several times what a start takes on a busy machine. */
  private static final Duration LONGEST = Duration.ofSeconds(60);

  private static final Duration REPEAT = Duration.ofMillis(500);

  private volatile Deadline heardUntil = Deadline.after(Duration.ZERO);

  /** On the batch node: keeps the engine nodes waiting until it has joined the fleet. */
  public static void announce(Transport transport, Catalog catalog, Member self) {
    Deadline end = Deadline.after(LONGEST);
    Thread.startVirtualThread(() -> {
      while (!catalog.fleet().members().contains(self) && !end.passed()) {
        for (Member node : catalog.fleet().withRole(Member.Role.ENGINE_B)) {
          transport.send(node.address(), BatchProtocol.STARTING, Method.NOTHING);
        }
        LockSupport.parkNanos(REPEAT.toNanos());
      }
    });
  }

  /** On an engine node. */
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
