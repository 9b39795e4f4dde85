package turntable.proxy.ddl.routine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.view.Views;
import turntable.proxy.plan.Names;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.show.RoutineText;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.RoutineChange.Option;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;

/** Checks what CREATE FUNCTION or CREATE PROCEDURE states, and turns it into a definition. */
public record NewRoutine(RoutineChange.Create create, Editor editor) {
  private static final int MAX_ARGUMENTS = 100;

  public Routine define() {
    Map<Option, String> stated = create.options().stated();
    RoutineChange.Parsed parsed = create.body();
    String language = stated.getOrDefault(Option.LANGUAGE, parsed == null ? null : "SQL");
    String body = parsed == null ? stated.get(Option.BODY) : "";
    if (language == null || body == null) {
      throw invalid(language == null ? "no language specified" : "no function body specified");
    }
    List<Routine.Parameter> parameters = new ArrayList<>();
    create.parameters().forEach(written -> parameters.add(parameter(written, parameters)));
    Routine routine =
        new Routine(
            create.procedure(),
            Routine.Language.valueOf(language),
            List.copyOf(parameters),
            result(parameters),
            create.returnsSet(),
            Routine.Traits.usual(create.returnsSet()),
            List.of(),
            body,
            null);
    if (routine.inputs().size() > MAX_ARGUMENTS) {
      throw new SqlException(
          SqlState.TOO_MANY_ARGUMENTS,
          "functions cannot have more than " + MAX_ARGUMENTS + " arguments");
    }
    if (routine.types().anyMatch(PseudoType::isPolymorphic)
        && routine.signature().stream().noneMatch(PseudoType::isPolymorphic)) {
      throw invalid("cannot determine result data type");
    }
    if (routine.types().anyMatch(PseudoType::isTrigger)
        && (routine.language() == Routine.Language.SQL || !parameters.isEmpty())) {
      throw invalid(
          parameters.isEmpty()
              ? "SQL functions cannot return type trigger"
              : "trigger functions cannot have declared arguments");
    }
    return withOptions(
        parsed == null ? routine : routine.with(resolved(parsed, routine)),
        create.options(),
        editor);
  }

  private Routine.Parsed resolved(RoutineChange.Parsed body, Routine routine) {
    if (create.options().stated().containsKey(Option.BODY)) {
      throw invalid("duplicate function body specified");
    }
    if (routine.language() != Routine.Language.SQL) {
      throw invalid("inline SQL function body only valid for language SQL");
    }
    if (routine.types().anyMatch(PseudoType::isPolymorphic)) {
      throw invalid("SQL function with unquoted function body cannot have polymorphic arguments");
    }
    Relation inputs =
        RoutineTypes.inputsAsRow(create.name().name(), routine, editor.workspace().names());
    Definition.View view =
        Views.of(editor.resolver().body(body.query(), inputs), List.of(), editor.entries());
    view.dependencies().stream()
        .flatMap(named -> Stream.ofNullable(editor.entries().byId(named.id())))
        .forEach(editor::relyOn);
    return new Routine.Parsed(view, body.atomic());
  }

  private Routine.Parameter parameter(
      RoutineChange.Parameter written, List<Routine.Parameter> before) {
    Routine.Mode mode = Objects.requireNonNullElse(written.mode(), Routine.Mode.IN);
    Names names = editor.workspace().names();
    long oid = RoutineTypes.oidOf(written.type(), names);
    SqlType type = PseudoType.of(oid) == null ? RoutineTypes.resolve(oid, names) : null;
    boolean given = mode.isInput() || create.procedure();
    for (Routine.Parameter other : before) {
      if (given && other.mode() == Routine.Mode.VARIADIC) {
        throw invalid("VARIADIC parameter must be the last input parameter");
      }
      if (!written.name().isEmpty()
          && written.name().equals(other.name())
          && ((mode.isInput() && other.mode().isInput())
              || (mode.isOutput() && other.mode().isOutput())
              || Routine.Language.PLPGSQL
                  .name()
                  .equals(create.options().stated().get(Option.LANGUAGE)))) {
        throw invalid("parameter name \"" + written.name() + "\" used more than once");
      }
      if (given && other.defaultValue() != null && written.defaultValue() == null) {
        throw invalid("input parameters after one with a default value must also have defaults");
      }
    }
    if (mode == Routine.Mode.VARIADIC
        && !(type == null
            ? String.valueOf(PseudoType.of(oid)).matches("any(compatible)?array")
            : type.array())) {
      throw invalid("VARIADIC parameter must be an array");
    }
    Expression fallback = written.defaultValue();
    if (fallback != null && !mode.isInput()) {
      throw invalid("only input parameters can have default values");
    }
    return new Routine.Parameter(
        written.name(),
        mode,
        oid,
        fallback == null
            ? null
            : StoredTree.of(editor.resolver().expression(fallback, null, type)));
  }

