package turntable.kernel.window;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.ColumnValue;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.InParts;
import turntable.kernel.runtime.Rows;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;

/**
 * An argument of {@code lag}, {@code first_value} or their kin. As in PostgreSQL it is computed for
 * a row each time that its value is taken, and never otherwise.
 */
record Argument(Evaluator evaluator, boolean isVolatile) {
  static Argument of(Expr expr, Compiler compiler) {
    return new Argument(InParts.compile(expr, compiler), Exprs.any(expr, Compiler::isVolatile));
  }

  /** Its value by row. All are computed at once where nobody can tell. */
  IntFunction<@Nullable Object> over(Chunk chunk) {
    if (isVolatile) {
      return singly(chunk);
    }
    try {
      return chunk.evaluate(evaluator, Chunk.MOVING_PAGES)::get;
    } catch (SqlException e) {
      if (!e.state().isAboutData()) {
        throw e;
      }
      return singly(chunk);
    }
  }

  private IntFunction<@Nullable Object> singly(Chunk chunk) {
    Shelf[] columns =
        IntStream.range(0, chunk.width())
            .mapToObj(i -> chunk.evaluate(new ColumnValue(i), Chunk.MOVING_PAGES))
            .toArray(Shelf[]::new);
    return row -> {
      Vector[] values = new Vector[columns.length];
      for (int i = 0; i < values.length; i++) {
        values[i] = columns[i].slice(row, 1);
      }
      return evaluator.evaluate(new Rows(values, 1), chunk.run()).get(0);
    };
  }
}
