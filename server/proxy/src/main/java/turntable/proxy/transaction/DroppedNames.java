package turntable.proxy.transaction;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.Rel;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * Takes out of past definitions what has since been dropped, for a role that is no administrator.
 * What the role owns today stays whole.
 */
record DroppedNames(Rights today) {
  static Entries removedFrom(Entries then, Rights today) {
    Entries scrubbed =
        then.with(then.withPast().flatMap(new DroppedNames(today)::changeOf).toList());
    Set<Long> dropped =
        definitions(then)
            .map(Item::id)
            .filter(id -> today.entries().byId(id) == null)
            .collect(Collectors.toCollection(HashSet::new));
    // What is shown cannot be described without all that it rested on.
    boolean found;
    do {
      found = dropped.removeIf(id -> isNeeded(id, dropped, scrubbed, today));
    } while (found);
    return scrubbed.with(
        dropped.stream().<EntryChange>map(id -> new EntryChange.Drop(id, 0)).toList());
  }

  /** Whether a value of this type can show a column or a label that is gone. */
  static boolean showInValues(Item then, Item now) {
    return then.object() instanceof Rel rel && !namesIn(now.rel()).containsAll(namesIn(rel));
  }

  private static Set<?> namesIn(Rel rel) {
    return rel.definition() instanceof Definition.Type(SqlType type)
            && type.named() instanceof NamedType.Enumeration enumeration
        ? enumeration.labels().stream().map(NamedType.Label::text).collect(Collectors.toSet())
        : rel.definition().columns().stream().map(TableColumn::id).collect(Collectors.toSet());
  }

  private static Stream<Item> definitions(Entries entries) {
    return Stream.of(Entry.Kind.values()).filter(Entry.Kind::isDefinition).flatMap(entries::ofKind);
  }

  private static boolean isNeeded(long id, Set<Long> dropped, Entries then, Rights today) {
    Item item = Objects.requireNonNull(then.byId(id));
    Item table =
        switch (item.object()) {
          case StoredObject.Index index -> today.entries().byId(index.tableId());
          case StoredObject.ForeignKey key ->
              dropped.contains(key.parent().tableId())
                      || key.indexIds().stream().anyMatch(dropped::contains)
                  ? null
                  : today.entries().byId(key.holderId());
          default -> null;
        };
    return (table != null && today.actsAs(table.access().owner()))
        || Stream.of(then.dependents(id), then.naming(item), then.indexesCalling(item))
            .flatMap(users -> users)
            .anyMatch(user -> !dropped.contains(user.id()));
  }

  private Stream<EntryChange> changeOf(Item then) {
    Item now = today.entries().byId(then.id());
    if (now == null || now.entry().definedAt() == then.entry().definedAt()) {
      return Stream.empty();
    }
    return switch (then.object()) {
      case Rel rel when !today.actsAs(now.access().owner()) ->
          DroppedRoles.showing(then, without(rel, now.rel()));
      case StoredObject.Schema schema
          when now.entry().describesDatabase() || !today.actsAs(now.access().owner()) ->
          DroppedRoles.showing(then, without(schema, (StoredObject.Schema) now.object()));
      default -> Stream.empty();
    };
  }

  private static StoredObject.Schema without(StoredObject.Schema then, StoredObject.Schema now) {
    return then.withComment(Objects.equals(then.comment(), now.comment()) ? then.comment() : null)
        .withEventTriggers(
            then.eventTriggers().stream().filter(now.eventTriggers()::contains).toList());
  }

  private static Rel without(Rel then, Rel now) {
    Map<Integer, String> comments = new HashMap<>(then.comments());
    comments.entrySet().retainAll(now.comments().entrySet());
    Rel shown =
        then.withComments(comments)
            .withTriggers(then.triggers().stream().filter(now.triggers()::contains));
    return switch (then.definition()) {
      case Definition.Table table ->
          shown.with(without(table, (Definition.Table) now.definition()));
      case Definition.Type(SqlType type) when type.named() instanceof NamedType.Enumeration ->
          shown.with(now.definition());
      default -> shown;
    };
  }

  private static Definition.Table without(Definition.Table then, Definition.Table now) {
    List<Integer> kept = now.columns().stream().map(TableColumn::id).toList();
    return new Definition.Table(
        then.columns().stream()
            .map(column ->
                kept.contains(column.id())
                    ? column
                    : column.withName("<dropped " + column.id() + ">"))
            .toList(),
        Objects.equals(then.primaryKey(), now.primaryKey()) ? then.primaryKey() : null,
        then.uniqueKeys().stream().filter(now.uniqueKeys()::contains).toList(),
        then.checks().stream()
            .filter(check -> !check.isConstraint() || now.checks().contains(check))
            .toList(),
        then.nextColumnId(),
        then.indexes());
  }
}
