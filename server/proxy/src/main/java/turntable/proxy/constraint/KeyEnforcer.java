package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyWatch;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.constraint.KeyList.Sql;
import turntable.proxy.ddl.table.KeyCopies;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.WatchedKeys;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.execution.AfterWrites;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Execution;
import turntable.proxy.execution.Executor;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.DeferredChecks;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.transaction.Pending;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.transaction.TriggerEvent;
import turntable.proxy.trigger.EventQueue;
import turntable.proxy.trigger.WriteTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.Partition;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Expression;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Acts on what one statement did to the two sides of foreign keys, with further statements in its
 * transaction. A child locks its parent FOR KEY SHARE, which waits only for a change to the key. A
 * parent that has lost its key holds that locked, so no new child can come while it looks for the
 * old ones.
 */
final class KeyEnforcer implements AfterWrites.Queue, KeyOrder.Statements {
  /** Bounds the memory for putting them in order. */
  private static final int MOST_TURNS_AT_ONCE = 65_536;

  /** Many keys are checked in one statement, and it is unlikely that all could be spared. */
  private static final int MAX_KEYS_TO_SPARE = 16;

  private static final Set<TypeKind> INTEGERS = Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8);

  private final Session session;
  private final TransactionState transaction;
  private final Planning planning;
  private final Executor executor;

  private final EventQueue events;

  /** As in {@link KeyWatch}, while an action runs for several parents. */
  private List<Integer> causes = List.of();

  /** Some keys of one side of a foreign key. */
  private record Keys(KeyChange change, List<SqlType> types, List<List<@Nullable Object>> values) {
    Keys part(int from, int to) {
      return new Keys(change, types, values.subList(from, to));
    }

    KeyList list() {
      return new KeyList(types, values);
    }

    Stream<Keys> batches() {
      return list().batches().map(batch -> new Keys(change, types, batch.keys()));
    }
  }

  KeyEnforcer(Session session, Planning planning, Executor executor) {
    this.session = session;
    this.transaction = session.transaction();
    this.planning = planning;
    this.executor = executor;
    this.events = new EventQueue(session.host());
  }

  @Override
  public EventQueue events() {
    return events;
  }

  @Override
  public Result watch(
      Confirmed confirmed, Invocation invocation, Function<Invocation, Result> send) {
    List<KeySides.Side> sides = KeySides.of(confirmed.plan(), confirmed.entries(), transaction);
    WatchedKeys watched =
        new WatchedKeys(sides.stream().map(side -> side.watch().withCauses(causes)).toList());
    Result result = send.apply(invocation.watching(watched));
    boolean inTurns = !causes.isEmpty();
    List<KeyChange> turns = new ArrayList<>(0);
    List<KeyChange> whole = new ArrayList<>(0);
    // The sides of a parent come first.
    for (int i = 0; i < sides.size(); i++) {
      KeyWatch watch = sides.get(i).watch();
      KeyReport report = watched.reportOf(i);
      boolean holdsOff = !report.partitions().isEmpty() || report.trailLength() > 0;
      if (report.keys().length > 0 || (holdsOff && watch.deferred())) {
        KeyChange change =
            new KeyChange(sides.get(i).keyId(), watch.referenced(), namedBy(confirmed), report);
        inTurns |= watch.referenced();
        if (watch.referenced() || (inTurns && !watch.deferred())) {
          turns.add(change);
        } else {
          whole.add(change.with(report.withoutTurns()));
        }
      }
    }
    events.addKeys(
        turns.isEmpty()
            ? whole
            : Stream.concat(KeyTurns.of(turns).stream(), whole.stream()).toList());
    return result;
  }

  /** The partition that an update names, or else the write's table. */
  private static long namedBy(Confirmed write) {
    long table = requireNonNull(write.plan().statement().target()).id();
    for (BoundStatement.Use use : write.plan().bound().uses()) {
      Item item =
          use.privilege() == Access.Privilege.UPDATE
              ? write.entries().byId(use.relationId())
              : null;
      if (item != null
          && item.partition() != null
          && PartitionTree.of(item, write.entries()).table().id() == table) {
        return item.id();
      }
    }
    return table;
  }

  @Override
  public void finishStatement() {
    for (KeyChange change; (change = events.fireToNextKeys()) != null; ) {
      Item key = transaction.entries().byId(change.keyId());
      if (key == null) {
        continue;
      }
      if (change.report().turns() == null || events.isAmongTriggers(change)) {
        checkAmongTriggers(key, change);
      } else {
        new KeyOrder(transaction, events, this).takeAll(turnsFrom(change));
      }
    }
  }

  /** Takes from the queue what follows, up to a trigger or a deferred check of a child. */
  private List<KeyChange> turnsFrom(KeyChange first) {
    List<KeyChange> turns = new ArrayList<>();
    for (KeyChange next = first; next != null; ) {
      turns.add(next);
      next = turns.size() < MOST_TURNS_AT_ONCE ? events.takeKeysIf(this::joinsTurns) : null;
    }
    return turns;
  }

  private boolean joinsTurns(KeyChange change) {
    Item key = change.ofParent() ? null : transaction.entries().byId(change.keyId());
    return key == null || !transaction.checks().defersAny(key, false);
  }

  /**
   * A row's AFTER triggers go before the next row's check. That shows only if a parent is missing
   * or locked, so the others are all checked at once.
   */
  private void checkAmongTriggers(Item key, KeyChange first) {
    List<WriteTriggers.Change> rows = events.takeRowsOf(first);
    if (rows.size() < 2 || transaction.checks().defersAny(key, false)) {
      checkOrDefer(key, first);
    } else if (!locksAllParents(key, first)) {
      KeysByRow keys = new KeysByRow();
      for (KeyChange change = first; change != null; change = events.takeKeysOf(rows)) {
        Item each = transaction.entries().byId(change.keyId());
        if (each != null && transaction.checks().defersAny(each, false)) {
          checkOrDefer(each, change);
        } else if (each != null) {
          keys.add(change, Link.of(each, transaction.entries()).child());
        }
      }
      events.checkInTurn(rows, keys::takeOf, keys::rest);
    }
  }

  private boolean locksAllParents(Item key, KeyChange change) {
    Link link = Link.of(key, transaction.entries());
    List<List<@Nullable Object>> all = change.rows();
    List<List<@Nullable Object>> whole = all.stream().filter(row -> !row.contains(null)).toList();
    return (whole.size() == all.size() || !link.key().rules().full())
        && keys(link, change, withoutHeldParents(link, whole))
            .batches()
            .allMatch(this::locksParents);
  }

  @Override
  public boolean anyChildren(KeyChange change) {
    Link link = linkOf(change);
    return oldKeys(link, change, change.rows())
        .batches()
        .anyMatch(batch -> findsChild(batch, false, false));
  }

  @Override
  public boolean mayOvertake(KeyLot earlier, KeyLot later) {
    KeyChange first = earlier.change();
    KeyChange second = later.change();
    Keys ones = oldKeys(linkOf(first), first, first.rows());
    Keys others = oldKeys(linkOf(second), second, second.rows());
    return !ones.list().fitsArrays()
        || !others.list().fitsArrays()
        || run(
                ones,
                Execution.Snapshot.NEWEST,
                queries ->
                    queries.findOvertaken(
                        earlier.numbers(),
                        new KeyQueries(linkOf(second), others.list()),
                        later.numbers()))
            > 0;
  }

  private Link linkOf(KeyChange change) {
    Entries entries = transaction.entries();
    return Link.of(requireNonNull(entries.byId(change.keyId())), entries);
  }

  private static Keys oldKeys(Link link, KeyChange change, List<List<@Nullable Object>> rows) {
    List<List<@Nullable Object>> gone = new ArrayList<>();
    rows.forEach(row -> gone.add(row.subList(0, link.parent().columns().size())));
    return keys(link, change, gone);
  }

  @Override
  public void take(KeyChange change, List<Integer> places) {
    Item key = transaction.entries().byId(change.keyId());
    if (key != null && change.ofParent()) {
      causes = places;
      try {
        act(key, change);
      } finally {
        causes = List.of();
      }
    } else if (key != null) {
      checkOrDefer(key, change);
    }
  }

  @Override
  public void runDeferred(boolean all) {
    // A trigger may put off more work.
    for (boolean fired = true; fired; ) {
      fired = false;
      List<KeyChange> keys = new ArrayList<>();
      for (Pending each : takeDue(all)) {
        switch (each) {
          case KeyChange change -> keys.add(change);
          case TriggerEvent event -> {
            checkTogether(keys);
            keys.clear();
            events.fire(event);
            fired = true;
          }
        }
      }
      checkTogether(keys);
    }
  }

  private List<Pending> takeDue(boolean all) {
    DeferredChecks before = transaction.checks();
    transaction.setChecks(before.withoutWaiting());
    List<Pending> due = new ArrayList<>();
    for (Pending each : before.oldestFirst()) {
      Item key =
          each instanceof KeyChange change ? transaction.entries().byId(change.keyId()) : null;
      if (!all
          && key != null
          && each instanceof KeyChange change
          && before.defersAny(key, change.ofParent())) {
        checkOrDefer(key, change);
      } else if (!all && each instanceof TriggerEvent event && before.defers(event.trigger())) {
        transaction.setChecks(transaction.checks().plus(event));
      } else {
        due.add(each);
      }
    }
    return due;
  }

  private void checkTogether(List<KeyChange> due) {
    for (KeyChange change : DeferredChecks.merged(due)) {
      Item key = transaction.entries().byId(change.keyId());
      if (key != null) {
        check(key, change);
      }
    }
  }

  private void checkOrDefer(Item key, KeyChange change) {
    DeferredChecks checks = transaction.checks();
    if (!checks.exceptions(key, change.ofParent()).isEmpty()) {
      checkOrDeferByPartition(key, change);
    } else if (checks.defers(key)) {
      transaction.setChecks(checks.plus(change));
    } else {
      check(key, change);
    }
  }

  /** For a key whose copies have timings of their own. */
  private void checkOrDeferByPartition(Item key, KeyChange change) {
    DeferredChecks checks = transaction.checks();
    Entries entries = transaction.entries();
    Link link = Link.of(key, entries);
    KeyReport report = change.report();
    List<Long> waiting =
        report.partitions().stream()
            .filter(id -> id == 0 || checks.defers(key, change.ofParent(), id))
            .toList();
    KeyChange later = change.with(new KeyReport(report.keys(), waiting, report.trail(), null));
    if (change.ofParent()) {
      KeyHolders holders = new KeyHolders(link, entries);
      List<List<@Nullable Object>> due = new ArrayList<>();
      List<List<@Nullable Object>> deferred = new ArrayList<>();
      for (List<@Nullable Object> row : change.rows()) {
        (checks.defers(key, true, holders.idOf(row)) ? deferred : due).add(row);
      }
      check(key, change.with(due));
      later = later.with(deferred);
    } else {
      // A report does not say in which partitions each key is, so all are checked again later.
      PartitionTree tree = new PartitionTree(entries, link.child().table());
      Stream<Expression> due =
          tree.partitions().stream()
              .filter(each -> each.partitioning() == null && !checks.defers(key, false, each.id()))
              .map(tree::condition);
      checkChildren(link, change, tree.sql(Partition.any(due)));
    }
    transaction.setChecks(checks.plus(later));
  }

  private void check(Item key, KeyChange change) {
    Link link = Link.of(key, transaction.entries());
    if (change.ofParent()) {
      oldKeys(link, change, change.rows())
          .batches()
          .forEach(batch -> requireNoChild(link, batch, true));
    } else {
      checkChildren(link, change, null);
    }
  }

  /** With {@code only}, a child that does not meet that condition may lack its parent. */
  private void checkChildren(Link link, KeyChange change, @Nullable String only) {
    Map<Boolean, List<List<@Nullable Object>>> withNull =
        change.rows().stream().collect(Collectors.partitioningBy(row -> row.contains(null)));
    if (link.key().rules().full()) {
      for (List<@Nullable Object> row : requireNonNull(withNull.get(true))) {
        Keys one = keys(link, change, List.of(row));
        if (run(one, queries -> queries.findChildWhere(only == null ? "true" : only)) > 0) {
          throw fromPartitionOf(one, link).partlyNull(transaction.entries());
        }
      }
    }
    keys(link, change, withoutHeldParents(link, requireNonNull(withNull.get(false))))
        .batches()
        .forEach(batch -> requireParents(link, batch, only));
  }

  /** A parent that the transaction has locked, updated or inserted needs no further lock. */
  private List<List<@Nullable Object>> withoutHeldParents(
      Link link, List<List<@Nullable Object>> keys) {
    if (keys.size() > MAX_KEYS_TO_SPARE || !haveLikeValues(link)) {
      return keys;
    }
    List<Integer> columnIds = link.key().parent().columnIds();
    List<List<@Nullable Object>> rest = new ArrayList<>(keys.size());
    for (List<@Nullable Object> key : keys) {
      if (!transaction.work().holdsRow(link.parent().table().id(), columnIds, key)) {
        rest.add(key);
      }
    }
    return rest;
  }

  /** A date and a timestamp, say, can be the same number and still differ. */
  private static boolean haveLikeValues(Link link) {
    return IntStream.range(0, link.child().columns().size())
        .allMatch(i -> {
          TypeKind child = link.child().columns().get(i).type().kind();
          TypeKind parent = link.parent().columns().get(i).type().kind();
          return child == parent || (INTEGERS.contains(child) && INTEGERS.contains(parent));
        });
  }

  private static Keys keys(Link link, KeyChange change, List<List<@Nullable Object>> values) {
    Link.End end = change.ofParent() ? link.parent() : link.child();
    return new Keys(
        change, end.columns().stream().map(column -> column.type().unmodified()).toList(), values);
  }

  /** A key without a parent does no harm once its rows have gone again. */
  private void requireParents(Link link, Keys keys, @Nullable String only) {
    int count = keys.values().size();
    if (locksParents(keys)
        || run(
                keys,
                queries ->
                    only == null ? queries.findChild(false, false) : queries.findChildWhere(only))
            == 0) {
      return;
    }
    if (count == 1) {
      throw fromPartitionOf(keys, link)
          .notPresent(shown(link.child(), keys), transaction.entries());
    }
    // The first goes alone, so that a wait for the whole table does not time out once for each
    // half.
    int middle = Math.max(1, count / 2);
    Stream.of(keys.part(0, 1), keys.part(1, middle), keys.part(middle, count))
        .filter(part -> !part.values().isEmpty())
        .forEach(part -> requireParents(link, part, only));
  }

  /**
   * False also if one of several is locked. As in PostgreSQL, it must be waited for in its turn:
   * the answer to that wait is final, and the keys after it are looked for on a new snapshot.
   */
  private boolean locksParents(Keys keys) {
    try {
      return run(keys, KeyQueries::lockParents) == keys.values().size();
    } catch (SqlException error) {
      if (keys.values().size() == 1 || error.state() != SqlState.LOCK_NOT_AVAILABLE) {
        throw error;
      }
      return false;
    }
  }

  private Link fromPartitionOf(Keys one, Link link) {
    Item table = link.child().table();
    return link.fromPartition(
        new PartitionTree(transaction.entries(), table)
            .leafWith(table, rows -> run(one, queries -> queries.findChildWhere(rows)) > 0));
  }

  /** With {@code orphans}, a key may have passed to another parent row. */
  private void requireNoChild(Link link, Keys keys, boolean orphans) {
    if (!hasChild(keys, orphans)) {
      return;
    }
    int count = keys.values().size();
    if (count == 1) {
      Entries entries = transaction.entries();
      Item holder =
          new KeyHolders(link, entries).of(keys.values().getFirst(), keys.change().rows());
      throw link.stillReferenced(
          shown(link.parent(), keys),
          holder,
          new KeyCopies(entries).nameTowards(holder, link),
          entries);
    }
    requireNoChild(link, keys.part(0, count / 2), orphans);
    requireNoChild(link, keys.part(count / 2, count), orphans);
  }

  /**
   * Children count that came after the transaction's snapshot. Under REPEATABLE READ, one that goes
   * while it is waited for is a conflict, as in PostgreSQL.
   */
  private boolean hasChild(Keys keys, boolean orphans) {
    if (!findsChild(keys, orphans, false)) {
      return false;
    }
    boolean stays = findsChild(keys, orphans, true);
    if (!stays && transaction.modes().repeatable()) {
      throw SqlException.concurrentUpdate();
    }
    return stays;
  }

  private boolean findsChild(Keys keys, boolean orphans, boolean lock) {
    return run(keys, Execution.Snapshot.NEWEST, queries -> queries.findChild(orphans, lock)) > 0;
  }

  /** The parents were all deleted, or all updated. */
  private void act(Item key, KeyChange change) {
    Link link = Link.of(key, transaction.entries());
    List<List<@Nullable Object>> rows = change.rows();
    int width = link.parent().columns().size();
    boolean deleted = rows.getFirst().size() == width;
    KeyHolders holders = new KeyHolders(link, transaction.entries());
    Keys old =
        oldKeys(
            link,
            change.with(rows.stream().map(row -> holders.lost(row, change.namedId())).toList()),
            rows);
    Action action = deleted ? link.key().rules().onDelete() : link.key().rules().onUpdate();
    switch (action) {
      case NO_ACTION -> checkOrDefer(key, old.change());
      case RESTRICT -> old.batches().forEach(batch -> requireNoChild(link, batch, false));
      case CASCADE -> {
        if (deleted) {
          old.batches().forEach(batch -> changeChildren(batch, KeyQueries::deleteChildren));
        } else {
          for (int i = 0; i < rows.size(); i++) {
            List<@Nullable Object> to = rows.get(i).subList(width, 2 * width);
            changeChildren(old.part(i, i + 1), queries -> queries.moveChildren(to));
          }
        }
      }
      case SET_NULL, SET_DEFAULT -> {
        String value = action == Action.SET_NULL ? "NULL" : "DEFAULT";
        old.batches()
            .forEach(batch ->
                changeChildren(
                    batch,
                    queries ->
                        queries.resetChildren(
                            deleted ? queries.link().cleared() : queries.link().child().columns(),
                            value)));
      }
    }
    if (action == Action.SET_DEFAULT && !transaction.modes().repeatable()) {
      // The default may be the very key that has gone.
      old.batches().forEach(batch -> requireNoChild(link, batch, true));
    } else if (action != Action.NO_ACTION
        && action != Action.RESTRICT
        && transaction.modes().repeatable()) {
      old.batches().forEach(batch -> requireNoneMissed(link, batch));
    }
  }

  /** Children in the snapshot that have all left since are no conflict. */
  private void changeChildren(Keys keys, Function<KeyQueries, Sql> action) {
    if (!transaction.modes().repeatable()
        || childHasTriggers(keys)
        || findsChild(keys, false, false)) {
      run(keys, action);
    }
  }

  /** Those for the statement fire even if it finds no row. */
  private boolean childHasTriggers(Keys keys) {
    Entries entries = transaction.entries();
    Item key = requireNonNull(entries.byId(keys.change().keyId()));
    Item child = requireNonNull(entries.byId(key.foreignKey().holderId()));
    return !child.triggers().stream().allMatch(Trigger::forEachRow);
  }

  /** Under REPEATABLE READ, an action reaches only the children in the snapshot. */
  private void requireNoneMissed(Link link, Keys keys) {
    if (run(keys, queries -> queries.findChild(true, false)) > 0) {
      requireNoChild(link, keys, true);
    }
    if (hasChild(keys, true)) {
      throw SqlException.concurrentUpdate();
    }
  }

  private @Nullable String shown(Link.End end, Keys one) {
    return KeySides.shown(end, one.values().getFirst(), transaction.entries(), session);
  }

  private long run(Keys keys, Function<KeyQueries, Sql> statement) {
    return run(keys, Execution.Snapshot.OF_TRANSACTION, statement);
  }

  /** Runs a statement, whatever the session's rights, and returns its count of rows. */
  private long run(Keys keys, Execution.Snapshot snapshot, Function<KeyQueries, Sql> statement) {
    KeyList values = keys.list();
    KeyStatement source =
        new KeyStatement(
            planning,
            transaction::entries,
            keys.change().keyId(),
            link -> statement.apply(new KeyQueries(link, values)));
    Execution execution =
        new Execution(
            source,
            new Call(source.arguments(), null, PlaceInTransaction.FOLLOWED),
            snapshot,
            new Execution.Inner(this));
    // It locks rows, which the Spark cluster cannot do.
    long[] count = {0};
    Runnable work =
        () -> count[0] = session.cancellation().withoutBatch(() -> executor.count(execution));
    // PostgreSQL runs it in a trigger.
    try {
      session.nesting().atTriggerDepth(session.nesting().triggerDepth() + 1, work);
    } catch (SqlException error) {
      throw error.state() == SqlState.SERIALIZATION_FAILURE && source.visitsMoreRows()
          ? error.from(SqlException.Origin.TURNTABLE)
          : error;
    }
    return count[0];
  }
}
