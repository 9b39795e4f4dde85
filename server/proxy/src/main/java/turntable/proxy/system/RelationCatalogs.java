package turntable.proxy.system;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.system.Contents.PER_COLUMN;
import static turntable.proxy.system.Contents.PER_RELATION;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import turntable.metadata.InstalledExtension;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.option.ReplicaIdentities;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.type.Types;

/** The tables and views of pg_catalog that describe schemas, relations and their parts. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class RelationCatalogs {
  static final long HEAP = 2;

  private record Comment(long objectId, long catalogId, int columnId, String text) {}

  private RelationCatalogs() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_namespace",
        new Contents<>(Contents.PER_SCHEMA, Seek::schemas)
            .key("oid", Seek.Key.SCHEMA_ID, SchemaInfo::id)
            .key("nspname", Seek.Key.SCHEMA_NAME, SchemaInfo::name)
            .with("nspowner", schema -> Directory.ownerId(schema.access()))
            .with("nspacl", (schema, directory) -> Grants.acl(schema.access(), 'n', directory)));
    add.accept("pg_class", classes());
    add.accept("pg_attribute", attributes());
    add.accept(
        "pg_attrdef",
        new Contents<>(PER_RELATION, seek -> columns(seek).filter(ColumnInfo::hasDefault))
            .with("oid", PartIds::ofDefault)
            .key("adrelid", Seek.Key.ID, c -> c.relation().id())
            .with("adnum", c -> c.column().id())
            .with("adbin", ColumnInfo::defaultText));
    add.accept("pg_index", indexes());
    add.accept("pg_trigger", TriggerCatalogs.all());
    add.accept("pg_constraint", ForeignKeyCatalogs.withColumns(constraints()));
    add.accept(
        "pg_description",
        new Contents<>(
                PER_RELATION,
                seek ->
                    Stream.concat(
                        Stream.concat(comments(seek), triggerComments(seek)),
                        Stream.concat(
                            routineComments(seek.directory()),
                            extensionComments(seek.directory()))))
            .key("objoid", Seek.Key.ID, Comment::objectId)
            .with("classoid", Comment::catalogId)
            .with("objsubid", Comment::columnId)
            .with("description", Comment::text));
    Dependencies.register(add);
    add.accept(
        "pg_sequence",
        ofKind('S')
            .key("seqrelid", Seek.Key.ID, RelationInfo::id)
            .with("seqtypid", r -> Types.oid(sequence(r).type()))
            .with("seqcache", r -> sequence(r).cache())
            .with("seqstart", r -> sequence(r).start())
            .with("seqincrement", r -> sequence(r).increment())
            .with("seqmin", r -> sequence(r).min())
            .with("seqmax", r -> sequence(r).max()));
    registerViews(add);
  }

  private static void registerViews(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_tables",
        ofKind('r')
            .named("schemaname", "tablename", r -> r)
            .with("tableowner", (r, directory) -> directory.ownerName(r))
            .with("hasindexes", RelationCatalogs::hasIndex)
            .with("rowsecurity", RelationInfo::hasRowSecurity)
            .with("hastriggers", RelationCatalogs::hasTriggers)
            .constant("hasrules", false));
    add.accept(
        "pg_views",
        ofKind('v')
            .named("schemaname", "viewname", r -> r)
            .with("viewowner", (r, directory) -> directory.ownerName(r))
            .with("definition", (r, directory) -> ViewText.of(r, false, directory)));
    add.accept(
        "pg_matviews",
        ofKind('m')
            .named("schemaname", "matviewname", r -> r)
            .with("matviewowner", (r, directory) -> directory.ownerName(r))
            .with("hasindexes", RelationCatalogs::hasIndex)
            .with("ispopulated", RelationInfo::isPopulated)
            .with("definition", (r, directory) -> ViewText.of(r, false, directory)));
    add.accept(
        "pg_indexes",
        new Contents<>(PER_RELATION, RelationCatalogs::indexesOf)
            .named("schemaname", "indexname", r -> r)
            .with("tablename", (r, directory) -> directory.tableOf(r).name())
            .seeking("tablename", Seek.Key.NAME)
            .with(
                "indexdef",
                (r, directory) ->
                    new IndexText(r, false, directory)
                        .statement(directory.tableOf(r).qualifiedName())));
    add.accept(
        "pg_sequences",
        ofKind('S')
            .named("schemaname", "sequencename", r -> r)
            .with("sequenceowner", (r, directory) -> directory.ownerName(r))
            .with("data_type", r -> Types.oid(sequence(r).type()))
            .with(
                "last_value",
                (r, directory) ->
                    directory.showsValueOf(r)
                        ? SequenceFunctions.lastDrawn(directory.session().sequences(), r)
                        : null)
            .constant("cycle", false)
            .with("cache_size", r -> sequence(r).cache())
            .with("start_value", r -> sequence(r).start())
            .with("increment_by", r -> sequence(r).increment())
            .with("min_value", r -> sequence(r).min())
            .with("max_value", r -> sequence(r).max()));
  }

  private static Contents<RelationInfo> classes() {
    return new Contents<>(PER_RELATION, Seek::relations)
        .key("oid", Seek.Key.ID, RelationInfo::id)
        .key("relname", Seek.Key.NAME, RelationInfo::name)
        .key("relnamespace", Seek.Key.SCHEMA_ID, r -> r.schema().id())
        .with("relowner", (r, directory) -> Directory.ownerId(directory.access(r)))
        .with(
            "relam",
            r ->
                r.item() instanceof Item item && item.partitioning() != null
                    ? Long.valueOf(0)
                    : r.kind() == 'r' || r.kind() == 'm'
                        ? Long.valueOf(HEAP)
                        : r.kind() == 'i'
                            ? TypeCatalogs.ACCESS_METHODS.get(r.shape().method())
                            : Long.valueOf(0))
        .with("reltype", TypeCatalogs::rowType)
        .constant("reltuples", -1.0)
        .with("relispopulated", RelationInfo::isPopulated)
        .with("relhasindex", RelationCatalogs::hasIndex)
        .with("relhastriggers", RelationCatalogs::hasTriggers)
        .with("relpersistence", RelationCatalogs::persistence)
        .with("relkind", PartitionCatalogs::kind)
        .with("relispartition", (r, directory) -> PartitionCatalogs.parent(r, directory) != 0)
        .with("relpartbound", PartitionCatalogs::bound)
        .with("relhassubclass", PartitionCatalogs::hasChildren)
        .with("relnatts", r -> r.columns().size())
        .with("relchecks", r -> r.checks().size())
        .with("relhasrules", r -> r.kind() == 'v' || r.kind() == 'm')
        .with(
            "relreplident",
            r ->
                r.item() instanceof Item item && (r.kind() == 'r' || r.kind() == 'm')
                    ? ReplicaIdentities.kindOf(item.rel())
                    : 'n')
        .with(
            "relacl",
            (r, directory) ->
                r.kind() == 'i' ? null : Grants.acl(directory.access(r), r.kind(), directory))
        .with("relrowsecurity", RelationInfo::hasRowSecurity)
        .with("relforcerowsecurity", RelationInfo::forcesRowSecurity)
        .with("reloptions", r -> r.options().isEmpty() ? null : r.options());
  }

  private static Contents<ColumnInfo> attributes() {
    return new Contents<>(PER_COLUMN, seek -> seek.relations().flatMap(ColumnInfo::attributes))
        .key("attrelid", Seek.Key.ID, c -> c.relation().id())
        .with("attisdropped", ColumnInfo::dropped)
        .with("attname", c -> c.column().name())
        .with("attnum", c -> c.column().id())
        .with("atttypid", ColumnInfo::typeId)
        .with("atttypmod", c -> Types.modifier(c.type()))
        .with("attlen", ColumnInfo::bytes)
        .with("attndims", c -> c.type().array() && !c.type().isDomain() ? 1 : 0)
        .with("attbyval", c -> TypeCatalogs.isByValue(c.type()))
        .with("attalign", c -> TypeCatalogs.alignment(c.type()))
        .with("attstorage", c -> TypeCatalogs.storage(c.type()))
        .with("attcollation", c -> TypeCatalogs.collation(c.column()))
        .with("attnotnull", c -> c.column().notNull())
        .with("atthasdef", ColumnInfo::hasDefault)
        .with("atthasmissing", c -> c.column().missingValue() != null)
        .with(
            "attidentity",
            c ->
                switch (c.column().identity()) {
                  case NONE, GENERATED -> "";
                  case BY_DEFAULT -> "d";
                  case ALWAYS -> "a";
                })
        .with("attgenerated", c -> c.column().generated() ? "s" : "")
        .with("attstattarget", ColumnInfo::statisticsTarget)
        .constant("attcacheoff", -1)
        .with("attislocal", c -> !isPartition(c.relation()))
        .with("attinhcount", c -> isPartition(c.relation()) ? 1 : 0);
  }

  private static Contents<RelationInfo> indexes() {
    return new Contents<>(PER_RELATION, RelationCatalogs::indexesOf)
        .key("indexrelid", Seek.Key.ID, RelationInfo::id)
        .key("indrelid", Seek.Key.ID, r -> index(r).tableId())
        .with("indnatts", r -> r.indexedIds().size())
        .with("indnkeyatts", r -> index(r).columnIds().size())
        .with("indnullsnotdistinct", r -> r.shape().nullsEqual())
        .with("indisunique", r -> index(r).kind() != IndexKind.PLAIN)
        .with("indisprimary", r -> index(r).kind() == IndexKind.PRIMARY_KEY)
        .with(
            "indisreplident",
            (r, directory) ->
                directory.entries().byId(index(r).tableId()) instanceof Item table
                    && ReplicaIdentities.usesIndex(table.rel(), r.id()))
        .constant("indimmediate indisready indislive", true)
        .with("indisvalid", r -> index(r).isValid())
        .with("indkey", r -> longs(r.indexedIds()))
        .with(
            "indcollation",
            r ->
                r.columns().stream()
                    .limit(index(r).columnIds().size())
                    .map(column -> TypeCatalogs.collation(column))
                    .toList())
        .with("indclass", r -> OperatorClasses.of(r))
        .with(
            "indoption",
            r ->
                r.shape().keys().stream()
                    .map(key -> (key.descending() ? 1L : 0L) + (key.nullsFirst() ? 2L : 0L))
                    .toList())
        .with("indexprs", (r, directory) -> new IndexText(r, false, directory).expressions())
        .with("indpred", (r, directory) -> new IndexText(r, false, directory).condition());
  }

  private static Contents<ConstraintInfo> constraints() {
    return new Contents<>(
            PER_RELATION,
            seek ->
                Stream.concat(
                    constraintsOf(seek),
                    seek.directory()
                        .types()
                        .flatMap(type -> ConstraintInfo.ofChecks(type, seek.directory()))))
        .key("oid", Seek.Key.ID, ConstraintInfo::id)
        .key("conrelid", Seek.Key.ID, c -> c.table().domain() == null ? c.table().id() : 0)
        .with("contypid", c -> c.table().domain() == null ? 0 : c.table().id())
        .key("connamespace", Seek.Key.SCHEMA_ID, c -> c.table().schema().id())
        .with("conname", ConstraintInfo::name)
        .with("contype", ConstraintInfo::kind)
        .with("conislocal", (c, directory) -> !isInherited(c, directory))
        .with("coninhcount", (c, directory) -> isInherited(c, directory) ? 1 : 0)
        .with("conparentid", RelationCatalogs::parentOf)
        .with(
            "connoinherit",
            c -> c.kind() != 'c' || c.traits().contains(Definition.Check.Trait.NO_INHERIT))
        .with(
            "conkey",
            (c, directory) ->
                c.table().domain() == null && c.kind() != 't' && !c.columnsUsed(directory).isEmpty()
                    ? longs(c.columnsUsed(directory))
                    : null)
        .with("conbin", (c, directory) -> c.kind() == 'c' ? c.condition(false, directory) : null);
  }

  private static boolean isPartition(RelationInfo relation) {
    return relation.item() instanceof Item item && item.partition() != null;
  }

  private static boolean isInherited(ConstraintInfo constraint, Directory directory) {
    return constraint.kind() == 'c'
        ? isPartition(constraint.table())
            && requireNonNull(requireNonNull(constraint.table().item()).partition())
                .checks()
                .stream()
                .noneMatch(own -> own.name().equals(constraint.name()))
        : parentOf(constraint, directory) != 0;
  }

  private static long parentOf(ConstraintInfo constraint, Directory directory) {
    if (constraint.copy() != null) {
      return PartIds.ofOriginal(constraint.copy(), directory);
    }
    return constraint.kind() != 'c'
            && directory.relation(constraint.id()) instanceof RelationInfo index
        ? PartitionCatalogs.parentConstraint(index, directory)
        : 0;
  }

  private static Contents<RelationInfo> ofKind(char kind) {
    return new Contents<>(PER_RELATION, seek -> seek.relations().filter(r -> r.kind() == kind));
  }

  private static Stream<ColumnInfo> columns(Seek seek) {
    return seek.relations().flatMap(ColumnInfo::of);
  }

  private static Stream<RelationInfo> indexesOf(Seek seek) {
    return seek.relations().flatMap(table -> seek.directory().dependents(table, 'i'));
  }

  static Stream<ConstraintInfo> constraintsOf(Seek seek) {
    return seek.relations().flatMap(table -> ConstraintInfo.of(table, seek.directory()));
  }

  private static Stream<Comment> triggerComments(Seek seek) {
    return seek.relations()
        .flatMap(TriggerInfo::of)
        .map(TriggerInfo::trigger)
        .flatMap(each ->
            Stream.ofNullable(each.comment())
                .map(text -> new Comment(each.id(), TriggerInfo.CATALOG, 0, text)));
  }

  private static Stream<Comment> routineComments(Directory directory) {
    return new StoredRoutines(directory)
        .all()
        .flatMap(item ->
            item.rel().comments().values().stream()
                .map(text -> new Comment(item.id(), StoredRoutines.CATALOG, 0, text)));
  }

  private static Stream<Comment> comments(Seek seek) {
    return Stream.concat(
        seek.schemasById()
            .flatMap(schema ->
                Stream.ofNullable(schema.comment())
                    .map(text -> new Comment(schema.id(), ObjectIds.NAMESPACE_CATALOG, 0, text))),
        Stream.concat(seek.directory().types(), seek.relations())
            .flatMap(r ->
                r.comments().entrySet().stream()
                    .map(comment ->
                        new Comment(
                            r.isType() && comment.getKey() == 0 ? r.typeId() : r.id(),
                            r.isType() && comment.getKey() == 0
                                ? ObjectIds.TYPE_CATALOG
                                : ObjectIds.CLASS_CATALOG,
                            comment.getKey(),
                            comment.getValue()))));
  }

  private static char persistence(RelationInfo relation, Directory directory) {
    Item item =
        relation.index() instanceof StoredObject.Index index
            ? directory.entries().byId(index.tableId())
            : relation.item();
    return relation.schema().temporary() ? 't' : item != null && item.isUnlogged() ? 'u' : 'p';
  }

  /**
   * Clients look for foreign keys only on tables with triggers, by which PostgreSQL enforces them.
   */
  private static boolean hasTriggers(RelationInfo relation, Directory directory) {
    if (!(relation.item() instanceof Item item)) {
      return false;
    }
    long table = PartitionTree.of(item, directory.entries()).table().id();
    return !item.triggers().isEmpty()
        || directory
            .entries()
            .foreignKeys(table)
            .map(Item::foreignKey)
            .anyMatch(key -> key.parent().tableId() == table || key.holdsFor(item.id()));
  }

  private static boolean hasIndex(RelationInfo relation, Directory directory) {
    return directory.dependents(relation, 'i').findAny().isPresent();
  }

  static Definition.Sequence sequence(RelationInfo relation) {
    return (Definition.Sequence) relation.definition();
  }

  private static StoredObject.Index index(RelationInfo relation) {
    return requireNonNull(relation.index());
  }

  static List<Long> longs(List<Integer> numbers) {
    return numbers.stream().map(Integer::longValue).toList();
  }

  private static Stream<Comment> extensionComments(Directory directory) {
    return InstalledExtension.all(directory.entries())
        .map(InstalledExtension::extension)
        .flatMap(each ->
            Stream.ofNullable(each.comment())
                .map(text -> new Comment(each.id(), Dependencies.EXTENSION_CATALOG, 0, text)));
  }
}
