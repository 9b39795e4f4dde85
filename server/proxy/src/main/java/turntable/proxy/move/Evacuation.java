package turntable.proxy.move;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.spi.Activity;
import turntable.proxy.wire.Listener;

/** Empties a proxy that is to stop. */
public record Evacuation(Services services, Listener listener, Departures departures) {
  /**
   * Sessions go one by one over this time, so that the next proxy plans and compiles the cluster's
   * busy statements while few clients depend on it.
   */
  private static final Duration SPREAD = Duration.ofSeconds(10);

  /** In all, they wait this long for a proxy that falls behind. The whole machine may be busy. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);

  /** The first sessions find no plan made, so they go slowest. This extra gap adds up to 4 s. */
  private static final Duration FIRST_GAP = Duration.ofMillis(200);

  private static final int GAP_SHRINKS_BY = 20;

  private static final Duration LEAST_GAP = Duration.ofMillis(2);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final int SESSIONS_NAMED = 3;

  /** Moves every session to the process that has taken this one's name, however long that takes. */
  public void toSuccessor(Consumer<String> waitingFor) {
    Supplier<Optional<Member>> successor =
        () ->
            Neighbours.of(services).stream()
                .filter(proxy -> proxy.name().equals(services.settings().self().name()))
                .findAny();
    askInTurn(departures.residents(), successor);
    while (listener.served() > 0 || services.sessions().count() > 0) {
      waitingFor.accept(describeRest());
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
      askAgain(departures.residents(), successor);
    }
    awaitEngines();
  }

  /**
   * Moves the sessions that need nothing of this process afterwards. One whose offers fail gets
   * {@code patience}, and is then sent away with the rest. An open transaction may take any time.
   */
  public void toNeighbours(
      Duration patience, Consumer<Predicate<Session>> sendAway, Consumer<String> waitingFor) {
    if (Neighbours.of(services).isEmpty()) {
      return;
    }
    askInTurn(free(), this::anyNeighbour);
    Deadline end = Deadline.after(patience);
    keepAsking(() -> end.passed() ? List.of() : free(), waitingFor);
    Set<Session> untried = untried().stream().map(Resident::session).collect(Collectors.toSet());
    if (!untried.isEmpty()) {
      sendAway.accept(session -> !untried.contains(session));
      keepAsking(this::untried, waitingFor);
    }
    awaitEngines();
  }

  private void keepAsking(Supplier<List<Resident>> residents, Consumer<String> waitingFor) {
    while (!residents.get().isEmpty() && anyNeighbour().isPresent()) {
      waitingFor.accept(describeRest());
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
      askAgain(residents.get(), this::anyNeighbour);
    }
  }

  private Optional<Member> anyNeighbour() {
    return Neighbours.any(services);
  }

  /** Those that have had no chance to move yet. */
  private List<Resident> untried() {
    return free().stream()
        .filter(each -> departures.setbackOf(each.session().processId()).isEmpty())
        .toList();
  }

  private List<Resident> free() {
    return departures.residents().stream().filter(Resident::suitsAnyProxy).toList();
  }

  private void askInTurn(List<Resident> residents, Supplier<Optional<Member>> where) {
    long holds = LONGEST_HOLD.dividedBy(LOOK_EVERY);
    long gap = Math.min(FIRST_GAP.toNanos(), LEAST_GAP.toNanos() * residents.size());
    for (Resident resident : residents) {
      if (Neighbours.of(services).isEmpty()) {
        return;
      }
      gap -= gap / GAP_SHRINKS_BY;
      while (departures.isReceiverBehind() && holds-- > 0) {
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
      departures.ask(resident, where);
      LockSupport.parkNanos(
          gap
              + Math.clamp(
                  SPREAD.toNanos() / residents.size(), LEAST_GAP.toNanos(), LOOK_EVERY.toNanos()));
    }
  }

  /** All at once, they would swamp a proxy that was too slow for them the first time. */
  private void askAgain(List<Resident> residents, Supplier<Optional<Member>> where) {
    for (Resident resident : residents) {
      departures.ask(resident, where);
      LockSupport.parkNanos(LEAST_GAP.toNanos());
    }
  }

  /** An engine frees a session's advisory locks if nobody tells it where that has gone. */
  private void awaitEngines() {
    do {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    } while (services.dispatcher().isForwarding());
  }

  private String describeRest() {
    List<Activity> left =
        services.sessions().local().sorted(Comparator.comparingInt(Activity::processId)).toList();
    if (left.isEmpty()) {
      return "clients that are logging in";
    }
    return left.stream()
        .limit(SESSIONS_NAMED)
        .map(each ->
            "session "
                + each.processId()
                + " ("
                + departures.setbackOf(each.processId()).orElse(each.state())
                + ")")
        .collect(
            Collectors.joining(
                ", ",
                "",
                left.size() > SESSIONS_NAMED
                    ? " and " + (left.size() - SESSIONS_NAMED) + " more"
                    : ""));
  }
}
