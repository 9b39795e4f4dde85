package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.transaction.KeyChange;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.Trigger;

/**
 * PostgreSQL goes through a parent's rows, and for each through its keys. Taking a key at a time
 * has the same outcome, unless two keys treat one table's rows in different ways, or fire triggers.
 * The parent's rows are then halved until they no longer do.
 */
record KeyOrder(Entries entries, Predicate<KeyChange> hasChildren, Consumer<KeyChange> act) {
  /** For so many, looking for children first would cost more than it can save. */
  private static final int FEW_ROWS = 16;

  /** The changes are those of one write, as a parent. */
  void actOn(List<KeyChange> changes) {
    actOn(changes, changes.stream().anyMatch(this::mayFire));
  }

  private void actOn(List<KeyChange> changes, boolean fires) {
    if (!fires && (changes.size() < 2 || !meet(changes, _ -> true))) {
      changes.forEach(act);
      return;
    }
    int rows = changes.stream().mapToInt(change -> change.rows().size()).max().orElseThrow();
    if (rows > 1
        && (fires
            ? rows <= FEW_ROWS || changes.stream().anyMatch(hasChildren)
            : meet(changes, hasChildren))) {
      actOn(part(changes, 0, rows / 2), fires);
      actOn(part(changes, rows / 2, rows), fires);
    } else {
      changes.forEach(act);
    }
  }

  private boolean mayFire(KeyChange change) {
    Item key = entries.byId(change.keyId());
    return key != null
        && Stream.of(true, false)
            .anyMatch(deleted ->
                mayFire(key, deleted, new HashSet<>())
                    && change.rows().stream()
                        .anyMatch(row ->
                            deleted
                                == (row.size() == key.foreignKey().parent().columnIds().size())));
  }

  /** Whether the key's action, or one that follows from it, is an event of some trigger. */
  private boolean mayFire(Item key, boolean deleted, Set<List<?>> seen) {
    Action action =
        deleted ? key.foreignKey().rules().onDelete() : key.foreignKey().rules().onUpdate();
    if (action == Action.NO_ACTION
        || action == Action.RESTRICT
        || !seen.add(List.of(key.id(), deleted))) {
      return false;
    }
    boolean deletes = deleted && action == Action.CASCADE;
    Trigger.Event event = deletes ? Trigger.Event.DELETE : Trigger.Event.UPDATE;
    Item child = requireNonNull(entries.byId(key.foreignKey().child().tableId()));
    return Stream.concat(Stream.of(child), new PartitionTree(entries, child).partitions().stream())
            .flatMap(each -> each.triggers().stream())
            .anyMatch(each -> each.mode().firesIn(false) && each.events().contains(event))
        || entries.foreignKeysTo(child.id()).anyMatch(next -> mayFire(next, deletes, seen));
  }

  private static List<KeyChange> part(List<KeyChange> changes, int from, int to) {
    return changes.stream()
        .map(change -> change.with(change.rows().stream().skip(from).limit(to - from).toList()))
        .filter(change -> change.report().keys().length > 0)
        .toList();
  }

  private boolean meet(List<KeyChange> changes, Predicate<KeyChange> counts) {
    Map<Long, Set<Action>> byChild = new HashMap<>();
    for (KeyChange change : changes) {
      Item key = entries.byId(change.keyId());
      if (key != null && counts.test(change)) {
        int width = key.foreignKey().parent().columnIds().size();
        Set<Action> actions =
            byChild.computeIfAbsent(
                key.foreignKey().child().tableId(), _ -> EnumSet.noneOf(Action.class));
        for (List<@Nullable Object> row : change.rows()) {
          Action action =
              row.size() == width
                  ? key.foreignKey().rules().onDelete()
                  : key.foreignKey().rules().onUpdate();
          actions.add(action == Action.RESTRICT ? Action.NO_ACTION : action);
        }
      }
    }
    return byChild.values().stream().anyMatch(actions -> actions.size() > 1);
  }
}
