package turntable.proxy.ddl.trigger;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.Trigger;

/**
 * Stores the triggers of a relation. Each change gives its table a new definition, so that no write
 * which was planned without it can commit. A partition has a copy of each row trigger above it.
 */
public record StoredTriggers(Editor editor) {
  public static Optional<Trigger> find(Item relation, String name) {
    return relation.triggers().stream().filter(each -> each.name().equals(name)).findFirst();
  }

  public static Optional<Trigger> ofConstraint(Item relation, String name) {
    return relation.triggers().stream()
        .filter(each -> each.constraint() != null && each.constraint().name().equals(name))
        .findFirst();
  }

  public static SqlException duplicate(String name, Item relation, String fact) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "trigger \"%s\" for relation \"%s\" %s".formatted(name, relation.name(), fact));
  }

  /** A partition is locked with its table. */
  public void lock(Item relation, LockMode mode) {
    editor.workspace().lock(treeOf(relation).table(), mode, false);
  }

  private PartitionTree treeOf(Item relation) {
    return PartitionTree.of(relation, editor.entries());
  }

  /** The relation, and any partitions that have copies of such a trigger of it. */
  public List<Item> holders(Item relation, boolean forEachRow) {
    return forEachRow ? treeOf(relation).from(relation).toList() : List.of(relation);
  }

  /** Changes or drops the trigger of this name, in each of these relations that has one. */
  public void change(List<Item> relations, String name, Function<Trigger, Stream<Trigger>> change) {
    for (Item relation : relations) {
      store(
          relation,
          editor.get(relation.id()).triggers().stream()
              .flatMap(each -> each.name().equals(name) ? change.apply(each) : Stream.of(each)));
    }
  }

  public void add(Item relation, Trigger trigger) {
    store(
        relation, Stream.concat(editor.get(relation.id()).triggers().stream(), Stream.of(trigger)));
  }

  public void drop(Item relation, Trigger trigger) {
    lock(relation, LockMode.ACCESS_EXCLUSIVE);
    change(holders(relation, trigger.forEachRow()), trigger.name(), _ -> Stream.empty());
  }

  private void store(Item relation, Stream<Trigger> triggers) {
    Item newest = editor.get(relation.id());
    StoredObject.Rel changed = newest.rel().withTriggers(triggers);
    Set<String> names = new HashSet<>();
    for (Trigger each : changed.triggers()) {
      if (!names.add(each.name())) {
        throw duplicate(each.name(), relation, "already exists");
      }
    }
    if (!changed.equals(newest.rel())) {
      editor.replace(newest, changed);
      if (newest.partition() != null) {
        editor.noteRepartitioned(treeOf(newest).table());
      }
    }
  }

  /** Gives a table's partitions the copies that they lack, and the table the marks for all. */
  public void passDown(Item table) {
    for (Item partition : treeOf(table).partitions()) {
      for (Trigger above : treeOf(table).parent(partition).triggers()) {
        if (above.forEachRow()
            && partition.triggers().stream().noneMatch(each -> each.parentId() == above.id())) {
          add(partition, above.passedDown(editor.workspace()::newId));
        }
      }
    }
    List<Trigger> below =
        treeOf(table).partitions().stream().flatMap(each -> each.triggers().stream()).toList();
    Item newest = editor.get(table.id());
    StoredObject.Rel marked = newest.rel();
    for (Trigger.Event event : Trigger.Event.values()) {
      for (boolean replica : List.of(false, true)) {
        marked =
            marked.marked(
                StoredObject.Rel.firesBelow(event, replica),
                below.stream()
                    .anyMatch(
                        each -> each.events().contains(event) && each.mode().firesIn(replica)));
      }
    }
    if (!marked.equals(newest.rel())) {
      editor.replace(newest, marked);
    }
  }
}
