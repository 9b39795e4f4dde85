package turntable.kernel.eval;

import java.util.List;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/** Halves a batch whose values on the way do not fit in memory. */
public record InParts(Evaluator whole) implements Evaluator {
  /** An expression that must not be computed twice takes its batches whole. */
  public static Evaluator compile(Expr expr, Compiler compiler) {
    Evaluator whole = compiler.compile(expr);
    return whole.cannotFail() || !isRepeatable(expr) ? whole : new InParts(whole);
  }

  public static boolean isRepeatable(Expr expr) {
    return !Exprs.any(
        expr,
        node -> {
          Plan query = Exprs.subquery(node);
          return query == null
              ? Compiler.isVolatile(node)
              : Plans.anyExpression(query, Compiler::isVolatile);
        });
  }

  @Override
  public Vector evaluate(Rows rows, Run run) {
    long mark = WorkMemory.mark();
    try {
      return whole.evaluate(rows, run);
    } catch (SqlException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY || rows.size() == 1) {
        throw e;
      }
    }
    WorkMemory.forgetValuesSince(mark);
    int half = rows.size() / 2;
    Vector first = evaluate(rows.slice(0, half), run);
    Vector both =
        Vectors.concat(List.of(first, evaluate(rows.slice(half, rows.size() - half), run)));
    ValueMeter kept = new ValueMeter(this);
    for (int row = 0; row < rows.size(); row++) {
      kept.add(both.get(row));
    }
    return both;
  }
}
