package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** The standard's views of functions and procedures. */
final class Routines {
  private record Parameter(BuiltIns.Row function, int index, long type) {
    @Nullable String listed(String column) {
      List<?> all = list(function, column);
      return all.isEmpty() || "".equals(all.get(index)) ? null : (String) all.get(index);
    }

    @Nullable String defaultText(Directory directory) {
      StoredRoutines stored = new StoredRoutines(directory);
      Item item = stored.find(function.id()).orElse(null);
      if (item != null) {
        return stored.text(item).defaultOf(item.routine().parameters().get(index));
      }
      String[] written = function.text("arguments").split(", ", -1);
      String[] parts =
          index < written.length ? written[index].split(" DEFAULT ", -1) : new String[0];
      return parts.length > 1 ? parts[1] : null;
    }
  }

  private Routines() {}

  static void register(BiConsumer<String, Contents<?>> add) {
    add.accept(
        "routines",
        typed(
                specific(new Contents<>(Contents.PER_SCHEMA, Routines::usable), f -> f),
                "type_udt",
                f -> isProcedure(f) ? 0 : f.number("prorettype"))
            .database("routine_catalog")
            .with("routine_schema", Routines::schema)
            .with("routine_name", f -> f.text("proname"))
            .with(
                "routine_type",
                f ->
                    f.text("prokind").equals("f")
                        ? "FUNCTION"
                        : isProcedure(f) ? "PROCEDURE" : null)
            .with("dtd_identifier", f -> isProcedure(f) ? null : "0")
            .with("routine_body", f -> language(f).equals("SQL") ? "SQL" : "EXTERNAL")
            .with(
                "routine_definition",
                (f, directory) -> isOwner(f, directory) ? f.text("prosrc") : null)
            .with("external_name", f -> language(f).equals("C") ? f.text("prosrc") : null)
            .with("external_language", Routines::language)
            .constant("parameter_style", "GENERAL")
            .with("is_deterministic", f -> f.text("provolatile").equals("i"))
            .constant("sql_data_access", "MODIFIES")
            .with("is_null_call", f -> isProcedure(f) ? null : f.text("proisstrict").equals("t"))
            .constant("schema_level_routine", true)
            .constant("max_dynamic_result_sets", 0)
            .with("security_type", f -> f.text("prosecdef").equals("t") ? "DEFINER" : "INVOKER")
            .constant("as_locator is_udt_dependent", false));
    Contents<Parameter> parameters =
        new Contents<>(Contents.PER_SCHEMA, seek -> usable(seek).flatMap(Routines::parameters));
    add.accept(
        "parameters",
        typed(specific(parameters, Parameter::function), "udt", Parameter::type)
            .with("ordinal_position", p -> p.index() + 1)
            .with("dtd_identifier", p -> Integer.toString(p.index() + 1))
            .with(
                "parameter_mode",
                p ->
                    switch (p.listed("proargmodes")) {
                      case "o", "t" -> "OUT";
                      case "b" -> "INOUT";
                      case null, default -> "IN";
                    })
            .constant("is_result as_locator", false)
            .with("parameter_name", p -> p.listed("proargnames"))
            .with(
                "parameter_default",
                (p, directory) ->
                    isOwner(p.function(), directory) ? p.defaultText(directory) : null));
  }

  private static Stream<BuiltIns.Row> usable(Seek seek) {
    boolean all = seek.directory().rights().administrator();
    return BuiltIns.functions(seek.directory()).filter(f -> all || f.text("public").equals("t"));
  }

  private static boolean isOwner(BuiltIns.Row function, Directory directory) {
    return directory.rights().actsAs(function.number("proowner"));
  }

  private static boolean isProcedure(BuiltIns.Row function) {
    return function.text("prokind").equals("p");
  }

  private static String schema(BuiltIns.Row function, Directory directory) {
    SchemaInfo schema = directory.schema(function.number("pronamespace"));
    return schema == null ? "pg_catalog" : schema.name();
  }

  private static String language(BuiltIns.Row function) {
    return requireNonNull(BuiltIns.find("pg_language", function.number("prolang")))
        .text("lanname")
        .toUpperCase(Locale.ROOT);
  }

  private static Stream<Parameter> parameters(BuiltIns.Row function) {
    List<?> all = list(function, "proallargtypes");
    List<?> types =
        all.isEmpty()
            ? Stream.of(function.text("proargtypes").split(" ", -1))
                .filter(id -> !id.isEmpty())
                .toList()
            : all;
    return IntStream.range(0, types.size())
        .mapToObj(i -> new Parameter(function, i, Long.parseLong((String) types.get(i))));
  }

  private static List<?> list(BuiltIns.Row function, String column) {
    String text = function.find(column);
    return text == null
        ? List.of()
        : (List<?>) Types.codec(SqlType.TEXT.asArray()).fromText(text, FixedZone.UTC);
  }

  private static <R> Contents<R> specific(
      Contents<R> contents, Function<R, BuiltIns.Row> function) {
    return contents
        .database("specific_catalog")
        .with("specific_schema", (row, directory) -> schema(function.apply(row), directory))
        .with("specific_name", row -> specificName(function.apply(row)));
  }

  private static String specificName(BuiltIns.Row function) {
    String suffix = "_" + function.id();
    String name = function.text("proname");
    return name.substring(0, Math.min(name.length(), Identifiers.MAX_BYTES - suffix.length()))
        + suffix;
  }

  private static <R> Contents<R> typed(Contents<R> contents, String prefix, Function<R, Long> id) {
    List<String> columns =
        List.of("data_type", prefix + "_catalog", prefix + "_schema", prefix + "_name");
    for (String column : columns) {
      contents.with(
          column,
          (row, directory) ->
              id.apply(row) == 0
                  ? null
                  : namesOf(id.apply(row), directory).get(columns.indexOf(column)));
    }
    return contents;
  }

  private static List<String> namesOf(long oid, Directory directory) {
    String database = directory.session().database();
    BuiltIns.Row builtIn = BuiltIns.find("pg_type", oid);
    if (builtIn != null) {
      return List.of(dataType(builtIn), database, "pg_catalog", builtIn.text("typname"));
    }
    TypeInfo type = requireNonNull(TypeInfo.find(oid, directory));
    return List.of(
        type.isArray() ? "ARRAY" : "USER-DEFINED",
        database,
        type.schemaName(),
        type.name(directory));
  }

  private static String dataType(BuiltIns.Row type) {
    return type.number("typelem") != 0 && type.number("typlen") == -1 ? "ARRAY" : type.text("name");
  }
}
