package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One session of a script: a connection to each server, and the statement under way on them. */
final class Session {
  final Link tested;
  final Link oracle;
  Transaction transaction = new Transaction();

  /** Whether its statement was sent just after a crash. */
  boolean mayNotKnowOfCrash;

  private long sentAt;
  private boolean mayHaveStartedOver;
  private boolean mayHaveLostPlace;
  private @Nullable CompletableFuture<Answer> actual;
  private @Nullable CompletableFuture<Answer> expected;

  Session(Link tested, Link oracle) {
    this.tested = tested;
    this.oracle = oracle;
  }

  void send(Statement statement) {
    transaction.statements.add(statement);
    sentAt = System.nanoTime();
    mayHaveStartedOver = false;
    mayHaveLostPlace = false;
    actual = tested.start(statement.sent());
  }

  void askOracle() {
    // It would refuse other transactions than Turntable does. The referee checks the difference.
    expected = oracle.start(statement().sent().replace("SERIALIZABLE", "REPEATABLE READ"));
  }

  void answered() {
    actual = null;
    expected = null;
  }

  /**
   * A statement that waits through a crash or a forced flip may start over, on a newer snapshot.
   */
  void mayStartOver() {
    mayHaveStartedOver = true;
  }

  /** No queue outlasts a crash or a forced flip. */
  void mayLosePlace() {
    mayHaveLostPlace = true;
  }

  boolean mayHaveLostPlace() {
    return isBusy() && mayHaveLostPlace;
  }

  boolean mayHaveStartedOver() {
    return isBusy() && mayHaveStartedOver;
  }

  String progress() {
    return "%s: Turntable %s, PostgreSQL %s".formatted(statement(), soFar(actual), soFar(expected));
  }

  private static String soFar(@Nullable CompletableFuture<Answer> answer) {
    return answer == null ? "was not asked" : answer.isDone() ? "" + answer.join() : "waits";
  }

  /** The other's snapshot could come before or after this commit. */
  boolean mayCommitUnder(Session other) {
    return transaction.statements.size() == 1
        && statement().changesRows()
        && !Collections.disjoint(statement().targets(), other.statement().sources());
  }

  /** Whether Turntable has answered, and PostgreSQL has had an internal error. */
  boolean brokeOracle() {
    return actual().isDone()
        && hasAskedOracle()
        && expected().isDone()
        && expected().join().isError("XX000");
  }

  long sentAt() {
    return sentAt;
  }

  boolean isBusy() {
    return actual != null;
  }

  boolean hasAskedOracle() {
    return expected != null;
  }

  Statement statement() {
    return transaction.statements.getLast();
  }

  CompletableFuture<Answer> actual() {
    return requireNonNull(actual);
  }

  CompletableFuture<Answer> expected() {
    return requireNonNull(expected);
  }

  /** Leaves PostgreSQL's session as an error of the statement would. */
  void failOnOracle() {
    oracle.run(statement().startsWith("COMMIT") ? "ROLLBACK" : "SELECT 1 / 0");
  }

  void cancelOnOracle() {
    oracle.cancel();
    expected().join();
  }

  /** Has PostgreSQL run a read that fails with 55P03 rather than wait for a lock. */
  Answer readOnOracle(String sql) {
    oracle.must("BEGIN; SET LOCAL lock_timeout = 1");
    Answer read = oracle.run(sql);
    return new Answer(read.text(), oracle.run("ROLLBACK").state(), read.message());
  }
}
