package turntable.proxy.dispatch.lock;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Address;
import turntable.net.TimeLimits;
import turntable.net.codec.Codec;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.memory.Futures;
import turntable.sql.memory.Overdue;

/**
 * The records by which one transaction tells all {@link Readers} that it wants some relations to
 * itself. They are committed before it asks for the locks, and dropped when it ends. One thread
 * uses it at a time.
 */
public final class Marks {
  /** Puts their ids beyond those of objects, which are too few to spend on each lock. */
  private static final long ID_SPACE = 1L << 62;

  /** Whose mark it is: a proxy, and an id that is open there for as long as the mark is needed. */
  record Holder(Address proxy, long id) {
    private static final Codec<Holder> CODEC = Codec.of(Holder.class);

    static Holder of(Item mark) {
      return CODEC.fromBytes(mark.entry().definition());
    }
  }

  private final Links links;
  private final Readers readers;
  private final Holder holder;

  /** By relation, the condition that its mark is there. */
  private final Map<Long, EntryChange.Require> made = new LinkedHashMap<>();

  /** The ids of all that were sent to the catalog, whatever came of it. */
  private final List<Long> sent = new ArrayList<>();

  private long lastPosition;

  /** Up to this position, none has been dropped. */
  private long intactThrough;

  Marks(Links links, Readers readers) {
    this.links = links;
    this.readers = readers;
    this.holder = new Holder(links.self(), links.newId());
    links.open().open(holder.id(), Long.MAX_VALUE);
  }

  /** Once it returns, the writers know of every reader of these relations, now and later. */
  public void announce(List<Lockable> relations, Cancellation cancellation) {
    Map<Long, Long> tableByRelation = new LinkedHashMap<>();
    relations.stream()
        .filter(relation -> !made.containsKey(relation.id()))
        .forEach(relation -> tableByRelation.put(relation.id(), relation.table().id()));
    if (tableByRelation.isEmpty()) {
      return;
    }
    try (RetryBudget budget = RetryBudget.resume()) {
      Map<Long, EntryChange.Require> marks = commit(tableByRelation.keySet(), budget);
      readers.callIn(new Readers.Wanted(lastPosition, tableByRelation), cancellation, budget);
      made.putAll(marks);
    }
  }

  /** A spare mark does no harm, so one whose outcome is unknown is simply made again. */
  private Map<Long, EntryChange.Require> commit(Set<Long> relationIds, RetryBudget budget) {
    byte[] bytes = Holder.CODEC.toBytes(holder);
    while (true) {
      Map<Long, Long> ids = new HashMap<>();
      List<EntryChange> changes = new ArrayList<>(List.of(new EntryChange.BeyondRoom()));
      for (long relationId : relationIds) {
        long id = ID_SPACE | links.newId();
        ids.put(relationId, id);
        sent.add(id);
        Entry.Name name =
            new Entry.Name(Entry.Space.RECORD, Entry.marksOf(relationId), "wanted/" + id);
        changes.add(
            new EntryChange.Create(new Entry(name, id, Entry.Kind.RECORD, 0, bytes), Engine.A));
      }
      if (submit(links, changes, budget) instanceof Outcome.Committed committed) {
        lastPosition = committed.position();
        return ids.entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, id -> new EntryChange.Require(id.getValue(), lastPosition)));
      }
      budget.backOff("the catalog did not answer in time");
    }
  }

  private static Outcome submit(Links links, List<EntryChange> changes, RetryBudget budget) {
    long fresh = links.positions().fresh();
    long position = fresh != 0 ? fresh : links.readPoint(new long[0], budget).position();
    Commit commit = new Commit(new CommitId(position, links.newId()), List.of(), changes);
    return Overdue.await(
        links.catalog().commit(commit, budget.deadline().atMost(TimeLimits.COMMIT)));
  }

  /** False if another has taken this proxy for dead, and so let readers in. */
  public boolean areIntact(Entries committed) {
    long now = committed.definitionsAt();
    if (now > intactThrough) {
      if (made.values().stream()
          .anyMatch(mark -> mark.expectedDefinedAt() <= now && committed.byId(mark.id()) == null)) {
        return false;
      }
      intactThrough = now;
    }
    return true;
  }

  /** What refuses the transaction's commit unless the marks are intact. */
  public Collection<EntryChange.Require> requirements() {
    return made.values();
  }

  /** Call it once the locks are free. Until then, a reader's lock could not be passed on. */
  public void end() {
    links.open().close(holder.id());

    if (!sent.isEmpty()) {
      Futures.awaitFor(
          CompletableFuture.runAsync(() -> drop(links, sent), Thread::startVirtualThread),
          TimeLimits.RELEASE.toNanos());
    }
  }

  /** It tries once. Whatever is left, the next reader finds to be {@link StaleMarks stale}. */
  static void drop(Links links, List<Long> ids) {
    try (RetryBudget budget = RetryBudget.resume()) {
      var _ =
          submit(
              links,
              ids.stream()
                  .<EntryChange>map(id -> new EntryChange.Drop(id, EntryChange.Drop.IF_PRESENT))
                  .toList(),
              budget);
    } catch (SqlException _) {
      // The catalog did not answer.
    }
  }
}
