package turntable.proxy.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;

/**
 * The tables and views that a transaction has read. PostgreSQL would keep others from taking ACCESS
 * EXCLUSIVE on them until it ends. Plain reads take no lock here, so once another has committed
 * under that lock, the transaction is refused instead.
 */
final class RelationsRead {
  private record Read(Item item, long position, Entries entries) {}

  private final SequencedMap<Long, Read> reads = new LinkedHashMap<>();

  /** Up to this position, no commit has held one exclusively since it was read. */
  private long intactThrough;

  /** A write's target is left out, as it is locked. */
  void note(CachedPlan plan, long position, Entries entries) {
    Relation target = plan.statement().target();
    for (Names.Lookup lookup : plan.lookups()) {
      Item item = lookup.found();
      if (item != null
          && (item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW)
          && item.entry().definedAt() != 0
          && (target == null || target.id() != item.id())
          && !reads.containsKey(item.id())) {
        reads.put(item.id(), new Read(item, position, entries));
        intactThrough = Math.min(intactThrough, position);
      }
    }
  }

  boolean has(long id) {
    return reads.containsKey(id);
  }

  Set<Long> ids() {
    return reads.keySet();
  }

  int count() {
    return reads.size();
  }

  void forgetAfter(int count) {
    while (reads.size() > count) {
      reads.pollLastEntry();
    }
  }

  /**
   * Whether no commit has held one exclusively. Any table may show that commit's work, as when rows
   * were moved to an archive.
   */
  boolean areIntact(Entries committed) {
    if (committed.definitionsAt() > intactThrough) {
      for (Read read : reads.values()) {
        if (committed.definitionsAt() > read.position() && !isIntact(read, committed)) {
          return false;
        }
      }
      intactThrough = committed.definitionsAt();
    }
    return true;
  }

  private static boolean isIntact(Read read, Entries committed) {
    Item now = committed.byId(read.item().id());
    return now != null
        && (!isRedefined(read, committed) || now.entry().name().equals(read.item().entry().name()))
        && !now.rel().regroupedSince(read.item().rel())
        && !ExclusiveCommits.anyAfter(read.position(), now.id(), committed);
  }

  /** Whether the plan does to those that it uses what it would have done when they were read. */
  boolean suit(CachedPlan plan, Entries committed) {
    Relation target = plan.statement().target();
    for (Names.Lookup lookup : plan.lookups()) {
      Read read = lookup.found() == null ? null : reads.get(lookup.found().id());
      if (read == null || committed.definitionsAt() <= read.position()) {
        continue;
      }
      long id = read.item().id();
      boolean written = target != null && target.id() == id;
      if (written && !(isIntact(read, committed) && keepsForeignKeys(read, committed))) {
        return false;
      }
      Item now = committed.byId(id);
      if (now == null || (isRedefined(read, committed) && !fits(read.item(), now, plan, written))) {
        return false;
      }
    }
    return true;
  }

  /** The entries under which one was read that another has since changed; null if there is none. */
  @Nullable Entries entriesBeforeChange(Entries committed) {
    return reads.values().stream()
        .filter(read -> isRedefined(read, committed))
        .map(Read::entries)
        .findFirst()
        .orElse(null);
  }

  private static boolean isRedefined(Read read, Entries committed) {
    Item now = committed.byId(read.item().id());
    return now == null || now.entry().definedAt() != read.item().entry().definedAt();
  }

  private static boolean keepsForeignKeys(Read read, Entries committed) {
    return read.entries()
        .foreignKeys(read.item().id())
        .allMatch(key -> key.entry().definedAt() == 0 || committed.byId(key.id()) != null);
  }

  /** A new index, or a new column that the statement does not use, changes nothing for it. */
  private static boolean fits(Item before, Item after, CachedPlan plan, boolean written) {
    if (before.kind() != Entry.Kind.TABLE) {
      return before.rel().definition().equals(after.rel().definition());
    }
    Definition.Table then = before.table();
    Definition.Table now = after.table();
    List<TableColumn> columns = now.columns();
    int kept = then.columns().size();
    if (columns.size() < kept
        || columns.stream()
            .skip(kept)
            .anyMatch(added -> plan.bound().uses(after.id(), added.id()))) {
      return false;
    }
    if (written) {
      return columns.subList(0, kept).equals(then.columns())
          && Objects.equals(then.primaryKey(), now.primaryKey())
          && now.uniqueKeys().containsAll(then.uniqueKeys())
          && SnapshotDefinitions.statedChecks(then).equals(SnapshotDefinitions.statedChecks(now));
    }
    for (int i = 0; i < kept; i++) {
      TableColumn old = then.columns().get(i);
      TableColumn column = columns.get(i);
      boolean retyped = old.id() != column.id() || !old.type().equals(column.type());
      if (!old.name().equals(column.name())
          || (retyped && plan.bound().uses(after.id(), column.id()))) {
        return false;
      }
    }
    return true;
  }
}
