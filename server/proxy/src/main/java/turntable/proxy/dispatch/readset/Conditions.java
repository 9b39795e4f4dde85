package turntable.proxy.dispatch.readset;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.RowRegion;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plan;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Those {@link Demands} that compare a column with fixed values. Terms name the plan's columns
 * here, and none is met by a NULL.
 */
record Conditions(List<@Nullable Object> parameters, Set<RowRegion.Term> terms) {
  Conditions none() {
    return new Conditions(parameters, Set.of());
  }

  Conditions and(Expr condition) {
    Set<RowRegion.Term> all = new LinkedHashSet<>(terms);
    List<Expr.Compare> comparisons = new ArrayList<>();
    for (Expr conjunct : Exprs.conjuncts(condition)) {
      switch (conjunct) {
        case Expr.Compare compare -> Collections.addAll(comparisons, compare, compare.mirrored());
        case Expr.InList(Expr column, List<Expr> candidates) ->
            termOf(column, Expr.Comparison.EQUAL, candidates).ifPresent(all::add);
        case Expr.CompareArray any when !any.all() -> termOf(any).ifPresent(all::add);
        default -> {}
      }
    }
    for (Expr.Compare compare : comparisons) {
      termOf(compare.left(), compare.comparison(), List.of(compare.right())).ifPresent(all::add);
    }
    // What holds for a column holds for those that it equals.
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Expr.Compare compare : comparisons) {
        Column from = columnOf(compare.left());
        Column to = columnOf(compare.right());
        if (compare.comparison() == Expr.Comparison.EQUAL && from != null && to != null) {
          grew |= all.addAll(moved(all, from, to));
        }
      }
    }
    return new Conditions(parameters, all);
  }

  /** With those that every row of the plan meets, whatever its tables hold. */
  Conditions andThoseOf(Plan plan) {
    Conditions met = none();
    switch (plan) {
      case Plan.Filter filter -> met = met.andThoseOf(filter.input()).and(filter.condition());
      case Plan.Project project -> met = met.andThoseOf(project.input()).above(project);
      case Plan.Values values -> {
        for (Column column : values.output()) {
          int place = values.output().indexOf(column);
          List<Expr> all = values.rows().stream().map(row -> row.get(place)).toList();
          met = met.and(new Expr.InList(new Expr.Reference(column), all));
        }
      }
      default -> {}
    }
    Set<RowRegion.Term> all = new LinkedHashSet<>(terms);
    all.addAll(met.terms);
    return new Conditions(parameters, all);
  }

  private Conditions above(Plan.Project project) {
    Set<RowRegion.Term> passed = new LinkedHashSet<>();
    for (Plan.Assignment assignment : project.assignments()) {
      Column source = columnOf(assignment.value());
      if (source != null) {
        passed.addAll(moved(terms, source, assignment.column()));
      }
    }
    return new Conditions(parameters, passed);
  }

  Conditions beneath(List<Plan.Assignment> assignments) {
    Set<RowRegion.Term> passed = new LinkedHashSet<>();
    for (Plan.Assignment assignment : assignments) {
      Column source = columnOf(assignment.value());
      if (source != null) {
        passed.addAll(moved(terms, assignment.column(), source));
      }
    }
    return new Conditions(parameters, passed);
  }

  /** Those on one column, as terms on a stored one. */
  List<RowRegion.Term> on(Column column, Definition.TableColumn stored) {
    return moved(terms, column, new Column(stored.id(), stored.name(), stored.type()));
  }

  private static List<RowRegion.Term> moved(Set<RowRegion.Term> terms, Column from, Column to) {
    return terms.stream()
        .filter(
            term -> term.columnId() == from.id() && term.family() == RowRegion.familyOf(to.type()))
        .map(term -> term.on(to.id()))
        .toList();
  }

  private Optional<RowRegion.Term> termOf(Expr left, Expr.Comparison how, List<Expr> candidates) {
    List<Object> values = new ArrayList<>(candidates.size());
    for (Expr candidate : candidates) {
      Object value =
          columnOf(left) != null && areAlike(left.type(), candidate.type())
              ? valueOf(candidate)
              : null;
      if (value == null) {
        return Optional.empty();
      }
      values.add(value);
    }
    return term(left, how, values);
  }

  private Optional<RowRegion.Term> termOf(Expr.CompareArray any) {
    return areAlike(any.value().type(), SqlType.of(any.array().type().kind()))
            && valueOf(any.array()) instanceof List<?> values
            && values.stream().noneMatch(List.class::isInstance)
        ? term(
            any.value(),
            any.comparison(),
            List.copyOf(values.stream().filter(Objects::nonNull).toList()))
        : Optional.empty();
  }

  private static Optional<RowRegion.Term> term(
      Expr left, Expr.Comparison how, List<Object> values) {
    Column column = columnOf(left);
    TypeKind family = RowRegion.familyOf(left.type());
    return column == null
            || family == null
            || how == Expr.Comparison.DISTINCT
            || how == Expr.Comparison.NOT_DISTINCT
        ? Optional.empty()
        : Optional.of(new RowRegion.Term(column.id(), family, how, values));
  }

  /** Null if it is NULL, fails, or may be another on the engine. */
  @Nullable Object valueOf(Expr expr) {
    try {
      return Exprs.any(expr, node -> !isFixed(node))
          ? null
          : Folding.evaluate(expr, parameters, FixedZone.UTC);
    } catch (SqlException _) {
      return null;
    }
  }

  private boolean isFixed(Expr node) {
    return switch (node) {
      case Expr.Constant _ -> true;
      case Expr.Parameter parameter -> parameter.index() < parameters.size();
      case Expr.Call call ->
          call.function().volatility() == ScalarFunction.Volatility.IMMUTABLE
              && !(call.function().body() instanceof ScalarFunction.ProxyBody);
      default -> false;
    };
  }

  /** The column whose very value this is, if any. */
  static @Nullable Column columnOf(Expr expr) {
    return switch (expr) {
      case Expr.Reference(Column column) -> column;
      case Expr.Call(ScalarFunction cast, List<Expr> arguments)
          when cast.intrinsic() == ScalarFunction.Intrinsic.IDENTITY
              && areAlike(cast.result(), arguments.getFirst().type()) ->
          columnOf(arguments.getFirst());
      default -> null;
    };
  }

  static boolean areAlike(SqlType one, SqlType other) {
    return RowRegion.familyOf(one) != null && RowRegion.familyOf(one) == RowRegion.familyOf(other);
  }
}
