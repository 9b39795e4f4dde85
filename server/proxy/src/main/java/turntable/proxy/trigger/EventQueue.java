package turntable.proxy.trigger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.transaction.Pending;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.transaction.TriggerEvent;
import turntable.proxy.trigger.WriteTriggers.Change;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.schema.Trigger;
import turntable.sql.type.Texts;

/**
 * What the writes of one statement have left to do, in PostgreSQL's order. The actions of foreign
 * keys are part of the statement that sets them off, and what they leave joins the end.
 */
public final class EventQueue {
  /** PostgreSQL enforces foreign keys by triggers, whose names start so. */
  private static final String KEY_TRIGGERS = "RI_ConstraintTrigger";

  /** The writes of one kind to one relation. They share their statement triggers and tables. */
  static final class Series {
    final TriggerEvent.Tables tables = new TriggerEvent.Tables();
    boolean begun;
    private List<TriggerEvent> ending = List.of();
  }

  private record Kind(long relationOid, Trigger.Event event) {}

  private final StatementHost host;
  private final Deque<Pending> queue = new ArrayDeque<>(0);

  /** What the last write did to foreign keys, which some of its triggers go before. */
  private final List<KeyChange> lastKeys = new ArrayList<>(0);

  /** The rows of the last write, if it has AFTER triggers for them. */
  private List<Change> lastRows = new ArrayList<>(0);

  private final IdentityHashMap<KeyChange, List<Change>> rowsOf = new IdentityHashMap<>(0);

  private final Map<Kind, Series> series = new HashMap<>(0);
  private boolean hasDeferrable;
  private long bytes;
  private boolean begun;

  /** The rows from before the statement, which its stable AFTER triggers read. */
  private @Nullable QueryView rowsBefore;

  public EventQueue(StatementHost host) {
    this.host = host;
  }

  /** The first write of the statement gives its view, if it has one. */
  public void beginWrite(@Nullable QueryView view) {
    if (!begun && view != null) {
      rowsBefore = view.copy();
    }
    begun = true;
  }

  /** It must be called however the statement ends. */
  public void endStatement() {
    if (rowsBefore != null) {
      rowsBefore.close();
      rowsBefore = null;
    }
    begun = false;
  }

  private QueryView rowsBefore() {
    if (rowsBefore == null) {
      throw SqlException.unsupported(
          "reading a table in a stable AFTER trigger that a foreign key's action fires");
    }
    return rowsBefore;
  }

  public static boolean precedesKeys(Trigger trigger) {
    return trigger.forEachRow() && Texts.compare(trigger.name(), KEY_TRIGGERS) < 0;
  }

  public void addKeys(List<KeyChange> ofOneWrite) {
    placeKeys();
    lastKeys.addAll(ofOneWrite);
    lastRows = new ArrayList<>(0);
  }

  /** For each row of the last write, before its triggers are added. */
  void addRow(Change row) {
    if (lastRows.isEmpty()) {
      lastKeys.forEach(keys -> rowsOf.put(keys, lastRows));
    }
    if (lastRows.isEmpty() ? !lastKeys.isEmpty() : !lastRows.getLast().equals(row)) {
      lastRows.add(row);
    }
  }

  /** The rows of the write that changed these keys, if triggers wait between them. Only once. */
  public List<Change> takeRowsOf(KeyChange keys) {
    return Objects.requireNonNullElse(rowsOf.remove(keys), List.of());
  }

  /** Takes the next change to a foreign key, if these rows made it too. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable KeyChange takeKeysOf(List<Change> rows) {
    KeyChange next = peekKeys();
    return next != null && !next.ofParent() && rowsOf.get(next) == rows
        ? (KeyChange) queue.remove()
        : null;
  }

  /** Puts each row's checks ahead of its own triggers, which are next, and {@code rest} behind. */
  public void checkInTurn(
      List<Change> rows, Function<Change, List<KeyChange>> checks, Supplier<List<KeyChange>> rest) {
    List<Pending> inTurn = new ArrayList<>();
    for (Change row : rows) {
      inTurn.addAll(checks.apply(row));
      while (queue.peek() instanceof TriggerEvent event && row.isBehind(event)) {
        inTurn.add(queue.remove());
      }
    }
    inTurn.addAll(rest.get());
    inTurn.reversed().forEach(queue::addFirst);
  }

