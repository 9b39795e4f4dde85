package turntable.system.transactions.generated;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;
import turntable.system.transactions.generated.Transaction.Overtaken;

/**
 * Judges each answer. Where Turntable may differ from PostgreSQL and does, it brings PostgreSQL
 * into line, or ends the play if it cannot. Every such permission is here or in {@link
 * Transaction}.
 */
final class Referee {
  /** Ends a play early. */
  static final class Stop extends RuntimeException {
    final transient Verdict verdict;

    Stop(Verdict verdict) {
      this.verdict = verdict;
    }
  }

  private static final @Nullable String FORBIDDEN = System.getProperty("interleavings.forbid");

  private static final String STARTED_OVER =
      "a write that waited through a crash or FORCE started over behind a locker";

  private static final String LOST_PLACE = "a wait lost its place in the queue at a crash or FORCE";

  private final List<Session> sessions;
  private final Session watcher;
  private final Tally tally;
  private final List<String> transcript = new ArrayList<>();

  /** Whether a statement may have read other values than PostgreSQL's, and stored them unseen. */
  private boolean rowsMayDiffer;

  Referee(List<Session> sessions, Session watcher, Tally tally) {
    this.watcher = watcher;
    this.sessions = sessions;
    this.tally = tally;
  }

  void note(Object line) {
    transcript.add(line.toString());
  }

  /** Turntable has answered, and PostgreSQL has not been asked. */
  void answeredFirst(Session session) {
    Answer actual = session.actual().join();
    if (session.transaction.overtaken != Overtaken.NO) {
      answeredAfterLosingLock(session, actual);
    } else if (isAllowedRefusal(session, actual)) {
      session.failOnOracle();
      accept(session);

    } else {
      if (session.statement().startsWith("COMMIT") && !actual.isError()) {
        requireReadsStillHold(session);
      }
      session.askOracle();
    }
  }

  /** A SERIALIZABLE writer must have read what there is to read just before its commit. */
  private void requireReadsStillHold(Session session) {
    Transaction transaction = session.transaction;
    if (!transaction.isSerializable() || !transaction.surelyWrites()) {
      return;
    }
    transaction.reads.forEach((read, earlier) -> {
      if (read.tables().stream().noneMatch(transaction::locks)) {
        Answer now = watcher.readOnOracle(read.sent());
        if (!now.isError() && !now.text().equals(earlier.text())) {
          throw wrong(session, "40001, as " + read.sql() + " now gives " + now);
        }
        tally.add("reads that held at a serializable commit");
      }
    });
  }

  void bothAnswered(Session session) {
    Answer actual = session.actual().join();
    Answer expected = session.expected().join();
    rowsMayDiffer |= session.mayHaveStartedOver() && session.statement().dependsOnOtherRows();
    if (session.statement().isPlainRead() && !actual.isError() && !expected.isError()) {
      compareRead(session, actual, expected);
    } else if (actual.matches(expected)) {
      accept(session);
    } else if (actual.isError(Answer.REFUSED)
        && expected.isError(Answer.UNIQUE_VIOLATION)
        && session.transaction.mayHaveStaleReads()) {
      tally.add("40001 in place of a duplicate key");
      accept(session);
    } else if (session.mayHaveStartedOver()
        && actual.hasRows()
        && !expected.hasRows()
        && !expected.isError()) {
      throw parted(STARTED_OVER);
    } else if (!isAllowedRefusal(session, actual)) {
      throw differs(session, expected.toString(), actual.isError() && expected.isError());
    } else if (expected.state() == TransactionState.IDLE && !expected.isError()) {
      throw parted("refused after a wait, when PostgreSQL had committed");
    } else {
      session.failOnOracle();
      accept(session);
    }
  }

