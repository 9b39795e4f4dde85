package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.retry.Attempt;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * Locks the tables and views that a statement uses, before its snapshot, and again those that its
 * transaction has read, for the commit. A write that uses only its own table locks that as it runs.
 */
public record RelationLocks(ClusterAccess cluster, TransactionState transaction) {
  /** Keeps one entry of the log under a megabyte. */
  private static final int MARKS_PER_COMMIT = 4_096;

  /** Whether other sessions can lock it. A partition has only {@link PartitionLocks}. */
  public static boolean isShared(Item item, Entries entries) {
    return (item.kind() == Entry.Kind.TABLE
            || (item.kind() == Entry.Kind.VIEW && item.partition() == null))
        && isLasting(item, entries);
  }

  public static boolean isLasting(Item item, Entries entries) {
    return item.entry().definedAt() != 0
        && !entries.schemaName(item).startsWith(NameContext.TEMP_PREFIX);
  }

  public static boolean readsSequence(CachedPlan plan, Entries entries) {
    return plan.lookups().stream()
        .anyMatch(name -> name.found() != null && isSequenceRead(name.found(), plan, entries));
  }

  /** Drawing from a sequence holds off its changes in another way. */
  private static boolean isSequenceRead(Item item, CachedPlan plan, Entries entries) {
    return item.kind() == Entry.Kind.SEQUENCE
        && isLasting(item, entries)
        && plan.bound().uses().stream()
            .anyMatch(use -> use.relationId() == item.id() && use.privilege() == Privilege.SELECT);
  }

  private Lockable lockable(Item item, Entries entries) {
    return item.kind() == Entry.Kind.TABLE
        ? new Lockable(entries.asRelation(item), item.entry().definedAt())
        : AdvisoryTable.keyOf(item.id(), item.name(), cluster);
  }

  /** Whether the plan may run without {@link #takeFor}. */
  public boolean areHeldFor(CachedPlan plan, Entries entries) {
    return missing(plan, entries).isEmpty();
  }

  /**
   * Whether a read that is a transaction by itself must take its locks, as another may hold one of
   * its relations exclusively at its read point.
   */
  public boolean mustQueue(CachedPlan plan, ReadPoint point) {
    Entries committed = cluster.mirror().current();
    if (!committed.hasMarks() && committed.definitionsAt() <= point.position()) {
      return false;
    }
    return plan.lookups().stream()
        .map(Names.Lookup::found)
        .anyMatch(item ->
            item != null
                && withPartitions(item, plan, committed).stream()
                    .anyMatch(id ->
                        committed.isMarked(id)
                            || ExclusiveCommits.anyAfter(point.position(), id, committed)));
  }

  /**
   * For a confirmed read that is about to run. One that is a transaction by itself has no locks
   * yet, and keeps them in this proxy. Returns whether it must be confirmed again, and so queue.
   */
  public boolean keepWhileRunning(CachedPlan plan, Entries entries, @Nullable ReadPoint point) {
    if (point == null || transaction.past().isEntered()) {
      return false;
    }
    Transaction work = transaction.workIfBegun();
    boolean keeps = false;
    for (Names.Lookup lookup : plan.lookups()) {
      Item item = lookup.found();
      if (item != null && isLockedBy(plan, item, entries)) {
        for (long id : withPartitions(item, plan, entries)) {
          if (!transaction.hasTaken(id, LockMode.ACCESS_SHARE)) {
            keeps = true;
            // If that fails, it queues behind the locker that it can see, or counts as having run
            // first.
            var _ = (work != null ? work : transaction.loneRead()).lockHere(id, point);
          }
        }
      }
    }
    return keeps && mustQueue(plan, point);
  }

  /**
   * Takes ACCESS SHARE on plain tables that were read at this point, without a message or a wait.
   * False if the read must queue, or run again.
   */
  public boolean keepForReadAt(long[] tableIds, ReadPoint point) {
    for (long id : tableIds) {
      transaction.modesTaken().note(id, LockMode.ACCESS_SHARE);
      if (!transaction.hasTaken(id, LockMode.ACCESS_SHARE)) {
        if (!transaction.work().lockHere(id, point)
            || ExclusiveCommits.anyAfter(point.position(), id, cluster.mirror().current())) {
          return false;
        }
        transaction.view().reads().noteLocked(id);
      }
    }
    transaction.view().reads().noteReadAt(point, tableIds);
    return transaction.view().readsAreIntact();
  }

