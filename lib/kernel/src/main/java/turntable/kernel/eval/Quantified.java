package turntable.kernel.eval;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/**
 * ANY or ALL over a subquery. As in PostgreSQL, its rows are read only until they decide the values
 * that have been asked about, so those after them raise no error. Without rows, the values are not
 * computed.
 */
final class Quantified implements Subquery.Summary {
  private final boolean all;
  private final Consumer<Rows> reader;
  private final Function<Rows, Vector> soFar;
  private final RowStream rest;

  // Guarded by this. Nothing changes once the rows have ended.
  private volatile boolean ended;
  private volatile boolean hasRows;
  private @Nullable RuntimeException failure;

  private Quantified(
      boolean all, Consumer<Rows> reader, Function<Rows, Vector> soFar, RowStream rest) {
    this.all = all;
    this.reader = reader;
    this.soFar = soFar;
    this.rest = rest;
  }

  /** An IN that serves many rows is read whole, since PostgreSQL hashes it. */
  static Subquery.Summary of(
      Expr.CompareSubquery compare, RowStream rows, boolean correlated, Run run) {
    if (compare.comparison() != Expr.Comparison.EQUAL || compare.all()) {
      return byExtremes(compare, rows);
    }
    Members members = new Members(compare.values().stream().map(Expr::type).toList(), run);
    Quantified in = new Quantified(false, members::add, members::contain, rows);
    while (!correlated && !in.ended) {
      in.readMore();
    }
    return in;
  }

  /** The least value, the greatest and a NULL if there is one decide every other comparison. */
  private static Quantified byExtremes(Expr.CompareSubquery compare, RowStream stream) {
    Comparer comparer = Comparer.of(compare.comparison(), compare.values().getFirst().type());
    TreeSet<@Nullable Object> kept = new TreeSet<>(Comparator.nullsLast(comparer.codec()::compare));
    return new Quantified(
        compare.all(),
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            kept.add(rows.column(0).get(row));
            if (kept.size() > 3) {
              kept.remove(kept.higher(kept.first()));
            }
          }
        },
        values -> {
          VectorBuilder results = new VectorBuilder(Form.BOOLEANS, values.size());
          for (int row = 0; row < values.size(); row++) {
            results.append(comparer.quantify(compare.all(), values.column(0).get(row), kept));
          }
          return results.build();
        },
        stream);
  }

  @Override
  public Vector over(List<Evaluator> compared, Rows rows, Run run) {
    if (!hasRows && isEmpty()) {
      return Vectors.constant(SqlType.BOOL, all, rows.size());
    }
    Rows values = new Rows(Evaluator.evaluateAll(compared, rows, run), rows.size());
    return ended ? soFar.apply(values) : readFor(values);
  }

  private synchronized boolean isEmpty() {
    while (!hasRows && !ended) {
      readMore();
    }
    return !hasRows;
  }

  private synchronized Vector readFor(Rows values) {
    Boolean decisive = !all;
    for (int row = 0; row < values.size(); row++) {
      Rows value = values.slice(row, 1);
      while (!ended && !decisive.equals(soFar.apply(value).get(0))) {
        readMore();
      }
    }
    return soFar.apply(values);
  }

  private void readMore() {
    if (failure != null) {
      throw failure;
    }
    try {
      Rows rows = rest.next();
      if (rows == null) {
        ended = true;
      } else {
        reader.accept(rows);
        hasRows = true;
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }
}
