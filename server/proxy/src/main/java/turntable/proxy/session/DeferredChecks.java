package turntable.proxy.session;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.ConsPStack;
import org.pcollections.PStack;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyWatch;
import turntable.engineapi.Values;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.sql.schema.KeyRules;

/**
 * The foreign key checks that a transaction has put off, and what SET CONSTRAINTS has said.
 * Immutable, so that a savepoint can keep it.
 *
 * @param waiting newest first
 * @param trails the length of their trails
 * @param all whether all deferrable keys are deferred, if that was stated
 * @param byKey the same for single keys, stated since
 */
record DeferredChecks(
    PStack<KeyChange> waiting,
    long bytes,
    int trails,
    @Nullable Boolean all,
    Map<Long, Boolean> byKey) {
  static final DeferredChecks NONE = new DeferredChecks(ConsPStack.empty(), 0, 0, null, Map.of());

  boolean defers(Item key) {
    KeyRules rules = key.foreignKey().rules();
    return rules.deferrable()
        && byKey.getOrDefault(key.id(), Objects.requireNonNullElse(all, rules.initiallyDeferred()));
  }

  DeferredChecks plus(KeyChange change) {
    long total = bytes + change.report().keys().length;
    if (total > KeyWatch.MAX_BYTES) {
      throw KeyWatch.tooMany();
    }
    KeyReport report = change.report();
    if (trails + report.trailLength() > KeyReport.MAX_TRAIL) {
      report = report.withoutTrail();
    }
    return new DeferredChecks(
        waiting.plus(new KeyChange(change.keyId(), change.ofParent(), report)),
        total,
        trails + report.trailLength(),
        all,
        byKey);
  }

  DeferredChecks withoutWaiting() {
    return new DeferredChecks(ConsPStack.empty(), 0, 0, all, byKey);
  }

  DeferredChecks withTimingOf(DeferredChecks other) {
    return new DeferredChecks(waiting, bytes, trails, other.all, other.byKey);
  }

  DeferredChecks withAll(boolean deferred) {
    return new DeferredChecks(waiting, bytes, trails, deferred, Map.of());
  }

  DeferredChecks with(long keyId, boolean deferred) {
    Map<Long, Boolean> stated = new HashMap<>(byKey);
    stated.put(keyId, deferred);
    return new DeferredChecks(waiting, bytes, trails, all, stated);
  }

  List<KeyChange> oldestFirst() {
    return List.copyOf(waiting).reversed();
  }

  /**
   * One change for each side of a key, without the keys that all their new rows have left again.
   */
  static List<KeyChange> merged(List<KeyChange> oldestFirst) {
    record Side(long keyId, boolean ofParent) {}
    Map<Side, List<KeyChange>> sides = new LinkedHashMap<>();
    for (KeyChange change : oldestFirst) {
      sides
          .computeIfAbsent(new Side(change.keyId(), change.ofParent()), _ -> new ArrayList<>())
          .add(change);
    }
    return sides.values().stream().map(DeferredChecks::mergedSide).toList();
  }

  private static KeyChange mergedSide(List<KeyChange> changes) {
    LongSet left = marksLeft(changes);
    Set<List<@Nullable Object>> rows = new LinkedHashSet<>();
    for (KeyChange change : changes) {
      for (List<@Nullable Object> row : change.rows()) {
        if (left.isEmpty()
            || change.report().trail() == null
            || !left.contains(KeyReport.mark(Values.encode(row)))) {
          rows.add(row);
        }
      }
    }
    return changes.getFirst().with(List.copyOf(rows));
  }

  /** Only a row's last mark counts. */
  private static LongSet marksLeft(List<KeyChange> changes) {
    LongSet rows = new LongOpenHashSet();
    LongSet kept = new LongOpenHashSet();
    LongSet left = new LongOpenHashSet();
    for (KeyChange change : changes.reversed()) {
      long[] trail = change.report().trail();
      for (int i = change.report().trailLength() - 2; trail != null && i >= 0; i -= 2) {
        (rows.add(trail[i]) ? kept : left).add(trail[i + 1]);
      }
    }
    left.removeIf(kept::contains);
    return left;
  }

  boolean awaits(Item key) {
    return waiting.stream().anyMatch(change -> change.keyId() == key.id() && !change.ofParent());
  }

  /** Whether a write has left a check in this table or partition, or in one below it. */
  boolean concerns(Item member, Entries entries) {
    if (waiting.isEmpty()) {
      return false;
    }
    PartitionTree tree = PartitionTree.of(member, entries);
    return waiting.stream()
        .filter(change -> {
          Item key = entries.byId(change.keyId());
          return key != null
              && (change.ofParent() ? key.foreignKey().parent() : key.foreignKey().child())
                      .tableId()
                  == tree.table().id();
        })
        .flatMap(change -> change.report().partitions().stream())
        .distinct()
        .map(id -> id == 0 ? tree.table() : entries.byId(id))
        .anyMatch(leaf ->
            leaf != null && tree.ancestors(leaf).anyMatch(each -> each.id() == member.id()));
  }

  /** A detached partition's checks wait under its own copy of the key. Its rows have new ids. */
  DeferredChecks following(Item key, long partitionId, Item copy) {
    DeferredChecks checks = byKey.containsKey(key.id()) ? with(copy.id(), defers(key)) : this;
    for (KeyChange change : oldestFirst()) {
      if (change.keyId() == key.id()
          && !change.ofParent()
          && change.report().partitions().contains(partitionId)) {
        checks =
            checks.plus(
                new KeyChange(
                    copy.id(), false, new KeyReport(change.report().keys(), List.of(0L), null)));
      }
    }
    return checks;
  }
}
