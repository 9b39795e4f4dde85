package turntable.proxy.drift;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.FlipRate;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Runs;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;

/**
 * Tells the controller what this proxy has seen, and learns which shapes other proxies have passed.
 */
final class ControllerLink {
  private static final int MAX_BATCH = 10_000;
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private final Transport transport;
  private final Catalog catalog;
  private final Shapes shapes;
  private final RunCounts runs;
  private final Meter meter;
  private final Rehearsal rehearsal;
  private final Slowdowns slowdowns;
  private final FlipRate flips;
  private final Set<Watch> untoldShapes = new HashSet<>();
  private final List<Use> untoldUses = new ArrayList<>();
  private List<Runs> untoldRuns = List.of();
  private long batch;
  private long verdictsSeen;

  /** A deputy gets reports only once it has asked for them, since they cost it memory. */
  private volatile boolean deputyListens;

  ControllerLink(
      Transport transport,
      Catalog catalog,
      Shapes shapes,
      RunCounts runs,
      Meter meter,
      Rehearsal rehearsal,
      Slowdowns slowdowns,
      FlipRate flips) {
    this.flips = flips;
    this.slowdowns = slowdowns;
    this.rehearsal = rehearsal;
    this.transport = transport;
    this.catalog = catalog;
    this.shapes = shapes;
    this.runs = runs;
    this.meter = meter;
  }

  /** A controller that has just started may ask for a report before this proxy has heard of it. */
  void awaitController() {
    for (Deadline deadline = Deadline.after(MAX_WAIT);
        listener().isEmpty() && !deadline.passed(); ) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  void reportToDeputy() {
    deputyListens = true;
  }

  private Optional<Member> listener() {
    Optional<Member> controller = ControlProtocol.controllerIn(catalog);
    if (controller.isPresent()) {
      deputyListens = false;
    }
    return deputyListens ? ControlProtocol.adviserIn(catalog) : controller;
  }

  /** Returns once the controller has all the runs so far, or throws RpcException. */
  synchronized void exchange(long builds) {
    if (!untoldRuns.isEmpty()) {
      send(builds);
    }
    untoldRuns = runs.take();
    batch = ThreadLocalRandom.current().nextLong();
    send(builds);
  }

  private void send(long builds) {
    Optional<Member> listener = listener();
    Traffic traffic = meter.take();
    flips.note(traffic);
    if (listener.isEmpty()) {
      throw new RpcException(RpcException.Reason.NOT_SENT, "no controller is running");
    }
    // Uses first: the shape of each is then already among the changes.
    shapes.uses.drainTo(untoldUses, MAX_BATCH - untoldUses.size());
    shapes.changed.drainTo(untoldShapes, Shapes.MAX_NEWS);

    Stream<KnownShape> forced =
        Stream.of(Shapes.FORCED_TO_A)
            .filter(shape -> untoldRuns.stream().anyMatch(each -> each.shape() == shape.key()));
    Observations seen =
        new Observations(
            builds,
            Stream.concat(untoldShapes.stream().map(Watch::told), forced).toList(),
            untoldUses,
            untoldRuns,
            traffic,
            meter.takeRehearsals(),
            verdictsSeen,
            batch,
            slowdowns.take());
    Verdicts verdicts =
        Transport.await(
            transport.call(
                listener.get().address(), ControlProtocol.OBSERVE, seen, Deadline.after(MAX_WAIT)));
    rehearsal.ask(verdicts.rehearse());
    untoldShapes.clear();
    untoldUses.clear();
    untoldRuns = List.of();
    verdictsSeen = verdicts.verdictsSeen();
    for (long key : verdicts.passed()) {
      shapes.passedElsewhere(key, builds);
    }
  }
}
