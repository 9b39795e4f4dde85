package turntable.proxy.move;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Lag;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Sends a limping proxy's clients back to the load balancer. Their transactions keep locks over its
 * slow links, which holds up the clients of every other proxy. Forwarding their bytes to another
 * machine would cross the same links.
 */
public final class Dismissal {
  private static final Logger LOG = LoggerFactory.getLogger(Dismissal.class);

  private static final Duration EVERY = Duration.ofMillis(200);

  /**
   * A limp's verdict outlasts its cause, so the proxy watches itself for this long. By then the
   * load balancer has heard of it too.
   */
  private static final Duration WATCHED = Duration.ofMillis(1_500);

  /** A hundred a second, since each must log in again elsewhere. */
  private static final int PER_TURN = 20;

  private final Services services;
  private final Departures departures;
  private final Lag.Meter trips = new Lag.Meter();

  // Only the proxy's timer uses these.
  private final Queue<Resident> toGo = new ArrayDeque<>();
  private Deadline watchEnds = Deadline.after(WATCHED);
  private boolean decided;

  private Dismissal(Services services, Departures departures) {
    this.services = services;
    this.departures = departures;
  }

  /** It goes on until the proxy's timer stops. */
  public static void keep(Services services, Departures departures) {
    var _ =
        services
            .timer()
            .scheduleWithFixedDelay(
                new Dismissal(services, departures)::takeTurn,
                EVERY.toMillis(),
                EVERY.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  private void takeTurn() {
    if (!limpsAlone()) {
      watchEnds = Deadline.after(WATCHED);
      trips.reset();
      decided = false;
      toGo.clear();
      services.dispatcher().followFlips(true);
      return;
    }
    long start = System.nanoTime();
    var _ =
        services
            .catalog()
            .readPoint(new long[0], Deadline.after(TimeLimits.SILENCE))
            .whenComplete((_, _) -> trips.add(System.nanoTime() - start));
    // A process that keeps being stopped takes its turns just as it goes on, and its trips are
    // quick.
    boolean staysSlow =
        watchEnds.passed() && (trips.read().standsOutFrom(0) || services.catalog().keepsStalling());
    // One flip after another could overtake a commit, which would keep its locks and its session.
    services.dispatcher().followFlips(!staysSlow);
    if (!staysSlow) {
      return;
    }
    if (!decided) {
      // The balancer has stopped sending clients here, so a later one has chosen this proxy.
      decided = true;
      toGo.addAll(departures.residents());
      LOG.warn("This proxy stays slow, and sends its {} clients to the others", toGo.size());
    }
    for (int i = 0; i < PER_TURN && !toGo.isEmpty(); i++) {
      Resident resident = toGo.remove();
      resident.connection().runBetweenTransactions(() -> dismiss(resident));
    }
  }

  private boolean limpsAlone() {
    Fleet fleet = services.catalog().fleet();
    return fleet.limps(services.settings().self())
        && fleet.withRole(Member.Role.PROXY).stream()
            .anyMatch(other -> !fleet.limps(other) && !fleet.standsAside(other));
  }

  /** A session stays if it may have what a new one would lack. */
  private void dismiss(Resident resident) {
    Session session = resident.session();
    if (limpsAlone()
        && session.temporary().name() == null
        && resident.named().cursors().isEmpty()
        && session.channels().listenedTo().isEmpty()
        && session.transaction().advisoryOwnerId() == 0) {
      resident
          .connection()
          .abort(
              new SqlException(
                      SqlState.ADMIN_SHUTDOWN,
                      "terminating connection because the proxy is stopping work while it is slow")
                  .with('H', "Connect again."));
    }
  }
}
