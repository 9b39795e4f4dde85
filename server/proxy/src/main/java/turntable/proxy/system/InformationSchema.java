package turntable.proxy.system;

import static java.util.Objects.requireNonNull;
import static turntable.proxy.system.Contents.PER_COLUMN;
import static turntable.proxy.system.Contents.PER_RELATION;
import static turntable.proxy.system.Disclosure.ANY_RIGHT;
import static turntable.proxy.system.Disclosure.COLUMN_RIGHT;
import static turntable.proxy.system.Disclosure.MORE_THAN_SELECT;
import static turntable.proxy.system.Disclosure.OWNER;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.bind.Binder;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Trigger;
import turntable.sql.type.BitCodec;
import turntable.sql.type.IntervalModifier;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The SQL standard's views. They show only what the user has some right to. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class InformationSchema {
  /** What PostgreSQL reports as the most bytes in a text. */
  private static final int UNLIMITED_OCTETS = 1 << 30;

  private record KeyColumn(ConstraintInfo key, int position) {
    String name() {
      return requireNonNull(key.table().column(key.columnIds().get(position))).name();
    }
  }

  private record UsedColumn(RelationInfo table, int columnId, String schema, String constraint) {}

  private record TableGrant(RelationInfo table, Access.Grant grant) {}

  private InformationSchema() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "character_sets",
        new Contents<>(Contents.FEW, _ -> Stream.of("UTF8"))
            .with("character_set_name form_of_use", name -> name)
            .constant("character_repertoire", "UCS")
            .database("default_collate_catalog")
            .constant("default_collate_schema", "pg_catalog")
            .constant("default_collate_name", "ucs_basic"));
    add.accept(
        "schemata",
        new Contents<>(Contents.PER_SCHEMA, InformationSchema::schemas)
            .database("catalog_name")
            .key("schema_name", Seek.Key.SCHEMA_NAME, SchemaInfo::name)
            .with(
                "schema_owner",
                (schema, directory) -> directory.roleName(Directory.ownerId(schema.access()))));
    add.accept(
        "tables",
        ofTables(new Contents<>(PER_RELATION, seek -> relations(seek, "rv", ANY_RIGHT)), r -> r)
            .with(
                "table_type",
                r ->
                    r.schema().temporary()
                        ? "LOCAL TEMPORARY"
                        : r.kind() == 'r' ? "BASE TABLE" : "VIEW")
            .with("is_insertable_into", InformationSchema::isWritable)
            .constant("is_typed", false));
    add.accept(
        "views",
        ofTables(new Contents<>(PER_RELATION, seek -> relations(seek, "v", ANY_RIGHT)), r -> r)
            .with(
                "view_definition",
                (r, directory) ->
                    OWNER.shows(r, directory) ? ViewText.of(r, false, directory) : null)
            .constant("check_option", "NONE")
            .with("is_updatable is_insertable_into", InformationSchema::isWritable)
            .with("is_trigger_updatable", r -> TriggerCatalogs.replaces(r, Trigger.Event.UPDATE))
            .with("is_trigger_deletable", r -> TriggerCatalogs.replaces(r, Trigger.Event.DELETE))
            .with(
                "is_trigger_insertable_into",
                r -> TriggerCatalogs.replaces(r, Trigger.Event.INSERT)));
    add.accept("triggers", TriggerCatalogs.standard());
    add.accept("columns", columns());
    add.accept("domains", domains());
    add.accept(
        "sequences",
        new Contents<>(
                PER_RELATION,
                seek ->
                    relations(seek, "S", ANY_RIGHT).filter(r -> !isOfIdentity(r, seek.directory())))
            .database("sequence_catalog")
            .named("sequence_schema", "sequence_name", r -> r)
            .with("data_type", r -> Types.displayName(RelationCatalogs.sequence(r).type()))
            .with("numeric_precision", r -> precision(RelationCatalogs.sequence(r).type()))
            .constant("numeric_precision_radix", 2)
            .constant("numeric_scale", 0)
            .constant("cycle_option", false)
            .with("start_value", r -> Long.toString(RelationCatalogs.sequence(r).start()))
            .with("increment", r -> Long.toString(RelationCatalogs.sequence(r).increment()))
            .with("minimum_value", r -> Long.toString(RelationCatalogs.sequence(r).min()))
            .with("maximum_value", r -> Long.toString(RelationCatalogs.sequence(r).max())));
    registerConstraints(add);
    add.accept("table_privileges", grants(true));
    add.accept("role_table_grants", grants(false));
  }

  private static boolean isWritable(RelationInfo relation, Directory directory) {
    return relation.item() != null
        && (relation.kind() == 'r'
            || Binder.isUpdatable(relation.asRelation(), directory.session().namespace()));
  }

  private static boolean isOfIdentity(RelationInfo sequence, Directory directory) {
    return directory.owningColumn(sequence) instanceof ColumnInfo column
        && column.isIdentityOf(sequence, directory);
  }

  private static void registerConstraints(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "table_constraints",
        ofTables(
                ofConstraints(
                    new Contents<>(PER_RELATION, seek -> constraints(seek, MORE_THAN_SELECT)),
                    c -> c),
                ConstraintInfo::table)
            .with("constraint_type", ConstraintInfo::typeName)
            .with("is_deferrable", ConstraintInfo::deferrable)
            .with("initially_deferred", ConstraintInfo::initiallyDeferred)
            .constant("enforced", true)
            .with(
                "nulls_distinct",
                (c, directory) ->
                    c.kind() == 'u'
                        ? Boolean.valueOf(
                            !requireNonNull(directory.relation(c.id())).shape().nullsEqual())
                        : null));
    add.accept(
        "check_constraints",
        ofConstraints(
                new Contents<>(
                    PER_RELATION, seek -> constraints(seek, OWNER).filter(c -> c.kind() == 'c')),
                c -> c)
            .with(
                "check_clause",
                (c, directory) ->
                    c.id() == 0 ? c.body() : "(" + c.condition(false, directory) + ")"));
    add.accept(
        "key_column_usage",
        keyColumns()
            .with("ordinal_position", k -> k.position() + 1)
            .with(
                "position_in_unique_constraint",
                (k, directory) ->
                    k.key().link() == null
                        ? null
                        : Integer.valueOf(
                            ForeignKeyCatalogs.placeInIndex(
                                k.key().link(), k.position(), directory))));
    add.accept("constraint_column_usage", usedColumns());
    add.accept(
        "referential_constraints",
        ForeignKeyCatalogs.referential(
            ofConstraints(
                new Contents<>(
                    PER_RELATION,
                    seek -> constraints(seek, MORE_THAN_SELECT).filter(c -> c.kind() == 'f')),
                c -> c)));
  }

  private static <R> Contents<R> ofTables(Contents<R> contents, Function<R, RelationInfo> table) {
    return contents.database("table_catalog").named("table_schema", "table_name", table);
  }

  private static <R> Contents<R> ofConstraints(
      Contents<R> contents, Function<R, ConstraintInfo> constraint) {
    return contents
        .database("constraint_catalog")
        .key(
            "constraint_schema",
            Seek.Key.SCHEMA_NAME,
            row -> constraint.apply(row).table().schema().name())
        .with("constraint_name", row -> constraint.apply(row).name());
  }

  private static Contents<KeyColumn> keyColumns() {
    Contents<KeyColumn> contents =
        new Contents<>(
            PER_RELATION,
            seek ->
                Stream.concat(
                        constraints(seek, COLUMN_RIGHT).filter(key -> key.kind() != 'f'),
                        foreignKeys(seek.directory()))
                    .flatMap(key ->
                        IntStream.range(0, key.columnIds().size())
                            .mapToObj(i -> new KeyColumn(key, i))));
    return ofTables(ofConstraints(contents, KeyColumn::key), k -> k.key().table())
        .with("column_name", KeyColumn::name)
        .seeking("constraint_name", Seek.Key.NAME);
  }

  /** All of them, since a scan cannot seek one by its name as it can an index. */
  private static Stream<ConstraintInfo> foreignKeys(Directory directory) {
    return directory
        .entries()
        .ofKind(Entry.Kind.CONSTRAINT)
        .map(key -> key.foreignKey().child().tableId())
        .distinct()
        .map(id -> requireNonNull(directory.entries().byId(id)))
        .flatMap(table -> new PartitionTree(directory.entries(), table).members())
        .flatMap(member -> Stream.ofNullable(directory.relation(member.id())))
        .filter(table -> COLUMN_RIGHT.shows(table, directory))
        .flatMap(table -> ForeignKeyCatalogs.of(table, directory));
  }

  /** A foreign key is listed with the columns that it refers to, under their table. */
  private static Contents<UsedColumn> usedColumns() {
    Contents<UsedColumn> contents =
        new Contents<>(
            PER_RELATION,
            seek ->
                relations(seek, "r", OWNER).flatMap(table -> usedColumns(table, seek.directory())));
    return ofTables(contents, UsedColumn::table)
        .database("constraint_catalog")
        .with("constraint_schema", UsedColumn::schema)
        .with("constraint_name", UsedColumn::constraint)
        .with("column_name", used -> requireNonNull(used.table().column(used.columnId())).name());
  }

  private static Stream<UsedColumn> usedColumns(RelationInfo table, Directory directory) {
    Entries entries = directory.entries();
    return Stream.concat(
        ConstraintInfo.of(table, directory)
            .filter(c -> c.kind() != 'f')
            .flatMap(c ->
                c.columnsUsed(directory).stream()
                    .map(id -> new UsedColumn(table, id, table.schema().name(), c.name()))),
        entries
            .foreignKeysTo(
                table.item() == null
                    ? table.id()
                    : PartitionTree.of(table.item(), entries).table().id())
            .map(key -> Link.of(key, entries).child().table())
            .distinct()
            .flatMap(child -> new PartitionTree(entries, child).members())
            .flatMap(child -> Stream.ofNullable(directory.relation(child.id())))
            .flatMap(child -> ForeignKeyCatalogs.of(child, directory))
            .filter(key -> ForeignKeyCatalogs.parent(key, directory).id() == table.id())
            .flatMap(key ->
                requireNonNull(key.link()).key().parent().columnIds().stream()
                    .map(
                        id -> new UsedColumn(table, id, key.table().schema().name(), key.name()))));
  }

  /** Those that the role gave or holds, and with {@code toPublic} also everyone's. */
  private static Contents<TableGrant> grants(boolean toPublic) {
    Contents<TableGrant> contents =
        new Contents<>(
            PER_COLUMN,
            seek ->
                relations(seek, "rv", ANY_RIGHT)
                    .flatMap(r ->
                        Grants.all(seek.directory().access(r), r.kind())
                            .filter(grant ->
                                OWNER.shows(r, seek.directory())
                                    || (grant.grantee() == Access.PUBLIC
                                        ? toPublic
                                        : seek.directory().rights().memberOf(grant.grantee())))
                            .map(grant -> new TableGrant(r, grant))));
    return ofTables(contents, TableGrant::table)
        .with("grantor", (g, directory) -> directory.ownerName(g.table()))
        .with(
            "grantee",
            (g, directory) ->
                g.grant().grantee() == Access.PUBLIC
                    ? "PUBLIC"
                    : directory.roleName(g.grant().grantee()))
        .with("privilege_type", g -> g.grant().privilege().name())
        .with("with_hierarchy", g -> g.grant().privilege() == Access.Privilege.SELECT)
        .with(
            "is_grantable",
            (g, directory) ->
                new Rights(directory.entries(), g.grant().grantee())
                    .actsAs(Directory.ownerId(directory.access(g.table()))));
  }

  private static Contents<ColumnInfo> columns() {
    return ofTables(
            new Contents<>(
                PER_COLUMN, seek -> relations(seek, "rv", COLUMN_RIGHT).flatMap(ColumnInfo::of)),
            ColumnInfo::relation)
        .with("column_name", c -> c.column().name())
        .with("ordinal_position", c -> c.column().id())
        .with("dtd_identifier", c -> Integer.toString(c.column().id()))
        .with(
            "column_default",
            (c, directory) -> c.column().generated() ? null : c.defaultText(directory))
        .with(
            "is_nullable",
            c ->
                !c.column().notNull()
                    && !(c.type().isDomain()
                        && c.type().named() instanceof NamedType.Domain domain
                        && domain.notNull()))
        .with("data_type", c -> dataType(c.type()))
        .with("character_maximum_length", c -> maxLength(c.type()))
        .with("character_octet_length", c -> maxOctets(c.type()))
        .with("numeric_precision", ofScalar(InformationSchema::precision))
        .with("numeric_precision_radix", ofScalar(InformationSchema::radix))
        .with("numeric_scale", ofScalar(InformationSchema::scale))
        .with("datetime_precision", ofScalar(InformationSchema::secondDigits))
        .database("udt_catalog")
        .with("udt_schema", (c, directory) -> underlying(c.type(), directory).schemaName())
        .with("udt_name", (c, directory) -> underlying(c.type(), directory).name(directory))
        .with(
            "domain_catalog",
            (c, directory) -> c.type().isDomain() ? directory.session().database() : null)
        .with(
            "domain_schema",
            c -> c.type().isDomain() ? c.type().declared().getFirst().schema() : null)
        .with(
            "domain_name", c -> c.type().isDomain() ? c.type().declared().getFirst().name() : null)
        .with(
            "collation_catalog",
            (c, directory) -> collation(c) == null ? null : directory.session().database())
        .with("collation_schema", c -> collation(c) == null ? null : "pg_catalog")
        .with("collation_name", InformationSchema::collation)
        .with("is_identity", c -> c.column().isIdentity())
        .with(
            "identity_generation",
            c -> !c.column().isIdentity() ? null : c.column().identity().name().replace('_', ' '))
        .with("identity_start", ofIdentity(Definition.Sequence::start))
        .with("identity_increment", ofIdentity(Definition.Sequence::increment))
        .with("identity_maximum", ofIdentity(Definition.Sequence::max))
        .with("identity_minimum", ofIdentity(Definition.Sequence::min))
        .constant("is_self_referencing identity_cycle", false)
        .with("is_generated", c -> c.column().generated() ? "ALWAYS" : "NEVER")
        .with(
            "generation_expression",
            (c, directory) -> c.column().generated() ? c.defaultText(directory) : null)
        .with(
            "is_updatable",
            (c, directory) ->
                c.relation().kind() == 'v'
                    ? Binder.isUpdatable(
                        c.relation().asRelation(),
                        c.column().name(),
                        directory.session().namespace())
                    : isWritable(c.relation(), directory));
  }

  private static @Nullable String collation(ColumnInfo info) {
    String stated = info.column().effectiveCollation();
    return stated == null
        ? (info.type().kind() == TypeKind.NAME ? "C" : null)
        : stated.equals("default") ? null : stated;
  }

  private static Contents<TypeInfo> domains() {
    return new Contents<>(
            Contents.FEW,
            seek ->
                seek.directory()
                    .types()
                    .flatMap(TypeInfo::definedBy)
                    .filter(t -> t.type().isDomain()))
        .database("domain_catalog udt_catalog")
        .with("domain_schema", TypeInfo::schemaName)
        .with("domain_name", TypeInfo::name)
        .with(
            "data_type",
            t -> t.type().array() ? Types.displayName(t.type().unmodified()) : dataType(t.type()))
        .with("character_maximum_length", t -> maxLength(t.type()))
        .with("character_octet_length", t -> maxOctets(t.type()))
        .with("numeric_precision", t -> ofScalar(t.type(), InformationSchema::precision))
        .with("numeric_precision_radix", t -> ofScalar(t.type(), InformationSchema::radix))
        .with("numeric_scale", t -> ofScalar(t.type(), InformationSchema::scale))
        .with("datetime_precision", t -> ofScalar(t.type(), InformationSchema::secondDigits))
        .with("domain_default", TypeInfo::defaultText)
        .with("udt_schema", (t, directory) -> underlying(t.type(), directory).schemaName())
        .with("udt_name", (t, directory) -> underlying(t.type(), directory).name(directory))
        .constant("dtd_identifier", "1");
  }

  private static SqlType base(SqlType type) {
    return type.isDomain() && type.named() instanceof NamedType.Domain domain
        ? domain.base()
        : type;
  }

  private static TypeInfo underlying(SqlType type, Directory directory) {
    return TypeInfo.of(base(type), directory);
  }

  private static String dataType(SqlType type) {
    SqlType base = base(type);
    return base.array() && !base.isDomain()
        ? "ARRAY"
        : base.named() != null ? "USER-DEFINED" : Types.displayName(base.unmodified());
  }

  private static @Nullable Integer maxOctets(SqlType type) {
    return isText(type)
        ? Integer.valueOf(type.hasModifier() ? 4 * type.length() : UNLIMITED_OCTETS)
        : null;
  }

  private static Contents.Getter<ColumnInfo> ofScalar(Function<SqlType, @Nullable Integer> fact) {
    return (c, _) -> ofScalar(c.type(), fact);
  }

  private static @Nullable Integer ofScalar(
      SqlType type, Function<SqlType, @Nullable Integer> fact) {
    return type.array() || base(type).named() != null ? null : fact.apply(type);
  }

  private static Contents.Getter<ColumnInfo> ofIdentity(ToLongFunction<Definition.Sequence> fact) {
    return (c, directory) ->
        c.column().isIdentity() && c.sequence(directory) instanceof RelationInfo sequence
            ? Long.toString(fact.applyAsLong(RelationCatalogs.sequence(sequence)))
            : null;
  }

  private static boolean isText(SqlType type) {
    return Types.category(type) == 'S' && type.kind() != TypeKind.NAME;
  }

  static @Nullable Integer maxLength(SqlType type) {
    if (BitCodec.holds(type.kind()) && !type.array() && type.hasModifier()) {
      return type.typmod();
    }
    return isText(type) && type.hasModifier() ? Integer.valueOf(type.length()) : null;
  }

  static @Nullable Integer precision(SqlType type) {
    return switch (type.kind()) {
      case INT2, INT4, INT8 -> Byte.SIZE * Types.length(type);
      case FLOAT4 -> Float.PRECISION;
      case FLOAT8 -> Double.PRECISION;
      case NUMERIC -> type.hasModifier() ? Integer.valueOf(type.precision()) : null;
      default -> null;
    };
  }

  private static @Nullable Integer radix(SqlType type) {
    return type.kind() == TypeKind.NUMERIC
        ? Integer.valueOf(10)
        : precision(type) == null ? null : Integer.valueOf(2);
  }

  static @Nullable Integer scale(SqlType type) {
    return switch (type.kind()) {
      case INT2, INT4, INT8 -> 0;
      case NUMERIC -> type.hasModifier() ? Integer.valueOf(type.scale()) : null;
      default -> null;
    };
  }

  static @Nullable Integer secondDigits(SqlType type) {
    int stated =
        type.kind() == TypeKind.INTERVAL
            ? IntervalModifier.of(type.typmod()).digits()
            : type.typmod();
    return switch (type.kind()) {
      case DATE -> 0;
      case TIME, TIMETZ, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> stated < 0 ? 6 : stated;
      default -> null;
    };
  }

  private static Stream<SchemaInfo> schemas(Seek seek) {
    SessionInfo session = seek.directory().session();
    return seek.schemas()
        .filter(schema ->
            !(schema.item() instanceof Item item)
                || Stream.of(Access.Privilege.USAGE, Access.Privilege.CREATE)
                    .anyMatch(right -> session.allowed(session.currentUser(), item, right)));
  }

  private static Stream<RelationInfo> relations(Seek seek, String kinds, Disclosure needed) {
    return seek.relations()
        .filter(r -> kinds.indexOf(r.kind()) >= 0 && needed.shows(r, seek.directory()));
  }

  /** The standard counts each NOT NULL as a CHECK. */
  private static Stream<ConstraintInfo> constraints(Seek seek, Disclosure needed) {
    return relations(seek, "r", needed)
        .flatMap(table ->
            Stream.concat(
                ConstraintInfo.of(table, seek.directory()).filter(c -> c.kind() != 't'),
                table.columns().stream()
                    .filter(Definition.TableColumn::notNull)
                    .map(column ->
                        new ConstraintInfo(
                            0,
                            table,
                            table.schema().id()
                                + "_"
                                + table.id()
                                + "_"
                                + column.id()
                                + "_not_null",
                            'c',
                            List.of(),
                            column.name() + " IS NOT NULL"))));
  }
}