  /**
   * Turntable has answered while PostgreSQL waits for the blockers. Some errors may come at once,
   * since they hold for the committed rows and change nothing.
   */
  void didNotWait(Session session, Set<Session> blockers) {
    Answer actual = session.actual().join();
    Statement statement = session.statement();
    if (isAllowedRefusal(session, actual)
        || actual.isError(Answer.CHECK_VIOLATION)
        || actual.isError(Answer.IN_USE)
        || actual.isBadSql()) {
      session.cancelOnOracle();
      accept(session);
      return;
    }
    if (session.mayHaveStartedOver() && statement.dependsOnOtherRows() && !actual.hasRows()) {
      throw parted(STARTED_OVER);
    }
    for (Session blocker : blockers) {
      if (statement.contains("KEY SHARE")
          && statement.neverWaits()
          && !blocker.transaction.locksWhole(statement.targets().getFirst())) {
        throw parted(
            "PostgreSQL waited despite SKIP LOCKED or NOWAIT, to share a row's later versions");
      } else if (blocker.transaction.undidReleasedSavepoint()) {
        throw parted("PostgreSQL waited on for a savepoint that was released and then undone");
      } else if (blocker.mayHaveLostPlace()
          && (statement.locksTable() || blocker.statement().locksTable())) {
        throw parted(LOST_PLACE);
      } else if (!blocker.transaction.mayHaveLostLocks()) {
        throw differs(session, "waits", actual.isError());
      } else if (othersWait(session)) {
        throw parted("a lock was lost while others waited");
      }
    }
    for (Session blocker : blockers) {
      tally.add("locks lost to a crash or FORCE, and taken by another");
      note("#   " + statement.session() + " takes a lock that another session has lost");
      session.transaction.overtake(
          blocker.transaction,
          statement.locksTable()
              ? !actual.isError()
              : actual.hasRows()
                  && !statement.contains("DO NOTHING", "_seq")
                  && !(statement.startsWith("SELECT") && actual.state() == TransactionState.IDLE));
      blocker.transaction.lostOnlyReads =
          statement.keepsReadersOff()
              && statement.targets().stream().allMatch(blocker.transaction::onlyReads);
      blocker.oracle.run("ROLLBACK");
    }
  }

  /** PostgreSQL has answered, and Turntable still waits. */
  Stop stillWaits(Session session) {
    if (session.mayHaveLostPlace()
        && sessions.stream()
            .anyMatch(other ->
                other != session
                    && other.isBusy()
                    && other.actual().isDone()
                    && other.statement().targets().equals(session.statement().targets()))) {
      return parted(LOST_PLACE);
    }
    Answer expected = session.expected().join();
    return sessions.stream().anyMatch(each -> each.transaction.mayHaveLostLocks())
        ? parted("locks were claimed again in another order")
        : differs(session, expected.toString(), expected.isError());
  }

  /** PostgreSQL has failed the statement, and Turntable lists it as waiting. */
  void waitsRatherThanFail(Session session) {
    if (session.statement().takesSeveralLocks() || failsBeforeLocking(session)) {
      throw stillWaits(session);
    }
  }

  /**
   * Before it asks for a row's lock, PostgreSQL tests a CHECK against the row at its snapshot, and
   * whether that row has been replaced since.
   */
  private static boolean failsBeforeLocking(Session session) {
    return session.hasAskedOracle()
        && session.expected().isDone()
        && (session.expected().join().isError(Answer.CHECK_VIOLATION)
            || session.expected().join().isError(Answer.REFUSED))
        && (!session.actual().isDone() || session.actual().join().isError(Answer.DEADLOCK));
  }

