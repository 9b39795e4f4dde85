package turntable.proxy.transaction;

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
import java.util.stream.Stream;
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
import turntable.sql.schema.Trigger;

/**
 * The foreign key checks and triggers that a transaction has put off, and what SET CONSTRAINTS has
 * said. Immutable, so that a savepoint can keep it.
 *
 * @param waiting newest first
 * @param trails the length of their trails
 * @param all whether all deferrable keys are deferred, if that was stated
 * @param byKey the same for single keys and triggers, stated since
 * @param byCopy the same for their copies, stated since then
 */
public record DeferredChecks(
    PStack<Pending> waiting,
    long bytes,
    int trails,
    @Nullable Boolean all,
    Map<Long, Boolean> byKey,
    Map<Copy, Boolean> byCopy) {
  /** What a key has for one partition of its parent, or of its child. */
  public record Copy(long keyId, boolean ofParent, long partitionId) {}

  static final DeferredChecks NONE =
      new DeferredChecks(ConsPStack.empty(), 0, 0, null, Map.of(), Map.of());

  public boolean defers(Item key) {
    KeyRules rules = key.foreignKey().rules();
    return rules.deferrable()
        && byKey.getOrDefault(key.id(), Objects.requireNonNullElse(all, rules.initiallyDeferred()));
  }

  /** For the rows of one partition. */
  public boolean defers(Item key, boolean ofParent, long partitionId) {
    return key.foreignKey().rules().deferrable()
        && byCopy.getOrDefault(new Copy(key.id(), ofParent, partitionId), defers(key));
  }

  /** The partitions on one side whose timing is not the key's. */
  public List<Long> exceptions(Item key, boolean ofParent) {
    return byCopy.keySet().stream()
        .filter(copy -> copy.keyId() == key.id() && copy.ofParent() == ofParent)
        .map(Copy::partitionId)
        .filter(id -> defers(key, ofParent, id) != defers(key))
        .sorted()
        .toList();
  }

  public boolean defersAny(Item key, boolean ofParent) {
    return defers(key) || !exceptions(key, ofParent).isEmpty();
  }

  public DeferredChecks plus(KeyChange change) {
    long total = bytes + change.report().keys().length;
    if (total > KeyWatch.MAX_BYTES) {
      throw KeyWatch.tooMany();
    }
    KeyReport report = change.report();
    if (trails + report.trailLength() > KeyReport.MAX_TRAIL) {
      report = report.withoutTrail();
    }
    return new DeferredChecks(
        waiting.plus(change.with(report)),
        total,
        trails + report.trailLength(),
        all,
        byKey,
        byCopy);
  }

  public DeferredChecks withoutWaiting() {
    return new DeferredChecks(ConsPStack.empty(), 0, 0, all, byKey, byCopy);
  }

  DeferredChecks withTimingOf(DeferredChecks other) {
    return new DeferredChecks(waiting, bytes, trails, other.all, other.byKey, other.byCopy);
  }

  public DeferredChecks withAll(boolean deferred) {
    return new DeferredChecks(waiting, bytes, trails, deferred, Map.of(), Map.of());
  }

  public DeferredChecks with(long keyId, boolean deferred) {
    Map<Long, Boolean> stated = new HashMap<>(byKey);
    stated.put(keyId, deferred);
    Map<Copy, Boolean> others = new HashMap<>(byCopy);
    others.keySet().removeIf(copy -> copy.keyId() == keyId);
    return new DeferredChecks(waiting, bytes, trails, all, stated, others);
  }

  public DeferredChecks with(List<Copy> copies, boolean deferred) {
    Map<Copy, Boolean> stated = new HashMap<>(byCopy);
    copies.forEach(copy -> stated.put(copy, deferred));
    return new DeferredChecks(waiting, bytes, trails, all, byKey, stated);
  }

  public List<Pending> oldestFirst() {
    return List.copyOf(waiting).reversed();
  }

  private <T extends Pending> Stream<T> waiting(Class<T> kind) {
    return waiting.stream().filter(kind::isInstance).map(kind::cast);
  }

  public boolean defers(Trigger trigger) {
    return trigger.isDeferrable()
        && byKey.getOrDefault(
            trigger.id(), Objects.requireNonNullElse(all, trigger.isInitiallyDeferred()));
  }

  public DeferredChecks plus(TriggerEvent event) {
    return new DeferredChecks(waiting.plus(event), bytes, trails, all, byKey, byCopy);
  }

  /**
   * One change for each side of a key, without the keys that all their new rows have left again.
   */
  public static List<KeyChange> merged(List<KeyChange> oldestFirst) {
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

  public boolean awaits(Item key) {
    return waiting(KeyChange.class)
        .anyMatch(change -> change.keyId() == key.id() && !change.ofParent());
  }

  /** Whether a write has left a check in this table or partition, or in one below it. */
  public boolean concerns(Item member, Entries entries) {
    if (waiting.isEmpty()) {
      return false;
    }
    PartitionTree tree = PartitionTree.of(member, entries);
    Stream<Item> triggered =
        waiting(TriggerEvent.class)
            .map(TriggerEvent::relationOid)
            .distinct()
            .flatMap(oid -> Stream.ofNullable(entries.byOid(oid)));
    Stream<Item> checked =
        waiting(KeyChange.class)
            .filter(change -> {
              Item key = entries.byId(change.keyId());
              return key != null
                  && (change.ofParent() ? key.foreignKey().parent() : key.foreignKey().child())
                          .tableId()
                      == tree.table().id();
            })
            .flatMap(change -> change.report().partitions().stream())
            .distinct()
            .flatMap(id -> Stream.ofNullable(id == 0 ? tree.table() : entries.byId(id)));
    return Stream.concat(triggered, checked)
        .anyMatch(leaf -> tree.ancestors(leaf).anyMatch(each -> each.id() == member.id()));
  }

  /** A detached partition's checks wait under its own copy of the key. Its rows have new ids. */
  public DeferredChecks following(Item key, long partitionId, Item copy) {
    DeferredChecks checks =
        byKey.containsKey(key.id()) || byCopy.containsKey(new Copy(key.id(), false, partitionId))
            ? with(copy.id(), defers(key, false, partitionId))
            : this;
    for (KeyChange change : waiting(KeyChange.class).toList().reversed()) {
      if (change.keyId() == key.id()
          && !change.ofParent()
          && change.report().partitions().contains(partitionId)) {
        checks =
            checks.plus(
                new KeyChange(
                    copy.id(),
                    false,
                    copy.foreignKey().child().tableId(),
                    new KeyReport(change.report().keys(), List.of(0L), null, null)));
      }
    }
    return checks;
  }
}
