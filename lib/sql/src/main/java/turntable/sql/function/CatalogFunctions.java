package turntable.sql.function;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Keywords;
import turntable.sql.type.Environment;
import turntable.sql.type.ObjectNames;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The catalog functions that need no session, because types are fixed and some kinds of object
 * cannot exist.
 */
final class CatalogFunctions {
  private static final long UTF8_ENCODING = 6;

  /** Each describes an object, and gives NULL for an id that names none of its kind. */
  private static final List<String> OF_ABSENT_OBJECTS =
      List.of(
          "pg_get_statisticsobjdef or pg_get_statisticsobjdef_columns(oid): text",
          "shobj_description(oid, name): text");

  private CatalogFunctions() {}

  static void register(Registry r) {
    OF_ABSENT_OBJECTS.forEach(signature -> r.add(signature, _ -> null));
    r.put(
        "pg_partition_ancestors(regclass): regclass",
        new Registry.Table(
            List.of("relid"),
            List.of(),
            true,
            a -> a.environment().service(ObjectNames.class).ancestors(a.int8(0)).iterator()));
    r.nullAware(
        "format_type(oid, int4): text",
        a -> a.isNull(0) ? null : formatType(a.int8(0), (Long) a.nullable(1), a.environment()));

    r.add(
        "pg_collation_is_visible or pg_operator_is_visible or pg_opclass_is_visible or pg_opfamily_is_visible or pg_conversion_is_visible or pg_statistics_obj_is_visible or pg_ts_config_is_visible or pg_ts_dict_is_visible or pg_ts_parser_is_visible or pg_ts_template_is_visible(oid): bool",
        _ -> true);
    r.add("pg_relation_is_publishable(regclass): bool", _ -> false);
    r.add("pg_is_in_recovery(): bool", _ -> false);
    r.add("pg_tablespace_location(oid): text", _ -> "");
    r.add("pg_encoding_to_char(int4): name", a -> a.int8(0) == UTF8_ENCODING ? "UTF8" : "");
    r.add("pg_char_to_encoding(name): int4", a -> encodingNamed(a.text(0)));
    r.add(
        "oidvectortypes(oid[]): text",
        a ->
            a.array(0).stream()
                .map(oid -> {
                  if (!(oid instanceof Long type)) {
                    throw new SqlException(
                        SqlState.DATATYPE_MISMATCH, "array is not a valid oidvector");
                  }
                  return formatType(type, null, a.environment());
                })
                .collect(Collectors.joining(", ")));
    r.add("_pg_truetypid(record, record): oid", a -> ofColumn(a, "atttypid", "typbasetype"));
    r.add("_pg_truetypmod(record, record): int4", a -> ofColumn(a, "atttypmod", "typtypmod"));
    r.add("pg_client_encoding or getdatabaseencoding(): name", _ -> "UTF8");
    r.put(
        "pg_options_to_table(text[]): text",
        new Registry.Table(
            List.of("option_name", "option_value"),
            List.of(SqlType.TEXT),
            true,
            a ->
                a.array(0).stream()
                    .map(option ->
                        Arrays.copyOf(String.valueOf(option).split("=", 2), 2, Object[].class))
                    .iterator()));
    r.put(
        "pg_get_keywords(): text",
        new Registry.Table(
            List.of("word", "catcode", "barelabel", "catdesc", "baredesc"),
            List.of(SqlType.of(TypeKind.CHAR), SqlType.BOOL, SqlType.TEXT, SqlType.TEXT),
            true,
            _ -> Keywords.all().stream().map(CatalogFunctions::rowOf).iterator()));
  }

  private static Object[] rowOf(Keywords.Keyword keyword) {
    return new Object[] {
      keyword.word(),
      String.valueOf(keyword.category()),
      keyword.bareLabel(),
      keyword.description(),
      keyword.bareLabel() ? "can be bare label" : "requires AS"
    };
  }

  /** A fact of a row of pg_attribute, or of its row of pg_type if that is a domain. */
  private static @Nullable Object ofColumn(Arguments a, String own, String ofDomain) {
    return "d".equals(field(a, 1, "typtype")) ? field(a, 1, ofDomain) : field(a, 0, own);
  }

  private static @Nullable Object field(Arguments a, int index, String name) {
    RowValue row = (RowValue) a.get(index);
    if (!row.names().contains(name)) {
      throw Errors.invalid("the arguments are not rows of pg_attribute and pg_type");
    }
    return row.get(row.names().indexOf(name));
  }

  private static long encodingNamed(String name) {
    if (!List.of("utf8", "unicode").contains(Texts.lower(name).replaceAll("[^a-z0-9]", ""))) {
      throw SqlException.unsupported("the encoding " + name);
    }
    return UTF8_ENCODING;
  }

  private static String formatType(long oid, @Nullable Long typmod, Environment environment) {
    SqlType type = Types.ofOid((int) oid);
    if (type == null) {
      String row =
          oid == 0 ? null : environment.service(ObjectNames.class).nameOf(TypeKind.REGTYPE, oid);
      return row != null ? row : oid == 0 ? "-" : "???";
    }
    if (typmod == null || type.isVector()) {
      return Types.displayName(type);
    }
    return Types.exactName(new SqlType(type.kind(), Math.max(-1, typmod.intValue()), type.array()));
  }
}
