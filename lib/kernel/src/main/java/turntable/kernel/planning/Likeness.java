package turntable.kernel.planning;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.Run;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.type.SqlType;

/**
 * Tells whether a query's expression is an index's. The query's literals have become parameters, so
 * the answer depends on values that only a run knows.
 */
final class Likeness implements Predicate<Run> {
  private record Pair(Evaluator asked, Evaluator declared) {}

  private final BitSet own;
  private final Compiler compiler;
  private final List<Pair> pairs = new ArrayList<>();

  /** {@code own} has the ids of the scan's columns. */
  Likeness(BitSet own, Compiler compiler) {
    this.own = own;
    this.compiler = compiler;
  }

  /** Whether the two are the same in those runs that pass {@link #test}. */
  boolean matches(Expr asked, Expr declared) {
    int known = pairs.size();
    boolean same = same(asked, declared);
    if (!same) {
      pairs.subList(known, pairs.size()).clear();
    }
    return same;
  }

  /** The expression with a column in place of each part that matches. */
  Expr replace(Expr asked, Expr declared, Column column) {
    return matches(asked, declared)
        ? new Expr.Reference(column)
        : Exprs.mapChildren(asked, child -> replace(child, declared, column));
  }

  @Override
  public boolean test(Run run) {
    try {
      for (Pair pair : pairs) {
        if (!Objects.deepEquals(pair.asked.value(run), pair.declared.value(run))) {
          return false;
        }
      }
      return true;
    } catch (SqlException _) {
      // The query raises the same error if a row reaches this value, and none may.
      return false;
    }
  }

  private boolean same(Expr asked, Expr declared) {
    if (Terms.reads(declared).isEmpty()) {
      return Terms.isFixed(asked, own)
          && !Terms.hasSubquery(asked)
          && alike(asked.type(), declared.type())
          && pairs.add(new Pair(compiler.compile(asked), compiler.compile(declared)));
    }
    List<Expr> left = Exprs.children(asked);
    List<Expr> right = Exprs.children(declared);
    return sameNode(asked, declared)
        && left.size() == right.size()
        && IntStream.range(0, left.size()).allMatch(i -> same(left.get(i), right.get(i)));
  }

  private static boolean sameNode(Expr asked, Expr declared) {
    return switch (declared) {
      case Expr.Reference(var column) ->
          asked instanceof Expr.Reference(var read) && read.id() == column.id();
      case Expr.Call call ->
          asked instanceof Expr.Call other && sameFunction(other.function(), call.function());
      case Expr.Compare compare ->
          asked instanceof Expr.Compare other && other.comparison() == compare.comparison();
      case Expr.CompareArray compare ->
          asked instanceof Expr.CompareArray other
              && other.comparison() == compare.comparison()
              && other.all() == compare.all();
      case Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.IsNull _,
          Expr.InList _,
          Expr.Case _,
          Expr.Coalesce _ ->
          asked.getClass() == declared.getClass();
      case Expr.Constant _,
          Expr.Parameter _,
          Expr.ScalarSubquery _,
          Expr.Exists _,
          Expr.CompareSubquery _ ->
          false;
    };
  }

  /** The two dialects share names but not meanings, except in arithmetic on whole numbers. */
  private static boolean sameFunction(ScalarFunction asked, ScalarFunction declared) {
    if (declared.intrinsic() != ScalarFunction.Intrinsic.NONE
        && isInteger(declared.result())
        && declared.parameters().stream().allMatch(Likeness::isInteger)) {
      return asked.intrinsic() == declared.intrinsic() && isInteger(asked.result());
    }
    return asked.name().equals(declared.name())
        && asked.parameters().equals(declared.parameters())
        && asked.result().equals(declared.result())
        && sameBody(asked.body(), declared.body());
  }

  /**
   * A body is made anew for each call that it serves, and may keep part of its meaning in what it
   * captures.
   */
  private static boolean sameBody(@Nullable Object left, @Nullable Object right) {
    if (Objects.deepEquals(left, right)) {
      return true;
    }
    if (left == null
        || right == null
        || left.getClass() != right.getClass()
        || !(left.getClass().isSynthetic() || left instanceof Record)) {
      return false;
    }
    try {
      for (Field captured : left.getClass().getDeclaredFields()) {
        if (!captured.trySetAccessible() || !sameBody(captured.get(left), captured.get(right))) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean alike(SqlType left, SqlType right) {
    return left.unmodified().equals(right.unmodified())
        || (isInteger(left) && isInteger(right))
        || (Simplifier.isPlainText(left) && Simplifier.isPlainText(right));
  }

  private static boolean isInteger(SqlType type) {
    return type.equals(SqlType.INT2) || type.equals(SqlType.INT4) || type.equals(SqlType.INT8);
  }
}