  /** For a write by key that has locked its table at its writer. False if it must run again. */
  public boolean noteWriteOf(long tableId) {
    transaction.modesTaken().note(tableId, LockMode.ROW_EXCLUSIVE);
    return transaction.view().readsAreIntact();
  }

  private List<Long> withPartitions(Item item, CachedPlan plan, Entries entries) {
    return PartitionLocks.areOf(item)
        ? Stream.concat(
                lacking(item, partitionsFor(plan, item, entries)).stream(), Stream.of(item.id()))
            .toList()
        : List.of(item.id());
  }

  /**
   * A transaction with one snapshot locks all: after a change to any, it could not use the table.
   */
  private List<Long> partitionsFor(CachedPlan plan, Item table, Entries entries) {
    return transaction.modes().repeatable()
        ? PartitionLocks.all(table)
        : PartitionLocks.neededBy(plan.bound(), table, entries);
  }

  /** Those of a table's {@link PartitionLocks} that a reader has yet to take. */
  private List<Long> lacking(Item table, List<Long> partitions) {
    return partitions.isEmpty()
            || transaction.hasTaken(table.id(), LockMode.ROW_SHARE)
            || transaction.hasTaken(Lockable.allPartitionsOf(table.id()), LockMode.ACCESS_SHARE)
        ? List.of()
        : partitions.stream()
            .distinct()
            .filter(id -> !transaction.hasTaken(id, LockMode.ACCESS_SHARE))
            .toList();
  }

  /**
   * Keeps off those readers of a table who can reach these partitions, so that EXCLUSIVE will do
   * for the table. False if it will not.
   */
  public boolean takePartitions(
      Item table, List<Item> changed, Entries entries, Cancellation cancellation) {
    if (!PartitionLocks.areOf(table) || !isShared(table, entries)) {
      return false;
    }
    List<Lockable> locks =
        Stream.concat(
                changed.stream()
                    .flatMap(new PartitionTree(entries, table)::from)
                    .filter(partition -> PartitionLocks.hasOwn(partition, entries))
                    .map(partition -> lockable(partition, entries)),
                Stream.of(
                    AdvisoryTable.keyOf(
                        Lockable.allPartitionsOf(table.id()), table.name(), cluster)))
            .toList();
    locks.stream()
        .gather(Gatherers.windowFixed(MARKS_PER_COMMIT))
        .forEach(some -> transaction.work().announceExclusive(some, cancellation));
    locks.forEach(
        lock -> transaction.work().lock(lock, LockMode.ACCESS_EXCLUSIVE, false, cancellation));
    return true;
  }

  private static boolean isLockedBy(CachedPlan plan, Item item, Entries entries) {
    return (isShared(item, entries) || isSequenceRead(item, plan, entries))
        && uses(plan.bound(), item.id());
  }

  /** Returns whether the statement now needs a newer snapshot. */
  public boolean takeFor(
      CachedPlan plan, Entries entries, @Nullable ReadPoint point, Cancellation cancellation) {
    if (transaction.past().isEntered() && !transaction.past().isImported()) {
      return false;
    }
    Map<Item, LockMode> missing = missing(plan, entries);
    if (missing.isEmpty()) {
      return false;
    }
    // A write that has locks cannot commit at its writer.
    boolean outdated = plan.writes() && transaction.workIfBegun() == null;
    transaction.work();
    for (Map.Entry<Item, LockMode> each : missing.entrySet()) {
      List<Long> partitions = partitionsFor(plan, each.getKey(), entries);
      outdated |=
          take(each.getKey(), partitions, entries, each.getValue(), false, point, cancellation);
    }
    if (!outdated && point != null) {
      transaction.view().reads().noteReadAt(point);
    }
    return outdated;
  }

  /**
   * Returns whether the lock is new, and may not have been free at {@code known}. That is a read
   * point of the statement, or null.
   */
  public boolean take(
      Item item,
      Entries entries,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    return take(item, PartitionLocks.all(item), entries, mode, nowait, known, cancellation);
  }

