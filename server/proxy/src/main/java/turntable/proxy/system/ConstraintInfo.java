package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Link;
import turntable.proxy.ddl.table.KeyCopies;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.memory.Effort;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.SqlType;

/**
 * A row of pg_constraint. A key shares its id with its index.
 *
 * @param kind PostgreSQL's contype: p, u, c, f or t
 * @param body a key's lists of columns
 * @param link null unless it is a foreign key
 * @param copy null unless that is the copy for a partition
 */
record ConstraintInfo(
    long id,
    RelationInfo table,
    String name,
    char kind,
    List<Integer> columnIds,
    String body,
    @Nullable Link link,
    KeyCopies.@Nullable Copy copy) {
  ConstraintInfo(
      long id, RelationInfo table, String name, char kind, List<Integer> columnIds, String body) {
    this(id, table, name, kind, columnIds, body, null, null);
  }

  static Stream<ConstraintInfo> of(RelationInfo table, Directory directory) {
    Stream<ConstraintInfo> keys =
        directory.dependents(table, 'i').flatMap(index -> Stream.ofNullable(key(table, index)));
    return Stream.concat(
        Stream.concat(keys, ForeignKeyCatalogs.of(table, directory)),
        Stream.concat(ofChecks(table, directory), ofTriggers(table)));
  }

  private static Stream<ConstraintInfo> ofTriggers(RelationInfo table) {
    return TriggerInfo.of(table)
        .flatMap(each -> Stream.ofNullable(each.trigger().constraint()))
        .map(each -> new ConstraintInfo(each.id(), table, each.name(), 't', List.of(), ""));
  }

  private boolean isTriggerThat(Predicate<Trigger> test) {
    return kind == 't'
        && StoredTriggers.ofConstraint(requireNonNull(table.item()), name).filter(test).isPresent();
  }

  /** Those of a table or of a domain. */
  static Stream<ConstraintInfo> ofChecks(RelationInfo table, Directory directory) {
    List<Definition.Check> checks = table.checks();
    return IntStream.range(0, checks.size())
        .mapToObj(i ->
            new ConstraintInfo(
                PartIds.ofCheck(table, i, directory),
                table,
                checks.get(i).name(),
                'c',
                List.of(),
                ""));
  }

  private static @Nullable ConstraintInfo key(RelationInfo table, RelationInfo indexRelation) {
    StoredObject.Index index = requireNonNull(indexRelation.index());
    if (!index.isConstraint()) {
      return null;
    }
    IndexShape shape = indexRelation.shape();
    Function<Expression, String> name =
        column -> Definitions.sql(column, table.asRelation(), Namespace.EMPTY);
    String names =
        shape.keys().stream()
                .map(key -> name.apply(key.value()))
                .collect(
                    Collectors.joining(
                        ", ", shape.nullsEqual() ? "NULLS NOT DISTINCT (" : "(", ")"))
            + shape.includeClause(name);
    return new ConstraintInfo(
        indexRelation.id(),
        table,
        indexRelation.name(),
        index.kind() == StoredObject.IndexKind.PRIMARY_KEY ? 'p' : 'u',
        index.columnIds(),
        names);
  }

  String typeName() {
    return kind == 'p'
        ? "PRIMARY KEY"
        : kind == 'u' ? "UNIQUE" : kind == 'f' ? "FOREIGN KEY" : "CHECK";
  }

  List<Definition.Check.Trait> traits() {
    return table.checks().stream()
        .filter(check -> kind == 'c' && check.name().equals(name))
        .flatMap(check -> check.traits().stream())
        .toList();
  }

  StoredTree check() {
    return table.checks().stream()
        .filter(check -> check.name().equals(name))
        .findFirst()
        .orElseThrow()
        .expression();
  }

  boolean validated() {
    return link == null ? !traits().contains(Definition.Check.Trait.NOT_VALID) : link.key().valid();
  }

  boolean deferrable() {
    return link != null ? link.key().rules().deferrable() : isTriggerThat(Trigger::isDeferrable);
  }

  boolean initiallyDeferred() {
    return link != null
        ? link.key().rules().initiallyDeferred()
        : isTriggerThat(Trigger::isInitiallyDeferred);
  }

  String definition(boolean pretty, Directory directory) {
    if (link != null) {
      return ForeignKeyCatalogs.definition(this, directory);
    }
    if (kind == 't') {
      return "TRIGGER"
          + (deferrable() ? " DEFERRABLE" : "")
          + (initiallyDeferred() ? " INITIALLY DEFERRED" : "");
    }
    return typeName()
        + " "
        + (kind == 'c' ? "(" + condition(pretty, directory) + ")" : body)
        + traits().stream()
            .map(trait -> " " + trait.name().replace('_', ' '))
            .collect(Collectors.joining());
  }

  String condition(boolean pretty, Directory directory) {
    return directory.show(check().expression(), SqlType.BOOL, table, pretty);
  }

  /** A key's columns, or those that a check reads. */
  List<Integer> columnsUsed(Directory directory) {
    if (kind != 'c') {
      return columnIds;
    }

    try {
      return Binder.checkConstraint(
              check().expression(), table.asRelation(), directory.session().namespace())
          .stream()
          .map(Definition.TableColumn::id)
          .toList();
    } catch (SqlException error) {
      // An older check may no longer bind, and must not take the catalogs with it.
      Effort.rethrowIfStopped(error);
      return List.of();
    }
  }
}
