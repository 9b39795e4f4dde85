package turntable.proxy.drift;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.KnownShape;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * Tells the controller what this proxy has seen, and learns which shapes other proxies have passed.
 * Used by one thread.
 */
final class ControllerLink {
  private static final int MAX_BATCH = 10_000;
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private final Transport transport;
  private final Catalog catalog;
  private final Shapes shapes;
  private final Meter meter;
  private final Rehearsal rehearsal;
  private final Set<Watch> untoldShapes = new HashSet<>();
  private final List<Use> untoldUses = new ArrayList<>();
  private long verdictsSeen;

  ControllerLink(
      Transport transport, Catalog catalog, Shapes shapes, Meter meter, Rehearsal rehearsal) {
    this.rehearsal = rehearsal;
    this.transport = transport;
    this.catalog = catalog;
    this.shapes = shapes;
    this.meter = meter;
  }

  void exchange(long builds) {
    List<Member> controllers = catalog.fleet().withRole(Member.Role.CONTROLLER);
    Traffic traffic = meter.take();
    if (controllers.isEmpty()) {
      return;
    }
    // Uses first: the shape of each is then already among the changes.
    shapes.uses.drainTo(untoldUses, MAX_BATCH - untoldUses.size());
    shapes.changed.drainTo(untoldShapes, Shapes.MAX_NEWS);
    List<ControlProtocol.Calls> calls = shapes.takeCalls();
    Stream<KnownShape> forced =
        Stream.of(Shapes.FORCED_TO_A)
            .filter(shape -> calls.stream().anyMatch(each -> each.shape() == shape.key()));
    Observations seen =
        new Observations(
            builds,
            Stream.concat(untoldShapes.stream().map(watch -> watch.known), forced).toList(),
            untoldUses,
            calls,
            traffic,
            meter.takeRehearsals(),
            verdictsSeen);
    Verdicts verdicts =
        Transport.await(
            transport.call(
                controllers.getFirst().address(),
                ControlProtocol.OBSERVE,
                seen,
                Deadline.after(MAX_WAIT)));
    rehearsal.ask(verdicts.rehearse());
    untoldShapes.clear();
    untoldUses.clear();
    verdictsSeen = verdicts.verdictsSeen();
    for (long key : verdicts.passed()) {
      shapes.passedElsewhere(key, builds);
    }
  }
}