  private long result(List<Routine.Parameter> parameters) {
    List<Routine.Parameter> outputs =
        parameters.stream().filter(each -> each.mode().isOutput()).toList();
    if (create.procedure()) {
      return outputs.isEmpty() ? RoutineTypes.VOID : RoutineTypes.RECORD;
    }
    Long stated =
        create.result() == null
            ? null
            : RoutineTypes.oidOf(create.result(), editor.workspace().names());
    if (outputs.isEmpty()) {
      if (stated == null) {
        throw invalid("function result type must be specified");
      }
      return stated;
    }
    long implied = outputs.size() == 1 ? outputs.getFirst().type() : RoutineTypes.RECORD;
    if (stated != null && stated != implied) {
      throw invalid(
          "function result type must be "
              + RoutineText.typeName(implied, editor.workspace().names())
              + " because of OUT parameters");
    }
    return implied;
  }

  public static Routine withOptions(Routine routine, RoutineChange.Options options, Editor editor) {
    Map<Option, String> stated = options.stated();
    if (routine.procedure()
        && !Set.of(Option.LANGUAGE, Option.BODY, Option.SECURITY).containsAll(stated.keySet())) {
      throw invalid("invalid attribute in procedure definition");
    }
    Routine.Traits old = routine.traits();
    BiFunction<Option, Object, String> given =
        (option, otherwise) -> stated.getOrDefault(option, otherwise.toString());
    Routine.Traits traits =
        new Routine.Traits(
            Routine.Volatility.valueOf(given.apply(Option.VOLATILITY, old.volatility())),
            Boolean.parseBoolean(given.apply(Option.STRICT, old.strict())),
            Boolean.parseBoolean(given.apply(Option.SECURITY, old.securityDefiner())),
            Boolean.parseBoolean(given.apply(Option.LEAKPROOF, old.leakproof())),
            given.apply(Option.PARALLEL, old.parallel()),
            Double.parseDouble(given.apply(Option.COST, old.cost())),
            Double.parseDouble(given.apply(Option.ROWS, old.rows())));
    if (traits.cost() <= 0
        || (stated.containsKey(Option.ROWS) && (traits.rows() <= 0 || !routine.returnsSet()))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          traits.cost() <= 0
              ? "COST must be positive"
              : "ROWS must be positive, and the function must return a set");
    }
    if (traits.leakproof() && !old.leakproof()) {
      editor.rights().requireAdministrator("define a leakproof function");
    }
    List<String> settings = new ArrayList<>(routine.settings());
    options.settings().forEach(clause -> apply(clause, settings, editor));
    return routine.with(traits, List.copyOf(settings));
  }

  private static void apply(RoutineChange.Setting clause, List<String> settings, Editor editor) {
    String name = clause.name();
    if (name == null) {
      settings.clear();
      return;
    }
    Settings.requireChangeable(name, editor.rights()::administrator);
    String key = Settings.keyOf(name);
    if (Settings.TRANSACTION_MODES.contains(key)
        || key.equals(Settings.ROLE)
        // The statement that calls it has had its place by then.
        || key.equals(Settings.PRIORITY)
        || key.equals(Settings.SESSION_AUTHORIZATION)) {
      throw SqlException.unsupported("setting " + name + " for a function");
    }
    String prefix = Settings.displayName(name) + "=";
    settings.removeIf(each -> each.startsWith(prefix));
    List<String> values = clause.values();
    if (values == null || !values.isEmpty()) {
      String value =
          values == null ? editor.workspace().session().setting(name) : Settings.join(name, values);
      if (value == null) {
        throw Settings.unrecognized(name);
      }
      Settings.check(name, value);
      settings.add(prefix + value);
    }
  }

  public static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
