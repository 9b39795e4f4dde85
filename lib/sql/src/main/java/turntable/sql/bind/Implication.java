package turntable.sql.bind;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Proves that one condition on a row implies another, by the rules that PostgreSQL uses. */
final class Implication {
  private Implication() {}

  static boolean holds(Expr given, Expr wanted) {
    return implies(normal(given, false), normal(wanted, false));
  }

  private static boolean implies(Expr given, Expr wanted) {
    if (wanted instanceof Expr.And(List<Expr> terms)) {
      return terms.stream().allMatch(term -> implies(given, term));
    }
    if (given instanceof Expr.Or(List<Expr> terms)) {
      return terms.stream().allMatch(term -> implies(term, wanted));
    }
    return given.equals(wanted)
        || (given instanceof Expr.And(List<Expr> all)
            && all.stream().anyMatch(term -> implies(term, wanted)))
        || (wanted instanceof Expr.Or(List<Expr> any)
            && any.stream().anyMatch(term -> implies(given, term)))
        || (wanted instanceof Expr.Not(Expr.IsNull(Expr value)) && needs(given, value))
        || (given instanceof Expr.Compare narrow
            && wanted instanceof Expr.Compare wide
            && isWithin(narrow, wide));
  }

  /** Whether an expression is NULL if the value is. */
  private static boolean needs(Expr expr, Expr value) {
    boolean strict =
        expr instanceof Expr.Not
            || (expr instanceof Expr.Compare compare && isStrict(compare.comparison()))
            || (expr instanceof Expr.Call call && call.function().strict());
    return expr.equals(value)
        || (strict && Exprs.children(expr).stream().anyMatch(child -> needs(child, value)));
  }

  private static boolean isStrict(Comparison comparison) {
    return comparison != Comparison.DISTINCT && comparison != Comparison.NOT_DISTINCT;
  }

  private static boolean isWithin(Expr.Compare given, Expr.Compare wanted) {
    if (!isStrict(given.comparison()) || !isStrict(wanted.comparison())) {
      return false;
    }
    if (given.left().equals(wanted.right()) && given.right().equals(wanted.left())) {
      return isWithin(given.mirrored(), wanted);
    }
    if (!given.left().equals(wanted.left())) {
      return false;
    }
    Object one = valueOf(given.right());
    Object other = valueOf(wanted.right());
    if (!given.right().equals(wanted.right()) && (one == null || other == null)) {
      return false;
    }
    // With the wanted bound at zero, these places stand for every value at and around the two.
    int bound =
        one == null || other == null
            ? 0
            : 2 * Integer.signum(Types.codec(given.left().type()).compare(one, other));
    return IntStream.rangeClosed(-3, 3)
        .allMatch(at -> !given.comparison().holds(at - bound) || wanted.comparison().holds(at));
  }

  private static @Nullable Object valueOf(Expr expr) {
    return Exprs.freeColumns(expr).isEmpty()
            && RowExpression.isFixed(expr)
            && !Exprs.any(expr, Expr.Parameter.class::isInstance)
        ? Folding.evaluate(expr, List.of(), FixedZone.UTC)
        : null;
  }

  /** With NOT only on single terms, lists spelt out, and constants on the right. */
  private static Expr normal(Expr expr, boolean negated) {
    return switch (expr) {
      case Expr.Not(Expr operand) -> normal(operand, !negated);
      case Expr.And(List<Expr> terms) -> junction(terms, !negated, negated);
      case Expr.Or(List<Expr> terms) -> junction(terms, negated, negated);
      case Expr.InList(Expr value, List<Expr> candidates) ->
          junction(
              candidates.stream()
                  .<Expr>map(each -> new Expr.Compare(Comparison.EQUAL, value, each))
                  .toList(),
              negated,
              negated);
      case Expr.Compare compare
          when Exprs.freeColumns(compare.left()).isEmpty()
              && !Exprs.freeColumns(compare.right()).isEmpty() ->
          normal(compare.mirrored(), negated);
      case Expr.Compare(var how, Expr left, Expr.Constant(Boolean truth, SqlType _))
          when how == Comparison.EQUAL || how == Comparison.NOT_EQUAL ->
          normal(left, negated ^ (truth != (how == Comparison.EQUAL)));
      case Expr.Compare(var how, Expr left, Expr right) when negated ->
          new Expr.Compare(how.negated(), left, right);
      default -> negated ? new Expr.Not(expr) : expr;
    };
  }

  private static Expr junction(List<Expr> terms, boolean all, boolean negated) {
    List<Expr> normal = terms.stream().map(term -> normal(term, negated)).toList();
    return all ? new Expr.And(normal) : new Expr.Or(normal);
  }
}
