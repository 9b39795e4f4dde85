package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.table.KeyCopies;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.StoredObject;

/** How the catalogs show foreign keys. */
final class ForeignKeyCatalogs {
  private ForeignKeyCatalogs() {}

  static Stream<ConstraintInfo> of(RelationInfo table, Directory directory) {
    Entries entries = directory.entries();
    Item member = table.item();
    if (member == null) {
      return Stream.empty();
    }
    return Stream.concat(
        entries
            .foreignKeysOf(member)
            .map(key -> describe(key.id(), table, key.name(), Link.of(key, entries), null)),
        new KeyCopies(entries)
            .of(member).stream()
                .map(copy ->
                    describe(
                        PartIds.ofCopy(copy, directory),
                        table,
                        copy.name(),
                        Link.of(copy.key(), entries),
                        copy)));
  }

  private static ConstraintInfo describe(
      long id, RelationInfo table, String name, Link link, KeyCopies.@Nullable Copy copy) {
    return new ConstraintInfo(id, table, name, 'f', link.key().child().columnIds(), "", link, copy);
  }

  /** The table or the partition that it refers to. */
  static RelationInfo parent(ConstraintInfo key, Directory directory) {
    Item parent =
        key.copy() != null ? key.copy().parent() : requireNonNull(key.link()).parent().table();
    return requireNonNull(directory.relation(parent.id()));
  }

  static Item index(ConstraintInfo key, Directory directory) {
    Item whole = index(requireNonNull(key.link()), directory);
    Item parent = requireNonNull(parent(key, directory).item());
    return PartitionTree.of(parent, directory.entries()).twin(whole, parent).orElse(whole);
  }

  static Item index(Link link, Directory directory) {
    return requireNonNull(directory.entries().byId(link.key().indexIds().getFirst()));
  }

  static String definition(ConstraintInfo key, Directory directory) {
    Link link = requireNonNull(key.link());
    KeyRules rules = link.key().rules();
    return "FOREIGN KEY ("
        + link.child().list()
        + ") REFERENCES "
        + directory.shortestName(parent(key, directory))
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
                c.link() != null
                    ? index(c, directory).id()
                    : (c.kind() == 'c' || c.kind() == 't') ? 0 : c.id())
        .with("condeferrable", ConstraintInfo::deferrable)
        .with("condeferred", ConstraintInfo::initiallyDeferred)
        .with("convalidated", ConstraintInfo::validated)
        .with("confrelid", (c, directory) -> c.link() == null ? 0 : parent(c, directory).id())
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
      Item index = index(c, directory);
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
