package turntable.sql.bind;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * Binds a query of any form. The plan's output columns carry the names that the query gives them.
 */
final class QueryBinder {
  /** About how many plan nodes one query puts above another. */
  private static final int LEVELS = 3;

  private QueryBinder() {}

  static Plan bind(Query query, Scope outer) {
    return typed(untyped(query, outer), outer.binding());
  }

  static Plan typed(Plan plan, Binding binding) {
    return Coercions.mapColumns(binding, plan, (_, value) -> Coercions.typed(binding, value));
  }

  /**
   * Leaves a bare literal or parameter in the select list without a type, for an INSERT or a UNION
   * to give it one.
   */
  static Plan untyped(Query query, Scope outer) {
    LockingSubquery lockingSubquery =
        query.locking().isEmpty() ? null : outer.binding().lockingSubquery();
    if (!query.locking().isEmpty()
        && (lockingSubquery == null || !lockingSubquery.query().equals(query))) {
      throw LockingSubquery.unsupported();
    }
    outer.binding().descend(LEVELS);
    CommonTables tables = query.with() == null ? null : new CommonTables(query.with(), outer);
    Scope scope = (tables == null ? outer : tables.scope()).nested();
    Plan plan = lockingSubquery != null ? lockingSubquery.bind(scope) : body(query, scope);
    outer.binding().ascend(LEVELS);
    Plan whole = tables == null ? plan : tables.around(plan);
    NestedLocks.requireSelfContained(query, whole);
    return whole;
  }

  /** Binds a whole statement, the only query whose WITH clause may hold a write. */
  static BoundStatement outermost(Query query, Scope root) {
    Binding binding = root.binding();
    CommonTables tables = CommonTables.allowingWrite(query.with(), root);
    Plan plan = typed(tables.around(body(query, tables.scope().nested())), binding);
    Program.Write<Plan> write = tables.writeUnder(plan);
    return write == null ? binding.read(plan) : binding.write(write);
  }

  private static Plan body(Query query, Scope scope) {
    return switch (query.body()) {
      case Query.Select select ->
          new SelectBinder(query, select, new FromBinder(scope).list(select.from()), scope)
              .bind(List.of());
      case Query.ValueRows values -> sortAndLimit(values(values.rows(), scope), query, scope);
      case Query.Combination combination ->
          sortAndLimit(SetOperations.bind(combination, scope), query, scope);
    };
  }

  static boolean isBare(Query query) {
    return query.with() == null
        && query.order().isEmpty()
        && query.limit() == null
        && query.offset() == null
        && query.locking().isEmpty();
  }

  static int width(List<List<Expression>> rows) {
    int width = rows.getFirst().size();
    for (List<Expression> row : rows) {
      if (row.size() != width) {
        throw uneven(row);
      }
    }
    return width;
  }

  private static SqlException uneven(List<Expression> row) {
    return new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length")
        .at(row.getFirst().position());
  }

  private static Plan values(List<List<Expression>> written, Scope scope) {
    Scope inner = scope.in(Clause.VALUES);
    List<List<Expr>> rows = new ArrayList<>();
    for (List<Expression> row : written) {
      List<Expr> values = new ArrayList<>();
      row.forEach(value -> values.addAll(Field.values(SelectList.expand(value, inner))));
      if (!rows.isEmpty() && values.size() != rows.getFirst().size()) {
        throw uneven(row);
      }
      rows.add(values);
    }
    scope.binding().collations().requireOneInEachColumn(written);
    int width = rows.getFirst().size();
    List<Column> output = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      Set<SqlType> types = new LinkedHashSet<>();
      for (List<Expr> row : rows) {
        types.add(row.get(i).type());
      }
      SqlType type = Casts.commonType(List.copyOf(types), "VALUES");
      Collations collations = scope.binding().collations();
      Derivation collation = Derivation.NONE;
      for (List<Expr> row : rows) {
        row.set(i, Coercions.exact(scope.binding(), row.get(i), type));
        collation = collation.meet(collations.of(row.get(i)));
      }
      output.add(scope.binding().column("column" + (i + 1), type));
      collations.declare(output.getLast(), collation.outside());
      if (rows.size() == 1) {
        scope.binding().shareFields(rows.getFirst().get(i), new Expr.Reference(output.getLast()));
      }
    }
    return new Plan.Values(rows, output);
  }

  private static Plan sortAndLimit(Plan input, Query query, Scope outer) {
    if (query.order().isEmpty() && query.limit() == null && query.offset() == null) {
      return input;
    }
    Scope scope =
        outer
            .with(
                List.of(
                    Range.ofFields(
                        null,
                        Field.identified(Field.of(input.output()), ColumnId.VALUES, 0, null))))
            .in(Clause.VALUES);
    scope.block().addInputs("*VALUES*", input.output());
    SelectList list = new SelectList(Field.of(input.output()), scope);
    Ordering ordering = new Ordering(query, false, List.of(), list, scope);
    if (list.hasHidden() && query.body() instanceof Query.Combination) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
          .with('D', "Only result column names can be used, not expressions or functions.");
    }
    return ordering.finish(input, List.of());
  }
}
