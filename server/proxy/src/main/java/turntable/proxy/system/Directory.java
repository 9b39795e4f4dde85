package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Numbers;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Resolver;
import turntable.sql.memory.Effort;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.show.Definitions;
import turntable.sql.show.Style;
import turntable.sql.syntax.Expression;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.StyledIntervals;
import turntable.sql.type.Zones;

/** Stored and system objects together, as one statement sees them. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record Directory(SessionInfo session, Entries entries, Layouts layouts) {
  /** A role that PostgreSQL has built in. Here it owns whatever no user made. */
  static final long SYSTEM_ROLE = 6171;

  static final String SYSTEM_ROLE_NAME = "pg_database_owner";

  /** In place of a text that the role may not read. */
  static final String WITHHELD = "<insufficient privilege>";

  boolean withholds(RelationInfo relation) {
    return relation.item() instanceof Item item && session.isWithheld(item);
  }

  Stream<SchemaInfo> schemas() {
    return Stream.concat(
        SchemaInfo.SYSTEM.stream(),
        entries
            .ofKind(Entry.Kind.SCHEMA)
            .filter(schema ->
                entries.isHere(schema) && !schema.name().equals(SystemCatalog.ADVISORY_SCHEMA))
            .map(SchemaInfo::of));
  }

  @Nullable SchemaInfo schema(String name) {
    Item item = entries.schema(name);
    return item != null ? SchemaInfo.of(item) : SchemaInfo.system(name);
  }

  @Nullable SchemaInfo schema(long id) {
    Item item = entries.byId(id);
    return item != null && item.kind() == Entry.Kind.SCHEMA && entries.isHere(item)
        ? SchemaInfo.of(item)
        : SchemaInfo.SYSTEM.stream().filter(schema -> schema.id() == id).findFirst().orElse(null);
  }

  @Nullable RelationInfo relation(long id) {
    return id < Numbers.FIRST_STORED_ID ? layouts.find(id) : describe(entries.byOid(id));
  }

  /** Whether the name of a relation from older definitions now belongs to another. */
  boolean isReplaced(RelationInfo old) {
    SchemaInfo schema = schema(old.schema().name());
    RelationInfo present = schema == null ? null : relation(schema, old.name());
    return present != null && present.id() != old.id();
  }

  @Nullable RelationInfo relation(SchemaInfo schema, String name) {
    return schema.item() == null
        ? layouts.find(schema.name(), name)
        : describe(entries.byName(new Entry.Name(Entry.Space.RELATION, schema.id(), name)));
  }

  /** Finds a relation as a statement would: in the schema named, or else along the search path. */
  @Nullable RelationInfo resolve(@Nullable String schemaName, String name) {
    for (String candidate :
        schemaName == null ? session.namespace().searchPath() : List.of(schemaName)) {
      SchemaInfo schema = candidate.equals("pg_temp") ? tempSchema() : schema(candidate);
      RelationInfo found = schema == null ? null : relation(schema, name);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  @Nullable SchemaInfo tempSchema() {
    String name = session.tempSchema();
    return name == null ? null : schema(name);
  }

  boolean isOtherTemp(SchemaInfo schema) {
    return schema.temporary() && !schema.name().equals(session.tempSchema());
  }

  /** The schema's relations with names from {@code lowest} on, while they pass {@code within}. */
  Stream<RelationInfo> relationsFrom(SchemaInfo schema, String lowest, Predicate<String> within) {
    return schema.item() == null
        ? layouts.from(schema, lowest).takeWhile(relation -> within.test(relation.name()))
        : entries
            .relationsFrom(schema.id(), lowest)
            .takeWhile(item -> within.test(item.name()))
            .flatMap(item -> Stream.ofNullable(describe(item)));
  }

  /** A relation's indexes and sequences, and the views that read it. */
  Stream<RelationInfo> dependents(RelationInfo relation, char kind) {
    return entries
        .dependents(relation.id())
        .flatMap(item -> Stream.ofNullable(describe(item)))
        .filter(dependent -> dependent.kind() == kind);
  }

  /** The column that a sequence goes with. */
  @Nullable ColumnInfo owningColumn(RelationInfo sequence) {
    Definition.TableColumn column = entries.owningColumn(requireNonNull(sequence.item()));
    RelationInfo table = relation(RelationCatalogs.sequence(sequence).ownerTableId());
    return column == null || table == null ? null : new ColumnInfo(table, column);
  }

  /** The enums and domains, as relations of the kind t. */
  Stream<RelationInfo> types() {
    return entries
        .ofKind(Entry.Kind.TYPE)
        .filter(item -> entries.isHere(item) && !item.isComposite())
        .map(item -> describe(item, 't'));
  }

  /** As {@link #holderOf}, but it may be an enum or a domain. */
  @Nullable RelationInfo definerOf(long oid) {
    return entries.byId(PartIds.holderOf(oid, this)) instanceof Item item
            && item.kind() == Entry.Kind.TYPE
            && entries.isHere(item)
        ? describe(item, 't')
        : holderOf(oid);
  }

  /** The relation with this id, or the one that has the part or foreign key with it. */
  @Nullable RelationInfo holderOf(long oid) {
    if (entries.withTrigger(oid) instanceof Item triggered) {
      return relation(triggered.id());
    }
    Item item = entries.byId(oid);
    return relation(
        item != null && item.kind() == Entry.Kind.CONSTRAINT
            ? item.foreignKey().holderId()
            : PartIds.holderOf(oid, this));
  }

  /** An index's table; any other relation itself. */
  RelationInfo tableOf(RelationInfo relation) {
    return relation.index() instanceof StoredObject.Index index
        ? requireNonNull(relation(index.tableId()))
        : relation;
  }

  private @Nullable RelationInfo describe(@Nullable Item item) {
    char kind =
        item == null
            ? ' '
            : switch (item.kind()) {
              case TABLE -> item.isMaterialized() ? 'm' : 'r';
              case VIEW -> item.partition() == null ? 'v' : 'r';
              case SEQUENCE -> 'S';
              case INDEX -> 'i';
              case TYPE -> item.isComposite() ? 'c' : ' ';
              case SCHEMA, ROLE, SETTING, RECORD, CONSTRAINT, ROUTINE, DATABASE -> ' ';
            };
    return item == null || kind == ' ' || item.isStandIn() || !entries.isHere(item)
        ? null
        : describe(item, kind);
  }

  private RelationInfo describe(Item item, char kind) {
    Item defining =
        item.object() instanceof StoredObject.Index index
            ? requireNonNull(entries.byId(index.tableId()))
            : item;
    return new RelationInfo(
        item.id(),
        SchemaInfo.of(requireNonNull(entries.byId(item.parent()))),
        item.name(),
        kind,
        defining.partition() == null ? null : asTable(defining),
        defining,
        item);
  }

  /** A partition shows as a table with its own defaults. */
  private Definition.Table asTable(Item partition) {
    Definition.Table stored = PartitionTree.of(partition, entries).table().table();
    return new Definition.Table(
        requireNonNull(partition.view()).columns(),
        stored.primaryKey(),
        stored.uniqueKeys(),
        Stream.concat(
                stored.checks().stream(), requireNonNull(partition.partition()).checks().stream())
            .toList(),
        stored.nextColumnId());
  }

  boolean isOnSearchPath(RelationInfo relation) {
    if (relation.definition() instanceof Definition.Type(SqlType type)) {
      return Binder.isVisible(type.declared().getFirst(), session.namespace());
    }
    return resolve(null, relation.name()) instanceof RelationInfo found
        && found.id() == relation.id();
  }

  /** The name as regclass shows it: with its schema only if that is needed. */
  String shortestName(RelationInfo relation) {
    return isOnSearchPath(relation) ? Identifiers.quote(relation.name()) : relation.qualifiedName();
  }

  Access access(RelationInfo relation) {
    return tableOf(relation).item() instanceof Item item ? item.access() : Access.ownedBy(0);
  }

  Rights rights() {
    return session.rights();
  }

  /** Whether the role may now learn where a sequence stands. */
  boolean showsValueOf(RelationInfo sequence) {
    return !isOtherTemp(sequence.schema())
        && rights().entries().byId(sequence.id()) instanceof Item now
        && (rights().allows(now, Access.Privilege.SELECT)
            || rights().allows(now, Access.Privilege.USAGE));
  }

  /** Whether the standard views show it: the user must have some right on it. */
  boolean isDisclosed(RelationInfo relation) {
    return Disclosure.ANY_RIGHT.shows(relation, this);
  }

  Environment zone() {
    return new FixedZone(
        new StyledIntervals(
            FixedZone.UTC, IntervalStyle.named(requireNonNull(session.setting("intervalstyle")))),
        Zones.forSession(requireNonNull(session.setting("timezone"))));
  }

  Definitions definitions(RelationInfo owner, boolean pretty) {

    return new Definitions(
        new Style(
            pretty ? Style.Mode.PRETTY : Style.Mode.FULL,
            zone(),
            session.namespace().forObjectIn(owner.schema().name()),
            new RegisteredNames(this)::shown));
  }

  /** An expression over the columns of a table or of an index's table, as PostgreSQL shows it. */
  String show(Expression stored, SqlType type, RelationInfo owner, boolean pretty) {
    if (withholds(owner)) {
      return WITHHELD;
    }
    Definitions definitions = definitions(owner, pretty);
    return owner.domain() instanceof NamedType.Domain domain
        ? definitions.expression(stored, type, domain)
        : definitions.expression(stored, type, owner.asRelation());
  }

  /**
   * The pretty form of an expression as a catalog's column has given it. Any other text stays as it
   * is.
   */
  String pretty(String shown, RelationInfo table) {
    try {
      return show(
          new Resolver(session.namespace(), (_, _) -> null, false)
              .expression(Parser.parseWrittenExpression(shown), table.asRelation(), null),
          SqlType.TEXT,
          table,
          true);
    } catch (SqlException other) {
      Effort.rethrowIfStopped(other);
      return shown;
    }
  }

  static long ownerId(Access access) {
    return access.owner() == 0 || access.owner() == Access.NO_ROLE ? SYSTEM_ROLE : access.owner();
  }

  String ownerName(RelationInfo relation) {
    return roleName(ownerId(access(relation)));
  }

  String roleName(long id) {
    Item role = entries.byId(id);
    return role != null && role.kind() == Entry.Kind.ROLE
        ? role.name()
        : id == SYSTEM_ROLE ? SYSTEM_ROLE_NAME : "unknown (OID=" + id + ")";
  }
}