  private boolean take(
      Item item,
      List<Long> partitions,
      Entries entries,
      LockMode mode,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    if (transaction.past().isEntered()) {
      if (!mode.onlyReads()) {
        transaction.past().requireAbsent("take a lock");
      }
      // Nobody can change the past, so only a snapshot that PostgreSQL has too comes with locks.
      if (transaction.past().isImported()) {
        Reruns.runUntilCurrent(() -> takeAsItIsToday(item.id(), nowait, cancellation));
      }
      return false;
    }
    if (nowait
        && isShared(item, entries)
        && transaction.hasTaken(item.id(), mode)
        && !transaction.modesTaken().has(item.id(), mode)) {
      // A stronger lock stands for it, but only the writer knows whether another is waiting.
      takeLoosely(item, entries, mode, true, cancellation);
    }
    transaction.modesTaken().note(item.id(), mode);
    if (!mode.onlyReads()) {
      announce(List.of(item), mode, entries, cancellation);
      return transaction.work().lock(lockable(item, entries), mode, nowait, cancellation);
    }
    if (!hasReaders(item, entries)) {
      return false;
    }
    RelationsRead reads = transaction.view().reads();
    int before = reads.count();
    boolean outdated = takeToRead(item, partitions, nowait, known, cancellation);
    if (transaction.hasTaken(item.id(), mode)) {
      return outdated;
    }
    boolean tookPartitions = reads.count() > before;
    try {
      return takeToRead(item.id(), () -> lockable(item, entries), nowait, known, cancellation)
          || outdated;
    } catch (StalePlanException redefined) {
      // Whoever has the whole table removes partitions without their locks.
      if (tookPartitions) {
        reads.forgetGoneAfter(before, RetryBudget.waitFor(cluster.mirror()::confirmed));
      }
      throw redefined;
    }
  }

  private boolean takeToRead(
      Item table,
      List<Long> partitions,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    boolean outdated = false;
    for (long id : lacking(table, partitions)) {
      outdated |=
          takeToRead(
              id,
              () -> AdvisoryTable.keyOf(id, table.name(), cluster),
              nowait,
              known,
              cancellation);
    }
    return outdated;
  }

  private boolean takeToRead(
      long id,
      Supplier<Lockable> lockable,
      boolean nowait,
      @Nullable ReadPoint known,
      Cancellation cancellation) {
    Transaction work = transaction.work();
    boolean outdated = true;
    if (known != null && work.lockHere(id, known)) {
      outdated = ExclusiveCommits.anyAfter(known.position(), id, cluster.mirror().current());
    } else {
      work.lockLoosely(lockable.get(), LockMode.ACCESS_SHARE, nowait, known, cancellation);
    }
    // The holder that it waited for may have dropped the relation, which it then never reads.
    if (!outdated
        || RetryBudget.waitFor(cluster.mirror()::confirmed).byId(Lockable.relationOf(id)) != null) {
      transaction.view().reads().noteLocked(id);
    }
    return outdated;
  }

  private void takeAsItIsToday(long id, boolean nowait, Cancellation cancellation) {
    if (transaction.hasTaken(id, LockMode.ACCESS_SHARE)) {
      return;
    }
    Entries today = RetryBudget.waitFor(cluster.mirror()::confirmed);
    Item item = today.byId(id);
    if (item != null && hasReaders(item, today)) {
      takeToRead(item, PartitionLocks.all(item), nowait, null, cancellation);
      takeLoosely(item, today, LockMode.ACCESS_SHARE, nowait, cancellation);
      Entries granted = RetryBudget.waitFor(cluster.mirror()::confirmed);
      if (granted.byId(id) != null) {
        RelationsRead reads = transaction.view().reads();
        reads.noteLocked(id);
        reads.noteReadAt(granted.definitionsAt());
      }
    }
  }

  /** For a write that is not about to run, and so to lock its table by itself. */
  public void takeTargetOf(CachedPlan plan, Entries entries, Cancellation cancellation) {
    Relation target = plan.statement().target();
    Item table = target == null ? null : entries.byId(target.id());
    if (table != null && isShared(table, entries)) {
      take(table, entries, plan.statement().tableMode(), false, null, cancellation);
    }
  }

