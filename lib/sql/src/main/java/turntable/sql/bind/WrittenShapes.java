package turntable.sql.bind;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;

/**
 * The syntax behind nodes that the binder makes alike, and that PostgreSQL's parser tells apart
 * when it looks for a grouping key. A node without a note is like any other, so one that has been
 * copied can never make a good query fail.
 */
final class WrittenShapes {
  enum Syntax {
    NULL_TEST,
    UNKNOWN_TEST,
    TRUTH_TEST,
    DISTINCT_TEST,
    IN,
    BETWEEN,
    SEARCHED_CASE,
    SIMPLE_CASE,
    NULLIF
  }

  /** A node that is not {@code whole} is a part of the binder's way to say that syntax. */
  private record Shape(Syntax syntax, boolean whole) {}

  private final IdentityHashMap<Expr, Shape> shapes = new IdentityHashMap<>(0);
  private final Set<Expr> cast = Collections.newSetFromMap(new IdentityHashMap<>(0));

  Expr whole(Syntax syntax, Expr node) {
    shapes.putIfAbsent(node, new Shape(syntax, true));
    return node;
  }

  /** Notes a test, or a junction of tests, that was not written in that way. */
  Expr part(Syntax syntax, Expr test) {
    shapes.putIfAbsent(test, new Shape(syntax, false));
    if (test instanceof Expr.And || test instanceof Expr.Or) {
      Exprs.children(test).forEach(term -> part(syntax, term));
    }
    return test;
  }

  /** A test that may have NOT inside its syntax, as in {@code NOT IN}. */
  Expr test(Syntax syntax, boolean negated, Expr test) {
    return negated ? new Expr.Not(part(syntax, test)) : whole(syntax, test);
  }

  /** Notes a written cast, which PostgreSQL puts between its operand and a COLLATE clause. */
  Expr cast(Expr operand, Expr converted) {
    if (KeyForms.liftsClause(converted) && converted.type().kind() != operand.type().kind()) {
      cast.add(operand);
    }
    return converted;
  }

  boolean anyIn(Expr value) {
    return Exprs.any(value, shapes::containsKey);
  }

  boolean isCast(Expr operand) {
    return cast.contains(operand);
  }

  /** Whether two values that compute the same are known to be written in different ways. */
  boolean differ(Expr one, Expr other) {
    return isPart(one) != isPart(other) || differWithin(one, other);
  }

  private boolean isPart(Expr node) {
    Shape shape = shapes.get(node);
    return shape != null && !shape.whole();
  }

  private boolean differWithin(Expr one, Expr other) {
    Shape first = shapes.get(one);
    Shape second = shapes.get(other);
    if (first != null && second != null && !first.equals(second)) {
      return true;
    }
    List<Expr> left = Exprs.map(Exprs.children(one), KeySpellings::withoutCastToText);
    List<Expr> right = Exprs.map(Exprs.children(other), KeySpellings::withoutCastToText);
    return left.size() == right.size()
        && IntStream.range(0, left.size()).anyMatch(i -> differWithin(left.get(i), right.get(i)));
  }
}
