package turntable.proxy.session;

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
import turntable.engineapi.KeyWatch;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.schema.KeyRules;

/**
 * The foreign key checks that a transaction has put off, and what SET CONSTRAINTS has said.
 * Immutable, so that a savepoint can keep it.
 *
 * @param waiting newest first
 * @param all whether all deferrable keys are deferred, if that was stated
 * @param byKey the same for single keys, stated since
 */
record DeferredChecks(
    PStack<KeyChange> waiting, long bytes, @Nullable Boolean all, Map<Long, Boolean> byKey) {
  static final DeferredChecks NONE = new DeferredChecks(ConsPStack.empty(), 0, null, Map.of());

  boolean defers(Item key) {
    KeyRules rules = key.foreignKey().rules();
    return rules.deferrable()
        && byKey.getOrDefault(key.id(), Objects.requireNonNullElse(all, rules.initiallyDeferred()));
  }

  DeferredChecks plus(KeyChange change) {
    long total = bytes + change.report().length;
    if (total > KeyWatch.MAX_BYTES) {
      throw KeyWatch.tooMany();
    }
    return new DeferredChecks(waiting.plus(change), total, all, byKey);
  }

  DeferredChecks withoutWaiting() {
    return new DeferredChecks(ConsPStack.empty(), 0, all, byKey);
  }

  DeferredChecks withTimingOf(DeferredChecks other) {
    return new DeferredChecks(waiting, bytes, other.all, other.byKey);
  }

  DeferredChecks withAll(boolean deferred) {
    return new DeferredChecks(waiting, bytes, deferred, Map.of());
  }

  DeferredChecks with(long keyId, boolean deferred) {
    Map<Long, Boolean> stated = new HashMap<>(byKey);
    stated.put(keyId, deferred);
    return new DeferredChecks(waiting, bytes, all, stated);
  }

  /** Oldest first, with one change for each side of a key. */
  List<KeyChange> merged() {
    record Side(long keyId, boolean ofParent) {}
    Map<Side, Set<List<@Nullable Object>>> rows = new LinkedHashMap<>();
    for (KeyChange change : List.copyOf(waiting).reversed()) {
      rows.computeIfAbsent(new Side(change.keyId(), change.ofParent()), _ -> new LinkedHashSet<>())
          .addAll(change.rows());
    }
    return rows.entrySet().stream()
        .map(each ->
            new KeyChange(each.getKey().keyId(), each.getKey().ofParent(), new byte[0])
                .with(List.copyOf(each.getValue())))
        .toList();
  }

  /** Whether a write to this table has left a check. */
  boolean concerns(long tableId, Entries entries) {
    return waiting.stream()
        .anyMatch(change -> {
          Item key = entries.byId(change.keyId());
          return key != null
              && (change.ofParent() ? key.foreignKey().parent() : key.foreignKey().child())
                      .tableId()
                  == tableId;
        });
  }
}
