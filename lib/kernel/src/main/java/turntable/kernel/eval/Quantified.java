package turntable.kernel.eval;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.plan.Expr;

/**
 * ANY or ALL over a subquery. As in PostgreSQL, its rows are read only until they decide the values
 * that have been asked about, so those after them raise no error.
 */
final class Quantified implements Subquery.Summary {
  private final boolean all;
  private final Consumer<Rows> reader;
  private final Subquery.Summary soFar;
  private final RowStream rest;

  // Guarded by this. Nothing changes once the rows have ended.
  private volatile boolean ended;
  private @Nullable RuntimeException failure;

  private Quantified(boolean all, Consumer<Rows> reader, Subquery.Summary soFar, RowStream rest) {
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
    if (correlated) {
      return new Quantified(false, members::add, members::contain, rows);
    }
    rows.forEach(members::add);
    return members::contain;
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
  public Vector over(Rows values) {
    return ended ? soFar.over(values) : readFor(values);
  }

  private synchronized Vector readFor(Rows values) {
    Boolean decisive = !all;
    for (int row = 0; row < values.size(); row++) {
      Rows value = values.slice(row, 1);
      while (!ended && !decisive.equals(soFar.over(value).get(0))) {
        readMore();
      }
    }
    return soFar.over(values);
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
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }
}
