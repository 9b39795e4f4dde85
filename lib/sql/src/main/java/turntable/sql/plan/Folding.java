package turntable.sql.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Works out constants as PostgreSQL's planner does. That shows in two ways: a constant that fails
 * fails the statement even if no row needs it, and whatever a constant makes needless is dropped,
 * errors and all. Other constants stay as written, for each engine to compute.
 */
public final class Folding {
  /** From the most known to the least. */
  private enum Knowledge {
    VALUE,
    GIVEN_PARAMETERS,
    NONE
  }

  /**
   * @param raises whether a constant in it fails, or may once the parameters are known, so that it
   *     cannot be dropped
   */
  private record Folded(Expr expr, Knowledge known, @Nullable Object value, boolean raises) {
    static Folded constant(@Nullable Object value, SqlType type) {
      return new Folded(new Expr.Constant(value, type), Knowledge.VALUE, value, false);
    }

    boolean is(@Nullable Boolean wanted) {
      return known == Knowledge.VALUE && Objects.equals(value, wanted);
    }
  }

  private final @Nullable List<@Nullable Object> parameters;
  private final UnaryOperator<Plan> subqueries;

  /** Null unless every function is to be called, and not only those that a planner would call. */
  private @Nullable Environment environment;

  private ConstantErrors.Guard guard = ConstantErrors.Guard.NONE;

  /** The size of the values that it has worked out and still holds. */
  private long heldBytes;

  /** With {@code parameters}, a constant that fails throws. */
  Folding(@Nullable List<@Nullable Object> parameters, UnaryOperator<Plan> subqueries) {
    this.parameters = parameters;
    this.subqueries = subqueries;
  }

  Folding(List<@Nullable Object> parameters, ConstantErrors.Guard guard) {
    this(parameters, UnaryOperator.identity());
    this.guard = guard;
  }

  /** The query without what its constants make needless. */
  public static Plan prune(Plan query) {
    return ConstantColumns.fold(query);
  }

  /** The same for an expression, whose subqueries stay as they are. */
  public static Expr prune(Expr expr) {
    return new Folding(null, UnaryOperator.identity()).apply(expr);
  }

  /** The value of a node whose operands are constants, if a planner would work it out. */
  public static @Nullable Expr overConstants(Expr node) {
    return !(node instanceof Expr.Constant)
            && node.type().kind() != TypeKind.RECORD
            && Exprs.children(node).stream().allMatch(Expr.Constant.class::isInstance)
        ? new Folding(null, UnaryOperator.identity()).constant(node, node.type()).orElse(null)
        : null;
  }

  /** The value of an expression that reads only parameters. */
  public static @Nullable Object evaluate(
      Expr expr, List<@Nullable Object> parameters, Environment environment) {
    Folding folding = new Folding(parameters, UnaryOperator.identity());
    folding.environment = environment;
    return folding.fold(expr).value();
  }

  /** A parameter, or the value of an expression of constants that does not fail. */
  Optional<Expr> constant(Expr expr, SqlType type) {
    if (expr instanceof Expr.Parameter) {
      return Optional.of(expr);
    }
    if (!isMadeOfConstants(expr)) {
      return Optional.empty();
    }
    Folded folded = hold(fold(expr));
    return folded.known() == Knowledge.VALUE && !folded.raises()
        ? Optional.of(new Expr.Constant(folded.value(), type))
        : Optional.empty();
  }

  private static boolean isMadeOfConstants(Expr expr) {
    return !Exprs.any(
        expr,
        node ->
            node instanceof Expr.Reference
                || node instanceof Expr.Parameter
                || Exprs.subquery(node) != null);
  }

  Expr apply(Expr expr) {
    return fold(expr).expr();
  }

  /** Whether working out the constants of this expression could fail. */
  boolean raises(Expr expr) {
    return fold(expr).raises();
  }