  /** Waits while another has a relation to itself, and keeps no lock. False if it has gone. */
  public boolean awaitReadable(long id, Cancellation cancellation) {
    Entries entries = transaction.entries();
    Item item = entries.byId(id);
    if (item == null || !(entries.isMarked(id) || entries.isMarked(Lockable.allPartitionsOf(id)))) {
      return item != null;
    }
    Runnable release = transaction.savepoints().undoPoint();
    try {
      take(item, entries, LockMode.ACCESS_SHARE, false, null, cancellation);
      release.run();
    } catch (StalePlanException _) {
      // Its holder has committed.
    }
    return transaction.view().confirmedEntries().byId(id) != null;
  }

  /** Whether other sessions may have ACCESS SHARE on it, as its readers. */
  private static boolean hasReaders(Item item, Entries entries) {
    return item.kind() == Entry.Kind.SEQUENCE ? isLasting(item, entries) : isShared(item, entries);
  }

  /**
   * Tells their readers of a lock that is about to be asked for, if it would be in their way. It
   * costs the same for many relations as for one, and nothing the second time.
   */
  public void announce(
      List<Item> items, LockMode mode, Entries entries, Cancellation cancellation) {
    if (mode.blocks(LockMode.ACCESS_SHARE)) {
      items.stream()
          .filter(item -> hasReaders(item, entries))
          .map(item -> lockable(item, entries))
          .gather(Gatherers.windowFixed(MARKS_PER_COMMIT))
          .forEach(some -> transaction.work().announceExclusive(some, cancellation));
    }
  }

  /** For a lock that only makes others wait, and that no change relies on. */
  public void takeLoosely(
      Item item, Entries entries, LockMode mode, boolean nowait, Cancellation cancellation) {
    announce(List.of(item), mode, entries, cancellation);
    transaction.work().lockLoosely(lockable(item, entries), mode, nowait, null, cancellation);
    transaction.modesTaken().note(item.id(), mode);
  }

  /**
   * For a statement that does not fit its relations as last committed. Returns whether it took a
   * lock, or waited for one who has changed them.
   */
  public boolean takeFor(List<Names.Lookup> lookups, Entries entries, Cancellation cancellation) {
    boolean took = false;
    try {
      for (Names.Lookup lookup : lookups) {
        Item item = lookup.found();
        took |=
            item != null && take(item, entries, LockMode.ACCESS_SHARE, false, null, cancellation);
      }
    } catch (StalePlanException _) {
      return true;
    }
    return took;
  }

  /** In the order in which the statement names them. It notes the modes of the others. */
  private Map<Item, LockMode> missing(CachedPlan plan, Entries entries) {
    transaction.modesTaken().noteTargetOf(plan.statement());
    if (plan.steps().isEmpty() && plan.usesOnlyItsTarget()) {
      return Map.of();
    }
    Map<Long, LockMode> written = new HashMap<>();
    Stream.concat(Stream.of(plan), plan.steps().stream().map(CachedPlan.Step::plan))
        .map(CachedPlan::statement)
        .filter(statement -> statement.target() != null)
        .forEach(statement ->
            writtenBy(statement)
                .forEach(id ->
                    written.merge(
                        id,
                        statement.tableMode(),
                        (one, other) -> one.covers(other) ? one : other)));
    Map<Item, LockMode> missing = new LinkedHashMap<>();
    for (Names.Lookup lookup : plan.lookups()) {
      Item item = lookup.found();
      if (item != null && isLockedBy(plan, item, entries)) {
        LockMode mode = written.getOrDefault(item.id(), LockMode.ACCESS_SHARE);
        if (transaction.hasTaken(item.id(), mode)
            && withPartitions(item, plan, entries).size() == 1) {
          transaction.modesTaken().note(item.id(), mode);
        } else {
          missing.put(item, mode);
        }
      }
    }
    return missing;
  }

  /** A cast to a row type counts, since the rows that it makes hold their fields by position. */
  private static boolean uses(BoundStatement statement, long id) {
    return statement.uses().stream().anyMatch(use -> use.relationId() == id)
        || statement.relations().stream().anyMatch(relation -> relation.id() == id);
  }

  /** Its table, and the views through which it writes or locks that. */
  private static Stream<Long> writtenBy(Statement statement) {
    Set<Long> views =
        statement.bound().dependencies().stream()
            .filter(relation -> relation.definition() instanceof Definition.View)
            .map(Relation::id)
            .collect(Collectors.toSet());
    return Stream.concat(
        Stream.of(requireNonNull(statement.target()).id()),
        statement.bound().uses().stream()
            .filter(use -> use.privilege() != Privilege.SELECT)
            .map(BoundStatement.Use::relationId)
            .filter(views::contains));
  }

