package turntable.proxy.piece;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Piece;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;

/**
 * Lets currval and lastval tell of values that a piece has yet to draw. The proxy works out such
 * calls, with their names and rights, on stand-in values, and the writer puts the true ones in
 * their places.
 */
final class LaterDraws {
  private LaterDraws() {}

  /**
   * By sequence, for those that the steps may draw from, the latest last. No true value is likely
   * to equal one.
   */
  static Map<Long, Long> standIns(List<Blueprint.Step> steps) {
    SequencedMap<Long, Long> values = new LinkedHashMap<>();
    for (Blueprint.Step step : steps) {
      step.plan()
          .sessionValues()
          .drawnFrom()
          .forEach(
              sequence -> values.putLast(sequence.id(), ThreadLocalRandom.current().nextLong()));
    }
    return values;
  }

  /**
   * By parameter, the sequence whose stand-in it holds. The last parameters are the values of the
   * calls. Null if another function has been given such a value.
   */
  static @Nullable Map<Integer, Long> among(
      List<@Nullable Object> parameters, List<Expr> calls, Map<Long, Long> standIns) {
    Map<Integer, Long> found = new HashMap<>(0);
    for (int i = 0; i < calls.size(); i++) {
      Expr.Call call = (Expr.Call) calls.get(i);
      if (call.arguments().stream()
          .anyMatch(argument ->
              Exprs.any(argument, each -> is("currval", each) || is("lastval", each)))) {
        return null;
      }
      int parameter = parameters.size() - calls.size() + i;
      standIns.forEach((sequence, value) -> {
        if (value.equals(parameters.get(parameter))) {
          found.put(parameter, is("lastval", call) ? Piece.Step.ANY_SEQUENCE : sequence);
        }
      });
    }
    return found;
  }

  private static boolean is(String function, Expr expr) {
    return expr instanceof Expr.Call call && call.function().name().equals(function);
  }
}
