package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Functions;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/** Queries inside expressions. */
final class SubqueryBinder {
  private SubqueryBinder() {}

  static Plan query(Query query, Scope scope) {
    if (scope.clause().isStored()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use subquery in "
              + (scope.clause() == Clause.CHECK
                  ? "check constraint"
                  : scope.clause() == Clause.GENERATED
                      ? "column generation expression"
                      : scope.clause() == Clause.TRIGGER
                          ? "trigger WHEN condition"
                          : "DEFAULT expression"));
    }
    return QueryBinder.bind(query, scope);
  }

  /** The select list is checked but never computed, so it raises no error. */
  static Expr exists(Query query, Scope scope) {
    int before = scope.binding().testedCount();
    Plan plan = query(query, scope);
    scope.binding().noteTested(plan);
    Plan rows =
        plan instanceof Plan.Project last
            ? scope.binding().project(last.input(), List.of(new Field("found", Exprs.TRUE)))
            : plan;
    return noted(new Expr.Exists(rows), query, before, scope);
  }

  private static Expr noted(Expr bound, Object written, int testedBefore, Scope scope) {
    return scope.block().noteSubquery(bound, written, scope.binding().testedSince(testedBefore));
  }

  static Expr scalar(Query query, Scope scope) {
    int before = scope.binding().testedCount();
    return noted(scalar(oneColumn(query, scope)), query, before, scope);
  }

  static Expr scalar(Plan plan) {
    return new Expr.ScalarSubquery(plan, plan.output().getFirst().type());
  }

  private static Plan oneColumn(Query query, Scope scope) {
    Plan plan = query(query, scope);
    if (plan.output().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return plan;
  }

  private static Plan withColumns(int count, Query query, Scope scope) {
    Plan plan = query(query, scope);
    int actual = plan.output().size();
    if (actual != count) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "subquery has too " + (actual > count ? "many" : "few") + " columns");
    }
    return plan;
  }

  static Expr array(Query query, Scope scope) {
    int before = scope.binding().testedCount();
    Plan plan = oneColumn(query, scope);
    if (plan.output().getFirst().type().array()) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    Expr array =
        noted(scalar(collect(plan, scope.binding())), List.of("ARRAY", query), before, scope);
    Collations collations = scope.binding().collations();
    return collations.with(
        new Expr.Coalesce(List.of(array, new Expr.Constant(List.of(), array.type())), array.type()),
        collations.of(plan.output().getFirst()).outside());
  }

  /** Aggregates a query's column into an array, stating the query's order in the aggregate. */
  private static Plan collect(Plan query, Binding binding) {
    if (query instanceof Plan.With with) {
      return new Plan.With(with.id(), with.definition(), collect(with.input(), binding));
    }
    Expr element =
        query instanceof Plan.Project last
            ? last.assignments().getFirst().value()
            : new Expr.Reference(query.output().getFirst());
    Plan input = query instanceof Plan.Project last ? last.input() : query;
    Plan sorted = input;
    while (sorted instanceof Plan.Limit || sorted instanceof Plan.DistinctOn) {
      sorted = ((Plan.SameColumns) sorted).input();
    }
    AggregateFunction function = Functions.aggregate("array_agg", List.of(element.type()));
    AggregateCall call =
        new AggregateCall(
            binding.column("array", function.result()),
            function,
            List.of(element),
            false,
            null,
            sorted instanceof Plan.Sort sort ? sort.keys() : List.of());
    return new Plan.Aggregate(
        input instanceof Plan.Sort sort ? sort.input() : input,
        List.of(),
        List.of(),
        List.of(call),
        null);
  }

  static Expr compareRow(Comparison comparison, RowOf row, Query query, Scope scope) {
    List<Supplier<Expr>> values = ComparisonBinder.fields(row, scope);
    if (comparison == Comparison.DISTINCT || comparison == Comparison.NOT_DISTINCT) {
      throw SqlException.unsupported("IS DISTINCT FROM between a row and a subquery");
    }
    return scalar(
        verdicts(comparison, values, withColumns(values.size(), query, scope), scope.binding()));
  }

  static Expr quantified(Expression.QuantifiedQuery quantified, Scope scope) {
    int before = scope.binding().testedCount();
    return noted(compareEach(quantified, scope), quantified, before, scope);
  }

  private static Expr compareEach(Expression.QuantifiedQuery quantified, Scope scope) {
    Binding binding = scope.binding();
    List<Supplier<Expr>> values =
        quantified.value() instanceof RowOf row
            ? ComparisonBinder.fields(row, scope)
            : List.of(() -> scope.bind(quantified.value()));
    Plan query = withColumns(values.size(), quantified.query(), scope);
    Comparison comparison = ComparisonBinder.comparison(quantified.operator());
    boolean all = quantified.all();
    if (comparison == Comparison.NOT_EQUAL && all) {
      return new Expr.Not(direct(Comparison.EQUAL, false, values, query, binding));
    }
    if (comparison != null && (values.size() == 1 || (comparison == Comparison.EQUAL && !all))) {
      return direct(comparison, all, values, query, binding);
    }
    Plan verdicts =
        comparison != null
            ? verdicts(comparison, values, query, binding)
            : verdicts(quantified.operator(), values, query, binding);
    // Unlike = ANY, this stops at the row that decides it.
    return new Expr.CompareSubquery(Comparison.LESS_OR_EQUAL, all, List.of(Exprs.TRUE), verdicts);
  }

  private static Expr direct(
      Comparison comparison,
      boolean all,
      List<Supplier<Expr>> values,
      Plan query,
      Binding binding) {
    List<Expr> left = new ArrayList<>();
    Plan right =
        Coercions.mapColumns(
            binding,
            query,
            (i, column) -> {
              Expr value = values.get(i).get();
              SqlType type =
                  ComparisonBinder.meetingType(binding, comparison, value.type(), column.type());
              left.add(ComparisonBinder.operand(binding, value, type));
              return Collations.comparedUnder(
                  binding.collations().of(value).meet(binding.collations().of(column)),
                  ComparisonBinder.operand(binding, column, type));
            });
    return new Expr.CompareSubquery(comparison, all, left, right);
  }

  /** For each of the query's rows, how the values compare with it. */
  private static Plan verdicts(
      Comparison comparison, List<Supplier<Expr>> values, Plan query, Binding binding) {
    List<Supplier<Expr>> columns =
        query.output().stream()
            .<Supplier<Expr>>map(column -> () -> new Expr.Reference(column))
            .toList();
    return verdicts(ComparisonBinder.rows(comparison, values, columns, binding), query, binding);
  }

  private static Plan verdicts(
      String operator, List<Supplier<Expr>> values, Plan query, Binding binding) {
    if (values.size() != 1) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "could not determine interpretation of row comparison operator " + operator);
    }
    Expr verdict =
        ExpressionBinder.operator(
            binding,
            operator,
            List.of(values.getFirst().get(), new Expr.Reference(query.output().getFirst())));
    if (!verdict.type().equals(SqlType.BOOL)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "row comparison operator must yield type boolean, not type "
              + Coercions.name(verdict.type()));
    }
    return verdicts(verdict, query, binding);
  }

  private static Plan verdicts(Expr verdict, Plan query, Binding binding) {
    if (binding.isVolatile(verdict)) {
      throw SqlException.unsupported("comparing a volatile value with a subquery in this way");
    }
    return binding.project(query, List.of(new Field("verdict", verdict)));
  }
}
