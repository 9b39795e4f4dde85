package turntable.proxy.system;

import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Map;
import java.util.function.BiConsumer;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;
import turntable.sql.type.Zones;

/** The catalogs that never change: types, collations, access methods and the like. */
final class TypeCatalogs {
  /** The functions by which drivers tell an array type from others. */
  static final Map<String, Long> ARRAY_FUNCTIONS =
      Map.of(
          "array_in",
          750L,
          "array_out",
          751L,
          "array_recv",
          2400L,
          "array_send",
          2401L,
          "array_subscript_handler",
          6179L);

  static final long TABLESPACE = 1663;
  private static final long DEFAULT_COLLATION = 100;
  private static final long C_COLLATION = 950;

  private TypeCatalogs() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept("pg_type", types());
    add.accept(
        "pg_proc",
        listed(ARRAY_FUNCTIONS, "proname")
            .constant("pronamespace", SchemaInfo.CATALOG_ID)
            .constant("proowner", Directory.SYSTEM_ROLE)
            .constant("prokind", 'f'));
    add.accept(
        "pg_am",
        listed(Map.of("heap", RelationCatalogs.HEAP, "btree", RelationCatalogs.BTREE), "amname")
            .with("amtype", am -> am.getValue() == RelationCatalogs.HEAP ? 't' : 'i'));
    add.accept(
        "pg_tablespace",
        listed(Map.of("pg_default", TABLESPACE), "spcname")
            .constant("spcowner", Directory.SYSTEM_ROLE));
    add.accept(
        "pg_collation",
        listed(
                Map.of("default", DEFAULT_COLLATION, "C", C_COLLATION, "POSIX", C_COLLATION + 1),
                "collname")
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

  private static Contents<SqlType> types() {
    Contents<SqlType> types =
        new Contents<>(Contents.FEW, _ -> Types.all().stream())
            .with("oid", Types::oid)
            .with("typname", Types::catalogName)
            .with("typlen", Types::length)
            .with("typcategory", Types::category)
            .with("typispreferred", Types::isPreferred)
            .with("typtype", type -> "PX".indexOf(Types.category(type.element())) >= 0 ? 'p' : 'b')
            .with("typelem", type -> type.array() ? Types.oid(type.element()) : 0)
            .with("typarray", type -> type.array() ? 0 : Types.oid(type.asArray()))
            .with("typbyval", TypeCatalogs::isByValue)
            .with("typalign", TypeCatalogs::alignment)
            .with("typstorage", TypeCatalogs::storage)
            .with("typcollation", TypeCatalogs::collation)
            .constant("typnamespace", SchemaInfo.CATALOG_ID)
            .constant("typowner", Directory.SYSTEM_ROLE)
            .constant("typisdefined", true)
            .constant("typdelim", ',')
            .constant("typtypmod", -1);
    Map.of(
            "typinput",
            "array_in",
            "typoutput",
            "array_out",
            "typreceive",
            "array_recv",
            "typsend",
            "array_send",
            "typsubscript",
            "array_subscript_handler")
        .forEach((column, function) ->
            types.with(
                column,
                type ->
                    type.array() && !type.isVector()
                        ? ARRAY_FUNCTIONS.get(function)
                        : Long.valueOf(0)));
    return types;
  }

  static boolean isByValue(SqlType type) {
    return Types.length(type) > 0 && Types.length(type) <= Long.BYTES;
  }

  static char alignment(SqlType type) {
    return switch (type.element().kind()) {
      case INT8, FLOAT8, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, RECORD -> 'd';
      case INT2 -> type.array() ? 'i' : 's';
      default -> Types.length(type) == -1 || Types.length(type) == Integer.BYTES ? 'i' : 'c';
    };
  }

  static char storage(SqlType type) {
    return Types.length(type) != -1 || type.isVector()
        ? 'p'
        : type.unmodified().equals(SqlType.NUMERIC) ? 'm' : 'x';
  }

  static long collation(SqlType type) {
    return type.kind() == TypeKind.NAME
        ? C_COLLATION
        : Types.category(type.element()) == 'S' ? DEFAULT_COLLATION : 0;
  }
}
