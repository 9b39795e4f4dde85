package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.type.SqlType;

/** Thins out a long list of rows to insert, so that its check costs little beside its run. */
final class FewerRows {
  private static final int KEPT = 32;

  private final Map<Integer, Expr> renumbered = new HashMap<>();
  private final List<SqlType> parameters = new ArrayList<>();

  private FewerRows() {}

  /** The result has only the parameters that it still uses. */
  static BoundStatement in(BoundStatement statement) {
    FewerRows fewer = new FewerRows();
    Program<Plan> program =
        statement.program().map(query -> Plans.rewriteExpressions(thinned(query), fewer::renumber));
    return statement.with(program, List.copyOf(fewer.parameters));
  }

  private static Plan thinned(Plan node) {
    return node instanceof Plan.Values(var rows, var output) && rows.size() > KEPT
        ? new Plan.Values(
            IntStream.range(0, KEPT)
                .mapToObj(i -> rows.get(i * (rows.size() - 1) / (KEPT - 1)))
                .toList(),
            output)
        : Plans.mapChildren(node, FewerRows::thinned);
  }

  private Expr renumber(Expr expr) {
    if (!(expr instanceof Expr.Parameter(int index, var type))) {
      return expr;
    }
    return renumbered.computeIfAbsent(
        index,
        _ -> {
          parameters.add(type);
          return new Expr.Parameter(parameters.size() - 1, type);
        });
  }
}
