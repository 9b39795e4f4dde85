package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.function.RoutineOverloads;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.AggregateFold;
import turntable.sql.plan.Expr;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.PseudoType;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Binds calls of the aggregates that users define. An engine gathers each group's inputs, and the
 * proxy folds them.
 */
public final class StoredAggregates {
  /** One of an aggregate's functions: as its definition holds it, and as it is called. */
  public record Step(StoredTree tree, ScalarFunction function) {}

  private StoredAggregates() {}

  static Expr bind(RoutineCalls.Bound bound, Expression.FunctionCall call, Scope scope) {
    Binding binding = scope.binding();
    RoutineCall stored = bound.call();
    List<Expr> inputs = bound.arguments();
    boolean packed = inputs.size() > 1 || inputs.stream().anyMatch(each -> each.type().array());
    requirePlain(call, stored.name(), packed);
    Expr element =
        packed
            ? binding.call(
                Functions.row(RowValue.defaultNames(inputs.size()), Coercions.types(inputs)),
                inputs)
            : inputs.isEmpty() ? Coercions.int4(0) : inputs.getFirst();
    Expr gathered = AggregateBinder.gather(element, inputs, call, scope);
    AggregateFold fold = fold(stored, packed, binding);
    return binding.call(
        new ScalarFunction(
            stored.function().name(),
            List.of(gathered.type()),
            stored.result(),
            fold.functions().anyMatch(ScalarFunction::runsEveryTime)
                ? ScalarFunction.Volatility.VOLATILE
                : ScalarFunction.Volatility.SESSION,
            false,
            ScalarFunction.Intrinsic.NONE,
            fold),
        List.of(gathered));
  }

  private static void requirePlain(Expression.FunctionCall call, String name, boolean packed) {
    if (call.withinGroup()) {
      throw AggregateBinder.notOrderedSet(name);
    }
    AggregateBinder.requireStar(name, call);
    if (call.over() != null) {
      throw SqlException.unsupported("an aggregate of your own with OVER");
    }
    if (call.arguments().stream().anyMatch(Expression.NamedArgument.class::isInstance)) {
      throw SqlException.unsupported("a named or VARIADIC argument of an aggregate");
    }
    if (packed && call.distinct() && !call.order().isEmpty()) {
      throw SqlException.unsupported(
          "DISTINCT with ORDER BY in an aggregate of an array or of several arguments");
    }
  }

  private static AggregateFold fold(RoutineCall call, boolean packed, Binding binding) {
    Routine.Aggregate aggregate = requireNonNull(call.routine().aggregate());
    SqlType state =
        RoutineOverloads.concrete(
            RoutineTypes.declared(aggregate.state(), binding),
            call.routine().signature().stream()
                .map(oid -> RoutineTypes.declared(oid, binding))
                .toList(),
            call.types());
    BiFunction<StoredTree, List<SqlType>, ScalarFunction> find =
        (tree, types) ->
            step(((Expression.FunctionCall) tree.expression()).name(), types, call.id(), binding)
                .function();
    return new AggregateFold(
        state,
        aggregate.initial(),
        find.apply(
            aggregate.transition(),
            Stream.concat(Stream.of(state), call.types().stream()).toList()),
        aggregate.finish() == null ? null : find.apply(aggregate.finish(), List.of(state)),
        packed);
  }

  /** The function that a name in CREATE AGGREGATE means. */
  public static Step resolve(QualifiedName name, List<SqlType> types, Namespace namespace) {
    return step(name, types, 0, new Binding(namespace, List.of()));
  }

  private static Step step(
      QualifiedName name, List<SqlType> types, long aggregateId, Binding binding) {
    Expression.FunctionCall call = callOf(name, types.size());
    List<Relation> routines = RoutineChoice.named(call, binding.slots());
    RoutineChoice choice =
        routines.isEmpty() ? null : RoutineChoice.among(routines, call, types, false, binding);
    if (choice == null) {
      Functions.Kind kind = Functions.kind(CallBinder.name(call));
      if (kind != null && kind != Functions.Kind.SCALAR) {
        throw unfit(name);
      }
      ScalarFunction builtIn = Functions.scalar(CallBinder.name(call), types);
      // The binder must see each call that reads or changes the session.
      if (builtIn.volatility().compareTo(ScalarFunction.Volatility.SESSION) >= 0) {
        throw unfit(name);
      }
      return checked(name.orIn("pg_catalog"), builtIn, types);
    }
    Routine routine = choice.routine();
    if (routine.procedure()
        || routine.returnsSet()
        || routine.aggregate() != null
        || routine.language() == Routine.Language.C
        || PseudoType.isTrigger(routine.result())
        || choice.spread()
        || routine.inputs().size() != types.size()) {
      throw unfit(name);
    }
    binding.slots().needToCallFor(aggregateId, choice.entry());
    List<Expr> nulls = types.stream().map(Coercions::nullOf).toList();
    return checked(
        QualifiedName.ofId(choice.entry().id(), false),
        RoutineCalls.withArguments(choice, nulls, binding).call().function(),
        types);
  }

  /** As in PostgreSQL, nothing converts the values on their way to the function. */
  private static Step checked(QualifiedName name, ScalarFunction function, List<SqlType> types) {
    for (int i = 0; i < types.size(); i++) {
      if (!passesAs(types.get(i), function.parameters().get(i))) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH, "the aggregate's function requires run-time type coercion");
      }
    }
    return new Step(StoredTree.of(callOf(name, 0)), function);
  }

  /** Whether a value of one type is, as it stands, a value of the other. */
  public static boolean passesAs(SqlType given, SqlType taken) {
    SqlType base = given.unmodified().plain();
    return given.equals(taken)
        || base.equals(taken)
        || (base.equals(SqlType.of(TypeKind.VARCHAR)) && taken.equals(SqlType.TEXT));
  }

  private static SqlException unfit(QualifiedName name) {
    return SqlException.unsupported(name + " as the function of an aggregate");
  }

  private static Expression.FunctionCall callOf(QualifiedName name, int arguments) {
    return new Expression.FunctionCall(
        name,
        Collections.nCopies(arguments, new Expression.Literal(Expression.LiteralKind.NULL, "", 0)),
        false,
        false,
        List.of(),
        false,
        null,
        null);
  }
}
