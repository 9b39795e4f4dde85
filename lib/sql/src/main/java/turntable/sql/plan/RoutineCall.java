package turntable.sql.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.TableFunction;
import turntable.sql.schema.Routine;
import turntable.sql.type.Environment;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The body of a call of a stored routine. That of one which returns a set gives a list of its
 * values.
 *
 * @param types those of all its parameters, in this call
 * @param result the type of one value or row
 * @param fields those of its result, if that is a record of no named type and they are known
 */
public record RoutineCall(
    long id,
    String name,
    Routine routine,
    List<SqlType> types,
    SqlType result,
    @Nullable RowShape fields,
    Portion portion)
    implements ScalarFunction.ProxyBody {
  /** How much of its work a call does. All but the first are for {@link RowsByTurns}. */
  public enum Portion {
    WHOLE,
    /** It may stop after a row, and gives a {@link RowsByTurns#partial partial} result. */
    FIRST_ROWS,
    /** Its one argument is the cursor of a partial result, and it gives the next. */
    NEXT_ROW
  }

  public RoutineCall(
      long id,
      String name,
      Routine routine,
      List<SqlType> types,
      SqlType result,
      @Nullable RowShape fields) {
    this(id, name, routine, types, result, fields, Portion.WHOLE);
  }

  public RoutineCall doing(Portion part) {
    return new RoutineCall(id, name, routine, types, result, fields, part);
  }

  /** Runs routines. Only a proxy has this service. */
  public interface Runner {
    /** {@code arguments} are the values of its inputs. */
    @Nullable Object call(RoutineCall call, @Nullable Object[] arguments, Environment caller);

    /** Leaves the cursor of a partial result to its reader, who closes it by the action. */
    Runnable takeOver(String cursor);
  }

  public static List<RoutineCall> allIn(BoundStatement statement) {
    List<RoutineCall> calls = new ArrayList<>();
    for (Plan query : statement.program().queries()) {
      var _ =
          Plans.anyExpression(
              query,
              node -> {
                if (node instanceof Expr.Call call
                    && call.function().body() instanceof RoutineCall routine) {
                  calls.add(routine);
                }
                return false;
              });
    }
    return calls;
  }

  public static boolean anyVolatileIn(@Nullable Plan query) {
    return query != null
        && Plans.anyExpression(query, node -> is(node, Routine.Volatility.VOLATILE));
  }

  public static boolean anyVolatileIn(Expr value) {
    return Exprs.any(value, node -> is(node, Routine.Volatility.VOLATILE));
  }

  /** Whether it calls routines, and neither they nor any other call declare an effect. */
  public static boolean onlyStableIn(Plan query) {
    return Plans.anyExpression(query, RoutineCall::isOne)
        && !Plans.anyExpression(query, CallOrder::hasEffect);
  }

  public static boolean isOne(Expr node) {
    return node instanceof Expr.Call call && call.function().body() instanceof RoutineCall;
  }

  private static boolean is(Expr node, Routine.Volatility volatility) {
    return node instanceof Expr.Call call
        && call.function().body() instanceof RoutineCall stored
        && stored.routine.traits().volatility() == volatility;
  }

  /**
   * For expressions that are computed together. A stable routine may write by calling another, and
   * a volatile one beside it would notice. So there it is called for each row, and in its turn.
   */
  public static UnaryOperator<Expr> inTurnAmong(List<Expr> together) {
    if (together.stream().noneMatch(RoutineCall::anyVolatileIn)) {
      return UnaryOperator.identity();
    }
    return RoutineCall::inTurn;
  }

  /** A subquery's expressions are computed apart, and only as far as they are read. */
  public static Expr inTurn(Expr written) {
    return inTurn(written, _ -> true);
  }

  static Expr inTurn(Expr written, Predicate<Expr> chosen) {
    Expr node = Exprs.mapChildren(written, child -> inTurn(child, chosen));
    return node instanceof Expr.Call call
            && is(node, Routine.Volatility.STABLE)
            && chosen.test(node)
        ? new Expr.Call(((RoutineCall) call.function().body()).function(true), call.arguments())
        : node;
  }

  public List<SqlType> inputTypes() {
    return IntStream.range(0, types.size())
        .filter(i -> routine.parameters().get(i).mode().isInput())
        .mapToObj(types::get)
        .toList();
  }

  public ScalarFunction function() {
    return function(routine.isVolatile());
  }

  private ScalarFunction function(boolean everyTime) {
    return new ScalarFunction(
        name + "#" + id,
        inputTypes(),
        routine.returnsSet() ? SqlType.of(TypeKind.RECORD).asArray() : result,
        everyTime ? ScalarFunction.Volatility.VOLATILE : ScalarFunction.Volatility.SESSION,
        routine.traits().strict(),
        ScalarFunction.Intrinsic.NONE,
        this);
  }

  /**
   * Turns the value of {@link #function} into rows, with a column for each of the fields if any.
   */
  public TableFunction rows(String column) {
    return new TableFunction(
        name + "#" + id,
        List.of(function().result()),
        fields == null ? List.of(column) : fields.names(),
        fields == null ? List.of(result) : fields.types(),
        new AsRows(routine.returnsSet(), fields));
  }

  private record AsRows(boolean set, @Nullable RowShape fields) implements TableFunction.Body {
    @Override
    public Iterator<@Nullable Object[]> rows(
        @Nullable Object[] arguments, Environment environment) {
      List<?> values =
          !set
              ? Collections.singletonList(arguments[0])
              : arguments[0] instanceof List<?> all ? all : List.of();
      return values.stream().map(this::row).iterator();
    }

    private @Nullable Object[] row(@Nullable Object value) {
      return fields == null
          ? new @Nullable Object[] {value}
          : value instanceof RowValue row ? row.toArray() : new Object[fields.size()];
    }
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
    return environment.service(Runner.class).call(this, arguments, environment);
  }
}