  /**
   * Refuses a commit whose reader's lock was lost and taken by another. Of a lock that nobody has
   * wanted, the commit need only require that this is still so. Any other it holds anew, in a way
   * that the catalog checks. Either way, the epoch of the read is checked too.
   */
  List<EntryChange> protectReads(Transaction work, boolean firstAttempt) {
    RelationsRead reads = transaction.view().reads();
    Entries committed = cluster.mirror().current();
    Set<Long> unwanted = firstAttempt ? work.lockedOnlyHere() : Set.of();
    List<Long> open = unprotected(unwanted, work);
    if (!open.isEmpty()) {
      Reruns.repeat(
          () -> {
            Entries known = cluster.mirror().current();
            requireIntact(reads, known);
            lockForCommit(open, known, work);
            return new Attempt.Done<>(true);
          },
          cause -> {
            Reruns.requireStalePlan(cause);
            RetryBudget.waitFor(cluster.mirror()::confirmed);
          });
      committed = RetryBudget.waitFor(cluster.mirror()::confirmed);
    }
    return protect(unwanted, committed, work);
  }

  /** As the first attempt of {@link #protectReads}. Null if a lock would have to be taken. */
  @Nullable List<EntryChange> protectReadsAtOnce(Transaction work) {
    Entries committed = cluster.mirror().current();
    Set<Long> unwanted = work.lockedOnlyHere();
    return unprotected(unwanted, work).isEmpty() ? protect(unwanted, committed, work) : null;
  }

  private List<Long> unprotected(Set<Long> unwanted, Transaction work) {
    return transaction.view().reads().ids().stream()
        .filter(id -> !unwanted.contains(id) && !work.holds(id, LockMode.READ))
        .toList();
  }

  private List<EntryChange> protect(Set<Long> unwanted, Entries committed, Transaction work) {
    RelationsRead reads = transaction.view().reads();
    requireIntact(reads, committed);
    reads.epochs().forEach(work::relyOnEpoch);
    return conditionsFor(unwanted, committed, work);
  }

  /**
   * As {@link #protectReads}, for a commit that a writer sends. Null unless conditions are enough,
   * since no one has wanted any of the locks.
   */
  public @Nullable List<EntryChange> conditionsOfReads() {
    RelationsRead reads = transaction.view().reads();
    Transaction work = transaction.workIfBegun();
    if (work == null || reads.count() == 0) {
      return List.of();
    }
    Entries committed = cluster.mirror().current();
    return work.lockedOnlyHere().containsAll(reads.ids())
            && reads.ids().stream().noneMatch(committed::isMarked)
            && reads.areIntact(committed)
        ? conditionsFor(reads.ids(), committed, work)
        : null;
  }

  private static void requireIntact(RelationsRead reads, Entries committed) {
    if (!reads.areIntact(committed)) {
      throw Conflicts.readOvertaken();
    }
  }

  private List<EntryChange> conditionsFor(Set<Long> ids, Entries committed, Transaction work) {
    List<EntryChange> conditions = new ArrayList<>();
    for (long id : ids) {
      if (!work.holds(id, LockMode.READ)) {
        ExclusiveCommits.requireNoneSince(committed, id).forEach(conditions::add);
        Long epoch = transaction.view().reads().epochs().get(id);
        if (epoch != null) {
          conditions.add(new EntryChange.RequireTrusted(id, epoch));
        }
      }
    }
    return conditions;
  }

  private void lockForCommit(List<Long> ids, Entries committed, Transaction work) {
    for (long id : ids) {
      Item item = committed.byId(Lockable.relationOf(id));
      if (item != null && ExclusiveCommits.areRecordedFor(item, committed)) {
        Lockable lock =
            id == item.id()
                ? lockable(item, committed)
                : AdvisoryTable.keyOf(id, item.name(), cluster);
        try {
          work.lock(lock, LockMode.READ, true, new Cancellation());
        } catch (SqlException error) {
          throw error.state() == SqlState.LOCK_NOT_AVAILABLE ? Conflicts.readOvertaken() : error;
        }
      }
    }
  }
}
