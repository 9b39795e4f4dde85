package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The stored functions whose bodies PostgreSQL's planner takes in: one expression in SQL, which
 * behaves as the function is declared to. Only {@linkplain KeyForms forms} hold such bodies.
 */
final class StoredBodies {
  /** An argument that takes more operations is not computed twice. */
  private static final int MAX_REPEATED_COST = 10;

  private static final ScalarFunction.ProxyBody FIRST = (values, _) -> values[0];

  private record Body(List<Column> parameters, Expr value) {}

  private final Binding binding;
  private final Map<RoutineCall, Optional<Body>> bodies = new HashMap<>(0);
  private final Set<Long> entered = new HashSet<>(0);
  private boolean anyTakenIn;

  StoredBodies(Binding binding) {
    this.binding = binding;
  }

  boolean anyTakenIn() {
    return anyTakenIn;
  }

  /**
   * A value as it reads the keys with such bodies, and without. Release a4f7e0ac knows only the
   * second, and a proxy and an engine must cut the same plan, so {@link #chosenIn} picks one later.
   */
  static Expr either(Expr withBodies, Expr without) {
    return new Expr.Call(
        new ScalarFunction(
            "with bodies or without",
            List.of(withBodies.type(), without.type()),
            without.type(),
            ScalarFunction.Volatility.SESSION,
            false,
            ScalarFunction.Intrinsic.NONE,
            FIRST),
        List.of(withBodies, without));
  }

  static BoundStatement chosenIn(BoundStatement statement, boolean withBodies) {
    if (statement.program().queries().stream()
        .noneMatch(query -> Plans.anyExpression(query, StoredBodies::isChoice))) {
      return statement;
    }
    return statement.with(
        statement
            .program()
            .map(query ->
                Plans.rewriteExpressions(
                    query,
                    node -> isChoice(node) ? Exprs.children(node).get(withBodies ? 0 : 1) : node)),
        statement.parameters());
  }

  private static boolean isChoice(Expr node) {
    return node instanceof Expr.Call call && call.function().body().equals(FIRST);
  }

  /** The form of the body over a call's arguments, which are forms; or else the call. */
  Expr of(Expr.Call call, RoutineCall routine) {
    // Neither of these bindings makes a plan, and each would take the body's names for its own.
    if (VariableUses.areSought()
        || binding.slots().isResolving()
        || entered.contains(routine.id())) {
      return call;
    }
    if (!bodies.containsKey(routine)) {
      bodies.put(routine, Optional.ofNullable(bind(routine)));
    }
    Body body = bodies.getOrDefault(routine, Optional.empty()).orElse(null);
    if (body == null) {
      return call;
    }
    List<Column> uses = new ArrayList<>();
    Exprs.forEachFreeColumn(body.value(), uses::add);
    Map<Expr, Expr> given = new HashMap<>();
    for (Column parameter : body.parameters()) {
      Expr argument = call.arguments().get(given.size());
      int count = Collections.frequency(uses, parameter);
      if ((count == 0 && call.function().strict()) || (count > 1 && !isRepeatable(argument))) {
        return call;
      }
      given.put(new Expr.Reference(parameter), argument);
    }
    anyTakenIn = true;
    entered.add(routine.id());
    try {
      return binding.forms().of(body.value(), given);
    } finally {
      entered.remove(routine.id());
    }
  }

  private boolean isRepeatable(Expr argument) {
    return cost(argument) <= MAX_REPEATED_COST
        && !Repeated.wouldShow(argument)
        && !Exprs.any(argument, node -> Exprs.subquery(node) != null);
  }

  private static int cost(Expr value) {
    Expr node = KeyForms.unwrapped(value);
    return (node instanceof Expr.Call || node instanceof Expr.Compare ? 1 : 0)
        + Exprs.children(node).stream().mapToInt(StoredBodies::cost).sum();
  }

  private @Nullable Body bind(RoutineCall call) {
    Routine routine = call.routine();
    if (routine.language() != Routine.Language.SQL
        || routine.returnsSet()
        || routine.traits().securityDefiner()
        || !routine.settings().isEmpty()
        || call.result().kind() == TypeKind.VOID
        || call.result().equals(SqlType.of(TypeKind.RECORD))) {
      return null;
    }
    Relation inputs = RoutineTypes.inputsAsRow(call.name(), routine, call.inputTypes());
    try {
      Query query = Resolver.queryOf(routine, inputs);
      Expression written = query == null ? null : query.onlyExpression();
      if (written == null) {
        return null;
      }
      // A check can have no aggregate, window or set-returning call either.
      Scope scope = Scope.root(binding).overRowOf(inputs).in(Clause.CHECK);
      Expr value =
          binding
              .slots()
              .asBody(() ->
                  Coercions.convert(
                      binding, scope.bind(written), call.result(), Casts.Context.ASSIGNMENT));
      List<Column> parameters =
          scope.ranges().getFirst().fields().stream()
              .map(field -> ((Expr.Reference) field.value()).column())
              .toList();
      return isAsDeclared(value, routine.traits()) ? new Body(parameters, value) : null;
    } catch (SqlException error) {
      if (!error.state().code().matches("(0A|22|3F|42).*")) {
        throw error;
      }
      // The call will fail in the same way, if it is made.
      return null;
    }
  }

  private boolean isAsDeclared(Expr body, Routine.Traits traits) {
    return !(traits.strict() && Exprs.any(body, StoredBodies::bearsNull))
        && switch (traits.volatility()) {
          case IMMUTABLE -> RowExpression.isFixed(body);
          case STABLE -> !binding.isVolatile(body);
          case VOLATILE -> true;
        };
  }

  private static boolean bearsNull(Expr node) {
    return switch (node) {
      case Expr.Reference _, Expr.Constant _, Expr.Not _ -> false;
      case Expr.Call call -> !call.function().strict();
      case Expr.Compare test ->
          test.comparison() == Expr.Comparison.DISTINCT
              || test.comparison() == Expr.Comparison.NOT_DISTINCT;
      case Expr.CompareArray test -> !(test.array() instanceof Expr.Constant);
      default -> true;
    };
  }
}
