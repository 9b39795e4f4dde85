package turntable.sql.plan;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** Walks, rebuilds and makes expressions. */
public final class Exprs {
  public static final Expr TRUE = new Expr.Constant(true, SqlType.BOOL);
  public static final Expr FALSE = new Expr.Constant(false, SqlType.BOOL);

  private Exprs() {}

  /** The operands, in order. A subquery is not among them: see {@link #subquery}. */
  public static List<Expr> children(Expr expr) {
    return switch (expr) {
      case Expr.Reference _,
          Expr.Constant _,
          Expr.Parameter _,
          Expr.ScalarSubquery _,
          Expr.Exists _ ->
          List.of();
      case Expr.Call call -> call.arguments();
      case Expr.Compare compare -> List.of(compare.left(), compare.right());
      case Expr.And and -> and.terms();
      case Expr.Or or -> or.terms();
      case Expr.Not not -> List.of(not.operand());
      case Expr.IsNull test -> List.of(test.operand());
      case Expr.InList in -> {
        List<Expr> all = new ArrayList<>(in.candidates());
        all.addFirst(in.value());
        yield all;
      }
      case Expr.CompareArray compare -> List.of(compare.value(), compare.array());
      case Expr.Case choice -> {
        List<Expr> all = new ArrayList<>();
        for (Expr.When branch : choice.branches()) {
          all.add(branch.condition());
          all.add(branch.result());
        }
        all.add(choice.otherwise());
        yield all;
      }
      case Expr.Coalesce coalesce -> coalesce.operands();
      case Expr.CompareSubquery compare -> compare.values();
    };
  }

  /** The same node over other operands, listed as {@link #children} lists them. */
  public static Expr withChildren(Expr expr, List<Expr> children) {
    return switch (expr) {
      case Expr.Reference _,
          Expr.Constant _,
          Expr.Parameter _,
          Expr.ScalarSubquery _,
          Expr.Exists _ ->
          expr;
      case Expr.Call call -> new Expr.Call(call.function(), children);
      case Expr.Compare compare ->
          new Expr.Compare(compare.comparison(), children.get(0), children.get(1));
      case Expr.And _ -> new Expr.And(children);
      case Expr.Or _ -> new Expr.Or(children);
      case Expr.Not _ -> new Expr.Not(children.getFirst());
      case Expr.IsNull _ -> new Expr.IsNull(children.getFirst());
      case Expr.InList _ ->
          new Expr.InList(children.getFirst(), children.subList(1, children.size()));
      case Expr.CompareArray compare ->
          new Expr.CompareArray(
              compare.comparison(), compare.all(), children.get(0), children.get(1));
      case Expr.Case choice -> {
        List<Expr.When> branches = new ArrayList<>();
        for (int i = 0; i + 1 < children.size(); i += 2) {
          branches.add(new Expr.When(children.get(i), children.get(i + 1)));
        }
        yield new Expr.Case(branches, children.getLast(), choice.type());
      }
      case Expr.Coalesce coalesce -> new Expr.Coalesce(children, coalesce.type());
      case Expr.CompareSubquery compare ->
          new Expr.CompareSubquery(compare.comparison(), compare.all(), children, compare.query());
    };
  }

  /** The node with each operand changed. */
  public static Expr mapChildren(Expr expr, UnaryOperator<Expr> change) {
    List<Expr> children = children(expr);
    return children.isEmpty() ? expr : withChildren(expr, map(children, change));
  }

  public static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> change) {
    List<Expr> changed = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      changed.add(change.apply(expr));
    }
    return changed;
  }

  /** This node's own subquery, if it has one. */
  public static @Nullable Plan subquery(Expr expr) {
    return switch (expr) {
      case Expr.ScalarSubquery scalar -> scalar.query();
      case Expr.Exists exists -> exists.query();
      case Expr.CompareSubquery compare -> compare.query();
      default -> null;
    };
  }

  /** The node with its own subquery changed, if it has one. */
  public static Expr mapSubquery(Expr expr, UnaryOperator<Plan> change) {
    return switch (expr) {
      case Expr.ScalarSubquery scalar ->
          new Expr.ScalarSubquery(change.apply(scalar.query()), scalar.type());
      case Expr.Exists exists -> new Expr.Exists(change.apply(exists.query()));
      case Expr.CompareSubquery compare ->
          new Expr.CompareSubquery(
              compare.comparison(), compare.all(), compare.values(), change.apply(compare.query()));
      default -> expr;
    };
  }

  /** Applies a rule to every node, operands first, inside subqueries too. */
  public static Expr rewrite(Expr expr, UnaryOperator<Expr> rule) {
    Expr inner = mapChildren(expr, child -> rewrite(child, rule));
    return rule.apply(
        subquery(inner) == null
            ? inner
            : mapSubquery(inner, query -> Plans.rewriteExpressions(query, rule)));
  }

  /** Replaces references by column id, inside subqueries too. */
  public static Expr substitute(Expr expr, Map<Integer, Expr> values) {
    return rewrite(
        expr,
        node ->
            node instanceof Expr.Reference(var column)
                ? values.getOrDefault(column.id(), node)
                : node);
  }

  /** Whether any node passes the test, inside subqueries too. */
  public static boolean any(Expr expr, Predicate<Expr> test) {
    if (test.test(expr)) {
      return true;
    }
    for (Expr child : children(expr)) {
      if (any(child, test)) {
        return true;
      }
    }
    Plan query = subquery(expr);
    return query != null && Plans.anyExpression(query, test);
  }

  /** The columns that the expression reads from outside itself, in order of first use. */
  public static Set<Column> freeColumns(Expr expr) {
    Set<Column> columns = new LinkedHashSet<>();
    forEachFreeColumn(expr, columns::add);
    return columns;
  }

  /** Visits each free column at least once. */
  public static void forEachFreeColumn(Expr expr, Consumer<Column> visit) {
    if (expr instanceof Expr.Reference(var column)) {
      visit.accept(column);
      return;
    }
    for (Expr child : children(expr)) {
      forEachFreeColumn(child, visit);
    }
    Plan query = subquery(expr);
    if (query != null) {
      Plans.freeColumns(query).forEach(visit);
    }
  }

  /** The terms of nested ANDs, in order; none for TRUE. */
  public static List<Expr> conjuncts(Expr condition) {
    List<Expr> terms = new ArrayList<>();
    if (condition instanceof Expr.And and) {
      and.terms().forEach(term -> terms.addAll(conjuncts(term)));
    } else if (!condition.equals(TRUE)) {
      terms.add(condition);
    }
    return terms;
  }

  public static Expr and(List<Expr> terms) {
    return switch (terms.size()) {
      case 0 -> TRUE;
      case 1 -> terms.getFirst();
      default -> new Expr.And(List.copyOf(terms));
    };
  }

  public static List<Expr> references(List<Column> columns) {
    List<Expr> references = new ArrayList<>(columns.size());
    for (Column column : columns) {
      references.add(new Expr.Reference(column));
    }
    return references;
  }
}