  private Folded fold(Expr expr) {
    return switch (expr) {
      case Expr.Constant constant -> new Folded(expr, Knowledge.VALUE, constant.value(), false);
      case Expr.Parameter parameter ->
          parameters == null
              ? new Folded(expr, Knowledge.GIVEN_PARAMETERS, null, false)
              : new Folded(expr, Knowledge.VALUE, parameters.get(parameter.index()), false);
      case Expr.Reference _ -> new Folded(expr, Knowledge.NONE, null, false);
      case Expr.And and -> connective(expr, and.terms(), false);
      case Expr.Or or -> connective(expr, or.terms(), true);
      case Expr.Case choice -> choice(choice);
      case Expr.Coalesce coalesce -> coalesce(coalesce);
      case Expr.ScalarSubquery _, Expr.Exists _, Expr.CompareSubquery _ ->
          unknown(Exprs.mapSubquery(expr, subqueries), foldAll(Exprs.children(expr)));
      case Expr.Call call -> call(call);
      case Expr.Compare(var comparison, var left, _) ->
          operation(
              expr,
              comparison != Comparison.DISTINCT && comparison != Comparison.NOT_DISTINCT,
              values -> compare(comparison, left.type(), values[0], values[1]));
      case Expr.Not(Expr.Not(var operand)) -> fold(operand);
      case Expr.Not _ ->
          operation(expr, true, values -> values[0] instanceof Boolean value && !value);
      case Expr.IsNull _ -> operation(expr, false, values -> values[0] == null);
      case Expr.InList in ->
          operation(
              expr,
              false,
              values ->
                  quantify(
                      Comparison.EQUAL,
                      false,
                      in.value().type(),
                      values[0],
                      Arrays.asList(values).subList(1, values.length)));
      case Expr.CompareArray(var comparison, boolean all, var value, _) ->
          operation(
              expr,
              false,
              values ->
                  values[1] instanceof List<?> elements
                      ? quantify(
                          comparison, all, value.type(), values[0], SqlArrays.flatten(elements))
                      : null);
    };
  }

  private List<Folded> foldAll(List<Expr> exprs) {
    List<Folded> folded = new ArrayList<>(exprs.size());
    long before = heldBytes;
    for (Expr expr : exprs) {
      folded.add(hold(fold(expr)));
    }
    heldBytes = before;
    return folded;
  }

  private Folded hold(Folded folded) {
    if (!(folded.expr() instanceof Expr.Constant || folded.expr() instanceof Expr.Parameter)) {
      heldBytes += ValueSizes.of(folded.value());
      WorkMemory.expectValue(heldBytes);
    }
    return folded;
  }

  private static Folded unknown(Expr expr, List<Folded> operands) {
    Folded node = over(expr, operands);
    return new Folded(node.expr(), Knowledge.NONE, null, node.raises());
  }

  /**
   * The node over other operands, known as well as the least known of them. Its value is yet to be
   * found.
   */
  private static Folded over(Expr expr, List<Folded> operands) {
    List<Expr> children = new ArrayList<>(operands.size());
    Knowledge known = Knowledge.VALUE;
    boolean raises = false;
    for (Folded operand : operands) {
      children.add(operand.expr());
      known = operand.known().compareTo(known) > 0 ? operand.known() : known;
      raises |= operand.raises();
    }
    return new Folded(Exprs.withChildren(expr, children), known, null, raises);
  }

  private static Folded valued(Folded node, @Nullable Object value) {
    return new Folded(node.expr(), node.known(), value, node.raises());
  }

  private Folded call(Expr.Call call) {
    ScalarFunction function = call.function();
    if (environment != null && Once.is(call)) {
      Expr operand = call.arguments().getFirst();
      return fold(Once.bodyOver(call, new Expr.Constant(fold(operand).value(), operand.type())));
    }
    if (environment == null && !PlanningTime.computes(function)) {
      List<Folded> arguments = foldAll(call.arguments());
      return function.strict() && isNull(arguments)
          ? Folded.constant(null, call.type())
          : unknown(call, arguments);
    }
    Folded folded =
        operation(
            call,
            function.strict(),
            values -> {
              guard.beforeCall(function, values);
              return function
                  .body()
                  .apply(values, Objects.requireNonNullElse(environment, FixedZone.UTC));
            });
    return folded.known() == Knowledge.GIVEN_PARAMETERS && !function.isTotal()
        ? new Folded(folded.expr(), folded.known(), null, true)
        : folded;
  }

