package turntable.kernel.planning;

import java.util.List;
import turntable.sql.plan.Expr;

/**
 * Guesses at the share of rows that a condition keeps. Plans are shared between tables, so there
 * are no statistics to use.
 */
final class Selectivity {
  private static final double EQUALITY = 0.05;
  private static final double INEQUALITY = 0.35;
  private static final double OTHER = 0.25;

  private Selectivity() {}

  static double of(List<Expr> terms) {
    double share = 1;
    for (Expr term : terms) {
      share *= of(term);
    }
    return share;
  }

  static double of(Expr condition) {
    return switch (condition) {
      case Expr.Compare compare ->
          switch (compare.comparison()) {
            case EQUAL, NOT_DISTINCT -> EQUALITY;
            case NOT_EQUAL, DISTINCT -> 1 - EQUALITY;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> INEQUALITY;
          };
      case Expr.And and -> of(and.terms());
      case Expr.Or or -> Math.min(1, or.terms().stream().mapToDouble(Selectivity::of).sum());
      case Expr.Not(var operand) -> Math.max(EQUALITY, 1 - of(operand));
      case Expr.InList in -> Math.min(OTHER, in.candidates().size() * EQUALITY);
      // Engine B spells these two with NOT, and must come to the same plan.
      case Expr.Call call when call.function().name().startsWith("!~") -> 1 - 2 * EQUALITY;
      case Expr.CompareSubquery compare when compare.all() -> 1 - OTHER;
      case Expr.IsNull _, Expr.Call _ -> 2 * EQUALITY;
      default -> OTHER;
    };
  }
}
