package turntable.proxy.ddl.edit;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.Check;
import turntable.sql.schema.Definition.Table;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject.Rel;
import turntable.sql.schema.StoredTree;

/** Tells apart the changes to a table by what may go on beside them. */
public final class TableChanges {
  private TableChanges() {}

  /** The least lock that makes the change safe, whatever its statement takes. Null for none. */
  static @Nullable LockMode needs(Table old, Table changed) {
    if (!old.columns().equals(changed.columns())
        || !Objects.equals(keyColumns(old), keyColumns(changed))) {
      return LockMode.EXCLUSIVE;
    }
    return validated(old).equals(validated(changed)) ? null : LockMode.SHARE;
  }

  private static @Nullable List<Integer> keyColumns(Table table) {
    Definition.Key key = table.primaryKey();
    return key == null ? null : key.columnIds();
  }

  private static Table validated(Table table) {
    return with(table, table.uniqueKeys(), table.checks().stream().map(Check::validated).toList())
        .withoutKeyNames();
  }

  /** Whether they differ in no more than grants, comments and options. */
  static boolean onlyAnnotates(Rel old, Rel changed) {
    return unannotated(old).equals(unannotated(changed)) && !changed.regroupedSince(old);
  }

  /** A table that is saved as it was is not: that stands for a change elsewhere. */
  static boolean isAnnotated(Item old, Entry.Name name, Rel changed) {
    return name.equals(old.entry().name())
        && !changed.equals(old.rel())
        && onlyAnnotates(old.rel(), changed);
  }

  /** As {@link #onlyAnnotates}, or in indexes. */
  public static boolean onlyIndexes(Rel old, Rel changed) {
    return onlyAnnotates(
        old.with(unindexed((Table) old.definition())),
        changed.with(unindexed((Table) changed.definition())));
  }

  public static boolean keepsUniqueKeys(Table old, Table changed) {
    return changed.withoutKeyNames().uniqueKeys().containsAll(old.withoutKeyNames().uniqueKeys());
  }

  private static Rel unannotated(Rel rel) {
    return rel.with(Access.ownedBy(rel.access().owner()))
        .withComments(Map.of())
        .withOptions(List.of());
  }

  private static Table unindexed(Table table) {
    return with(table, List.of(), statedChecks(table).toList())
        .withIndexes(List.of())
        .withoutKeyNames();
  }

  /** For two changes of {@code base} that {@link #onlyIndexes} holds of. */
  public static Table withIndexesOfBoth(Table base, Table own, Table theirs) {
    Stream<Check> computations =
        Stream.of(theirs, own)
            .flatMap(TableChanges::computations)
            .filter(each -> computations(base).noneMatch(each::equals))
            .reduce((one, other) ->
                StoredTree.of(Partition.all(Stream.of(one.expression(), other.expression()))))
            .or(() -> computations(base).findFirst())
            .map(tree -> new Check(Check.OF_INDEXES, tree))
            .stream();
    return with(
            base,
            both(base, own, theirs, Table::uniqueKeys),
            Stream.concat(statedChecks(base), computations).toList())
        .withIndexes(both(base, own, theirs, Table::indexes));
  }

  private static <T> List<T> both(
      Table base, Table own, Table theirs, Function<Table, List<T>> part) {
    List<T> before = part.apply(base);
    return Stream.concat(part.apply(theirs).stream(), part.apply(own).stream())
        .distinct()
        .filter(each ->
            !before.contains(each)
                || (part.apply(own).contains(each) && part.apply(theirs).contains(each)))
        .toList();
  }

  private static Stream<Check> statedChecks(Table table) {
    return table.checks().stream().filter(check -> !check.name().equals(Check.OF_INDEXES));
  }

  private static Stream<StoredTree> computations(Table table) {
    return table.checks().stream()
        .filter(check -> check.name().equals(Check.OF_INDEXES))
        .map(Check::expression);
  }

  private static Table with(Table table, List<Definition.Key> uniqueKeys, List<Check> checks) {
    return new Table(
        table.columns(),
        table.primaryKey(),
        uniqueKeys,
        checks,
        table.nextColumnId(),
        table.indexes());
  }
}
