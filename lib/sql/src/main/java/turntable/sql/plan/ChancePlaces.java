package turntable.sql.plan;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.Chance;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.Environment;

/** Numbers a statement's calls of {@code random()} and the like, for a {@link ChanceLog}. */
public final class ChancePlaces {
  private static final Set<String> FUNCTIONS =
      Set.of(
          "random",
          "clock_timestamp",
          "gen_random_uuid",
          "/gen_random_uuid",
          "/gen_random_bytes",
          "/gen_salt",
          "/uuid_generate_v1",
          "/uuid_generate_v1mc",
          "/uuid_generate_v4");

  private record Numbered(int place, ScalarFunction.Body body) implements ScalarFunction.Body {
    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      ChanceLog log = environment.chances();
      return body.apply(
          arguments, log == null ? environment : new Chance.In(environment, log.at(place)));
    }
  }

  private int next;

  public static boolean isNumbered(ScalarFunction function) {
    return function.body() instanceof Numbered;
  }

  /** The same query. Its numbers follow those of the queries before it. */
  public Plan numbered(Plan query) {
    return Plans.anyExpression(query, ChancePlaces::isOne)
        ? Plans.rewriteExpressions(query, this::numbered)
        : query;
  }

  private static boolean isOne(Expr node) {
    return node instanceof Expr.Call(var function, _)
        && FUNCTIONS.contains(function.name())
        && function.volatility() == ScalarFunction.Volatility.VOLATILE
        && !(function.body() instanceof RoutineCall);
  }

  private Expr numbered(Expr node) {
    return node instanceof Expr.Call(var function, var arguments) && isOne(node)
        ? new Expr.Call(
            new ScalarFunction(
                function.name(),
                function.parameters(),
                function.result(),
                function.volatility(),
                function.strict(),
                function.intrinsic(),
                new Numbered(next++, function.body())),
            arguments)
        : node;
  }
}