  private void placeKeys() {
    queue.addAll(lastKeys);
    lastKeys.clear();
  }

  void add(TriggerEvent event, boolean beforeKeys) {
    if (!beforeKeys && !precedesKeys(event.trigger())) {
      placeKeys();
    }
    hasDeferrable |= event.trigger().isDeferrable();
    queue.add(event);
    hold(event.bytes());
  }

  void hold(long more) {
    bytes += more;
    WorkMemory.expect(bytes);
  }

  Series seriesOf(Item relation, Trigger.Event event) {
    return series.computeIfAbsent(new Kind(relation.oid(), event), _ -> new Series());
  }

  /** Queues the AFTER STATEMENT triggers of a series, in place of any that have yet to fire. */
  void end(Series ended, List<TriggerEvent> events) {
    ended.ending.forEach(queue::removeLastOccurrence);
    ended.ending = events;
    events.forEach(event -> add(event, false));
  }

  /** Takes the next change to a foreign key, if it is wanted and no trigger has a say in it. */
  public @Nullable KeyChange takeKeysIf(Predicate<KeyChange> wanted) {
    KeyChange next = peekKeys();
    return next != null && !isAmongTriggers(next) && wanted.test(next)
        ? (KeyChange) queue.remove()
        : null;
  }

  /** Whether these checks belong between the triggers of several rows. */
  public boolean isAmongTriggers(KeyChange keys) {
    return !keys.ofParent() && rowsOf.getOrDefault(keys, List.of()).size() > 1;
  }

  /** Runs writes without statement triggers, and takes what they leave, to be {@link #putBack}. */
  public List<Pending> takeAddedBy(Runnable writes) {
    placeKeys();
    int before = queue.size();
    writes.run();
    placeKeys();
    List<Pending> added = new ArrayList<>();
    while (queue.size() > before) {
      added.add(queue.removeLast());
    }
    return added.reversed();
  }

  public void putBack(List<Pending> work) {
    queue.addAll(work);
  }

  /** The next change to a foreign key, if no trigger comes before it. */
  private @Nullable KeyChange peekKeys() {
    return queue.peek() instanceof KeyChange change ? change : null;
  }

  /** Fires triggers up to the next change to a foreign key, and takes that. Null at the end. */
  public @Nullable KeyChange fireToNextKeys() {
    placeKeys();
    while (true) {
      if (hasDeferrable && queue.peek() instanceof TriggerEvent) {
        hasDeferrable = false;
        queue.removeIf(each -> each instanceof TriggerEvent event && putOff(event));
      }
      Pending next = queue.poll();
      if (!(next instanceof TriggerEvent event)) {
        return (KeyChange) next;
      }
      fire(event);
    }
  }

  /** Leaves it with the transaction if it is deferred, and says so. */
  private boolean putOff(TriggerEvent event) {
    TransactionState transaction = host.transaction();
    boolean deferred = transaction.checks().defers(event.trigger());
    if (deferred) {
      host.requireFreeToDefer();
      transaction.memory().chargeDeferred(event.bytes());
      transaction.setChecks(transaction.checks().plus(event));
    }
    return deferred;
  }

  /** Fires an AFTER trigger, unless it has been dropped meanwhile. */
  public void fire(TriggerEvent event) {
    if (event.tables() != null) {
      series.values().removeIf(each -> each.tables.equals(event.tables()));
    }
    Item relation = host.transaction().entries().byOid(event.relationOid());
    if (relation != null) {
      relation.triggers().stream()
          .filter(each -> each.id() == event.trigger().id())
          .findAny()
          .ifPresent(
              now -> Firing.call(event.by(now), relation, host, begun ? this::rowsBefore : null));
    }
  }
}
