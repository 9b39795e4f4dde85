package turntable.proxy.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Premises;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.retry.RetryBudget;

/**
 * A commit that held ACCESS EXCLUSIVE on a table or a view puts a record of that among the entries.
 * So every proxy learns of it as of a new definition, and a reader needs no lock to find out.
 */
final class ExclusiveCommits {
  private ExclusiveCommits() {}

  /** For a relation that was there at that position. A drop leaves no record. */
  static boolean anyAfter(long position, long relationId, Entries committed) {
    if (committed.definitionsAt() <= position) {
      return false;
    }
    Item record = committed.byName(name(relationId));
    return record == null
        ? committed.byId(Lockable.relationOf(relationId)) == null
        : record.entry().definedAt() > position;
  }

  /** What refuses a commit if another has held the relation since these entries, or may now. */
  static Stream<EntryChange> requireNoneSince(Entries committed, long relationId) {
    Premises unchanged =
        Premises.of(
            committed,
            noted -> {
              var _ = noted.byId(Lockable.relationOf(relationId));
              var _ = noted.byName(name(relationId));
            });
    return Stream.concat(
        unchanged.conditions().stream(),
        Stream.of(new EntryChange.RequireNoChildren(Entry.marksOf(relationId))));
  }

  /** What must be committed along with a transaction that has locked and staged these. */
  static List<EntryChange> recording(
      List<Long> locked, List<EntryChange> staged, ClusterAccess cluster) {
    Entries known = cluster.mirror().current();
    List<Long> dropped =
        staged.stream()
            .flatMap(change ->
                change instanceof EntryChange.Drop drop ? Stream.of(drop.id()) : Stream.empty())
            .filter(id -> isShared(id, known))
            .flatMap(id -> Stream.of(id, Lockable.allPartitionsOf(id)))
            .toList();
    List<Long> shared = locked.stream().filter(id -> isShared(id, known)).toList();
    if (shared.isEmpty() && dropped.isEmpty()) {
      return List.of();
    }
    // The tables are locked, so no other can change their records from here on.
    Entries committed = RetryBudget.waitFor(cluster.mirror()::confirmed);
    List<EntryChange> changes = new ArrayList<>();
    for (long id : shared) {
      Item record = committed.byName(name(id));
      changes.add(
          record == null
              ? new EntryChange.Create(
                  new Entry(
                      name(id),
                      RetryBudget.waitFor(cluster.entryIds()::next),
                      Entry.Kind.RECORD,
                      0,
                      new byte[0]),
                  Engine.A)
              : new EntryChange.Replace(record.entry(), record.entry().definedAt()));
    }
    for (long id : dropped) {
      Item record = committed.byName(name(id));
      if (record != null) {
        changes.add(new EntryChange.Drop(record.id(), record.entry().definedAt()));
      }
    }
    return changes;
  }

  private static boolean isShared(long id, Entries entries) {
    Item item = entries.byId(Lockable.relationOf(id));
    return item != null && areRecordedFor(item, entries);
  }

  static boolean areRecordedFor(Item item, Entries entries) {
    return (item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW)
        && RelationLocks.isLasting(item, entries);
  }

  private static Entry.Name name(long tableId) {
    return new Entry.Name(Entry.Space.RECORD, 0, "emptied/" + tableId);
  }
}
