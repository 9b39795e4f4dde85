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
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

  private final Script script;
  private final Session watcher;
  private final List<Session> sessions;
  private final IntSupplier listedWaiters;
  private final Crashes crashes;
  private final Tally tally;
  private final Referee referee;
  private final List<Step> remaining;

  Play(Script script, List<Session> all, IntSupplier listedWaiters, Crashes crashes, Tally tally) {
    this.script = script;
    this.watcher = all.getFirst();
    this.sessions = all.subList(1, all.size());
    this.listedWaiters = listedWaiters;
    this.crashes = crashes;
    this.tally = tally;
    referee = new Referee(sessions, tally);
    remaining = new ArrayList<>(script.steps());
    for (int number = 1; number <= sessions.size(); number++) {
      remaining.add(new Statement(number, "COMMIT -- at the end"));
    }
  }

  Verdict run() {
    try {
      while (!remaining.isEmpty()) {
        Step step = remaining.stream().filter(this::isDue).findFirst().orElseThrow();
        remaining.remove(step);
        switch (step) {
          case Statement statement -> send(statement);
          case Step.Flip flip -> flip(flip);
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
    List<Session> rivals =
        busy(other -> !Collections.disjoint(other.statement().targets(), statement.targets()));
    // Which of its locks a waiting statement holds so far depends on the plan.
    if (rivals.stream().anyMatch(rival -> rival.statement().takesSeveralLocks())
        || (statement.contains("at the end") && !session.tested.inTransaction())) {
      return;
    }
    referee.note(statement);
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
      tally.add("waits");
      referee.note("#   " + statement.session() + " waits");
      if (!busy(other -> other != session && other.statement().mayRace(statement)).isEmpty()) {
        cancel(session);
      }
    }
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

  /** Two that wait on one table would race when they wake, even in PostgreSQL. */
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
      sessions.forEach(session -> session.transaction.forcedOff(flip.table()));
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
      if (!answers(session)) {
        throw referee.stillWaits(session);
      }
      referee.bothAnswered(session);
      return true;
    }
    List<Session> cycle = busy(each -> waitsForItself(each, blockers));
    if (!cycle.isEmpty() && breaksDeadlock(cycle)) {
      return true;
    }
    awaitTurntable();
    for (Session session : busy(each -> each.actual().isDone())) {
      if (session.hasAskedOracle()) {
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
          && listedWaiters.getAsInt() >= busy(each -> !each.actual().isDone()).size()) {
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
    if (cycle.stream().map(session -> session.statement().targets()).distinct().count() == 2
        && cycle.size() == 3) {
      throw referee.parted("a deadlock that reordering a queue could end");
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
          && listedWaiters.getAsInt() >= running.size()) {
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
      running.forEach(session -> blockers.put(session, blockersOf(session)));
      if (blockers.values().stream().noneMatch(Set::isEmpty)) {
        return blockers;
      }
    }
  }

  private Set<Session> blockersOf(Session session) {
    String ids =
        watcher.oracle.must("SELECT unnest(pg_blocking_pids(" + session.oracle.processId() + "))");
    return sessions.stream()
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
