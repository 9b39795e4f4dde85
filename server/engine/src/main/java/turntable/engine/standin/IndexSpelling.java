package turntable.engine.standin;

import static java.util.Objects.requireNonNull;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.dialectb.DialectB;
import turntable.kernel.IndexOffer;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/**
 * Puts the expressions of a table's indexes as engine B's queries put them. They are stored in
 * PostgreSQL's dialect, and take the same way here as a client's query does.
 */
final class IndexSpelling {
  private IndexSpelling() {}

  static IndexOffer inB(Source table, IndexOffer offer) {
    return offer.computed().isEmpty()
        ? offer
        : new IndexOffer(
            offer.indexes(),
            offer.computed().stream().map(value -> inB(table, value)).toList(),
            offer.firstComputed(),
            offer.digest());
  }

  private static Expr inB(Source table, Expr value) {
    List<Column> columns = List.copyOf(Exprs.freeColumns(value));
    Plan query =
        new Plan.Project(
            new Plan.Scan(0, columns.stream().map(Column::id).toList(), columns),
            List.of(
                new Plan.Assignment(new Column(table.types().size(), "", value.type()), value)));
    BoundStatement statement =
        new BoundStatement(
            new Program.Read<>(query),
            List.of(table),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            ScalarFunction.Volatility.IMMUTABLE,
            List.of());
    try {
      Plan compiled =
          DialectB.compile(Rewriter.rewrite(statement, ZoneOffset.UTC)).queries().getFirst();
      Map<Integer, Expr> values = valuesOf(compiled);
      Expr spelled =
          values == null ? value : requireNonNull(values.get(compiled.output().getFirst().id()));
      // Under another type, B may compare it otherwise than the index is sorted.
      return spelled.type().unmodified().equals(value.type().unmodified()) ? spelled : value;
    } catch (SqlException _) {
      // No query with this expression runs here.
      return value;
    }
  }

  /** Each output column in terms of the table's fields; null unless the plan only computes them. */
  private static @Nullable Map<Integer, Expr> valuesOf(Plan plan) {
    Map<Integer, Expr> values = new HashMap<>();
    if (plan instanceof Plan.Scan scan) {
      for (int i = 0; i < scan.output().size(); i++) {
        Column column = scan.output().get(i);
        values.put(
            column.id(), new Expr.Reference(new Column(scan.fields().get(i), "", column.type())));
      }
      return values;
    }
    if (!(plan instanceof Plan.Project project)) {
      return null;
    }
    Map<Integer, Expr> below = valuesOf(project.input());
    if (below == null) {
      return null;
    }
    project
        .assignments()
        .forEach(each -> values.put(each.column().id(), Exprs.substitute(each.value(), below)));
    return values;
  }
}
