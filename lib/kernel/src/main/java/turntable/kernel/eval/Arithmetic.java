package turntable.kernel.eval;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A call of an arithmetic operator or a cast between numbers, run as a primitive loop where that is
 * exact.
 */
record Arithmetic(ScalarFunction function, List<Evaluator> operands, BoxedCall fallback)
    implements Evaluator {
  /**
   * Below these bounds a decimal and its power of ten are exact doubles, so their quotient is
   * rounded correctly.
   */
  private static final long EXACT_IN_DOUBLE = 1L << 53;

  static boolean handles(ScalarFunction function) {
    return function.intrinsic() != Intrinsic.NONE
        && function.intrinsic() != Intrinsic.IDENTITY
        && function.strict()
        && isNumber(function.result())
        && function.parameters().stream().allMatch(Arithmetic::isNumber);
  }

  private static boolean isNumber(SqlType type) {
    return !type.array()
        && switch (type.kind()) {
          case INT2, INT4, INT8, NUMERIC, FLOAT8 -> true;
          default -> false;
        };
  }

  @Override
  public Vector evaluate(Rows rows, Run run) {
    return Portion.merge(pieces(rows, run), Form.of(function.result()), rows.size());
  }

  @Override
  public List<Portion> pieces(Rows rows, Run run) {
    List<Portion> lefts = operands.getFirst().pieces(rows, run);
    List<Portion> results = new ArrayList<>(lefts.size());
    if (operands.size() == 1) {
      lefts.forEach(left -> results.add(new Portion(apply(rows, run, left.values()), left.rows())));
    } else if (lefts.size() == 1) {
      Vector left = lefts.getFirst().values();
      operands
          .get(1)
          .pieces(rows, run)
          .forEach(right ->
              results.add(
                  new Portion(
                      apply(rows, run, right.sameRowsOf(left), right.values()), right.rows())));
    } else {
      Vector right = operands.get(1).evaluate(rows, run);
      lefts.forEach(left ->
          results.add(
              new Portion(apply(rows, run, left.values(), left.sameRowsOf(right)), left.rows())));
    }
    return results;
  }

  /** The arguments are of some of the rows. */
  private Vector apply(Rows rows, Run run, Vector... arguments) {
    Vector result =
        arguments.length == 1
            ? unary(arguments[0])
            : binary(arguments[0], arguments[1], rows.scratch());
    return result != null
        ? result
        : fallback.apply(arguments, arguments[0].size(), run, rows.scratch());
  }

  private static Vector.@Nullable Decimals exact(Vector vector) {
    return switch (vector) {
      case Vector.Decimals decimals -> decimals;
      case Vector.Longs longs ->
          new Vector.Decimals(longs.values(), 0, longs.nulls(), longs.size());
      default -> null;
    };
  }

  private @Nullable Vector unary(Vector operand) {
    Vector.Decimals value = exact(operand);
    if (value == null) {
      return null;
    }
    int size = value.size();
    SqlType type = function.result();
    if (function.intrinsic() == Intrinsic.NEGATE) {
      return LongLoops.typed(
          LongLoops.subtract(new long[size], value.unscaled(), size, Scratch.NONE),
          value.scale(),
          value.nulls(),
          size,
          type);
    }
    if (function.intrinsic() != Intrinsic.CONVERT) {
      return null;
    }
    if (type.kind() == TypeKind.FLOAT8) {
      return toDoubles(value);
    }
    // The dialects round a fraction to an integer differently, so that is left to the body.
    int scale =
        type.kind() == TypeKind.NUMERIC && type.hasModifier() ? type.scale() : value.scale();
    return LongLoops.typed(
        LongLoops.rescale(value.unscaled(), value.scale(), scale, size),
        scale,
        value.nulls(),
        size,
        type);
  }

  private static @Nullable Vector toDoubles(Vector.Decimals value) {
    if (value.scale() > LongLoops.MAX_DIGITS
        || !LongLoops.within(value.unscaled(), EXACT_IN_DOUBLE, value.size())) {
      return null;
    }
    double unit = (double) LongLoops.powerOfTen(value.scale());
    double[] results = new double[value.size()];
    for (int row = 0; row < results.length; row++) {
      results[row] = (double) value.unscaled()[row] / unit;
    }
    return new Vector.Doubles(results, value.nulls(), value.size());
  }

  private @Nullable Vector binary(Vector left, Vector right, Scratch scratch) {
    if (left instanceof Vector.Doubles a && right instanceof Vector.Doubles b) {
      return floating(a, b);
    }
    Vector.Decimals a = exact(left);
    Vector.Decimals b = exact(right);
    if (a == null || b == null) {
      return null;
    }
    int size = a.size();
    boolean[] nulls = Flags.either(a.nulls(), b.nulls(), size);
    if (function.intrinsic() == Intrinsic.MULTIPLY) {
      return LongLoops.typed(
          LongLoops.multiply(a.unscaled(), b.unscaled(), size, scratch),
          a.scale() + b.scale(),
          nulls,
          size,
          function.result());
    }
    int scale = Math.max(a.scale(), b.scale());
    long[] x = LongLoops.rescale(a.unscaled(), a.scale(), scale, size);
    long[] y = LongLoops.rescale(b.unscaled(), b.scale(), scale, size);
    if (x == null || y == null) {
      return null;
    }
    long[] results =
        switch (function.intrinsic()) {
          case ADD -> LongLoops.add(x, y, size, scratch);
          case SUBTRACT -> LongLoops.subtract(x, y, size, scratch);
          case MODULO -> LongLoops.divide(x, y, true, nulls, size, scratch);
          case DIVIDE ->
              Form.of(function.result()) == Form.LONGS
                  ? LongLoops.divide(x, y, false, nulls, size, scratch)
                  : null;
          default -> null;
        };
    return LongLoops.typed(results, scale, nulls, size, function.result());
  }

  private @Nullable Vector floating(Vector.Doubles left, Vector.Doubles right) {
    Intrinsic operation = function.intrinsic();
    boolean[] nulls = Flags.either(left.nulls(), right.nulls(), left.size());
    boolean mayUnderflow = operation == Intrinsic.MULTIPLY || operation == Intrinsic.DIVIDE;
    double[] results = new double[left.size()];
    for (int row = 0; row < results.length; row++) {
      double a = left.values()[row];
      double b = right.values()[row];
      results[row] =
          switch (operation) {
            case ADD -> a + b;
            case SUBTRACT -> a - b;
            case MULTIPLY -> a * b;
            case DIVIDE -> a / b;
            default -> Double.NaN;
          };
      boolean unusual =
          !Double.isFinite(results[row]) || (mayUnderflow && results[row] == 0 && a != 0 && b != 0);
      if (unusual && (nulls == null || !nulls[row])) {
        return null;
      }
    }
    return new Vector.Doubles(results, nulls, results.length);
  }
}
