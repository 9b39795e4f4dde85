package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.net.Deadline;
import turntable.system.transactions.generated.Transaction.Overtaken;

/**
 * Plays one script. Each statement goes to Turntable and then to PostgreSQL, and the next follows
 * once every statement has its answer or is known to be waiting on both. The servers are asked who
 * waits, so time decides only when something is wrong.
 */
final class Play {
  /** Well over the longest wait that is promised. */
  private static final Duration NEVER = Duration.ofSeconds(15);

  /** A statement that has neither answered nor been listed by now is taken to be waiting. */
  private static final Duration UNLISTED = Duration.ofSeconds(5);

  private static final Duration UNLISTED_WAIT = Duration.ofMillis(100);
  private static final Duration BEFORE_ASKING_TURNTABLE = Duration.ofMillis(25);
  private static final Duration BEFORE_ASKING_POSTGRES = Duration.ofMillis(2);

  /** False for a blocker that is only ahead in the queue of a relation or an advisory lock. */
  private static final String HOLDS_IT =
      """
      NOT EXISTS (
        SELECT FROM pg_locks w WHERE pid = waiter AND NOT granted AND locktype IN ('relation', 'advisory') AND NOT EXISTS (
          SELECT FROM pg_locks h, (VALUES
              ('AccessShare', '^AccessEx'), ('RowShare', '^(Access)?Ex'), ('RowExclusive', '^(ShareLock|ShareRow|(Access)?Ex)'),
              ('ShareUpdateExclusive', '^(Share|(Access)?Ex)'), ('Share', 'Exclusive'), ('ShareRowExclusive', '^Share|Exclusive'),
              ('Exclusive', '^(?!AccessShare)'), ('AccessExclusive', '')) c (wanted, held)
          WHERE h.pid = blocker AND h.granted AND w.mode = wanted || 'Lock' AND h.mode ~ held
            AND (h.relation, h.tuple, h.classid, h.objid) IS NOT DISTINCT FROM (w.relation, w.tuple, w.classid, w.objid)))
      """;

  private final Script script;
  private final Session watcher;
  private final Gate gate;
  private final List<Session> sessions;
  private final ToIntFunction<String> listedWaiters;
  private final Crashes crashes;
  private final Tally tally;
  private final Referee referee;
  private final List<Step> remaining;

  Play(
      Script script,
      List<Session> all,
      ToIntFunction<String> listedWaiters,
      Crashes crashes,
      Tally tally) {
    this.script = script;
    this.watcher = all.getFirst();
    this.sessions = all.subList(2, all.size());
    this.gate = new Gate(all.get(1));
    this.listedWaiters = listedWaiters;
    this.crashes = crashes;
    this.tally = tally;
    referee = new Referee(sessions, watcher, tally);
    remaining = new ArrayList<>(script.steps());
    for (int number = 1; number <= sessions.size(); number++) {
      remaining.add(new Statement(number, "COMMIT -- at the end"));
    }
  }

  Verdict run() {
    try {
      while (!remaining.isEmpty()) {
        Step step = remaining.stream().filter(this::isDue).findFirst().orElse(null);
        if (step == null) {
          requireNonNull(gate.held(), "every session waits");
          goOn();
          continue;
        }
        remaining.remove(step);
        switch (step) {
          case Statement statement -> send(statement);
          case Step.Flip flip -> flip(flip);
          case Step.GoOn _ -> goOn();
          case Step.Crash _ -> {
            referee.note(step);
            crashes.awaitNext();
            tally.add("crashes");
            interrupt(busy(_ -> true));
            sessions.forEach(session -> session.transaction.enginesCrashed());
            settle();
          }
        }
      }
      goOn();
      script.finalReads().forEach(this::compareFinal);
      return new Verdict.Agreed();
    } catch (Referee.Stop stop) {
      return stop.verdict;
    }
  }

  private boolean isDue(Step step) {
    return !(step instanceof Statement statement && sessionOf(statement).isBusy());
  }

  private Session sessionOf(Statement statement) {
    return sessions.get(statement.session() - 1);
  }

  /** The latest first, since its statement is what ends the waits of the others. */
  private List<Session> busy(Predicate<Session> test) {
    return sessions.stream()
        .filter(Session::isBusy)
        .filter(test)
        .sorted(Comparator.comparingLong(Session::sentAt).reversed())
        .toList();
  }

