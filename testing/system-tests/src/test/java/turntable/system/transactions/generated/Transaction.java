package turntable.system.transactions.generated;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What has befallen one transaction, which decides what it may be told that PostgreSQL's is not.
 */
final class Transaction {
  /** Whether another took one of its locks after a crash or a forced flip. */
  enum Overtaken {
    NO,
    /** The other may have let go, so that the lock can be granted again. */
    PERHAPS,
    BY_OPEN_TRANSACTION,
    BY_COMMIT
  }

  final List<Statement> statements = new ArrayList<>();

  /** PostgreSQL's answers at the snapshot to the reads that may follow, by their text. */
  final Map<String, Answer> atSnapshot = new HashMap<>();

  /** The plain reads that it has been answered. */
  final Map<Statement, Answer> reads = new LinkedHashMap<>();

  Overtaken overtaken = Overtaken.NO;

  /** Whether the lock that was taken from it was only a reader's. */
  boolean lostOnlyReads;

  /** Whether an error has ended it, so that COMMIT rolls back. */
  boolean failed;

  private final List<Transaction> passed = new ArrayList<>();
  private final Set<String> lostKeysSinceSnapshot = new HashSet<>();
  private final Set<String> lockedSinceSnapshot = new HashSet<>();
  private final Set<String> writtenSinceSnapshot = new HashSet<>();
  private final Set<String> redefinedSinceSnapshot = new HashSet<>();
  private boolean mayHaveLostRead;
  private boolean mayHaveLostLocks;
  private boolean readBeforeForce;

  /** Whether a write of it has returned rows, so that its commit surely changes some. */
  boolean wrote;

  boolean wroteSinceRollback;

  boolean keepsSnapshot() {
    return statements.stream()
            .anyMatch(statement -> statement.contains("REPEATABLE READ", "SERIALIZABLE"))
        && statements.stream().anyMatch(Statement::takesSnapshot);
  }

  boolean isSerializable() {
    return statements.stream().anyMatch(statement -> statement.contains("SERIALIZABLE"));
  }

  /** If so, it may be refused at a commit of changes, or in place of a duplicate key. */
  boolean mayHaveStaleReads() {
    return isSerializable()
        && statements.stream()
            .filter(this::readsRows)
            .flatMap(each -> Stream.concat(each.tables().stream(), each.targets().stream()))
            .anyMatch(writtenSinceSnapshot::contains);
  }

  /** A plain insert has read its keys only if it is undone. */
  private boolean readsRows(Statement statement) {
    return (statement.startsWith("INSERT") && lastStarting("ROLLBACK TO") < 0)
        ? statement.contains("SELECT", "CONFLICT", "; ")
            || statement.targets().equals(Statement.FAMILY)
        : statement.takesSnapshot();
  }

  boolean mayHaveLostLocks() {
    return mayHaveLostLocks || mayHaveLostRead;
  }

  void enginesCrashed() {
    mayHaveLostLocks |= statements.stream().anyMatch(statement -> !statement.tables().isEmpty());
  }

  /** A {@code busy} one may not have read the table yet. */
  void forcedOff(String table, boolean busy) {
    readBeforeForce |=
        !busy
            && statements.stream()
                .anyMatch(each -> each.isPlainRead() && each.sources().contains(table));
    mayHaveLostLocks |= locks(table);
    mayHaveLostRead |= statements.stream().anyMatch(each -> each.sources().contains(table));
  }

  boolean mustNotCommit() {
    return readBeforeForce && wrote && !failed && lastStarting("ROLLBACK TO") < 0;
  }

  boolean surelyWrites() {
    return wroteSinceRollback && !failed;
  }

  boolean locks(String table) {
    return statements.stream().anyMatch(statement -> statement.targets().contains(table));
  }

  /** PostgreSQL's waiters for the rows of a released savepoint go on to wait for the whole. */
  boolean undidReleasedSavepoint() {
    return lastStarting("RELEASE") >= 0
        && (failed || lastStarting("ROLLBACK TO") == statements.size() - 1);
  }

  private int lastStarting(String prefix) {
    return statements.stream().map(each -> each.startsWith(prefix)).toList().lastIndexOf(true);
  }

