package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.Applying;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.TableNames;
import turntable.engineapi.LockMode;
import turntable.engineapi.StatementText;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.DefinitionLock;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.Workspace;
import turntable.proxy.ddl.rebase.Rebase;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.drift.Naming;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Execution;
import turntable.proxy.execution.Executor;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.TriggerFormulas;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.planning.Planning;
import turntable.proxy.routine.BodyReader;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowReader;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionView;
import turntable.proxy.session.StatementContext;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.transaction.AdvisoryTable;
import turntable.proxy.transaction.DeferredChecks;
import turntable.proxy.transaction.DefinitionLocks;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.RelationLocks;
import turntable.proxy.transaction.StagedChanges;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.trigger.Firing;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.ClientText;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Query;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** A session's transaction, as one schema change uses it. */
public final class SessionWorkspace implements Workspace {
  /** About how much larger rows are as objects than as bytes. */
  private static final int DECODED_GROWTH = 6;

  private final CommandContext context;
  private final Session session;
  private final TransactionState transaction;
  private final Planning planning;
  private final Executor executor;

  private final List<SqlType> types;
  private final List<@Nullable Object> parameters;

  /** Held still during the statement, so that all its decisions rest on one view. */
  private Entries entries;

  private final Entries initial;
  private final Entries committedAtFirst;
  private final List<EntryChange> changes = new ArrayList<>();

  private LockMode tableMode = LockMode.EXCLUSIVE;
  private Function<Item, Optional<List<Item>>> changedPartitions = _ -> Optional.empty();

  /** By partitioned table, the mode that stands for ACCESS EXCLUSIVE. */
  private final Map<Long, LockMode> strongest = new HashMap<>(0);

  public SessionWorkspace(
      CommandContext context, List<SqlType> types, List<@Nullable Object> parameters) {
    this.context = context;
    this.session = context.session();
    this.transaction = session.transaction();
    this.planning = context.planning();
    this.executor = context.executor();
    this.types = types;
    this.parameters = parameters;
    this.committedAtFirst = session.services().mirror().current();
    this.entries = transaction.entries();
    this.initial = entries;
  }

  @Override
  public Entries entries() {
    return entries;
  }

  @Override
  public NameContext scope() {
    return session.scope();
  }

  @Override
  public Names names() {
    return session.names(entries, List.of());
  }

  @Override
  public SessionInfo session() {
    return new SessionView(session, entries);
  }

  @Override
  public Environment environment() {
    return new StatementContext(session, entries);
  }

  @Override
  public long newId() {
    long id = RetryBudget.waitFor(deadline -> session.services().entryIds().next(deadline));
    ObjectIds.requireUsable(id);
    return id;
  }

  @Override
  public Item temporarySchema(Editor editor) {
    return session.temporary().obtain(editor);
  }

  @Override
  public void notice(SqlException notice) {
    session.notice(notice);
  }

  @Override
  public void warn(SqlState state, String message) {
    session.warn(state, message);
  }

  @Override
  public void dropAtCommit(Item table) {
    transaction.staged().atCommit().add(new StagedChanges.Deferred(table.id(), null));
  }

  @Override
  public @Nullable Object evaluate(BoundStatement query) {
    return new StatementContext(session, entries).evaluate(query);
  }

  @Override
  public BoundStatement bind(Query query) {
    BoundStatement bound =
        ClientText.bind(query, () -> Binder.bindAsWritten(query, names(), types));
    session.roles().rights(entries).requireNames(bound.uses());
    bound.uses().stream()
        .filter(use -> use.viaViewId() == 0)
        .flatMap(use -> Stream.ofNullable(entries.byId(use.relationId())))
        .forEach(this::lockToRead);
    return bound;
  }

  @Override
  public void stage(EntryChange change) {
    Effort.pause();
    transaction.modes().requireWritable("a schema change");
    transaction.staged().add(carriedOver(change));
    changes.add(change);
    entries = entries.with(List.of(change));
  }

  /** A grant takes no lock on a table, and may have been committed while a long statement ran. */
  private EntryChange carriedOver(EntryChange change) {
    long id =
        switch (change) {
          case EntryChange.Replace replace -> replace.entry().id();
          case EntryChange.Require require -> require.id();
          default -> 0;
        };
    Entries committed = session.services().mirror().current();
    Item then = committedAtFirst.byId(id);
    if (then == null || then.kind() != Entry.Kind.TABLE || then.equals(committed.byId(id))) {
      return change;
    }
    // Earlier changes must be carried over too.
    transaction.entries();
    return new Rebase(List.of(), committedAtFirst, committed, true).of(change);
  }

