package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** The standard's views of functions, which are all built in. */
final class Routines {
  private record Parameter(BuiltIns.Row function, int index, long type) {
    @Nullable String listed(String column) {
      List<?> all = list(function, column);
      return all.isEmpty() || "".equals(all.get(index)) ? null : (String) all.get(index);
    }

    @Nullable String defaultText() {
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
                f -> f.number("prorettype"))
            .database("routine_catalog")
            .constant("routine_schema", "pg_catalog")
            .with("routine_name", f -> f.text("proname"))
            .with("routine_type", f -> f.text("prokind").equals("f") ? "FUNCTION" : null)
            .constant("dtd_identifier", "0")
            .with("routine_body", f -> language(f).equals("SQL") ? "SQL" : "EXTERNAL")
            .with(
                "routine_definition",
                (f, directory) -> isOwner(directory) ? f.text("prosrc") : null)
            .with("external_name", f -> language(f).equals("C") ? f.text("prosrc") : null)
            .with("external_language", Routines::language)
            .constant("parameter_style", "GENERAL")
            .with("is_deterministic", f -> f.text("provolatile").equals("i"))
            .constant("sql_data_access", "MODIFIES")
            .with("is_null_call", f -> f.text("proisstrict").equals("t"))
            .constant("schema_level_routine", true)
            .constant("max_dynamic_result_sets", 0)
            .constant("security_type", "INVOKER")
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
                (p, directory) -> isOwner(directory) ? p.defaultText() : null));
  }

  private static Stream<BuiltIns.Row> usable(Seek seek) {
    boolean all = isOwner(seek.directory());
    return BuiltIns.rows("pg_proc").filter(f -> all || f.text("public").equals("t"));
  }

  private static boolean isOwner(Directory directory) {
    return directory.rights().administrator();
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
        .constant("specific_schema", "pg_catalog")
        .with("specific_name", row -> specificName(function.apply(row)));
  }

  private static String specificName(BuiltIns.Row function) {
    String suffix = "_" + function.id();
    String name = function.text("proname");
    return name.substring(0, Math.min(name.length(), Identifiers.MAX_BYTES - suffix.length()))
        + suffix;
  }

  private static <R> Contents<R> typed(Contents<R> contents, String prefix, Function<R, Long> id) {
    Function<R, BuiltIns.Row> type = row -> requireNonNull(BuiltIns.find("pg_type", id.apply(row)));
    return contents
        .with("data_type", row -> dataType(type.apply(row)))
        .database(prefix + "_catalog")
        .constant(prefix + "_schema", "pg_catalog")
        .with(prefix + "_name", row -> type.apply(row).text("typname"));
  }

  private static String dataType(BuiltIns.Row type) {
    return type.number("typelem") != 0 && type.number("typlen") == -1 ? "ARRAY" : type.text("name");
  }
}
