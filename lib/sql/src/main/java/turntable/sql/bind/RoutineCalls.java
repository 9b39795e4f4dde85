package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.RoutineOverloads;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Extension;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Binds calls of stored functions and procedures. */
final class RoutineCalls {
  /** A routine, and the values of its inputs. */
  record Bound(RoutineCall call, List<Expr> arguments) {}

  private RoutineCalls() {}

  /** Null if the call is of a built-in function, or of none. */
  static @Nullable Bound find(FunctionCall call, Scope scope) {
    List<Relation> routines = RoutineChoice.named(call, scope.binding().slots());
    return routines.isEmpty() ? null : bind(routines, call, false, scope);
  }

  static Expr procedure(FunctionCall call, Scope scope) {
    try {
      Bound bound =
          requireNonNull(
              bind(
                  RoutineChoice.named(call, scope.binding().slots()),
                  call,
                  true,
                  scope.in(Clause.CALL)));
      if (bound.arguments().stream()
          .anyMatch(each -> Exprs.any(each, node -> Exprs.subquery(node) != null))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "cannot use subquery in CALL argument");
      }
      return scope.binding().call(bound.call().function(), bound.arguments());
    } catch (SqlException error) {
      String unresolved = "function " + call.name() + "(";
      throw error.getMessage().startsWith(unresolved)
          ? new SqlException(
              error.state(), error.getMessage().replaceFirst("function", "procedure"))
          : error;
    }
  }

  private static @Nullable Bound bind(
      List<Relation> routines, FunctionCall written, boolean procedure, Scope scope) {
    Binding binding = scope.binding();
    FunctionCall call = withoutVoids(written, procedure, binding);
    List<Expr> given =
        call.arguments().stream()
            .map(each -> scope.bind(Expression.NamedArgument.valueOf(each)))
            .toList();
    RoutineChoice choice =
        RoutineChoice.among(routines, call, Coercions.types(given), procedure, binding);
    if (choice == null) {
      return null;
    }
    requireKind(choice.routine(), procedure, call, Coercions.types(given));
    CallBinder.rejectAggregateSyntax(call);
    binding.slots().needToCall(choice.entry(), !call.name().isResolved());
    binding.slots().note(found -> found.routine(call.name(), choice.entry()));
    Bound bound = withArguments(choice, given, binding);
    binding.slots().note(found -> found.casts(written, promotions(choice, given, bound.call())));
    return bound;
  }

  /**
   * By place, the types that polymorphic arguments were converted to. A definition states them, or
   * its text could later mean an overload for the arguments' own types.
   */
  private static Map<Integer, SqlType> promotions(
      RoutineChoice choice, List<Expr> given, RoutineCall call) {
    Map<Integer, SqlType> promoted = new HashMap<>();
    for (int i = 0; i < given.size(); i++) {
      int place = choice.places().get(i);
      Routine.Parameter parameter = choice.routine().parameters().get(place);
      SqlType type = call.types().get(place);
      if (choice.spread() && parameter.mode() == Routine.Mode.VARIADIC) {
        type = type.element();
      }
      if (PseudoType.isPolymorphic(parameter.type())
          && type.kind() != TypeKind.RECORD
          // A written cast to a domain would cut a string that is too long for it.
          && !type.isDomain()
          && !type.element().isDomain()
          && !given.get(i).type().ownUnmodified().equals(type.ownUnmodified())) {
        promoted.put(i, type);
      }
    }
    return promoted;
  }

  /** JDBC sends a parameter of type void for each output. A procedure's must keep its place. */
  private static FunctionCall withoutVoids(FunctionCall call, boolean procedure, Binding binding) {
    Predicate<Object> isVoid =
        node ->
            node instanceof Expression.Placeholder parameter
                && binding.parameters().isVoid(parameter.number());
    return call.arguments().stream().noneMatch(isVoid)
        ? call
        : Nodes.map(
            call,
            (_, copy) ->
                procedure && isVoid.test(copy)
                    ? new Expression.Literal(Expression.LiteralKind.NULL, "", 0)
                    : copy instanceof List<?> list
                        ? list.stream().filter(isVoid.negate()).toList()
                        : copy);
  }

  private static void requireKind(
      Routine routine, boolean procedure, FunctionCall call, List<SqlType> types) {
    if (routine.procedure() != procedure) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              types.stream()
                      .map(Coercions::name)
                      .collect(Collectors.joining(", ", call.name() + "(", ")"))
                  + (procedure ? " is not a procedure" : " is a procedure"))
          .with(
              'H',
              procedure ? "To call a function, use SELECT." : "To call a procedure, use CALL.");
    }
    if (PseudoType.isTrigger(routine.result())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
    }
  }

  private static Bound withArguments(RoutineChoice choice, List<Expr> given, Binding binding) {
    List<Routine.Parameter> parameters = choice.routine().parameters();
    List<Expr> values = new ArrayList<>(given);
    List<Integer> places = new ArrayList<>(choice.places());
    List<RoutineOverloads.Declared> declared = new ArrayList<>(choice.declared(binding));
    for (int i = 0; i < parameters.size(); i++) {
      StoredTree fallback = parameters.get(i).defaultValue();
      if (fallback != null && !places.contains(i)) {
        values.add(Scope.root(binding).in(Clause.DEFAULT).bind(fallback.expression()));
        places.add(i);
        declared.add(RoutineTypes.declared(parameters.get(i).type(), binding));
      }
    }
    RoutineCall call =
        RoutineTypes.call(
            choice.entry().id(),
            Routine.nameIn(choice.entry().name()),
            choice.routine(),
            oid ->
                RoutineOverloads.concrete(
                    RoutineTypes.declared(oid, binding), declared, Coercions.types(values)));
    List<Expr> arguments = new ArrayList<>();
    for (int i = 0; i < parameters.size(); i++) {
      int first = places.indexOf(i);
      SqlType type = call.types().get(i);
      if (choice.spread() && parameters.get(i).mode() == Routine.Mode.VARIADIC) {
        arguments.add(
            CallBinder.scalar(
                binding,
                "array",
                Exprs.map(
                    given.subList(first, given.size()),
                    each -> Coercions.exact(binding, each, type.element()))));
      } else if (first >= 0) {
        Expr value = Coercions.convert(binding, values.get(first), type, Casts.Context.ASSIGNMENT);
        if (parameters.get(i).mode().isInput()) {
          arguments.add(value);
        }
      }
    }
    return new Bound(call, arguments);
  }

  static Expr value(Bound bound, Scope scope) {
    Binding binding = scope.binding();
    RoutineCall call = bound.call();
    if (call.routine().returnsSet()) {
      return SetFunctions.inSelectList(
          () -> scan(call, bound.arguments(), call.name(), binding), scope);
    }
    Expr value = apply(call, bound.arguments(), binding);
    if (call.fields() != null) {
      binding.noteFields(value, call.fields());
    }
    return value;
  }

  /** In FROM, where it is called {@code label}. {@code columns} is any column definition list. */
  static Plan rows(Bound bound, String label, List<FromItem.TypedColumn> columns, Binding binding) {
    RoutineCall call = bound.call();
    boolean open = call.result().equals(SqlType.of(TypeKind.RECORD)) && call.fields() == null;
    if (open == columns.isEmpty()) {
      throw open
          ? JsonRecords.needsDefinitions()
          : new SqlException(
              SqlState.SYNTAX_ERROR,
              "a column definition list is only allowed for functions returning \"record\"");
    }
    if (open) {
      RowShape fields =
          new RowShape(
              columns.stream().map(FromItem.TypedColumn::name).toList(),
              columns.stream()
                  .map(each -> TypeNames.resolve(each.type(), binding, false))
                  .toList());
      call =
          new RoutineCall(
              call.id(), call.name(), call.routine(), call.types(), call.result(), fields);
    }
    return scan(call, bound.arguments(), label, binding);
  }

  private static Plan.FunctionScan scan(
      RoutineCall call, List<Expr> arguments, String label, Binding binding) {
    List<Routine.Parameter> outputs = call.routine().outputs();
    String column =
        outputs.isEmpty() || outputs.getFirst().name().isEmpty()
            ? label
            : outputs.getFirst().name();
    Plan.FunctionScan scan =
        SetFunctions.scan(call.rows(column), List.of(apply(call, arguments, binding)), binding);
    binding.collations().declareResults(scan.output(), arguments);
    return scan;
  }

  private static Expr apply(RoutineCall call, List<Expr> arguments, Binding binding) {
    if (call.routine().language() != Routine.Language.C) {
      return binding.call(call.function(), arguments);
    }
    String name = Extension.inLibrary(call.routine());
    if (Functions.kind(name) == null) {
      throw SqlException.unsupported("function " + call.name());
    }
    return CallBinder.scalar(binding, name, arguments);
  }

  static boolean mayReturnSet(FunctionCall call, Binding binding) {
    return RoutineChoice.named(call, binding.slots()).stream()
        .anyMatch(each -> Routine.of(each).returnsSet());
  }
}