  /**
   * Locks what the statement has changed, or returns the lock that it must wait for. Throws if the
   * last holder of one has committed since the statement began.
   *
   * @param alone whether it commits at once, and runs again if that is refused
   */
  @Nullable DefinitionLock lockChanges(boolean alone) {
    // A change that takes no lock on the table may have come since the statement began.
    transaction.view().soundEntries();
    if (alone && !AdvisoryTable.exists(entries)) {
      return null;
    }
    DefinitionLocks locks = transaction.definitionLocks();
    List<DefinitionLock> missing = locks.missing(DefinitionLock.of(changes, initial, entries));
    DefinitionLock busy = locks.tryAll(missing, session.cancellation());
    if (busy == null && !alone && !missing.isEmpty()) {
      Entries now = RetryBudget.waitFor(session.services().mirror()::confirmed);
      if (missing.stream()
          .anyMatch(
              lock -> !Objects.equals(lock.subjectIn(committedAtFirst), lock.subjectIn(now)))) {
        throw new StalePlanException();
      }
    }
    return busy;
  }

  @Override
  public void lock(Item table) {
    transaction.modes().requireWritable("a schema change");
    lock(table, table.kind() == Entry.Kind.VIEW ? LockMode.ACCESS_EXCLUSIVE : tableMode, false);
  }

  @Override
  public void lockAll(List<Item> relations) {
    transaction.locks().announce(relations, tableMode, entries, session.cancellation());
    Workspace.super.lockAll(relations);
  }

  @Override
  public void changesOnly(Function<Item, Optional<List<Item>>> partitions) {
    changedPartitions = partitions;
  }

  private LockMode lockPartitionsOf(Item table) {
    Optional<List<Item>> changed = changedPartitions.apply(table);
    return changed.isPresent()
            && transaction
                .locks()
                .takePartitions(table, changed.get(), entries, session.cancellation())
        ? LockMode.EXCLUSIVE
        : LockMode.ACCESS_EXCLUSIVE;
  }

  @Override
  public void lock(Item item, LockMode wanted, boolean nowait) {
    if (item.kind() == Entry.Kind.VIEW && !RelationLocks.isShared(item, entries)) {
      return;
    }
    LockMode mode =
        wanted == LockMode.ACCESS_EXCLUSIVE
                && item.kind() == Entry.Kind.TABLE
                && item.partitioning() != null
            ? strongest.computeIfAbsent(item.id(), _ -> lockPartitionsOf(item))
            : wanted;
    if (transaction.locks().take(item, entries, mode, nowait, null, session.cancellation())) {
      // After a wait, its name may mean another.
      Entries now = RetryBudget.waitFor(session.services().mirror()::confirmed);
      transaction.view().reads().noteReadAt(now.definitionsAt());
      requireUnchanged(item, now);
      requireUnchanged(requireNonNull(entries.byId(item.parent())), now);
      if (!mode.onlyReads()
          && !now.equals(committedAtFirst)
          && !now.dependents(item.id())
              .toList()
              .equals(committedAtFirst.dependents(item.id()).toList())) {
        throw new StalePlanException();
      }
    }
  }

  @Override
  public void lockToRead(Item item) {
    lock(
        item.partition() == null ? item : PartitionTree.of(item, entries).table(),
        LockMode.ACCESS_SHARE,
        false);
  }

  /** Sets how it locks the tables that it changes. */
  SessionWorkspace locking(LockMode mode) {
    tableMode = mode;
    return this;
  }

  @Override
  public void requireUnchanged(Item item) {
    if (item.entry().definedAt() != 0) {
      requireUnchanged(item, RetryBudget.waitFor(session.services().mirror()::confirmed));
    }
  }

  private static void requireUnchanged(Item item, Entries committed) {
    Item now = committed.byId(item.id());
    if (item.entry().definedAt() != (now == null ? 0 : now.entry().definedAt())) {
      throw new StalePlanException();
    }
  }

  @Override
  public boolean hasChecksOn(Item table) {
    return transaction.checks().concerns(table, entries);
  }

  @Override
  public void passChecks(Item key, Item partition, Item copy) {
    transaction.setChecks(transaction.checks().following(key, partition.id(), copy));
  }

