package turntable.proxy.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.proxy.ddl.rebase.Rebase;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.syntax.QualifiedName;

/** Stages a transaction's schema changes in its work, and gets them ready for the commit. */
public final class StagedChanges {
  /** What happens to a new table at the commit: it is flipped, or else dropped. */
  public record Deferred(long tableId, @Nullable Engine flipTo) {}

  record Mark(int changes, int deferred, int truncated) {
    static final Mark START = new Mark(0, 0, 0);
  }

  private final ClusterAccess cluster;
  private final TransactionState transaction;
  private final StagedDefinitions staged;
  private final List<Deferred> atCommit = new ArrayList<>();
  private final List<QualifiedName> truncated = new ArrayList<>();

  private volatile boolean makesTableOnA;

  StagedChanges(ClusterAccess cluster, TransactionState transaction) {
    this.cluster = cluster;
    this.transaction = transaction;
    this.staged =
        new StagedDefinitions(
            renewed -> transaction.work().restage(renewed), () -> transaction.work().writesRows());
  }

  boolean isEmpty() {
    return staged.isEmpty();
  }

  /** The newest entries heard of, with these changes. */
  Entries entries() {
    return staged.over(cluster.mirror().current());
  }

  /** See {@link StagedDefinitions#overtaken}. */
  boolean overtaken() {
    return staged.overtaken();
  }

  public List<EntryChange> changes() {
    return staged.changes();
  }

  public void add(EntryChange change) {
    if (transaction.past().isEntered()) {
      transaction.past().requireAbsent("change a definition");
    }
    transaction.memory().chargeStaged(Rebase.entryOf(change));
    Entries committed = cluster.mirror().current();
    if (change instanceof EntryChange.Create create
        && create.entry().kind() == Entry.Kind.TABLE
        && create.engine() == Engine.A) {
      makesTableOnA = true;
    }
    transaction.work().stage(change);
    staged.add(change, committed);
  }

  /** For any thread. */
  public boolean makesTableOnA() {
    return makesTableOnA;
  }

  /** Gives some of the first {@code count} staged changes others in their place. */
  public void renew(int count, Map<EntryChange, EntryChange> renewed) {
    Set<EntryChange> first = Collections.newSetFromMap(new IdentityHashMap<>());
    first.addAll(staged.changes().subList(0, count));
    staged.restage(change ->
        first.contains(change) && Rebase.entryOf(change) == null
            ? renewed.getOrDefault(change, change)
            : change);
  }

  /** Between statements only, as it knows of no {@link Savepoints#undoPoint}. */
  public void thinOut() {
    if (staged.isWorthThinning()) {
      transaction.memory().freeStaged(staged.thinOut(transaction.savepoints().stagedCounts()));
    }
  }

  public List<Long> alterationsOf(long sequenceId) {
    return staged.alterationsOf(sequenceId);
  }

  public void noteTruncated(List<QualifiedName> tables) {
    truncated.addAll(tables);
  }

  /**
   * Whether the table was created or truncated since the last savepoint, as COPY FREEZE requires.
   */
  public boolean isFresh(long tableId, Predicate<QualifiedName> namesIt) {
    Mark last = transaction.savepoints().stagedAtLast();
    return truncated.stream().skip(last.truncated()).anyMatch(namesIt)
        || staged.changes().stream()
            .skip(last.changes())
            .anyMatch(change ->
                change instanceof EntryChange.Create create && create.entry().id() == tableId);
  }

  /** The tables that get a new or changed index at the commit. */
  public List<Long> newlyIndexed() {
    return staged.indexedTables();
  }

  public List<Deferred> atCommit() {
    return atCommit;
  }

  /** Adds what the catalog is to check or record with them. */
  void complete() {
    if (!staged.isEmpty()) {
      staged.thinOut(Set.of());
    }
    List<Long> locked = transaction.work().heldExclusively();
    if (!locked.isEmpty() || !staged.isEmpty()) {
      ExclusiveCommits.recording(locked, staged.changes(), cluster)
          .forEach(transaction.work()::stage);
    }
    if (!staged.isEmpty()) {
      rebase();
      staged.forEachRoleUse(transaction.work()::stage);
      staged.replacedTables().stream()
          .filter(id -> !transaction.work().holds(id, LockMode.SHARE))
          .forEach(id -> transaction.work().stage(new EntryChange.SameRows(id)));
    }
  }

  void rebase() {
    staged.over(RetryBudget.waitFor(cluster.mirror()::confirmed));
  }

  void unstageFrom(int count) {
    staged.keepFirst(count, alteration -> transaction.sequences().endAlteration(alteration));
  }

  Mark mark() {
    return new Mark(staged.changes().size(), atCommit.size(), truncated.size());
  }

  void undoTo(Mark mark) {
    unstageFrom(mark.changes());
    atCommit.subList(mark.deferred(), atCommit.size()).clear();
    truncated.subList(mark.truncated(), truncated.size()).clear();
  }

  void endTransaction() {
    makesTableOnA = false;
    atCommit.clear();
    truncated.clear();
  }
}
