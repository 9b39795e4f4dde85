package turntable.proxy.move;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.session.Services;

/**
 * Evens out the sessions of one machine's proxies, so that a new one fills and one that limps
 * empties. Each tells its neighbours now and then how many it has, and they may send it some.
 */
public final class Balance {
  public record Load(Member proxy, int sessions) {}

  public static final Method<Load, Method.Nothing> TELL =
      Method.of("proxy.load", Load.class, Method.Nothing.class);

  private static final Duration EVERY = Duration.ofMillis(500);

  /**
   * The system deals connections out by chance. A difference that chance explains moves nothing.
   */
  private static final int DEVIATIONS = 4;

  /** The receiver must plan these sessions' statements, so it gets no more than this at a time. */
  private static final int MOST_AT_ONCE = 100;

  private static final int FIRST_AT_ONCE = 4;
  private static final int GROWTH_DIVISOR = 8;

  private final Services services;
  private final Departures departures;

  private Balance(Services services, Departures departures) {
    this.services = services;
    this.departures = departures;
  }

  /** It goes on until the proxy's timer stops. */
  public static void keep(Transport transport, Services services, Departures departures) {
    Balance balance = new Balance(services, departures);
    transport.serveBlocking(TELL, balance::hear);
    var _ =
        services
            .timer()
            .scheduleWithFixedDelay(
                () -> balance.tell(transport),
                EVERY.toMillis(),
                EVERY.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  private void tell(Transport transport) {
    Member self = services.settings().self();
    Fleet fleet = services.catalog().fleet();
    // While it is replacing a process, or being replaced, its count says nothing.
    if (!fleet.limps(self) && !fleet.standsAside(self) && isAlone(fleet)) {
      Neighbours.of(services)
          .forEach(proxy ->
              transport.send(proxy.address(), TELL, new Load(self, services.sessions().count())));
    }
  }

  private boolean isAlone(Fleet fleet) {
    return fleet.members().stream()
        .filter(node -> node.name().equals(services.settings().self().name()))
        .toList()
        .equals(List.of(services.settings().self()));
  }

  private Method.Nothing hear(Load other) {
    Fleet fleet = services.catalog().fleet();
    int own = services.sessions().count();
    int surplus =
        fleet.limps(services.settings().self())
            ? Math.ceilDiv(own, Math.max(1, Neighbours.of(services).size()))
            : Math.min(surplus(own, other.sessions()), roomAt(other));
    if (surplus > 0 && isAlone(fleet)) {
      List<Resident> free = new ArrayList<>(departures.residents());
      free.removeIf(resident -> !resident.suitsAnyProxy());
      Collections.shuffle(free);
      // One that is in a long transaction must not act on old news.
      Deadline stale = Deadline.after(EVERY.multipliedBy(2));
      free.stream()
          .limit(surplus)
          .forEach(resident ->
              departures.ask(
                  resident, () -> Optional.of(other.proxy()).filter(_ -> !stale.passed())));
    }
    return Method.NOTHING;
  }

  /** A proxy with few sessions may be new, and warms up as it grows. */
  private int roomAt(Load other) {
    return FIRST_AT_ONCE
        + (departures.isReceiverBehind() ? 0 : Math.max(0, other.sessions()) / GROWTH_DIVISOR);
  }

  static int surplus(int own, int others) {
    return own - others > DEVIATIONS * Math.sqrt(Math.max(0, own + others))
        ? Math.min((own - others) / 2, MOST_AT_ONCE)
        : 0;
  }
}
