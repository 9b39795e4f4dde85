package turntable.sql.bind;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.type.SqlType;

/**
 * Matches the times in an ON CONFLICT's condition with an index's. Binding does not know the
 * session's zone, so a time without an offset is taken for the index's nearest, and the statement
 * tests that as it runs.
 *
 * @param condition with the index's times in it
 * @param assumed the equations on which that rests
 */
record ZonedBounds(Expr condition, List<Expr> assumed) {
  private static final long MAX_OFFSET_MICROS = Duration.ofHours(16).toNanos() / 1000;

  static ZonedBounds match(Expr given, Expr index) {
    List<Expr> assumed = new ArrayList<>();
    Expr condition =
        Exprs.rewrite(
            given,
            node -> {
              Long inUtc = timeOf(node);
              Expr bound =
                  inUtc == null || RowExpression.isFixed(node) ? null : nearest(inUtc, index);
              if (bound == null) {
                return node;
              }
              assumed.add(new Expr.Compare(Expr.Comparison.EQUAL, node, bound));
              return bound;
            });
    return new ZonedBounds(condition, assumed);
  }

  private static @Nullable Expr nearest(long time, Expr index) {
    return nodes(index)
        .filter(node -> distance(node, time) <= MAX_OFFSET_MICROS)
        .min(Comparator.comparingLong(node -> distance(node, time)))
        .orElse(null);
  }

  private static Stream<Expr> nodes(Expr expr) {
    return Stream.concat(
        Stream.of(expr), Exprs.children(expr).stream().flatMap(ZonedBounds::nodes));
  }

  private static long distance(Expr node, long time) {
    Long own = timeOf(node);
    return own == null ? Long.MAX_VALUE : (long) Math.abs((double) own - time);
  }

  /** The value in UTC of a literal of type timestamptz; null for anything else. */
  private static @Nullable Long timeOf(Expr node) {
    try {
      return node instanceof Expr.Call(var function, var arguments)
              && function.parameters().equals(List.of(SqlType.UNKNOWN))
              && arguments.getFirst() instanceof Expr.Constant
              && node.type().unmodified().equals(SqlType.TIMESTAMPTZ)
          ? (Long) Folding.evaluate(node, List.of(), FixedZone.UTC)
          : null;
    } catch (SqlException _) {
      return null; // It asked for the clock.
    }
  }
}