  /** PostgreSQL has rolled this transaction back, to let the one that took its lock go on. */
  private void answeredAfterLosingLock(Session session, Answer actual) {
    Statement statement = session.statement();
    boolean hadFailed = session.transaction.failed;
    if (actual.isError(Answer.REFUSED)
        || actual.isError(Answer.ALREADY_FAILED)
        || actual.isBadSql()
        || statement.sql().equals("ROLLBACK")
        || statement.startsWith("SAVEPOINT", "RELEASE", "CREATE TABLE")
        || (hadFailed && statement.startsWith("COMMIT"))) {
      accept(session);
    } else if (session.transaction.overtaken == Overtaken.PERHAPS
        || actual.isError(Answer.DEADLOCK)
        || statement.startsWith("ROLLBACK TO", "FETCH", "DECLARE")) {
      throw parted("a lost lock was granted again or given up");
    } else if (session.transaction.mayGoOnAsReader(statement)) {
      throw parted(
          "a reader went on after a failure, with nothing of its rival's to see or overwrite");
    } else if (session.transaction.overtaken == Overtaken.BY_OPEN_TRANSACTION
        && session.mayNotKnowOfCrash) {
      throw parted("a statement outran the news of a crash, before its rival had committed");
    } else {
      throw wrong(session, "40001, as another has its lock");
    }
  }

  /**
   * PostgreSQL shows a table that was rewritten after the snapshot as empty. Turntable must give
   * the table as it was.
   */
  private void compareRead(Session session, Answer actual, Answer expected) {
    Transaction transaction = session.transaction;
    Statement statement = session.statement();

    Answer earlier = transaction.atSnapshot.get(statement.sql());
    if (earlier != null
        && isJudgedBySnapshot(session)
        && !actual.isError()
        && transaction.meetsNewDefinition(statement)) {
      if (!actual.text().equals(earlier.text())
          && !(actual.matches(expected) && expected.text().matches("(.*\\d\\|.*)"))) {
        throw differs(session, earlier + ", as at the snapshot", false);
      }

    } else if (!actual.matches(expected)) {
      throw differs(session, expected.toString(), false);
    }
    accept(session);
  }

  private boolean isAllowedRefusal(Session session, Answer actual) {
    boolean allowed =
        actual.isError(Answer.REFUSED) && session.transaction.mayBeRefused(session.statement());
    if (allowed) {
      tally.add("40001 where it is allowed");
    }
    return allowed;
  }

  /** Takes Turntable's answer as right. Both servers are now in the same state. */
  void accept(Session session) {
    Answer actual = session.actual().join();
    Statement statement = session.statement();
    Transaction transaction = session.transaction;
    if (statement.startsWith("COMMIT") && !actual.isError() && transaction.mustNotCommit()) {
      throw wrong(session, "40001, as it read a table that was then moved by force");
    }
    note("#   " + statement.session() + " gets " + actual);
    tally.add(actual.isError() ? "answers: " + actual.text() : "answers: no error");
    boolean wrote = statement.changesRows() && !actual.isError() && actual.hasRows();
    transaction.wrote |= wrote;
    // A query over WITH has rows even if its write has none.
    transaction.wroteSinceRollback |= wrote && !statement.startsWith("WITH");
    transaction.wroteSinceRollback &= !statement.undoes();
    if (statement.isPlainRead() && !actual.isError()) {
      transaction.reads.put(statement, actual);
    }
    boolean undone = actual.isError() || statement.undoes() || transaction.failed;
    transaction.failed = actual.state() == TransactionState.FAILED;
    if (undone) {
      transaction.mayHaveLetGo();
    } else if (actual.state() == TransactionState.IDLE) {
      transaction.committed();
    }
    if (actual.state() == TransactionState.IDLE) {
      session.transaction = new Transaction();
      if (!undone) {
        sessions.forEach(other -> other.transaction.sawCommit(transaction));
      }
    }
    session.answered();
  }

