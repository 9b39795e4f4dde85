package turntable.sql.function;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.type.Environment;
import turntable.sql.type.Floats;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Variance, correlation and regression. */
final class Statistics {
  /** Exact sums of values and of their squares. */
  private static final class ExactSpread implements Summary {
    private final int lostDegrees;
    private final boolean root;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal squares = BigDecimal.ZERO;
    private long count;
    private boolean finite = true;

    ExactSpread(int lostDegrees, boolean root) {
      this.lostDegrees = lostDegrees;
      this.root = root;
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      if (arguments[0] == null) {
        return;
      }
      count++;
      if (Conversions.toNumeric(arguments[0], TypeKind.INT8) instanceof BigDecimal x) {
        sum = sum.add(x);
        squares = squares.add(x.multiply(x));
      } else {
        finite = false;
      }
    }

    @Override
    public List<Object> save() {
      return List.of(sum, squares, count, finite);
    }

    @Override
    public void merge(List<?> saved) {
      sum = sum.add((BigDecimal) saved.get(0));
      squares = squares.add((BigDecimal) saved.get(1));
      count += (Long) saved.get(2);
      finite &= (Boolean) saved.get(3);
    }

    @Override
    public @Nullable Object result(Environment environment) {
      if (count <= lostDegrees) {
        return null;
      }
      if (!finite) {
        return NonFinite.NAN;
      }
      BigDecimal n = BigDecimal.valueOf(count);
      BigDecimal numerator = n.multiply(squares).subtract(sum.multiply(sum));
      if (numerator.signum() <= 0) {
        return BigDecimal.ZERO;
      }
      BigDecimal variance =
          Decimals.divide(numerator, n.multiply(BigDecimal.valueOf(count - lostDegrees)));
      return root ? Decimals.sqrt(variance, variance.scale()) : variance;
    }
  }

  /**
   * Sums of products of deviations, updated by the Youngs-Cramer method so that the last bits match
   * PostgreSQL's.
   */
  private static final class Moments implements Summary {
    private final int lastArgument;
    private final Function<Moments, @Nullable Object> finish;
    private double n;
    private double sumX;
    private double sumY;
    private double xx;
    private double yy;
    private double xy;

    Moments(List<SqlType> types, Function<Moments, @Nullable Object> finish) {
      this.lastArgument = types.size() - 1;
      this.finish = finish;
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      if (!(arguments[0] instanceof Double y && arguments[lastArgument] instanceof Double x)) {
        return;
      }
      n++;
      sumX = FloatFunctions.add(sumX, x, false);
      sumY = FloatFunctions.add(sumY, y, false);
      double dx = x * n - sumX;
      double dy = y * n - sumY;
      double pairs = Math.max(1, n * (n - 1));
      if (lastArgument == 0) {
        xx += dx * dx / pairs;
      } else {
        double scale = 1 / pairs;
        xx += dx * dx * scale;
        yy += dy * dy * scale;
        xy += dx * dy * scale;
      }
      requireFinite();
    }

    @Override
    public List<Object> save() {
      return List.of(n, sumX, sumY, xx, yy, xy);
    }

    @Override
    public void merge(List<?> saved) {
      double more = (Double) saved.get(0);
      double moreX = (Double) saved.get(1);
      double moreY = (Double) saved.get(2);
      xx += (Double) saved.get(3);
      yy += (Double) saved.get(4);
      xy += (Double) saved.get(5);
      if (n > 0 && more > 0) {
        // Each part's deviations are from its own mean.
        double dx = sumX / n - moreX / more;
        double dy = sumY / n - moreY / more;
        double weight = n * more / (n + more);
        xx += weight * dx * dx;
        yy += weight * dy * dy;
        xy += weight * dx * dy;
      }
      n += more;
      sumX = FloatFunctions.add(sumX, moreX, false);
      sumY = FloatFunctions.add(sumY, moreY, false);
      requireFinite();
    }

    private void requireFinite() {
      if (Double.isInfinite(xx) || Double.isInfinite(yy)) {
        throw Floats.overflow();
      }
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return finish.apply(this);
    }
  }

  private Statistics() {}

  static void register(Registry r) {
    spread(r, "variance or var_samp", 1, false);
    spread(r, "var_pop", 0, false);
    spread(r, "stddev or stddev_samp", 1, true);
    spread(r, "stddev_pop", 0, true);
    r.aggregate("regr_count(float8, float8): int8", _ -> new Aggregates.Count());
    paired(r, "covar_pop", _ -> true, m -> m.xy / m.n);
    paired(r, "covar_samp", m -> m.n > 1, m -> m.xy / (m.n - 1));
    paired(r, "corr", m -> m.xx != 0 && m.yy != 0, m -> m.xy / Math.sqrt(m.xx * m.yy));
    paired(r, "regr_avgx", _ -> true, m -> m.sumX / m.n);
    paired(r, "regr_avgy", _ -> true, m -> m.sumY / m.n);
    paired(r, "regr_sxx", _ -> true, m -> m.xx);
    paired(r, "regr_syy", _ -> true, m -> m.yy);
    paired(r, "regr_sxy", _ -> true, m -> m.xy);
    paired(r, "regr_slope", m -> m.xx != 0, m -> m.xy / m.xx);
    paired(r, "regr_intercept", m -> m.xx != 0, m -> (m.sumY - m.sumX * m.xy / m.xx) / m.n);
    paired(r, "regr_r2", m -> m.xx != 0, m -> m.yy == 0 ? 1 : m.xy * m.xy / (m.xx * m.yy));
  }

  private static void spread(Registry r, String name, int lostDegrees, boolean root) {
    for (String type : List.of("int2", "int4", "int8", "numeric")) {
      r.aggregate(name + "(" + type + "): numeric", _ -> new ExactSpread(lostDegrees, root));
    }
    for (String type : List.of("float4", "float8")) {
      r.aggregate(
          name + "(" + type + "): float8",
          types ->
              new Moments(
                  types,
                  m -> {
                    double variance = m.xx / (m.n - lostDegrees);
                    return m.n <= lostDegrees
                        ? null
                        : Double.valueOf(root ? Math.sqrt(variance) : variance);
                  }));
    }
  }

  private static void paired(
      Registry r,
      String name,
      Predicate<Moments> defined,
      java.util.function.ToDoubleFunction<Moments> value) {
    r.aggregate(
        name + "(float8, float8): float8",
        types ->
            new Moments(
                types,
                m -> m.n > 0 && defined.test(m) ? Double.valueOf(value.applyAsDouble(m)) : null));
  }
}
