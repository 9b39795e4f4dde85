package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.StoredObject;

/** How the catalogs show foreign keys. */
final class ForeignKeyCatalogs {
  private ForeignKeyCatalogs() {}

  static Stream<ConstraintInfo> of(RelationInfo table, Directory directory) {
    return directory
        .entries()
        .foreignKeysFrom(table.id())
        .map(item ->
            new ConstraintInfo(
                item.id(),
                table,
                item.name(),
                'f',
                item.foreignKey().child().columnIds(),
                "",
                Link.of(item, directory.entries())));
  }

  static RelationInfo parent(Link link, Directory directory) {
    return requireNonNull(directory.relation(link.parent().table().id()));
  }

  static Item index(Link link, Directory directory) {
    return requireNonNull(directory.entries().indexBehind(link.key().parent()));
  }

  static String definition(Link link, Directory directory) {
    KeyRules rules = link.key().rules();
    return "FOREIGN KEY ("
        + link.child().list()
        + ") REFERENCES "
        + directory.shortestName(parent(link, directory))
        + "("
        + link.parent().list()
        + ")"
        + (rules.full() ? " MATCH FULL" : "")
        + (rules.onUpdate() == Action.NO_ACTION ? "" : " ON UPDATE " + rules.onUpdate().sql())
        + (rules.onDelete() == Action.NO_ACTION ? "" : " ON DELETE " + rules.onDelete().sql())
        + (link.key().clearedIds().isEmpty()
            ? ""
            : link.cleared().stream()
                .map(column -> Identifiers.quote(column.name()))
                .collect(Collectors.joining(", ", " (", ")")))
        + (rules.deferrable() ? " DEFERRABLE" : "")
        + (rules.initiallyDeferred() ? " INITIALLY DEFERRED" : "")
        + (link.key().valid() ? "" : " NOT VALID");
  }

  /** Adds the columns of pg_constraint that differ for a foreign key. */
  static Contents<ConstraintInfo> withColumns(Contents<ConstraintInfo> constraints) {
    return constraints
        .with(
            "conindid",
            (c, directory) ->
                c.link() != null ? index(c.link(), directory).id() : c.kind() == 'c' ? 0 : c.id())
        .with("condeferrable", ConstraintInfo::deferrable)
        .with("condeferred", ConstraintInfo::initiallyDeferred)
        .with("convalidated", ConstraintInfo::validated)
        .with("confrelid", fact(key -> key.parent().tableId(), 0))
        .with("confupdtype", fact(key -> letter(key.rules().onUpdate()), ' '))
        .with("confdeltype", fact(key -> letter(key.rules().onDelete()), ' '))
        .with("confmatchtype", fact(key -> key.rules().full() ? 'f' : 's', ' '))
        .with("confkey", fact(key -> RelationCatalogs.longs(key.parent().columnIds()), null))
        .with(
            "confdelsetcols",
            fact(
                key -> key.clearedIds().isEmpty() ? null : RelationCatalogs.longs(key.clearedIds()),
                null));
  }

  private static Contents.Getter<ConstraintInfo> fact(
      Function<StoredObject.ForeignKey, @Nullable Object> fact, @Nullable Object otherwise) {
    return (c, _) -> c.link() == null ? otherwise : fact.apply(c.link().key());
  }

  private static char letter(Action action) {
    return switch (action) {
      case NO_ACTION -> 'a';
      case RESTRICT -> 'r';
      case CASCADE -> 'c';
      case SET_NULL -> 'n';
      case SET_DEFAULT -> 'd';
    };
  }

  /** Adds the columns of information_schema.referential_constraints. */
  static Contents<ConstraintInfo> referential(Contents<ConstraintInfo> keys) {
    return keys.with(
            "unique_constraint_catalog", ofUnique((_, directory) -> directory.session().database()))
        .with(
            "unique_constraint_schema",
            ofUnique((index, directory) -> directory.entries().schemaName(index)))
        .with("unique_constraint_name", ofUnique((index, _) -> index.name()))
        .with("match_option", fact(key -> key.rules().full() ? "FULL" : "NONE", null))
        .with("update_rule", fact(key -> key.rules().onUpdate().sql(), null))
        .with("delete_rule", fact(key -> key.rules().onDelete().sql(), null));
  }

  /** A unique index that is no constraint is not shown. */
  private static Contents.Getter<ConstraintInfo> ofUnique(Contents.Getter<Item> fact) {
    return (c, directory) -> {
      Item index = index(requireNonNull(c.link()), directory);
      return ((StoredObject.Index) index.object()).kind() == StoredObject.IndexKind.UNIQUE
          ? null
          : fact.get(index, directory);
    };
  }

  /** From one, the place in the parent's index of the column that a key's column refers to. */
  static int placeInIndex(Link link, int position, Directory directory) {
    return ((StoredObject.Index) index(link, directory).object())
            .columnIds()
            .indexOf(link.key().parent().columnIds().get(position))
        + 1;
  }
}