  private Folded operation(
      Expr expr, boolean strict, Function<@Nullable Object[], @Nullable Object> compute) {
    List<Folded> operands = foldAll(Exprs.children(expr));
    if (strict && isNull(operands)) {
      return Folded.constant(null, expr.type());
    }
    Folded node = over(expr, operands);
    if (node.known() != Knowledge.VALUE) {
      return node;
    }
    @Nullable Object[] values = new Object[operands.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = operands.get(i).value();
    }
    Effort.pause();
    try {
      return valued(node, compute.apply(values));
    } catch (SqlException e) {
      Effort.rethrowIfStopped(e);
      if (parameters != null) {
        throw e;
      }
      return new Folded(node.expr(), Knowledge.NONE, null, true);
    }
  }

  /** Whether a strict operation on these is NULL, with nothing in them left to raise. */
  private static boolean isNull(List<Folded> operands) {
    boolean found = false;
    for (Folded operand : operands) {
      if (operand.raises()) {
        return false;
      }
      found |= operand.is(null);
    }
    return found;
  }

  /**
   * AND or OR. A term that only parameters decide moves to the front, to spare the others as a
   * constant would.
   */
  private Folded connective(Expr expr, List<Expr> terms, boolean deciding) {
    List<Folded> kept = new ArrayList<>(terms.size());
    List<Folded> waiting = new ArrayList<>();
    boolean raises = false;
    boolean waitingRaises = false;
    boolean sawNull = false;
    for (Expr term : terms) {
      Folded folded = fold(term);
      if (folded.is(deciding)) {
        if (!raises) {
          return Folded.constant(deciding, SqlType.BOOL);
        }
        waiting.add(folded);
        break;
      }
      if (folded.known() != Knowledge.NONE && !waitingRaises) {
        kept.add(folded);
      } else {
        waiting.add(folded);
        waitingRaises |= folded.raises();
      }
      raises |= folded.raises();
      sawNull |= folded.is(null);
    }
    kept.addAll(waiting);
    return valued(over(expr, kept), sawNull ? null : !deciding);
  }

  private Folded choice(Expr.Case choice) {
    List<Folded> kept = new ArrayList<>();
    Expr otherwise = choice.otherwise();
    for (Expr.When branch : choice.branches()) {
      Folded condition = fold(branch.condition());
      if (condition.is(true)) {
        otherwise = branch.result();
        break;
      }
      if (condition.known() != Knowledge.VALUE) {
        kept.add(condition);
        kept.add(fold(branch.result()));
      }
    }
    kept.add(fold(otherwise));
    return kept.size() == 1 ? kept.getFirst() : over(choice, kept);
  }

  private Folded coalesce(Expr.Coalesce coalesce) {
    List<Folded> kept = new ArrayList<>();
    for (Expr operand : coalesce.operands()) {
      Folded folded = fold(operand);
      if (!folded.is(null)) {
        kept.add(folded);
        if (folded.known() == Knowledge.VALUE) {
          break;
        }
      }
    }
    return switch (kept.size()) {
      case 0 -> Folded.constant(null, coalesce.type());
      case 1 -> kept.getFirst();
      default -> over(coalesce, kept);
    };
  }

  private static @Nullable Boolean quantify(
      Comparison comparison,
      boolean all,
      SqlType type,
      @Nullable Object value,
      Iterable<?> candidates) {
    Boolean result = all;
    for (Object candidate : candidates) {
      Boolean holds = compare(comparison, type, value, candidate);
      if (holds == null) {
        result = null;
      } else if (holds != all) {
        return holds;
      }
    }
    return result;
  }

  private static @Nullable Boolean compare(
      Comparison comparison, SqlType type, @Nullable Object left, @Nullable Object right) {
    if (left != null && right != null) {
      return comparison.holds(Types.codec(type).compare(left, right));
    }
    return (comparison == Comparison.DISTINCT || comparison == Comparison.NOT_DISTINCT)
        ? comparison.holds(left == null && right == null ? 0 : 1)
        : null;
  }
}