  boolean indexes(String table) {
    return statements.stream()
        .anyMatch(each -> each.startsWith("CREATE INDEX") && each.targets().contains(table));
  }

  boolean locksWhole(String table) {
    return statements.stream()
        .anyMatch(statement -> statement.locksTable() && statement.targets().contains(table));
  }

  boolean onlyReads(String table) {
    return statements.stream()
        .allMatch(each -> !each.targets().contains(table) || each.contains("IN ACCESS SHARE MODE"));
  }

  void overtake(Transaction holder, boolean surely) {
    holder.overtaken = surely ? Overtaken.BY_OPEN_TRANSACTION : Overtaken.PERHAPS;
    passed.add(holder);
  }

  void committed() {
    passed.stream()
        .filter(holder -> holder.overtaken == Overtaken.BY_OPEN_TRANSACTION)
        .forEach(holder -> holder.overtaken = Overtaken.BY_COMMIT);
  }

  void mayHaveLetGo() {
    passed.forEach(holder -> holder.overtaken = Overtaken.PERHAPS);
  }

  void sawCommit(Transaction other) {
    if (keepsSnapshot()) {
      for (Statement statement : other.statements) {
        lockedSinceSnapshot.addAll(statement.targets());
        if (statement.changesRows() || statement.redefines()) {
          writtenSinceSnapshot.addAll(statement.targets());
        }
        if (statement.mayRemoveKey()) {
          lostKeysSinceSnapshot.addAll(statement.targets());
        }
        if (statement.redefines()) {
          redefinedSinceSnapshot.addAll(statement.tables());
        }
      }
    }
  }

  /**
   * One whose lock for reading was lost and taken must be refused at a commit that writes, and once
   * its rival has committed, at any statement on tables.
   */
  boolean mayGoOnAsReader(Statement statement) {
    return lostOnlyReads
        && (statement.startsWith("COMMIT")
            ? !wrote
            : overtaken != Overtaken.BY_COMMIT || !usesTables(statement));
  }

  private static boolean usesTables(Statement statement) {
    return !statement.tables().isEmpty()
        && !statement.contains("_advisory_")
        && !(statement.startsWith("SELECT") && statement.contains("_seq"));
  }

  /** As {@link #meetsNewDefinition}, for a table that it only reads. */
  boolean readsNewDefinition(Statement statement) {
    return statement.startsWith("FETCH")
        ? meetsNewDefinition(statement)
        : !Collections.disjoint(redefinedSinceSnapshot, statement.sources());
  }

  boolean meetsNewDefinition(Statement statement) {
    if (statement.startsWith("FETCH")) {
      return statements.stream()
          .filter(each -> each.startsWith("DECLARE"))
          .anyMatch(this::meetsNewDefinition);
    }
    return !Collections.disjoint(redefinedSinceSnapshot, statement.tables());
  }

  /**
   * Whether 40001 is allowed where PostgreSQL goes on: after a lock may have been lost, at a commit
   * of changes after a table that was read has moved by force, and under REPEATABLE READ where a
   * table's rows and its definition or a key are of different times. A planned flip is no reason.
   */
  boolean mayBeRefused(Statement statement) {
    return mayHaveLostLocks
        || ((mayHaveLostRead || mayHaveStaleReads()) && commitsChanges(statement))
        || meetsNewDefinition(statement)
        || (statement.mayAddKey()
            && !Collections.disjoint(lostKeysSinceSnapshot, statement.targets()))
        || (!statement.redefines() && followsOwnChangeOfNewerRows(statement));
  }

  private boolean commitsChanges(Statement statement) {
    return (statement.startsWith("COMMIT") || lastStarting("BEGIN") < 0)
        && statements.stream()
            .anyMatch(each -> each.changesRows() || each.redefines() || each.startsWith("CREATE"));
  }

  private boolean followsOwnChangeOfNewerRows(Statement statement) {
    return statements.stream()
        .filter(Statement::redefines)
        .flatMap(change -> change.targets().stream())
        .anyMatch(
            table -> lockedSinceSnapshot.contains(table) && statement.tables().contains(table));
  }
}
