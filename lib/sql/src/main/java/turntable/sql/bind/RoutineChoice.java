package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.function.RoutineOverloads;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.NamedArgument;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * The stored routine that a call means.
 *
 * @param places for each argument, the index of the parameter that it goes to
 * @param spread whether the last arguments are the elements of a VARIADIC parameter
 */
record RoutineChoice(Relation entry, List<Integer> places, boolean spread) {
  private static final String CATALOG = "pg_catalog";

  Routine routine() {
    return Routine.of(entry);
  }

  /** The routines that a call's name may mean, in the order of the search path. */
  static List<Relation> named(FunctionCall call, Slots slots) {
    QualifiedName name = call.name();
    Namespace namespace = slots.namespace();
    List<Relation> found = new ArrayList<>(0);
    if (name.isResolved()) {
      Relation routine = namespace.find(name.id());
      if (routine == null) {
        throw SqlException.unsupported(
            "calling a stored function in an index, a domain or a partition's key");
      }
      found.add(routine);
    } else if (slots.mayBeRoutine(name) && !isSurelyBuiltIn(call, namespace)) {
      for (String schema :
          name.schema() == null ? namespace.searchPath() : List.of(name.schema())) {
        // A temporary function is found only by its full name.
        if (!schema.equals(CATALOG) && (name.schema() != null || !schema.startsWith("pg_temp"))) {
          found.addAll(namespace.routines(schema, name.name()));
        }
      }
    }
    // Engine A makes the same choice from the statement's dependencies.
    found.forEach(slots::dependOn);
    found.removeIf(other -> name.id() != 0 && other.id() != name.id());
    return found;
  }

  private static boolean isSurelyBuiltIn(FunctionCall call, Namespace namespace) {
    return call.arguments().isEmpty()
        && call.name().schema() == null
        && namespace.searchPath().indexOf(CATALOG) == 0
        && Functions.takesNoArguments(CallBinder.name(call));
  }

  /** Null if it is a built-in function's to take the call, or to refuse it. */
  static @Nullable RoutineChoice among(
      List<Relation> routines,
      FunctionCall call,
      List<SqlType> types,
      boolean procedure,
      Binding binding) {
    List<String> names = argumentNames(call);
    boolean whole =
        !names.isEmpty()
            && call.arguments().getLast() instanceof NamedArgument last
            && last.isVariadic();
    List<String> path = binding.slots().namespace().searchPath();
    List<RoutineChoice> fitting =
        routines.stream()
            .flatMap(each ->
                Stream.ofNullable(fit(each, names, whole, procedure, call.name().id() != 0)))
            .sorted(
                Comparator.comparingInt((RoutineChoice each) -> path.indexOf(each.entry.schema()))
                    .thenComparing(RoutineChoice::spread))
            .toList();
    List<List<RoutineOverloads.Declared>> declared =
        fitting.stream().map(each -> each.declared(binding)).toList();
    String builtIn = CallBinder.name(call);
    boolean rivalled =
        !procedure
            && call.name().schema() == null
            && (Functions.kind(builtIn) != null || (types.size() == 1 && Types.exists(builtIn)))
            && (fitting.isEmpty() || names.stream().allMatch(String::isEmpty));
    int ahead =
        (int)
            fitting.stream()
                .filter(each -> path.indexOf(each.entry.schema()) < path.indexOf(CATALOG))
                .count();
    int best =
        RoutineOverloads.choose(
            call.name().toString(), declared, rivalled ? builtIn : null, ahead, types);
    if (best == RoutineOverloads.BUILT_IN) {
      return null;
    }
    RoutineChoice chosen = fitting.get(best);
    for (int i = best + 1; i < fitting.size(); i++) {
      RoutineChoice other = fitting.get(i);
      if (declared.get(i).equals(declared.get(best))
          && other.entry.id() != chosen.entry.id()
          && other.entry.schema().equals(chosen.entry.schema())
          && other.spread == chosen.spread) {
        throw RoutineOverloads.ambiguous(call.name().toString(), types);
      }
    }
    return chosen;
  }

  /** Empty for those that go by their places. */
  private static List<String> argumentNames(FunctionCall call) {
    List<String> names = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      String name = "";
      for (Expression part = argument; part instanceof NamedArgument named; part = named.value()) {
        name = named.name();
      }
      if (name.isEmpty() ? !names.isEmpty() && !names.getLast().isEmpty() : names.contains(name)) {
        throw new SqlException(
                SqlState.SYNTAX_ERROR,
                name.isEmpty()
                    ? "positional argument cannot follow named argument"
                    : "argument name \"" + name + "\" used more than once")
            .at(argument.position());
      }
      names.add(name);
    }
    return names;
  }

  /**
   * Null if so many arguments, with these names, cannot be this routine's. A call that is {@code
   * stored} in a definition has been accepted before.
   */
  private static @Nullable RoutineChoice fit(
      Relation entry, List<String> names, boolean whole, boolean withOutputs, boolean stored) {
    List<Routine.Parameter> all = Routine.of(entry).parameters();
    List<Integer> open =
        IntStream.range(0, all.size())
            .filter(i -> withOutputs || all.get(i).mode().isInput())
            .boxed()
            .toList();
    boolean variadic =
        !whole && !open.isEmpty() && all.get(open.getLast()).mode() == Routine.Mode.VARIADIC;
    boolean spread = variadic && names.size() >= open.size();
    if (!stored
        && !names.isEmpty()
        && !names.getLast().isEmpty()
        && (variadic
            || (whole
                && (names.size() > open.size()
                    || !names.getLast().equals(all.get(open.get(names.size() - 1)).name()))))) {
      // With names, a variadic argument must be marked so, and be in its own place.
      return null;
    }
    List<Integer> places = new ArrayList<>();
    for (String name : names) {
      int index =
          !name.isEmpty()
              ? open.stream().map(i -> all.get(i).name()).toList().indexOf(name)
              : spread ? Math.min(places.size(), open.size() - 1) : places.size();
      if (index < 0
          || index >= open.size()
          || (!name.isEmpty() && (spread || places.contains(open.get(index))))) {
        return null;
      }
      places.add(open.get(index));
    }
    return open.stream().allMatch(i -> places.contains(i) || all.get(i).defaultValue() != null)
        ? new RoutineChoice(entry, places, spread)
        : null;
  }

  /** The type that each argument must have. */
  List<RoutineOverloads.Declared> declared(Binding binding) {
    return places.stream()
        .map(routine().parameters()::get)
        .map(parameter -> {
          RoutineOverloads.Declared type = RoutineTypes.declared(parameter.type(), binding);
          return spread && parameter.mode() == Routine.Mode.VARIADIC ? type.element() : type;
        })
        .toList();
  }
}
