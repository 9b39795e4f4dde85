package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.InstalledExtension;
import turntable.metadata.Link;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.type.NamedType;
import turntable.sql.type.TypeKind;

/**
 * pg_depend, with the rules and the extension that its rows name. pg_dump orders its output by
 * these.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Dependencies {

  private static final long DEFAULT_CATALOG = 2604;
  private static final long CONSTRAINT_CATALOG = 2606;
  private static final long RULE_CATALOG = 2618;
  static final long EXTENSION_CATALOG = 3079;

  /**
   * Turntable's own schema is shown as part of a built-in extension, which keeps it out of a dump.
   */
  private static final String EXTENSION = "turntable";

  private static final long EXTENSION_ID = 14_999;

  private record Row(long catalog, long id, long onCatalog, long onId, int onColumn, char kind) {}

  private record ExtensionRow(long id, String name, long owner, long schema, String version) {}

  private Dependencies() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_depend",
        new Contents<>(
                Contents.PER_RELATION,
                seek -> Stream.concat(rows(seek), ofRoutines(seek.directory())))
            .with("classid", Row::catalog)
            .key("objid", Seek.Key.ID, Row::id)
            .with("refclassid", Row::onCatalog)
            .with("refobjid", Row::onId)
            .with("refobjsubid", Row::onColumn)
            .with("deptype", Row::kind));
    add.accept(
        "pg_rewrite",
        new Contents<>(
                Contents.PER_RELATION, seek -> seek.relations().filter(r -> r.view() != null))
            .key("oid", Seek.Key.ID, Dependencies::ruleOf)
            .key("ev_class", Seek.Key.ID, RelationInfo::id)
            .constant("rulename", "_RETURN")
            .constant("ev_type", '1')
            .constant("ev_enabled", 'O')
            .constant("is_instead", true));
    add.accept(
        "pg_extension",
        new Contents<>(Contents.FEW, seek -> extensions(seek.directory()))
            .with("oid", ExtensionRow::id)
            .with("extname", ExtensionRow::name)
            .with("extowner", ExtensionRow::owner)
            .with("extnamespace", ExtensionRow::schema)
            .with("extrelocatable", row -> row.schema() != SchemaInfo.CATALOG_ID)
            .with("extversion", ExtensionRow::version));
  }

  private static Stream<ExtensionRow> extensions(Directory directory) {
    return Stream.concat(
        Stream.of(
            new ExtensionRow(
                EXTENSION_ID - 1, "plpgsql", Directory.SYSTEM_ROLE, SchemaInfo.CATALOG_ID, "1.0"),
            new ExtensionRow(
                EXTENSION_ID, EXTENSION, Directory.SYSTEM_ROLE, SchemaInfo.CATALOG_ID, "1")),
        InstalledExtension.all(directory.entries())
            .map(each ->
                new ExtensionRow(
                    each.extension().id(),
                    each.extension().name(),
                    each.extension().owner(),
                    each.schema().id(),
                    each.extension().offer().version())));
  }

  private static long ruleOf(RelationInfo view) {
    return ObjectIds.rowType(view.id());
  }

  private static Stream<Row> rows(Seek seek) {
    return Stream.concat(
        Stream.concat(
            ofRelations(seek),
            seek.relations()
                .flatMap(relation ->
                    Stream.concat(
                        onParent(relation, seek.directory()),
                        TriggerInfo.of(relation)
                            .flatMap(each -> ofTrigger(each, seek.directory()))))),
        Stream.concat(seek.directory().types(), seek.relations())
            .flatMap(user -> onTypes(user, seek.directory())));
  }

  private static Stream<Row> onParent(RelationInfo relation, Directory directory) {
    long parent = PartitionCatalogs.parent(relation, directory);
    boolean constraint = PartitionCatalogs.parentConstraint(relation, directory) != 0;
    return parent == 0
        ? Stream.empty()
        : (constraint
                ? Stream.of(ObjectIds.CLASS_CATALOG, CONSTRAINT_CATALOG)
                : Stream.of(ObjectIds.CLASS_CATALOG))
            .map(catalog ->
                new Row(
                    catalog,
                    relation.id(),
                    catalog,
                    parent,
                    0,
                    relation.kind() == 'i' ? 'P' : 'a'));
  }

  private static Stream<Row> onTypes(RelationInfo user, Directory directory) {
    if (user.domain() instanceof NamedType.Domain domain) {
      return Stream.concat(
          onNamed(ObjectIds.TYPE_CATALOG, user.id(), domain.defaultExpression(), directory),
          domain.base().declared().stream()
              .limit(1)
              .map(base ->
                  new Row(
                      ObjectIds.TYPE_CATALOG,
                      user.id(),
                      ObjectIds.TYPE_CATALOG,
                      base.oid(),
                      0,
                      'n')));
    }
    return user.kind() == 'i' || user.item() == null
        ? Stream.empty()
        : Stream.concat(
                user.item().rel().typeIds().stream(),
                user.columns().stream()
                    .flatMap(column -> Stream.ofNullable(column.type().named()))
                    .filter(NamedType.Row.class::isInstance)
                    .map(NamedType::oid))
            .distinct()
            .map(id ->
                new Row(ObjectIds.CLASS_CATALOG, user.id(), ObjectIds.TYPE_CATALOG, id, 0, 'n'));
  }

  private static Stream<Row> ofRelations(Seek seek) {
    return Stream.concat(
        seek.schemasById()
            .filter(Dependencies::isOwn)
            .map(schema -> member(ObjectIds.NAMESPACE_CATALOG, schema.id())),
        seek.relations()
            .flatMap(relation ->
                relation.kind() == 'i'
                    ? ofIndex(relation, seek.directory())
                    : Stream.concat(ofAny(relation), of(relation, seek.directory()))));
  }

  private static boolean isOwn(SchemaInfo schema) {
    return schema.name().equals(EXTENSION);
  }

  private static Row member(long catalog, long id) {
    return new Row(catalog, id, EXTENSION_CATALOG, EXTENSION_ID, 0, 'e');
  }

  private static Row onColumn(long catalog, long id, RelationInfo table, int columnId, char kind) {
    return new Row(catalog, id, ObjectIds.CLASS_CATALOG, table.id(), columnId, kind);
  }

  /** A stored relation rests on its schema, and its row type on it. */
  private static Stream<Row> ofAny(RelationInfo relation) {
    long rowType = TypeCatalogs.rowType(relation);
    return Stream.of(
            new Row(
                ObjectIds.CLASS_CATALOG,
                relation.id(),
                ObjectIds.NAMESPACE_CATALOG,
                relation.schema().id(),
                0,
                'n'),
            onColumn(ObjectIds.TYPE_CATALOG, rowType, relation, 0, 'i'),
            new Row(
                ObjectIds.TYPE_CATALOG,
                ObjectIds.arrayType(relation.id()),
                ObjectIds.TYPE_CATALOG,
                rowType,
                0,
                'i'))
        .filter(row -> relation.item() != null && row.id() != 0 && row.onId() != 0);
  }

  private static Stream<Row> ofIndex(RelationInfo index, Directory directory) {
    RelationInfo table = directory.tableOf(index);
    List<Integer> columnIds = index.indexedIds();
    return switch (requireNonNull(index.index()).kind()) {
      case PRIMARY_KEY, UNIQUE_CONSTRAINT ->
          Stream.concat(
              Stream.of(
                  new Row(
                      ObjectIds.CLASS_CATALOG, index.id(), CONSTRAINT_CATALOG, index.id(), 0, 'i')),
              columnIds.stream()
                  .map(id -> onColumn(CONSTRAINT_CATALOG, index.id(), table, id, 'a')));
      case UNIQUE, PLAIN ->
          columnIds.stream()
              .distinct()
              .map(id -> onColumn(ObjectIds.CLASS_CATALOG, index.id(), table, id, 'a'));
    };
  }

  private static Stream<Row> ofChecks(RelationInfo table, Directory directory) {
    return ConstraintInfo.of(table, directory)
        .filter(check -> check.kind() == 'c')
        .flatMap(check ->
            Stream.concat(
                check.columnsUsed(directory).stream()
                    .flatMap(id ->
                        Stream.of('a', 'n')
                            .map(
                                kind -> onColumn(CONSTRAINT_CATALOG, check.id(), table, id, kind))),
                onNamed(CONSTRAINT_CATALOG, check.id(), check.check(), directory)));
  }

  /** For the relations, routines and row types that a default or a check names. */
  private static Stream<Row> onNamed(
      long catalog, long id, @Nullable StoredTree stored, Directory directory) {
    return stored == null
        ? Stream.empty()
        : Stream.of(
                stored
                    .named(TypeKind.REGCLASS)
                    .flatMap(oid -> Stream.ofNullable(directory.relation(oid)))
                    .filter(relation -> relation.item() != null)
                    .map(named -> onColumn(catalog, id, named, 0, 'n')),
                stored
                    .routines()
                    .map(routine -> new Row(catalog, id, StoredRoutines.CATALOG, routine, 0, 'n')),
                stored
                    .rowTypes()
                    .map(type -> new Row(catalog, id, ObjectIds.TYPE_CATALOG, type, 0, 'n')))
            .flatMap(rows -> rows);
  }

  private static Stream<Row> ofRoutines(Directory directory) {
    return new StoredRoutines(directory)
        .all()
        .flatMap(item ->
            Stream.of(
                Stream.of(
                    new Row(
                        StoredRoutines.CATALOG,
                        item.id(),
                        ObjectIds.NAMESPACE_CATALOG,
                        item.parent(),
                        0,
                        'n')),
                InstalledExtension.of(item, directory.entries()).stream()
                    .map(owner ->
                        new Row(
                            StoredRoutines.CATALOG,
                            item.id(),
                            EXTENSION_CATALOG,
                            owner.extension().id(),
                            0,
                            'e')),
                item.routine()
                    .types()
                    .distinct()
                    .filter(type -> type >= ObjectIds.FIRST_STORED)
                    .map(type ->
                        new Row(
                            StoredRoutines.CATALOG,
                            item.id(),
                            ObjectIds.TYPE_CATALOG,
                            type,
                            0,
                            'n')),
                Stream.ofNullable(item.view())
                    .flatMap(view -> view.dependencies().stream())
                    .flatMap(read -> onRead(StoredRoutines.CATALOG, item.id(), read, directory)),
                item.rel().typeIds().stream()
                    .map(type ->
                        new Row(
                            StoredRoutines.CATALOG,
                            item.id(),
                            ObjectIds.TYPE_CATALOG,
                            type,
                            0,
                            'n')),
                item.routine()
                    .defaults()
                    .flatMap(
                        value -> onNamed(StoredRoutines.CATALOG, item.id(), value, directory))))
        .flatMap(rows -> rows);
  }

  private static Stream<Row> ofTrigger(TriggerInfo info, Directory directory) {
    Trigger trigger = info.trigger();
    long catalog = TriggerInfo.CATALOG;
    long id = trigger.id();
    List<Row> rows = new ArrayList<>(List.of(onColumn(catalog, id, info.table(), 0, 'a')));
    if (trigger.action().functionId() >= ObjectIds.FIRST_STORED) {
      rows.add(new Row(catalog, id, StoredRoutines.CATALOG, trigger.action().functionId(), 0, 'n'));
    }
    if (trigger.parentId() != 0) {
      rows.add(new Row(catalog, id, catalog, trigger.parentId(), 0, 'P'));
      rows.add(onColumn(catalog, id, info.table(), 0, 'S'));
    }
    if (trigger.constraint() instanceof Trigger.Constraint constraint) {
      rows.add(new Row(CONSTRAINT_CATALOG, constraint.id(), catalog, id, 0, 'i'));
    }
    info.table().columns().stream()
        .filter(column -> trigger.uses(column.id()))
        .forEach(column -> rows.add(onColumn(catalog, id, info.table(), column.id(), 'n')));
    return Stream.concat(
        rows.stream(), onNamed(catalog, id, trigger.action().condition(), directory));
  }

  private static Stream<Row> ofForeignKey(ConstraintInfo key, Directory directory) {
    Link link = requireNonNull(key.link());
    RelationInfo parent = ForeignKeyCatalogs.parent(key, directory);
    return Stream.of(
            key.columnIds().stream()
                .map(id -> onColumn(CONSTRAINT_CATALOG, key.id(), key.table(), id, 'a')),
            link.key().parent().columnIds().stream()
                .map(id -> onColumn(CONSTRAINT_CATALOG, key.id(), parent, id, 'n')),
            Stream.of(
                new Row(
                    CONSTRAINT_CATALOG,
                    key.id(),
                    ObjectIds.CLASS_CATALOG,
                    ForeignKeyCatalogs.index(key, directory).id(),
                    0,
                    'n')))
        .flatMap(rows -> rows);
  }

  private static Stream<Row> ofDefault(ColumnInfo column, Directory directory) {
    long id = PartIds.ofDefault(column, directory);
    return Stream.concat(
        Stream.of(
            onColumn(
                DEFAULT_CATALOG,
                id,
                column.relation(),
                column.column().id(),
                column.column().generated() ? 'i' : 'a')),
        onNamed(DEFAULT_CATALOG, id, column.column().defaultExpression(), directory));
  }

  private static Stream<Row> of(RelationInfo relation, Directory directory) {
    return switch (Objects.requireNonNullElse(relation.view(), relation.definition())) {
      case Definition.Type _, Definition.Composite _, Definition.Callable _ -> Stream.empty();
      case Definition.SystemView _ ->
          isOwn(relation.schema())
              ? Stream.of(member(ObjectIds.CLASS_CATALOG, relation.id()))
              : Stream.empty();
      case Definition.Sequence sequence ->
          Stream.ofNullable(directory.owningColumn(relation))
              .map(column ->
                  new Row(
                      ObjectIds.CLASS_CATALOG,
                      relation.id(),
                      ObjectIds.CLASS_CATALOG,
                      sequence.ownerTableId(),
                      column.column().id(),
                      column.isIdentityOf(relation, directory) ? 'i' : 'a'));
      case Definition.Table _ ->
          Stream.concat(
              Stream.concat(
                  ofChecks(relation, directory),
                  ForeignKeyCatalogs.of(relation, directory)
                      .flatMap(key -> ofForeignKey(key, directory))),
              ColumnInfo.of(relation)
                  .filter(ColumnInfo::hasDefault)
                  .flatMap(column -> ofDefault(column, directory)));
      case Definition.View _ ->
          Stream.concat(
              Stream.of(
                  new Row(
                      RULE_CATALOG,
                      ruleOf(relation),
                      ObjectIds.CLASS_CATALOG,
                      relation.id(),
                      0,
                      'i')),
              requireNonNull(relation.view()).dependencies().stream()
                  .flatMap(read -> onRead(RULE_CATALOG, ruleOf(relation), read, directory)));
    };
  }

  /**
   * A view that groups may lean on a primary key, which lets it select the table's other columns.
   */
  private static Stream<Row> onRead(
      long catalog, long reader, Definition.Dependency named, Directory directory) {
    RelationInfo read = directory.relation(named.id());
    if (read == null) {
      return new StoredRoutines(directory)
              .find(named.id())
              .map(
                  routine -> new Row(catalog, reader, StoredRoutines.CATALOG, routine.id(), 0, 'n'))
              .stream();
    }
    Definition.Needs needs =
        Objects.requireNonNullElse(named.needs(), new Definition.Needs(List.of(), false));

    List<Integer> columnIds = needs.columnIds();
    return Stream.concat(
        (columnIds.isEmpty() ? Stream.of(0) : columnIds.stream())
            .map(id -> onColumn(catalog, reader, read, id, 'n')),
        ConstraintInfo.of(read, directory)
            .filter(key -> key.kind() == 'p' && needs.primaryKey())
            .map(key -> new Row(catalog, reader, CONSTRAINT_CATALOG, key.id(), 0, 'n')));
  }
}