  private void send(Statement statement) {
    Session session = sessionOf(statement);
    if (statement.gate() != null) {
      goOn();
    }
    if (!holdingUnknownLocks(statement).isEmpty()
        || (statement.contains("at the end") && !session.tested.inTransaction())) {
      return;
    }
    referee.note(statement);
    if (statement.gate() != null) {
      gate.closeFor(session, statement);
    }
    boolean hadSnapshot = session.transaction.keepsSnapshot();
    session.send(statement);
    session.mayNotKnowOfCrash = crashes.fleetIsUnsettled();
    if (session.mayNotKnowOfCrash) {
      session.transaction.enginesCrashed();
    }
    if (!hadSnapshot && session.transaction.keepsSnapshot()) {
      readAtSnapshot(session);
    }
    awaitTurntable();
    if (!session.actual().isDone() && session.transaction.overtaken == Overtaken.NO) {
      session.askOracle();
    }
    settle();
    if (session.isBusy()) {
      noteWait(session);
    }
    if (busy(gate::holds).stream().anyMatch(held -> held != session)) {
      tally.add("statements beside one that computes");
    }
  }

  /** Which of its locks a waiting statement holds so far depends on the plan. */
  private List<Session> holdingUnknownLocks(Statement statement) {
    return busy(other ->
        !gate.holds(other)
            && other.statement().takesSeveralLocks()
            && !Collections.disjoint(other.statement().targets(), statement.targets()));
  }

  private void noteWait(Session session) {
    if (isAtGate(session, awaitPostgres())) {
      referee.note("#   " + session.statement().session() + " computes");
      return;
    }
    tally.add("waits");
    referee.note("#   " + session.statement().session() + " waits");
    if (!busy(other -> other != session && mayRace(session, other)).isEmpty()) {
      cancel(session);
    }
  }

  /** Whether PostgreSQL leaves it to chance what two waiting statements do once they wake. */
  private boolean mayRace(Session one, Session other) {
    if (isAtGate(other, awaitPostgres())) {
      return false;
    }
    // One that will stop at the gate locks no row when it wakes.
    boolean stops = gate.holds(one) || gate.holds(other);
    return (!stops && one.statement().mayWantRowOf(other.statement()))
        || one.mayCommitUnder(other)
        || other.mayCommitUnder(one)
        || script.statements().anyMatch(each -> each.sendsOn(one.statement(), other.statement()));
  }

  private boolean isAtGate(Session session, Map<Session, Set<Session>> blockers) {
    return blockers.getOrDefault(session, Set.of()).contains(gate.keeper);
  }

  private void goOn() {
    Session held = gate.held();
    if (held == null) {
      return;
    }
    referee.note(new Step.GoOn());
    while (gate.holds(held) && !holdingUnknownLocks(held.statement()).isEmpty()) {
      cancel(holdingUnknownLocks(held.statement()).getFirst());
    }
    boolean waits = gate.holds(held);
    openGate();
    settle();
    if (waits && held.isBusy()) {
      noteWait(held);
    }
  }

  private void openGate() {
    gate.open();
    Deadline deadline = Deadline.after(UNLISTED);
    while (listedWaiters.applyAsInt(Gate.NAME) > 0 && !deadline.passed()) {
      // Its wait there would pass for a wait for a row.
    }
  }

  /** False if Turntable needs no value from the gate, as when no row matches. */
  private boolean reachesGate(Session session) {
    Deadline deadline = Deadline.after(UNLISTED);
    while (!session.actual().isDone() && !deadline.passed()) {
      if (listedWaiters.applyAsInt(Gate.NAME) > 0) {
        return true;
      }
    }
    return false;
  }

  private void readAtSnapshot(Session session) {
    if (script.statements().anyMatch(Statement::locksTable)) {
      script
          .statements()
          .filter(statement -> sessionOf(statement) == session && statement.isPlainRead())
          .forEach(read ->
              session.transaction.atSnapshot.computeIfAbsent(read.sql(), watcher::readOnOracle));
    }
  }

