package turntable.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Takes out of a write those subqueries that do not depend on its target's rows, and that are
 * costly or would not give the same rows twice. The writer computes each once and keeps its rows,
 * so that re-checking a row, even on the other engine after a flip, does not run them again.
 */
public final class SavedSources {
  private final List<Source> sources;
  private final List<Plan> saved = new ArrayList<>();

  private SavedSources(List<Source> sources) {
    this.sources = new ArrayList<>(sources);
  }

  public static BoundStatement split(BoundStatement statement) {
    if (!(statement.program() instanceof Program.Write<Plan> write)
        || write.command() == Program.Command.INSERT) {
      return statement;
    }
    SavedSources splitter = new SavedSources(statement.sources());
    Plan changes = splitter.visit(write.changes());
    if (splitter.saved.isEmpty()) {
      return statement;
    }
    List<Relation> relations = new ArrayList<>(statement.relations());
    splitter.saved.forEach(_ -> relations.add(relations.get(write.target())));
    return new BoundStatement(
        new Program.Write<>(
            write.command(),
            write.target(),
            changes,
            write.onConflict(),
            write.violations(),
            write.returning(),
            List.copyOf(splitter.saved),
            write.claim(),
            write.strength(),
            write.enclosed()),
        List.copyOf(splitter.sources),
        List.copyOf(relations),
        statement.dependencies(),
        statement.parameters(),
        statement.results(),
        statement.volatility(),
        statement.uses());
  }

  /** What runs again for each outer row, or each round, is left as it is. */
  private Plan visit(Plan plan) {
    if (plan instanceof Plan.Recursive || !Plans.freeColumns(plan).isEmpty()) {
      return plan;
    }
    if (isWorthSaving(plan)) {
      return save(plan);
    }
    return Plans.mapExpressions(Plans.mapChildren(plan, this::visit), this::visit);
  }

  private Expr visit(Expr expr) {
    return Exprs.mapSubquery(Exprs.mapChildren(expr, this::visit), this::visit);
  }

  private boolean isWorthSaving(Plan plan) {
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(plan, nodes::add);
    // A join's conditions may be above it, so its rows could be many more than the write needs.
    return !(plan instanceof Plan.Join)
        && !plan.output().isEmpty()
        && plan.output().stream().allMatch(column -> isStorable(column.type()))
        && nodes.stream().allMatch(this::standsAlone)
        && (nodes.stream()
                .anyMatch(node ->
                    node instanceof Plan.Aggregate
                        || node instanceof Plan.Window
                        || node instanceof Plan.Limit)
            || Plans.anyExpression(
                plan,
                expr ->
                    expr instanceof Expr.Call call
                        && call.function().volatility() == ScalarFunction.Volatility.VOLATILE));
  }

  private static boolean isStorable(SqlType type) {
    return type.kind() != TypeKind.VOID
        && type.kind() != TypeKind.RECORD
        && type.kind() != TypeKind.UNKNOWN;
  }

  private boolean standsAlone(Plan node) {
    return !(node instanceof Plan.SharedScan)
        && !(node instanceof Plan.Scan scan
            && sources.get(scan.slot()).role() != Source.Role.TABLE);
  }

  private Plan save(Plan plan) {
    List<Integer> fields = IntStream.range(0, plan.output().size()).boxed().toList();
    saved.add(plan);
    sources.add(
        new Source(
            Source.Role.SAVED,
            fields.stream().map(field -> "saved" + field).toList(),
            Plans.types(plan.output()),
            List.of()));
    return new Plan.Scan(sources.size() - 1, fields, plan.output());
  }
}