  @Override
  public void requireIdle(Item table, String command) {
    requireNoCursorOn(table, command);
    if (hasChecksOn(table)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cannot " + command + " \"" + table.name() + "\" because it has pending trigger events");
    }
  }

  @Override
  public void requireNoCursorOn(Item table, String command) {
    if (context.portals().anyReads(table.id()) || session.nesting().isUsing(table.id())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cannot "
              + command
              + " \""
              + table.name()
              + "\" because it is being used by active queries in this session");
    }
  }

  @Override
  public boolean copiesView() {
    return session.transaction().applying() == Applying.COPY_OF_VIEW
        && !session.nesting().isInside();
  }

  @Override
  public boolean truncatesInPart() {
    return session.transaction().applying() == Applying.PART_OF_TRUNCATE
        && !session.nesting().isInside();
  }

  @Override
  public void truncate(Item table) {
    transaction.modes().requireWritable("TRUNCATE TABLE");
    table.requireNotFollowed();
    lock(table, LockMode.ACCESS_EXCLUSIVE, false);
    transaction
        .work()
        .truncate(entries.asRelation(table), table.entry().definedAt(), session.cancellation());
  }

  @Override
  public void fireOnTruncate(Item table, Trigger.Timing timing, List<Item> emptied) {
    transaction.modes().requireWritable("TRUNCATE TABLE");
    session
        .nesting()
        .whileUsing(
            emptied.stream()
                .mapToLong(each -> PartitionTree.of(each, entries).table().id())
                .toArray(),
            () -> {
              new Firing(session.host(), entries, TriggerFormulas.under(entries))
                  .onTruncate(table, timing);
              return table;
            });
    // They may have changed definitions.
    entries = transaction.entries();
  }

  @Override
  public void requireVersion(int version, String feature) {
    session.services().dispatcher().requireVersion(version, feature);
  }

  @Override
  public void flip(Item table, Engine to, boolean force) {
    transaction.modes().requireWritable("ALTER TABLE");
    Dispatcher dispatcher = session.services().dispatcher();
    try (RetryBudget budget = RetryBudget.resume()) {
      if (!force && table.entry().definedAt() != 0) {
        new StatementContext(session)
            .sleep(session.services().drift().flips().nextTurn(System.nanoTime()));
      }
      RecordWriter records = session.services().records();
      String user = session.settings().values().sessionUser();
      TableNames names = new Naming(entries).ofAll(table.id());
      if (force) {
        records.note(
            to, new long[] {table.id()}, names, user, "SET ENGINE with FORCE", budget.deadline());
      } else if (!records.noteUnlessThere(
              to, table.id(), names, user, "SET ENGINE", budget.deadline())
          && table.entry().definedAt() != 0) {
        // A flip could still undo another session's, with no record.
        return;
      }
    }
    if (table.entry().definedAt() == 0) {
      transaction.staged().atCommit().add(new StagedChanges.Deferred(table.id(), to));
      return;
    }
    if (force) {
      dispatcher.flip(new long[] {table.id()}, to, true);
    } else {
      dispatcher.warmAndFlip(session.services().mirror().current().asRelation(table), to);
    }
  }

  @Override
  public boolean anyRow(Item table, String query) {
    if (table.rel().options().contains(StoredObject.Rel.UNPOPULATED)) {
      return false;
    }
    return onNewestRows(
        List.of(table),
        () -> {
          Planned check = planning.plan(Recipe.of(query, List.of()));
          try (Answer answer =
              executor.run(check, new Call(List.of(), null, PlaceInTransaction.FOLLOWED))) {
            return answer.rows().next() != null;
          }
        });
  }

  @Override
  public @Nullable String firstText(List<Item> tables, String query) {
    return onNewestRows(tables, () -> firstText(query));
  }

  @Override
  public boolean wasSparedSinceSnapshot(Item table, String query) {
    // Under SERIALIZABLE the look would count as a read of the table, and so fail the commit.
    if (!transaction.modes().isolation().equals("repeatable read")
        || transaction.work().isAsAtSnapshot(table.id())) {
      return false;
    }
    String digest =
        """
        SELECT pg_catalog.sum(('x' OPERATOR(pg_catalog.||) pg_catalog.md5(ROW(q.*)::pg_catalog.text))::bit(63)::bigint)::pg_catalog.text
        FROM (%s) q\
        """
            .formatted(query);
    try {
      return executor
          .engines()
          .forSchemaChange(() ->
              Objects.equals(
                  firstText(digest), transaction.view().pastSnapshot(() -> firstText(digest))));
    } catch (SqlException failure) {
      // The snapshot's rows may no longer fit the definition.
      if (failure.state() == SqlState.SERIALIZATION_FAILURE) {
        return false;
      }
      throw failure;
    }
  }

  private @Nullable String firstText(String query) {
    try (Result result = runUnchecked(query, List.of())) {
      Chunk chunk = new RowReader(RowSource.of(result)).read(1);
      return chunk == null
          ? null
          : (String)
              new RowFormat(List.of(Field.of("", SqlType.TEXT)), environment())
                  .decode(chunk)
                  .getFirst()[0];
    }
  }

  @Override
  public void copy(List<Item> from, Item table, String query) {
    // The caller checks the rows, so they leave nothing for the commit.
    DeferredChecks waiting = transaction.checks();
    onNewestRows(
        Stream.concat(from.stream(), Stream.of(table)).toList(),
        () ->
            load(
                insertOfStoredRows(table, query, List.of(), Set.of()),
                List.of(),
                new Execution.Load(null, false)));
    transaction.view().noteCopy(from, table);
    transaction.setChecks(waiting);
  }

  @Override
  public void delete(Item table, String condition) {
    onNewestRows(
            List.of(table),
            () -> // An alias has no triggers.
            runUnchecked(
                    "DELETE FROM " + entries.sqlName(table) + " WHERE " + condition,
                    List.of(entries.asRelation(table))))
        .close();
  }

  /** Runs a query whatever the role's rights. */
  private Result runUnchecked(String query, List<Relation> aliases) {
    Planning.Confirmed confirmed =
        planning.confirm(
            planning.plan(new Recipe(new StatementText.Plain(query), List.of(), aliases)),
            PlaceInTransaction.FOLLOWED);
    return executor.engines().dispatch(confirmed);
  }

  @Override
  public long fill(Item table, String query) {
    Planned read = planning.plan(Recipe.of(query, types));
    if (requireNonNull(read.plan()).needsProxy()) {
      return transaction.view().filling(table, () -> fillFromHere(table, read));
    }

    Planned insert =
        planning.plan(
            new Recipe(
                new StatementText.InsertInto(entries.asRelation(table), query), types, List.of()));
    return load(insert, parameters, new Execution.Load(null, false));
  }

  @Override
  public long rewrite(Item table, String query, Relation before) {
    return rewrite(table, query, before, Set.of());
  }

  @Override
  public long rewrite(Item table, String query, Relation before, Set<String> retested) {
    table.requireNotFollowed();
    Planned insert = insertOfStoredRows(table, query, List.of(before), retested);
    Supplier<Long> write = () -> load(insert, List.of(), new Execution.Load(null, true));
    // A refresh reads other tables, and does so at the transaction's snapshot.
    return before.definition() instanceof Definition.View
        ? session.roles().confinedToOwnerOf(table, entries, write)
        : onNewestRows(List.of(table), write);
  }

  /**
   * The rows have passed the table's checks before. To run one again would call its functions with
   * this session's rights, where PostgreSQL calls none.
   */
  private Planned insertOfStoredRows(
      Item table, String query, List<Relation> aliases, Set<String> retested) {
    Definition.Table tested =
        table.table().keeping(check -> !check.isConstraint() || retested.contains(check.name()));
    Relation target = new Relation(table.id(), entries.schemaName(table), table.name(), tested);
    return planning.plan(
        new Recipe(new StatementText.InsertInto(target, query), List.of(), aliases));
  }

  /** No engine can run the query, so its rows are sent to one as in a COPY. */
  private long fillFromHere(Item table, Planned read) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    try (Answer answer =
        executor.run(read, new Call(parameters, List.of(true), PlaceInTransaction.FOLLOWED))) {
      RowFormat format = new RowFormat(requireNonNull(answer.fields()), environment());
      long bytes = 0;
      for (Chunk chunk = answer.rows().next(); chunk != null; chunk = answer.rows().next()) {
        bytes += (long) DECODED_GROWTH * chunk.dataRows().length;
        WorkMemory.expect(bytes);
        rows.addAll(format.decode(chunk));
      }
    }
    Planned insert =
        planning.plan(
            new Recipe(
                new StatementText.CopyInto(entries.asRelation(table), List.of()),
                List.of(),
                List.of()));
    return load(insert, List.of(), new Execution.Load(rows.iterator(), false));
  }

  private long load(Planned insert, List<@Nullable Object> arguments, Execution.Load load) {
    return executor.count(
        Execution.of(insert, new Call(arguments, null, PlaceInTransaction.FOLLOWED), load));
  }

  /**
   * Constraints are checked on a locked table's newest rows, and those are rewritten, whatever the
   * isolation.
   */
  private <T extends @Nullable Object> T onNewestRows(List<Item> tables, Supplier<T> statement) {
    return executor
        .engines()
        .forSchemaChange(() ->
            transaction.modes().repeatable()
                ? transaction.view().onNewestRows(tables, statement)
                : statement.get());
  }

  @Override
  public void noteMereCopy(Item table) {
    transaction.work().noteMereCopy(table.id());
  }

  @Override
  public void checkBody(Item routine) {
    new BodyReader(session, planning).check(routine);
  }
}
