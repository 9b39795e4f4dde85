package turntable.kernel.planning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.scan.Bound;
import turntable.sql.function.ComparisonCast;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.type.TypeKind;

/** Finds what terms imply about single columns of a scan, whose columns' ids are {@code own}. */
record ScanTerms(BitSet own) {
  boolean isBound(Expr term, Column column) {
    return switch (withColumnFirst(term)) {
      case Expr.Compare(var comparison, Expr.Reference(var read), _) ->
          read.id() == column.id()
              && comparison.compareTo(Comparison.DISTINCT) < 0
              && comparison != Comparison.NOT_EQUAL;
      case null, default ->
          switch (term) {
            case Expr.InList(Expr.Reference(var read), var values) ->
                read.id() == column.id()
                    && values.stream().allMatch(value -> Terms.isFixed(value, own));
            case Expr.CompareArray(
                    var comparison,
                    boolean all,
                    Expr.Reference(var read),
                    var array) ->
                read.id() == column.id()
                    && comparison == Comparison.EQUAL
                    && !all
                    && Terms.isFixed(array, own);
            default -> false;
          };
    };
  }

  /**
   * A comparison of a column with a fixed value, written in that order, or null if the term is
   * none.
   */
  Expr.@Nullable Compare withColumnFirst(Expr term) {
    if (!(term instanceof Expr.Compare compare)) {
      return null;
    }
    if (isOwnColumn(compare.left()) && Terms.isFixed(compare.right(), own)) {
      return compare;
    }
    return isOwnColumn(compare.right()) && Terms.isFixed(compare.left(), own)
        ? compare.mirrored()
        : null;
  }

  private boolean isOwnColumn(Expr expr) {
    return expr instanceof Expr.Reference(var column) && own.get(column.id());
  }

  @Nullable Bound allOf(List<Expr> terms, Column column, Compiler compiler) {
    List<Bound> bounds = bounds(terms, column, compiler);
    return bounds.isEmpty() ? null : bounds.size() == 1 ? bounds.getFirst() : Bound.allOf(bounds);
  }

  private List<Bound> bounds(List<Expr> terms, Column column, Compiler compiler) {
    List<Bound> bounds = new ArrayList<>();
    for (Expr term : terms) {
      Bound bound = bound(term, column, compiler);
      if (bound != null) {
        bounds.add(bound);
      }
    }
    return bounds;
  }

  private @Nullable Bound bound(Expr term, Column column, Compiler compiler) {
    return switch (term) {
      case Expr.And and -> allOf(and.terms(), column, compiler);
      case Expr.Or or -> {
        List<Bound> branches = bounds(or.terms(), column, compiler);
        yield branches.size() == or.terms().size() ? Bound.anyOf(branches) : null;
      }
      // Rows are compared in this form, as when a client pages by (time, id).
      case Expr.Case choice -> {
        List<Expr> ways = new ArrayList<>(List.of(choice.otherwise()));
        choice
            .branches()
            .forEach(
                branch -> ways.add(new Expr.And(List.of(branch.condition(), branch.result()))));
        yield bound(new Expr.Or(ways), column, compiler);
      }
      case Expr.Call call when isLike(call, column) ->
          Bound.like(compiler.compile(call.arguments().get(1)), call.function().name().equals("~"));
      case Expr.Compare _ when isBound(term, column) -> {
        Expr.Compare compare = requireNonNull(withColumnFirst(term));
        yield Bound.compare(compare.comparison(), compiler.compile(compare.right()));
      }
      case Expr.Compare compare when isWidened(compare.right(), column) ->
          widened(compare.mirrored(), column, compiler);
      case Expr.Compare compare -> widened(compare, column, compiler);
      case Expr.InList in when isBound(term, column) ->
          Bound.inList(compiler.compile(in.candidates()));
      case Expr.CompareArray any when isBound(term, column) ->
          Bound.inArray(compiler.compile(any.array()));
      default -> null;
    };
  }

  /** For a date or a timestamp that is compared with a value of a wider type. */
  private @Nullable Bound widened(Expr.Compare compare, Column column, Compiler compiler) {
    return isWidened(compare.left(), column) && Terms.isFixed(compare.right(), own)
        ? Bound.widened(
            compare.comparison(),
            compiler.compile(compare.right()),
            column.type().kind() == TypeKind.DATE,
            compare.left().type().kind() == TypeKind.TIMESTAMPTZ)
        : null;
  }

  private static boolean isWidened(Expr value, Column column) {
    return value instanceof Expr.Call call
        && call.function().name().equals(ComparisonCast.NAME)
        && !column.type().array()
        && call.arguments().getFirst() instanceof Expr.Reference(var read)
        && read.id() == column.id();
  }

  boolean isLike(Expr.Call call, Column column) {
    return Set.of("~~", "~").contains(call.function().name())
        && Simplifier.isPlainText(column.type())
        && call.arguments().getFirst() instanceof Expr.Reference(var read)
        && read.id() == column.id()
        && Terms.isFixed(call.arguments().get(1), own);
  }
}
