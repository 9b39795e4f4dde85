package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;
import turntable.sql.type.Zones;

/** The catalogs of types, collations, access methods and the like. */
final class TypeCatalogs {
  static final Map<String, Long> ACCESS_METHODS =
      Map.of(
          "heap",
          RelationCatalogs.HEAP,
          "btree",
          403L,
          "hash",
          405L,
          "gist",
          783L,
          "gin",
          2742L,
          "brin",
          3580L,
          "spgist",
          4000L);

  static final long TABLESPACE = 1663;
  private static final long DEFAULT_COLLATION = 100;
  private static final long C_COLLATION = 950;
  private static final Map<String, Long> COLLATIONS =
      Map.of("default", DEFAULT_COLLATION, "C", C_COLLATION, "POSIX", 951L, "ucs_basic", 12_340L);

  private TypeCatalogs() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "pg_enum",
        new Contents<>(Contents.FEW, seek -> seek.directory().types().flatMap(TypeCatalogs::labels))
            .with("oid", l -> l.label().oid())
            .with("enumtypid", EnumLabel::typeId)
            .with("enumsortorder", l -> l.label().sortOrder())
            .with("enumlabel", l -> l.label().text()));
    add.accept(
        "pg_am",
        listed(ACCESS_METHODS, "amname")
            .with("amtype", am -> am.getValue() == RelationCatalogs.HEAP ? 't' : 'i'));
    add.accept(
        "pg_tablespace",
        listed(Map.of("pg_default", TABLESPACE), "spcname")
            .constant("spcowner", Directory.SYSTEM_ROLE));
    add.accept(
        "pg_collation",
        listed(COLLATIONS, "collname")
            .constant("collnamespace", SchemaInfo.CATALOG_ID)
            .constant("collowner", Directory.SYSTEM_ROLE)
            .constant("collisdeterministic", true)
            .constant("collencoding", -1)
            .with(
                "collprovider",
                collation -> collation.getValue() == DEFAULT_COLLATION ? 'd' : 'c'));
    add.accept(
        "pg_timezone_names",
        new Contents<>(
                Contents.PER_SCHEMA,
                _ -> Zones.all().sorted(Comparator.comparing(Zones::name)).map(ZonedDateTime::now))
            .with("name", now -> Zones.name(now.getZone()))
            .with(
                "abbrev",
                now -> Zones.abbreviationAt(DateTimes.micros(now.toInstant()), now.getZone()))
            .with(
                "utc_offset",
                now -> new Interval(0, 0, now.getOffset().getTotalSeconds() * DateTimes.SECOND))
            .with("is_dst", now -> Zones.isSummerTime(now.toInstant(), now.getZone())));
  }

  private static Contents<Map.Entry<String, Long>> listed(
      Map<String, Long> ids, String nameColumn) {
    return new Contents<>(
            ids.size(), _ -> ids.entrySet().stream().sorted(Map.Entry.comparingByValue()))
        .with("oid", Map.Entry::getValue)
        .with(nameColumn, Map.Entry::getKey);
  }

  private record EnumLabel(long typeId, NamedType.Label label) {}

  private static Stream<EnumLabel> labels(RelationInfo definer) {
    return definer.definition() instanceof Definition.Type(SqlType type)
            && type.named() instanceof NamedType.Enumeration labels
        ? labels.labels().stream().map(label -> new EnumLabel(definer.id(), label))
        : Stream.empty();
  }

  /** Zero for a relation that has none. */
  static long rowType(RelationInfo relation) {
    return relation.kind() == 'i' ? 0 : relation.asRelation().rowTypeId();
  }

  /** The rows of pg_type that are not built in. */
  static Contents<TypeInfo> types() {
    return new Contents<>(Contents.PER_RELATION, TypeInfo::in)
        .key("oid", Seek.Key.ID, t -> TypeInfo.oid(t.type()))
        .with("typname", TypeInfo::name)
        .seeking("typname", Seek.Key.NAME)
        .key("typnamespace", Seek.Key.SCHEMA_ID, t -> requireNonNull(t.definer()).schema().id())
        .key("typrelid", Seek.Key.ID, t -> t.kind() == 'c' ? requireNonNull(t.definer()).id() : 0L)
        .with(
            "typowner",
            (t, directory) -> Directory.ownerId(directory.access(requireNonNull(t.definer()))))
        .with("typcategory", t -> Types.category(t.type()))
        .with("typtype", TypeInfo::kind)
        .with("typarray", t -> t.type().array() ? 0 : TypeInfo.oid(t.type().asArray()))
        .with("typlen", t -> Types.length(t.type()))
        .constant("typispreferred", false)
        .with("typelem", t -> t.isArray() ? TypeInfo.oid(t.type().element()) : 0)
        .with("typbyval", t -> isByValue(t.type()))
        .with("typalign", t -> alignment(t.type()))
        .with("typstorage", t -> storage(t.type()))
        .with("typcollation", t -> collation(t.type()))
        .constant("typisdefined", true)
        .constant("typdelim", ',')
        .with("typtypmod", t -> t.ofDomain(domain -> Types.modifier(domain.base()), -1))
        .with("typbasetype", t -> t.ofDomain(domain -> TypeInfo.oid(domain.base()), 0L))
        .with("typndims", t -> t.ofDomain(domain -> domain.base().array() ? 1 : 0, 0))
        .with("typnotnull", t -> t.ofDomain(NamedType.Domain::notNull, false))
        .with("typdefault typdefaultbin", TypeInfo::defaultText)
        .with("typinput", t -> codecFunction(t, "in"))
        .with(
            "typoutput",
            t -> t.type().isDomain() ? ofBase(t, "typoutput", "out") : codecFunction(t, "out"))
        .with("typreceive", t -> codecFunction(t, "recv"))
        .with(
            "typsend",
            t -> t.type().isDomain() ? ofBase(t, "typsend", "send") : codecFunction(t, "send"))
        .with("typsubscript", t -> t.isArray() ? function("array_subscript_handler") : 0)
        .with("typanalyze", t -> t.type().array() ? function("array_typanalyze") : 0)
        .constant("typmodin typmodout", 0)
        .with("typacl", _ -> null);
  }

  private static long codecFunction(TypeInfo type, String job) {
    return function(
        switch (type.kind()) {
              case 'd' -> "domain_";
              case 'e' -> "enum_";
              case 'c' -> "record_";
              default -> "array_";
            }
            + job);
  }

  private static long ofBase(TypeInfo domain, String column, String job) {
    SqlType base = domain.type().plain();
    BuiltIns.Row builtIn =
        base.named() == null ? BuiltIns.find("pg_type", TypeInfo.oid(base)) : null;
    return builtIn != null
        ? builtIn.number(column)
        : codecFunction(new TypeInfo(base, domain.definer()), job);
  }

  private static long function(String name) {
    return BuiltInFunctions.oidOf(new QualifiedName(null, name, 0), Stream.empty());
  }

  static boolean isByValue(SqlType type) {
    return Types.length(type) > 0 && Types.length(type) <= Long.BYTES;
  }

  static char alignment(SqlType type) {
    return switch (type.element().kind()) {
      case INT8, FLOAT8, TIME, TIMETZ, TIMESTAMP, TIMESTAMPTZ, INTERVAL, RECORD -> 'd';
      case INT2 -> type.array() ? 'i' : 's';
      default -> Types.length(type) == -1 || Types.length(type) == Integer.BYTES ? 'i' : 'c';
    };
  }

  static char storage(SqlType type) {
    return Types.length(type) != -1 || type.isVector()
        ? 'p'
        : !type.array() && (type.kind() == TypeKind.NUMERIC || type.kind() == TypeKind.INET)
            ? 'm'
            : 'x';
  }

  static long collation(Definition.TableColumn column) {
    return column.collation() == null
        ? collation(column.type())
        : requireNonNull(COLLATIONS.get(column.collation()));
  }

  static long collation(SqlType type) {
    if (type.collation() != null) {
      return requireNonNull(COLLATIONS.get(type.collation()));
    }
    return type.kind() == TypeKind.NAME
        ? C_COLLATION
        : Types.category(type.element()) == 'S' ? DEFAULT_COLLATION : 0;
  }
}
