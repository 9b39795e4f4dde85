package turntable.sql.plan;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins, with the filters and plain select lists between them, which PostgreSQL plans as one. What
 * lies below them are the tree's inputs.
 */
record JoinTree(Plan root) {
  /**
   * A term in the columns of the one input whose rows it can be tested on. The rows of a correlated
   * input exist only beside those that they were made for, so its join stands for it.
   */
  record Owned(Plan input, Expr term) {}

  static boolean includes(Plan node) {
    return switch (node) {
      case Plan.Join _ -> true;
      case Plan.Filter filter -> includes(filter.input());
      case Plan.Project project ->
          includes(project.input())
              && Plans.expressions(project).stream()
                  .noneMatch(value -> Exprs.any(value, PlanCutter::isVolatile));
      default -> false;
    };
  }

  /** Each comes after those below it. */
  List<Plan> nodes() {
    return below(root).filter(JoinTree::includes).toList();
  }

  List<Plan> inputs() {
    return below(root).filter(node -> !includes(node)).toList();
  }

  private static Stream<Plan> below(Plan node) {
    return includes(node)
        ? Stream.concat(Plans.children(node).stream().flatMap(JoinTree::below), Stream.of(node))
        : Stream.of(node);
  }

  static List<Expr> termsOf(Plan node) {
    return switch (node) {
      case Plan.Filter filter -> Exprs.conjuncts(filter.condition());
      case Plan.Join join -> Exprs.conjuncts(join.condition());
      default -> List.of();
    };
  }

  /** Null if one of the node's terms needs the joined rows, or those padded with NULLs. */
  static @Nullable Owned ownerOf(Plan node, Expr term) {
    Owned owner = node instanceof Plan.Join join ? inCondition(join, term) : above(node, term);
    return owner != null && owner.input() instanceof Plan.Join join && join.equals(firstJoin(node))
        ? null
        : owner;
  }

  private static Plan firstJoin(Plan node) {
    return node instanceof Plan.Join ? node : firstJoin(Plans.children(node).getFirst());
  }

  /** The ON of an outer join drops rows only of the side that it pads. */
  private static @Nullable Owned inCondition(Plan.Join join, Expr term) {
    return onSide(
        join,
        term,
        join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT,
        join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT);
  }

  private static @Nullable Owned above(Plan node, Expr term) {
    if (!includes(node)) {
      return new Owned(node, term);
    }
    return switch (node) {
      case Plan.Join join ->
          onSide(
              join,
              term,
              join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT,
              join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT);
      case Plan.Project project ->
          above(project.input(), Exprs.substitute(term, CallOrder.valuesOf(project)));
      default -> above(Plans.children(node).getFirst(), term);
    };
  }

  private static @Nullable Owned onSide(Plan.Join join, Expr term, boolean left, boolean right) {
    boolean readsLeft = reads(term, join.left());
    if (readsLeft == reads(term, join.right())) {
      return null;
    }
    if (readsLeft) {
      return left ? above(join.left(), term) : null;
    }
    if (!right) {
      return null;
    }
    return isCorrelated(join) ? new Owned(join, term) : above(join.right(), term);
  }

  /** Whether its right side has other rows for each row of its left. */
  static boolean isCorrelated(Plan.Join join) {
    return join.lateral()
        && !Collections.disjoint(Plans.freeColumns(join.right()), join.left().output());
  }

  private static boolean reads(Expr term, Plan side) {
    return !Collections.disjoint(Exprs.freeColumns(term), side.output());
  }
}