  /** For one that would race with another when they wake, even in PostgreSQL. */
  private void cancel(Session session) {
    tally.add("waits cancelled");
    referee.note("#   " + session.statement().session() + " is cancelled");
    session.tested.cancel();
    if (!ends(session.actual(), NEVER)) {
      throw referee.wrong(session, "error " + Answer.CANCELLED);
    } else if (!session.hasAskedOracle() || !session.actual().join().isError(Answer.CANCELLED)) {
      throw referee.parted("a wait ended as it was cancelled");
    }
    session.cancelOnOracle();
    settle();
  }

  private void flip(Step.Flip flip) {
    if (!script.tables().contains(flip.table())) {
      return;
    }
    referee.note(flip);
    CompletableFuture<Answer> flipped =
        watcher.tested.start(
            "ALTER TABLE IF EXISTS %s SET ENGINE %s%s"
                .formatted(flip.table(), flip.engine(), flip.force() ? " FORCE" : ""));
    if (!ends(flipped, NEVER) || flipped.join().isError()) {
      throw referee.wrong("flip", flipped.isDone() ? "" + flipped.join() : "waits", "a flip");
    }
    boolean locked = sessions.stream().anyMatch(each -> each.transaction.locks(flip.table()));
    tally.add((flip.force() ? "forced flips" : "flips") + (locked ? " of a locked table" : ""));
    if (flip.force()) {
      interrupt(busy(each -> each.statement().tables().contains(flip.table())));
      sessions.forEach(session -> session.transaction.forcedOff(flip.table(), session.isBusy()));
    }
    settle();
  }

  /**
   * A new writer cannot tell which lock a commit had, unless that was only on the rows it wrote.
   */
  private void interrupt(List<Session> waiting) {
    waiting.forEach(Session::mayLosePlace);
    if (script.statements().anyMatch(Statement::mayLockBeyondRows)) {
      waiting.forEach(Session::mayStartOver);
    }
  }

  private void compareFinal(String sql) {
    Answer actual = watcher.tested.run(sql);
    Answer expected = watcher.oracle.run(sql);
    if (!actual.matches(expected)) {
      throw referee.endsDifferently(sql, actual, expected);
    }
  }

  /** Judges answers until all that are left wait on both servers. */
  private void settle() {
    while (judgeOne()) {
      // Each answer may have freed another session.
    }
  }

  private boolean judgeOne() {
    for (Session session : busy(each -> !each.hasAskedOracle() && each.actual().isDone())) {
      referee.answeredFirst(session);
      return true;
    }
    Map<Session, Set<Session>> blockers = awaitPostgres();
    for (Session session : busy(each -> each.hasAskedOracle() && !blockers.containsKey(each))) {
      if (gate.holds(session)) {
        openGate();
      }
      if (!answers(session)) {
        // PostgreSQL's own failure in the statement ahead is what freed this one there.
        busy(Session::brokeOracle).forEach(referee::bothAnswered);
        throw referee.stillWaits(session);
      }
      referee.bothAnswered(session);
      return true;
    }
    for (Session session : busy(each -> isAtGate(each, blockers) && !reachesGate(each))) {
      tally.add("statements that Turntable did not bring to the gate");
      referee.note("#   " + session.statement().session() + " does not come to the gate");
      openGate();
      return true;
    }
    List<Session> cycle = busy(each -> waitsForItself(each, blockers));
    if (!cycle.isEmpty() && breaksDeadlock(cycle)) {
      return true;
    }
    awaitTurntable();
    for (Session session : busy(each -> each.actual().isDone())) {
      if (session.hasAskedOracle() && !isAtGate(session, blockers)) {
        referee.didNotWait(session, requireNonNull(blockers.get(session)));
      }
      return true;
    }
    return false;
  }

  /** For a statement that PostgreSQL has answered. Turntable may first have locks to pass on. */
  private boolean answers(Session session) {
    for (int seconds = 0; seconds < NEVER.toSeconds(); seconds++) {
      if (ends(session.actual(), Duration.ofSeconds(1))) {
        return true;
      } else if (session.expected().join().isError()
          && listedWaiters.applyAsInt("") >= busy(each -> !each.actual().isDone()).size()) {
        referee.waitsRatherThanFail(session);
      }
    }
    return false;
  }

