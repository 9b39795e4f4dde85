package turntable.catalog.raft;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Absences;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.catalog.protocol.Standing.Trust;
import turntable.net.Address;

/** Decides when to stand for election or call a recovery. Timing here affects only progress. */
final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  /** A candidate waits twice as long after each failure, so that slow links can carry votes. */
  private static final int CANDIDATE_TICKS = 3;

  private static final int MAX_DOUBLINGS = 4;

  /** Long enough for the word of a leader that makes way to be lost once and sent again. */
  private static final int HEAD_START_TICKS = 10;

  /**
   * How long a majority must stay under suspicion, so that stale reports of it have been replaced.
   */
  private static final int RECOVERY_TICKS = 4;

  /**
   * In the middle of a change, members can disagree on what a majority is. A recovery settles it.
   */
  private static final int STALEMATE_TICKS = 60;

  /** An operator's consent to lose data lapses after 30 s. */
  private static final int CONSENT_TICKS = 600;

  /** Terms that count seconds from here last until 2083, and then still leave room to go on. */
  private static final Instant FIRST_DATED_TERM = Instant.parse("2020-01-01T00:00:00Z");

  private static final int LAST_DATED_TERM = 2_000_000_000;

  private final RaftNodeImpl node;
  private final RaftState state;
  private final TickClock clock;
  private final Suspicion suspicion;
  private final Witnesses witnesses;
  private final LoggedAbsences absences;
  private final RandomGenerator random;
  private final StrandedLeader stranded = new StrandedLeader();
  private long ticks;
  private long nextAttemptTick;
  private int candidateTerm;
  private int failures;
  private long leaderlessTicks;
  private long suspectTicks;
  private int suspectTerm;
  private List<Address> absent = List.of();
  private long consentUntilTick;
  private int termAfterLoss;
  private int termWithoutVoters;

  Elections(
      RaftNodeImpl node,
      TickClock clock,
      Suspicion suspicion,
      Witnesses witnesses,
      LoggedAbsences absences,
      RandomGenerator random) {
    this.absences = absences;
    this.node = node;
    this.state = node.state();
    this.clock = clock;
    this.suspicion = suspicion;
    this.witnesses = witnesses;
    this.random = random;
  }

  /** {@code others} holds the other members that answer. */
  void tick(Standing self, List<Standing> others) {
    ticks++;
    clock.advance(1);
    if (stranded.isDue(self, others)) {
      LOG.warn("{} leaves its leader, which cannot commit without a stuck disk", self.address());
      // The leader steps down when it hears of this term.
      node.toFollower(state.term() + 1);
    }
    if (state.role() == RaftRole.LEADER && !mayLead()) {
      node.toFollower(state.term());
    } else if (state.role() == RaftRole.LEADER) {
      failures = 0;

    } else if (state.leader() != null && !node.isLeaderHeartbeatTimeoutElapsed()) {
      failures = 0;
      nextAttemptTick = ticks + 1 + turn(self, others);
    } else if (state.role() == RaftRole.CANDIDATE && candidateTerm != state.term()) {
      candidateTerm = state.term();
      int wait = CANDIDATE_TICKS << Math.min(failures++, MAX_DOUBLINGS);
      nextAttemptTick = ticks + random.nextInt(wait / 2 + 1, wait + 1);
    } else if (awaitsDisks(self, others)) {
      nextAttemptTick++;
    } else if (ticks >= nextAttemptTick) {
      stand(self, others);
    }
    considerRecovery(self, others);
  }

  /** The time that votes take to be stored does not count, unless enough others could decide. */
  private boolean awaitsDisks(Standing self, List<Standing> others) {
    long storing = others.stream().filter(Standing::storingVote).count();
    long free = others.stream().filter(other -> other.counts() && !other.storingVote()).count();
    return self.storingVote()
        || (state.role() == RaftRole.CANDIDATE
            && storing > 0
            && (suspicion.holdsBallot() || 1 + free < Protocol.majorityOf(self.members().size())));
  }

  /**
   * A closed port is better evidence than silence, so the wait is skipped. The others must still
   * agree.
   */
  void gone(Address member) {
    // A leader calls itself too, and that connection may break.
    if (state.role() != RaftRole.LEADER && new Seat(member).equals(state.leader())) {
      clock.advance(TickClock.SILENCE_TICKS);
      node.leader(null);
    }
  }

  /** For the member that a resigning leader has named. An ordinary vote follows. */
  void standAtOnce() {
    if (state.role() == RaftRole.FOLLOWER && mayStand()) {
      node.toCandidate(false);
    }
  }

  private boolean mayStand() {
    return suspicion.trusted()
        && state.isVotingMember(state.localEndpoint())
        && !absences.now().isOut(Seat.addressOf(state.localEndpoint()));
  }

  /** Whether a forced recovery made this member leader, and only those that are out can help it. */
  boolean leadsWithoutVoters() {
    return state.role() == RaftRole.LEADER && state.term() == termWithoutVoters;
  }

  /** Stops leading, and lets the others try first. */
  void standAside() {
    node.toFollower(state.term());
    nextAttemptTick = ticks + TickClock.SILENCE_TICKS;
  }

  /** Followers miss the same heartbeat. If they all stood at once, they would split the vote. */
  static long turn(Standing self, List<Standing> others) {
    int place = self.members().indexOf(self.address());
    List<Standing> rivals =
        others.stream()
            .filter(other -> other.counts() && !other.address().equals(self.leader()))
            .toList();
    return rivals.stream().filter(other -> self.members().indexOf(other.address()) < place).count()
        + (isOutrun(self, rivals) ? HEAD_START_TICKS : 0);
  }

  /** A leader that makes way for its zone's bad links must not be followed by its neighbour. */
  private static boolean isOutrun(Standing self, List<Standing> rivals) {
    return !isQuick(self)
        && rivals.stream().filter(Elections::isQuick).count()
            >= Protocol.majorityOf(self.members().size());
  }

  private static boolean isQuick(Standing member) {
    return member.majorityLag().worstMillis() < Lag.NOTICEABLE_MILLIS;
  }

  private void stand(Standing self, List<Standing> others) {
    // A refused pre-vote does not pass on its higher term, so the newest log could otherwise be
    // passed over for ever.
    int term = highestTerm(others);
    if (term > state.term() || state.leader() != null || state.role() == RaftRole.CANDIDATE) {
      node.toFollower(term);
    }
    nextAttemptTick = ticks + Math.max(1, self.members().size() - 1) + random.nextInt(2);
    if (self.members().equals(List.of(self.address())) && suspicion.trusted()) {
      node.toSingletonLeader();
    } else if (mayStand()) {
      node.runPreVote();
    }
  }

  /**
   * No one here may know the last term of those left out. Their entries must neither match nor
   * outrank what is committed from now on, so the term leaps. The date outranks a leap of their
   * own.
   */
  void acceptLoss(List<Address> members, Instant now) {
    absent = members;
    long dated = FIRST_DATED_TERM.until(now, ChronoUnit.SECONDS);
    int known = Math.max(state.term(), witnesses.highestTerm());
    termAfterLoss = Math.max(known + Sighting.TERM_LEAP, Math.clamp(dated, 0, LAST_DATED_TERM));
    consentUntilTick = ticks + CONSENT_TICKS;
    if (witnesses.holdTheCatalogBack()) {
      node.toFollower(termAfterLoss);
    }
  }

  private void considerRecovery(Standing self, List<Standing> others) {
    List<Standing> present = Stream.concat(Stream.of(self), others.stream()).toList();
    int majority = Protocol.majorityOf(self.members().size());
    leaderlessTicks =
        present.stream().allMatch(each -> each.leader() == null) ? leaderlessTicks + 1 : 0;
    Absences away = absences.now();
    List<Standing> voters = present.stream().filter(each -> !away.isOut(each.address())).toList();
    if (voters.stream().filter(each -> each.trust() != Trust.SUSPECT).count() >= majority
        && leaderlessTicks < STALEMATE_TICKS) {
      consentUntilTick = 0;
      suspectTicks = 0;
      return;
    }
    boolean consented = ticks < consentUntilTick;
    // Each commit is on a majority of those awaited. With fewer restarted, none can be lost.
    boolean mostRestarted =
        present.stream()
                .filter(each -> each.trust() != Trust.TRUSTED && !away.isExcused(each.address()))
                .count()
            >= majority;
    // Otherwise they may all have disks from before the group grew, and be a minority by now. Only
    // an excused member could tell them.
    List<Address> excused = mostRestarted ? List.of() : away.excused();
    List<Address> answering = present.stream().map(Standing::address).toList();
    List<Address> missing =
        self.members().stream()
            .filter(member -> !answering.contains(member) && !excused.contains(member))
            .filter(member -> !(consented && absent.contains(member)))
            .toList();
    // With a majority of disks lost, no remaining log need hold the last commits.
    boolean tooManyLost =
        !consented && present.stream().filter(each -> !each.whole()).count() >= majority;
    if (ticks % CONSENT_TICKS == CONSENT_TICKS / 10 && !suspicion.trusted()) {
      LOG.warn(
          tooManyLost
              ? "most catalog members lost their disks; only an explicit recovery can go on"
              : "the catalog is waiting for these members: " + missing);
    }
    if (!missing.isEmpty()
        || tooManyLost
        || suspectTerm != state.term()
        || state.role() == RaftRole.CANDIDATE) {
      suspectTerm = state.term();
      suspectTicks = 0;
    } else if (++suspectTicks >= RECOVERY_TICKS
        && mayLead()
        && Collections.max(present, byNewestLog(away)).equals(self)
        && (consented || needsNoHearing(excused) || witnesses.allowRecovery(self))) {
      node.toFollower(Math.max(highestTerm(others), consented ? termAfterLoss : 0));
      if (self.members().equals(List.of(self.address()))) {
        node.toSingletonLeader();
      } else {
        suspicion.openBallot(others, consented ? List.of() : excused);
        node.toCandidate(false);
        termWithoutVoters = consented && voters.size() < majority ? state.term() : 0;
      }
    }
  }

  /** A hearing waits seconds for the nodes that died with an excused member. */
  private boolean needsNoHearing(List<Address> excused) {
    return !excused.isEmpty() && !witnesses.holdTheCatalogBack();
  }

  private static Comparator<Standing> byNewestLog(Absences away) {
    return Comparator.comparingInt(Standing::lastTerm)
        .thenComparingLong(Standing::lastIndex)
        .thenComparing(each -> !away.isOut(each.address()))
        .thenComparing(each -> each.address().toString());
  }

  /** A member whose removal has not committed may hold the newest log. */
  private boolean mayLead() {
    return state.role() != RaftRole.LEARNER
        && (state.isVotingMember(state.localEndpoint())
            || state.committedGroupMembers().isKnownMember(state.localEndpoint()));
  }

  private int highestTerm(List<Standing> others) {
    return others.stream().mapToInt(Standing::term).reduce(state.term(), Math::max);
  }
}
