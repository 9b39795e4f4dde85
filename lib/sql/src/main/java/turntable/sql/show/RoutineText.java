package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.function.Functions;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/** Prints a routine's definition, and its parts, as the catalogs' functions do. */
public record RoutineText(Routine routine, Style style) {
  public static String typeName(long oid, Namespace namespace) {
    PseudoType pseudo = PseudoType.of(oid);
    if (pseudo != null) {
      return pseudo.toString();
    }
    SqlType type = RoutineTypes.resolve(oid, namespace);
    return type.named() == null
        ? Types.displayName(type)
        : new Style(Style.Mode.FULL, namespace).typeName(type);
  }

  public static String typeList(List<Long> oids, String comma, Namespace namespace) {
    return oids.stream()
        .map(oid -> typeName(oid, namespace))
        .collect(Collectors.joining(comma, "(", ")"));
  }

  /** Whether its bare name and its types find it on the search path. */
  public static boolean isVisible(Relation entry, Namespace namespace) {
    return namespace.searchPath().stream()
        .filter(schema -> !schema.startsWith("pg_temp"))
        .flatMap(schema -> namespace.routines(schema, Routine.nameIn(entry.name())).stream())
        .filter(other -> Routine.of(other).signature().equals(Routine.of(entry).signature()))
        .limit(1)
        .anyMatch(first -> first.id() == entry.id());
  }

  /** Whether a call by its bare name can mean it, and no built-in function. */
  public static boolean needsNoSchema(Relation entry, Namespace namespace) {
    return Functions.kind(Routine.nameIn(entry.name())) == null && isVisible(entry, namespace);
  }

  private String typeName(long oid) {
    return typeName(oid, style.namespace());
  }

  public String arguments(boolean withDefaults) {
    return routine.parameters().stream()
        .filter(each -> each.mode() != Routine.Mode.TABLE)
        .map(each ->
            (each.mode() == Routine.Mode.IN && !routine.procedure() ? "" : each.mode() + " ")
                + nameAndType(each)
                + (withDefaults && each.defaultValue() != null
                    ? " DEFAULT " + defaultOf(each)
                    : ""))
        .collect(Collectors.joining(", "));
  }

  private String nameAndType(Routine.Parameter parameter) {
    return (parameter.name().isEmpty() ? "" : Identifiers.quote(parameter.name()) + " ")
        + typeName(parameter.type());
  }

  public @Nullable String defaultOf(Routine.Parameter parameter) {
    StoredTree value = parameter.defaultValue();
    SqlType type =
        PseudoType.of(parameter.type()) == null
            ? RoutineTypes.resolve(parameter.type(), style.namespace())
            : SqlType.UNKNOWN;
    return value == null
        ? null
        : new Definitions(style)
            .expression(
                value.expression(),
                type,
                new Relation(
                    0, "", "", new Definition.Table(List.of(), null, List.of(), List.of(), 1)));
  }

  /** Null if its body is a string. */
  public @Nullable String parsedBody(
      String name, Function<QualifiedName, Definitions.Source> sources) {
    return routine.parsed() == null
        ? null
        : new Definitions(style)
            .body(
                routine.parsed(),
                RoutineTypes.inputsAsRow(name, routine, style.namespace()),
                sources);
  }

  /** The query of a body that is no string, with what it names spelt as that is now called. */
  public static String queryOf(String name, Routine routine, Namespace namespace) {
    return new Definitions(new Style(Style.Mode.PORTABLE, namespace))
        .bodyToRun(
            requireNonNull(routine.parsed()),
            RoutineTypes.inputsAsRow(name, routine, namespace),
            named -> Definitions.Source.of(named, namespace));
  }

  /** Null for a procedure. */
  public @Nullable String result() {
    List<String> columns =
        routine.parameters().stream()
            .filter(each -> each.mode() == Routine.Mode.TABLE)
            .map(this::nameAndType)
            .toList();
    return routine.procedure()
        ? null
        : !columns.isEmpty()
            ? "TABLE(" + String.join(", ", columns) + ")"
            : (routine.returnsSet() ? "SETOF " : "") + typeName(routine.result());
  }

  /** {@code parsedBody} is null if its body is a string. */
  public String definition(String qualifiedName, @Nullable String parsedBody) {
    String kind = routine.procedure() ? "procedure" : "function";
    StringBuilder quote = new StringBuilder("$" + kind);
    while (routine.body().contains(quote)) {
      quote.append('x');
    }
    return Stream.of(
            Stream.of(
                "CREATE OR REPLACE "
                    + Texts.upper(kind)
                    + " "
                    + qualifiedName
                    + "("
                    + arguments(true)
                    + ")"),
            Stream.ofNullable(result()).map(result -> " RETURNS " + result),
            Stream.of(" LANGUAGE " + Texts.lower(routine.language().name()), traits()),
            routine.settings().stream().map(RoutineText::setting),
            Stream.of(
                parsedBody != null
                    ? parsedBody
                    : "AS " + quote + "$" + routine.body() + quote + "$"))
        .flatMap(lines -> lines)
        .filter(line -> !line.isEmpty())
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private String traits() {
    Routine.Traits own = routine.traits();
    Routine.Traits usual = Routine.Traits.usual(routine.returnsSet());
    return (own.volatility() == usual.volatility() ? "" : " " + own.volatility())
        + (own.parallel().equals(usual.parallel())
            ? ""
            : " PARALLEL " + Texts.upper(own.parallel()))
        + (own.strict() ? " STRICT" : "")
        + (own.securityDefiner() ? " SECURITY DEFINER" : "")
        + (own.leakproof() ? " LEAKPROOF" : "")
        + (own.cost() == usual.cost() ? "" : " COST " + number(own.cost()))
        + (own.rows() == usual.rows() ? "" : " ROWS " + number(own.rows()));
  }

  private String number(double value) {
    return Types.codec(SqlType.FLOAT8).toText(value, style.session());
  }

  private static String setting(String clause) {
    String[] pair = clause.split("=", 2);
    // A search path is kept as the list of names that SET takes.
    List<String> values =
        !pair[0].equals("search_path")
            ? List.of(pair[1])
            : ((Statement.SetSetting)
                    Parser.parseStatement(
                        "SET path = " + pair[1].replaceAll("(^|, )(\"\")?($|,)", "$1''$3")))
                .values();
    return " SET "
        + Identifiers.quote(pair[0])
        + " TO "
        + Layout.list(values, Identifiers::literal);
  }
}
