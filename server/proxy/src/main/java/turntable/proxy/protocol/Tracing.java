package turntable.proxy.protocol;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.EagerThreads;
import turntable.net.Trace;
import turntable.proxy.session.QueryTexts;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Values;

/**
 * Traces a sample of a session's transactions, a lone statement being one, and logs where the time
 * of the slow ones went.
 */
final class Tracing {
  private static final Logger LOG = LoggerFactory.getLogger("Trace");

  private final Session session;
  private boolean drawn;
  private @Nullable Trace trace;
  private long thresholdNanos;
  private int roundTrips;
  private String firstQuery = "";

  Tracing(Session session) {
    this.session = session;
  }

  /** For each message that arrives. */
  void begin() {
    if (drawn) {
      return;
    }
    drawn = true;
    Values values = session.settings().values();
    int oneIn = values.traced() ? 1 : values.traceOneIn();
    if (oneIn > 0 && ThreadLocalRandom.current().nextInt(oneIn) == 0) {
      thresholdNanos = values.traced() ? 0 : 1_000_000 * values.traceThresholdMillis();
      roundTrips = 0;
      trace = new Trace();
      EagerThreads.setTrace(trace);
    }
  }

  /** Once the client has been told that it may send more. */
  void answered() {
    drawn = session.transaction().inBlock();
    Trace ended = trace;
    if (ended == null) {
      return;
    }
    if (roundTrips++ == 0) {
      firstQuery = session.describe().query();
    }
    if (drawn) {
      return;
    }
    trace = null;
    EagerThreads.setTrace(null);
    if (ended.nanos() >= thresholdNanos) {
      List<Trace.Step> steps = ended.steps();
      int trips = roundTrips;
      String query = firstQuery;
      // Off the network thread, since writing a log can block.
      Thread.startVirtualThread(() -> log(steps, trips, query));
    }
  }

  private void log(List<Trace.Step> steps, int trips, String query) {
    LOG.info(
        "session {} took {} ms in {} round trips | {} | {}",
        session.processId(),
        millis(steps.stream().mapToLong(Trace.Step::nanos).sum()),
        trips,
        steps.stream()
            .map(step -> nameOf(step.node()) + " " + step.activity() + " " + millis(step.nanos()))
            .collect(Collectors.joining(", ")),
        QueryTexts.logged(query));
  }

  private String nameOf(@Nullable Address node) {
    return node == null
        ? session.services().settings().self().name()
        : session.services().catalog().fleet().members().stream()
            .filter(member -> member.address().equals(node))
            .map(Member::name)
            .findAny()
            .orElseGet(node::toString);
  }

  private static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.2f", nanos / 1e6);
  }
}