  /** PostgreSQL's own detector is off, so that it can be given the victim that Turntable chose. */
  private boolean breaksDeadlock(List<Session> cycle) {
    if (cycle.stream().anyMatch(session -> session.transaction.mayHaveLostLocks())) {
      throw referee.parted("a deadlock ran through a lock that may be lost");
    }
    Map<Session, Set<Session>> holders = new HashMap<>();
    cycle.forEach(session -> holders.put(session, blockersOf(session, HOLDS_IT)));
    boolean reorders = cycle.stream().noneMatch(session -> waitsForItself(session, holders));
    if (reorders && cycle.stream().anyMatch(gate::holds)) {
      // The one that is let past would stand at the gate, and so give no answer.
      openGate();
    }
    if (!ends(any(cycle, Session::actual), NEVER)) {
      throw referee.wrong(cycle.getFirst(), "error " + Answer.DEADLOCK);
    }
    // The victim's locks can be freed, and another can answer, before the victim hears.
    Optional<Session> victim =
        cycle.stream()
            .filter(session -> ends(session.actual(), Duration.ofSeconds(1)))
            .filter(session -> session.actual().join().isError(Answer.DEADLOCK))
            .findFirst();
    if (reorders) {
      throw victim.isPresent()
          ? referee.wrong(victim.get(), "a change to the order of a queue")
          : referee.parted("a deadlock ended with a change to the order of a queue");
    }
    victim.ifPresent(session -> {
      session.cancelOnOracle();
      referee.accept(session);
    });
    return victim.isPresent();
  }

  private static boolean waitsForItself(Session session, Map<Session, Set<Session>> blockers) {
    Set<Session> reached = new HashSet<>(blockers.getOrDefault(session, Set.of()));
    for (int i = 0; i < Script.SESSIONS; i++) {
      List.copyOf(reached).forEach(each -> reached.addAll(blockers.getOrDefault(each, Set.of())));
    }
    return reached.contains(session);
  }

  /** Turntable does not list a wait for an advisory lock under this schema. */
  private boolean waitsUnlisted(Session session) {
    return session.statement().contains("_advisory_") && !ends(session.actual(), UNLISTED_WAIT);
  }

  /** Returns once each statement has answered or is listed as waiting. */
  private void awaitTurntable() {
    Deadline deadline = Deadline.after(UNLISTED);
    while (true) {
      List<Session> running =
          busy(session -> !session.actual().isDone() && !waitsUnlisted(session));
      if (running.isEmpty()) {
        return;
      } else if (deadline.passed()) {
        tally.add("waits missing from turntable.lock_waits");
        return;
      } else if (!ends(any(running, Session::actual), BEFORE_ASKING_TURNTABLE)
          && listedWaiters.applyAsInt("") >= running.size()) {
        return;
      }
    }
  }

  /**
   * Returns once each statement has answered or is blocked, with the blockers of those that are.
   */
  private Map<Session, Set<Session>> awaitPostgres() {
    while (true) {
      List<Session> running = busy(each -> each.hasAskedOracle() && !each.expected().isDone());
      if (running.isEmpty()) {
        return Map.of();
      } else if (ends(any(running, Session::expected), BEFORE_ASKING_POSTGRES)) {
        continue;
      }
      Map<Session, Set<Session>> blockers = new HashMap<>();
      running.forEach(session -> blockers.put(session, blockersOf(session, "true")));
      if (blockers.values().stream().noneMatch(Set::isEmpty)) {
        return blockers;
      }
    }
  }

  private Set<Session> blockersOf(Session session, String condition) {
    String ids =
        watcher.oracle.must(
            "SELECT blocker FROM (VALUES (%d)) w (waiter), unnest(pg_blocking_pids(waiter)) blocker WHERE %s"
                .formatted(session.oracle.processId(), condition));
    return Stream.concat(sessions.stream(), Stream.of(gate.keeper))
        .filter(other -> ids.contains("(" + other.oracle.processId() + ")"))
        .collect(Collectors.toSet());
  }

  private static CompletableFuture<?> any(
      List<Session> among, Function<Session, CompletableFuture<Answer>> answer) {
    return CompletableFuture.anyOf(among.stream().map(answer).toArray(CompletableFuture<?>[]::new));
  }

  private static boolean ends(CompletableFuture<?> work, Duration within) {
    return work.thenApply(_ -> true)
        .completeOnTimeout(false, within.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
