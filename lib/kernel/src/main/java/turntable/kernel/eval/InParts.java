package turntable.kernel.eval;

import java.util.ArrayList;
import java.util.List;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.Expr;

/** Halves a batch whose values on the way do not fit in memory. */
public record InParts(Evaluator whole, Halving halving) implements Evaluator {
  public static Evaluator compile(Expr expr, Compiler compiler) {
    Evaluator whole = compiler.compile(expr);
    return whole.cannotFail() ? whole : new InParts(whole, Halving.of(List.of(expr)));
  }

  @Override
  public Vector evaluate(Rows rows, Run run) {
    List<Vector> parts = new ArrayList<>(1);
    ValueMeter kept = new ValueMeter(this);
    halving.forEach(
        rows.size(),
        (start, count) ->
            whole.evaluate(count == rows.size() ? rows : rows.slice(start, count), run),
        part -> {
          parts.add(part);
          for (int row = 0; part.size() < rows.size() && row < part.size(); row++) {
            kept.add(part.get(row));
          }
        });
    return parts.size() == 1 ? parts.getFirst() : Vectors.concat(parts);
  }
}
