package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.dispatch.Lockable;
import turntable.proxy.dispatch.RetryBudget;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.dispatch.Statement;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.Scope;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * Locks the tables and views that a write uses, before its snapshot, and those that its transaction
 * has read, for the commit. A write that uses only its own table locks that as it runs.
 */
record RelationLocks(Services services, TransactionState transaction) {
  /** Whether other sessions can lock it. A partition is locked with its table. */
  static boolean isShared(Item item, Entries entries) {
    return (item.kind() == Entry.Kind.TABLE
            || (item.kind() == Entry.Kind.VIEW && item.partition() == null))
        && item.entry().definedAt() != 0
        && !entries.schemaName(item).startsWith(Scope.TEMP_PREFIX);
  }

  Lockable lockable(Item item, Entries entries) {
    Relation relation = entries.asRelation(item);
    if (item.kind() == Entry.Kind.TABLE) {
      return new Lockable(relation, item.entry().definedAt(), null);
    }
    Item keeper = AdvisoryTable.item(services);
    return new Lockable(
        services.mirror().current().asRelation(keeper), keeper.entry().definedAt(), relation);
  }

  /** Whether the plan may run without {@link #takeFor}. */
  boolean areHeldFor(CachedPlan plan, Entries entries) {
    return missing(plan, entries).isEmpty();
  }

  /** Returns whether it took any, after which the statement needs a newer snapshot. */
  boolean takeFor(CachedPlan plan, Entries entries, boolean last, Cancellation cancellation) {
    Map<Item, LockMode> missing = missing(plan, entries);
    missing.forEach((item, mode) -> {
      Transaction work = transaction.workForLocks(last);
      Lockable lockable = lockable(item, entries);
      if (mode != LockMode.READ) {
        work.lock(lockable, mode, false, cancellation);
        return;
      }
      // Whoever has taken it since it was read may be waiting for this transaction.
      boolean nowait = transaction.reads().has(item.id());
      refusingIfTaken(nowait, () -> work.lockSource(lockable, nowait, cancellation));
    });
    return !missing.isEmpty();
  }

  /** In the order in which the statement names them. */
  private Map<Item, LockMode> missing(CachedPlan plan, Entries entries) {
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
      if (item != null && isShared(item, entries)) {
        LockMode mode = written.getOrDefault(item.id(), LockMode.READ);
        if (!transaction.hasTaken(item.id(), mode)) {
          missing.put(item, mode);
        }
      }
    }
    return missing;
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
   * Refuses a commit that PostgreSQL would have kept another from taking ACCESS EXCLUSIVE for, and
   * keeps that lock from all others until the commit is over.
   */
  void protectReads(Transaction work) {
    RelationsRead reads = transaction.reads();
    Entries committed = services.mirror().current();
    List<Long> open = reads.ids().stream().filter(id -> !work.holds(id, LockMode.READ)).toList();
    for (int attempt = 1; reads.areIntact(committed); attempt++) {
      if (open.isEmpty()) {
        return;
      }
      try {
        lockForCommit(open, committed, work);
        open = List.of();
      } catch (StalePlanException stale) {
        if (attempt == SchemaCommands.MAX_ATTEMPTS) {
          throw stale;
        }
      }
      committed = RetryBudget.waitFor(services.mirror()::confirmed);
    }
    throw Errors.readOvertaken();
  }

  private void lockForCommit(List<Long> ids, Entries committed, Transaction work) {
    for (long id : ids) {
      Item item = committed.byId(id);
      if (item != null && isShared(item, committed)) {
        Lockable lockable = lockable(item, committed);
        refusingIfTaken(true, () -> work.lock(lockable, LockMode.READ, true, new Cancellation()));
      }
    }
  }

  private static void refusingIfTaken(boolean nowait, Runnable lock) {
    try {
      lock.run();
    } catch (SqlException error) {
      throw nowait && error.state() == SqlState.LOCK_NOT_AVAILABLE ? Errors.readOvertaken() : error;
    }
  }
}