  /**
   * @param orderMayDecide whether the order in which the statement met its rows would explain it
   */
  private Stop differs(Session session, String expected, boolean orderMayDecide) {
    Statement statement = session.statement();
    if (orderMayDecide && statement.takesSeveralLocks()) {
      return parted("rows were met in another order");
    }
    Answer actual = session.actual().getNow(null);
    if ((actual == null
            || actual.isError(Answer.DEADLOCK)
            || actual.isError(Answer.LOCK_NOT_AVAILABLE))
        && sessions.stream()
            .anyMatch(each -> statement.tables().stream().anyMatch(each.transaction::indexes))) {
      return parted("CREATE INDEX took an exclusive lock");
    }
    if (failsBeforeLocking(session)) {
      return parted("a write waited for a row where PostgreSQL fails first");
    }
    if (expected.startsWith("error " + Answer.REFUSED)
        && statement.neverWaits()
        && sessions.stream()
            .anyMatch(other ->
                other != session
                    && statement.targets().stream().anyMatch(other.transaction::locks))) {
      return parted("a row that had changed since the snapshot was passed over as locked");
    }
    if (expected.startsWith("error " + Answer.DEADLOCK)
        && sessions.stream()
            .anyMatch(other -> other != session && (other.mayHaveLostPlace() || isVictim(other)))) {
      return parted("PostgreSQL chose its own victim among two that raised their table locks");
    }
    if (expected.startsWith("error XX000")) {
      return parted("PostgreSQL had an internal error");
    }
    if (rowsMayDiffer && (actual == null || !actual.isError(Answer.REFUSED))) {
      return parted(STARTED_OVER);
    }
    if (session.transaction.readsNewDefinition(statement) && !isJudgedBySnapshot(session)) {
      return parted("PostgreSQL reads a table that was rewritten after the snapshot as empty");
    }
    if (sessions.stream().anyMatch(each -> each.transaction.mayHaveLostLocks())
        && !statement.isPlainRead()
        && (statement.neverWaits() || othersWait(session))) {
      return parted("a lock was lost, and no wait shows who took it");
    }
    return wrong(session, expected);
  }

  /** Whether it is a read of tables that must look just as they did at the snapshot. */
  private static boolean isJudgedBySnapshot(Session session) {
    Transaction transaction = session.transaction;
    Statement statement = session.statement();
    Answer earlier = transaction.atSnapshot.get(statement.sql());
    return earlier != null
        && !earlier.isError()
        && statement.tables().stream().noneMatch(transaction::locks);
  }

  private static boolean isVictim(Session session) {
    return session.isBusy()
        && session
            .actual()
            .thenApply(answer -> answer.isError(Answer.DEADLOCK))
            .completeOnTimeout(false, 1, TimeUnit.SECONDS)
            .join();
  }

  private boolean othersWait(Session session) {
    return sessions.stream().anyMatch(other -> other != session && other.isBusy());
  }

  Stop endsDifferently(String sql, Answer actual, Answer expected) {
    return rowsMayDiffer && !actual.isError()
        ? parted(STARTED_OVER)
        : wrong("at the end, " + sql, actual.toString(), expected.toString());
  }

  Stop wrong(Session session, String expected) {
    Answer actual = session.actual().getNow(null);
    sessions.stream()
        .filter(other -> other != session && other.isBusy())
        .forEach(other -> note("#   " + other.progress()));
    return wrong(session.statement().toString(), actual == null ? "waits" : "" + actual, expected);
  }

  Stop wrong(String step, String actual, String expected) {
    note("# WRONG: " + step + "\n#   Turntable: " + actual + "\n#   expected:  " + expected);
    return new Stop(
        new Verdict.Wrong(
            "%s: %s, not %s".formatted(form(step), sort(actual), sort(expected)),
            String.join("\n", transcript)));
  }

  private static String form(String step) {
    return step.replaceAll("^\\d: ", "").replaceAll("\\d+", "N").replaceAll("\\bs\\b", "t");
  }

  private static String sort(String answer) {
    return answer.matches("(error|waits|40001).*")
        ? answer.replaceAll("( \\(|,).*", "")
        : "an answer";
  }

  Stop parted(String reason) {
    if (FORBIDDEN != null && reason.matches(".*(" + FORBIDDEN + ").*")) {
      sessions.stream().filter(Session::isBusy).forEach(each -> note("#   " + each.progress()));
      return new Stop(new Verdict.Wrong(reason, String.join("\n", transcript)));
    }
    return new Stop(new Verdict.Parted(reason));
  }
}
