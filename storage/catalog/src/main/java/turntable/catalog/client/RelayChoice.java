package turntable.catalog.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * Decides which relay a node's requests go through, if any. Its home is the one that {@link
 * RelayTimes} prefers, or the direct way if it has none. When the way in use is blocked, or its
 * relay limps, it takes the first other relay, member or engine node that reaches the leader, and
 * it goes home as soon as it can. Only progress depends on it.
 */
final class RelayChoice {
  /** A relay's nodes all ask at once when the leader fails, so each must ask seldom. */
  private static final Duration SPACING = Duration.ofMillis(150);

  private static final Duration HOME_CHECK = Duration.ofSeconds(1);

  /** Longer than an election, which a thousand nodes dialling the members would only delay. */
  private static final Duration MEMBERS_SPARED = Duration.ofMillis(2_500);

  /**
   * A node with relays asks one member at a time, this often, and keeps to it for a few questions.
   */
  private static final Duration MEMBER_SPACING = Duration.ofMillis(500);

  private static final int QUESTIONS_PER_MEMBER = 8;

  private static final int ENGINES_PER_ZONE = 2;
  private static final int ENGINES_ASKED = 6;

  /** The way without a relay. */
  interface Direct {
    List<Address> members();

    /** Whether the leader, or too many of the others, have been silent. */
    boolean isBlocked();

    /** Whether half of the members or more have been silent. */
    boolean lacksMajority();

    /** Asks the members where they stand. */
    void probe();
  }

  private final Scheduler scheduler;
  private final List<Address> relays;
  private final @Nullable RelayTimes times;
  private final Direct direct;
  private final Probes probes;
  private final Runnable onChange;
  private volatile @Nullable Address home;
  private volatile @Nullable Address chosen;
  private volatile Deadline relaysSilentAt;
  private volatile Fleet fleet = new Fleet(0, List.of());
  // Only the client's thread uses the rest.
  private Deadline nextHomeCheck;
  private Deadline membersSparedUntil;
  private Deadline nextMemberQuestion;
  private int memberQuestions;

  RelayChoice(
      Transport transport,
      Scheduler scheduler,
      List<Address> relays,
      Direct direct,
      Runnable onChange) {
    this.scheduler = scheduler;
    this.relays = List.copyOf(relays);
    this.direct = direct;
    this.onChange = onChange;
    probes = new Probes(transport, scheduler, SPACING);
    home = relays.isEmpty() ? null : relays.getFirst();
    times = home == null ? null : new RelayTimes(transport, scheduler, relays);
    chosen = home;
    relaysSilentAt = scheduler.after(MEMBERS_SPARED);
    nextMemberQuestion = scheduler.after(Duration.ZERO);
    nextHomeCheck = scheduler.after(HOME_CHECK);
    membersSparedUntil = scheduler.after(MEMBERS_SPARED);
  }

  /** {@code troubled} says that a request was slow or failed a moment ago. */
  void tick(boolean troubled) {
    if (times != null) {
      home = times.prefer();
    }
    Address relay = chosen;
    if (troubled && relay != null) {
      ask(relay);
    }
    if (relay != null && fleet.limpsAt(relay)) {
      (home == null ? direct.members() : relays).forEach(this::ask);
    }
    if (troubled && isBlocked()) {
      relays.forEach(this::ask);
      if (home == null) {
        direct.members().forEach(this::ask);
        if (direct.lacksMajority()) {
          askSomeEngines();
        }
      } else if (scheduler.passed(relaysSilentAt) || scheduler.passed(membersSparedUntil)) {
        askOneMember();
      }
    } else {
      membersSparedUntil = scheduler.after(MEMBERS_SPARED);
      relaysSilentAt = scheduler.after(Probes.PATIENCE);
    }
    if (relay != null && !relay.equals(home) && scheduler.passed(nextHomeCheck)) {
      nextHomeCheck = scheduler.after(HOME_CHECK);
      Address wanted = home;
      if (wanted == null) {
        direct.probe();
      } else {
        ask(wanted);
      }
    }
  }

  private void askSomeEngines() {
    Map<String, Integer> asked = new HashMap<>();
    fleet.engines().stream()
        .filter(engine -> asked.merge(engine.zone(), 1, Integer::sum) <= ENGINES_PER_ZONE)
        .limit(ENGINES_ASKED)
        .forEach(engine -> ask(engine.address()));
  }

  /** While the catalog starts, every node of the cluster is here at once. */
  private void askOneMember() {
    if (scheduler.passed(nextMemberQuestion)) {
      nextMemberQuestion = scheduler.after(MEMBER_SPACING);
      List<Address> members = direct.members();
      int turn = relays.hashCode() + memberQuestions++ / QUESTIONS_PER_MEMBER;
      Address member = members.get(Math.floorMod(turn, members.size()));
      if (probes.isSilent(member) && scheduler.passed(relaysSilentAt)) {
        // Nobody answers at all, not even to say that there is no leader.
        memberQuestions += QUESTIONS_PER_MEMBER;
        member = members.get(Math.floorMod(turn + 1, members.size()));
      }
      ask(member);
    }
  }

  /** The leader has answered this node itself. */
  void leaderHeard() {
    if (home == null && !direct.isBlocked()) {
      choose(null);
    }
  }

  private boolean isBlocked() {
    Address relay = chosen;
    return relay == null ? direct.isBlocked() : probes.isSilent(relay);
  }

  private void ask(Address relay) {
    probes.ask(
        relay,
        Protocol.REACHES_LEADER,
        (reaches, failure) -> {
          if (failure != null) {
            if (Protocol.isGone(failure)) {
              probes.gone(relay);
            }
            return;
          }
          relaysSilentAt = scheduler.after(Probes.PATIENCE);
          if (Boolean.TRUE.equals(reaches)) {
            probes.heard(relay);
            if (isBlocked() || isBetter(relay)) {
              choose(relay);
            }
          } else if (home == null) {
            // It was only a way round, and may follow a leader that has been deposed.
            probes.gone(relay);
          }
        });
  }

  private boolean isBetter(Address relay) {
    Address present = chosen;
    return !fleet.limpsAt(relay)
        && (relay.equals(home) || (present != null && fleet.limpsAt(present)));
  }

  void fleetIs(Fleet newest) {
    fleet = newest;
  }

  private void choose(@Nullable Address relay) {
    synchronized (this) {
      if (Objects.equals(chosen, relay)) {
        return;
      }
      chosen = relay;
    }
    onChange.run();
  }

  @Nullable Address chosen() {
    return chosen;
  }
}
