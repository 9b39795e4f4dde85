package turntable.control.shapes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.KnownShape;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/** Has proxies check shapes, and shows those who wait for a survey that it is getting on. */
public final class ShapeChecks {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Duration FOR_SAMPLES = Duration.ofSeconds(10);

  private final Transport transport;
  private final Catalog catalog;
  private final Headway headway = new Headway();

  public ShapeChecks(Transport transport, Catalog catalog) {
    this.transport = transport;
    this.catalog = catalog;
  }

  public long progress() {
    return headway.rounds();
  }

  KnownShape check(KnownShape shape) {
    return ask(ControlProtocol.CHECK, shape);
  }

  KnownShape checkBans(KnownShape shape) {
    return ask(ControlProtocol.CHECK_BANS, shape);
  }

  private KnownShape ask(Method<KnownShape, KnownShape> question, KnownShape shape) {
    List<Member> proxies = catalog.fleet().withRole(Member.Role.PROXY);
    if (proxies.isEmpty()) {
      throw new RpcException(RpcException.Reason.NOT_SENT, "no proxy is running");
    }
    Member proxy = proxies.get(Math.floorMod(shape.key(), proxies.size()));
    AtomicLong worked = new AtomicLong(Long.MAX_VALUE);
    return await(
        proxy,
        transport.call(proxy.address(), question, shape, Deadline.after(Survey.LONGEST_CHECK)),
        check -> askAbout(shape, proxy, worked, check));
  }

  /** The proxy may only be waiting for a node of engine B. */
  private void askAbout(KnownShape shape, Member proxy, AtomicLong worked, Headway.Check check) {
    var _ =
        transport
            .call(
                proxy.address(),
                ControlProtocol.CHECK_PROGRESS,
                shape.key(),
                Deadline.after(TimeLimits.SILENCE))
            .thenAccept(now -> {
              if (now > worked.getAndSet(now)) {
                check.gotOn();
              }
            });
  }

  /** Has every proxy sample the shapes that it has not timed yet, and report. */
  void sampleEverywhere() {
    Deadline deadline = Deadline.after(FOR_SAMPLES.multipliedBy(2));
    Map<Member, CompletableFuture<?>> answers = new HashMap<>();
    for (Member proxy : catalog.fleet().withRole(Member.Role.PROXY)) {
      answers.put(
          proxy,
          transport.call(
              proxy.address(), ControlProtocol.SAMPLE_NOW, FOR_SAMPLES.toSeconds(), deadline));
    }
    answers.forEach((proxy, answer) -> {
      try {
        await(proxy, answer, Headway.Check::gotOn);
      } catch (RpcException _) {
        // Its shapes stay untimed, as they may without a fault.
      }
    });
  }

  private <R> R await(
      Member proxy, CompletableFuture<R> answer, Consumer<Headway.Check> eachSlice) {
    try (Headway.Check check = headway.begin()) {
      while (!Futures.awaitFor(answer, SLICE_NANOS)) {
        if (!catalog.fleet().members().contains(proxy)) {
          throw new RpcException(
              RpcException.Reason.TIMED_OUT, proxy.name() + " has left the fleet");
        }
        eachSlice.accept(check);
      }
      R answered = Transport.await(answer);
      check.succeeded();
      return answered;
    }
  }
}
