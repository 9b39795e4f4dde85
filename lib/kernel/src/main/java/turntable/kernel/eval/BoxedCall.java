package turntable.kernel.eval;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.hash.Dictionary;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.operator.Pace;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.ChancePlaces;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/** A call that runs the function's body on each row. */
final class BoxedCall implements Evaluator {
  /** Looking for repeated arguments pays only in a batch at least this large. */
  private static final int MIN_ROWS_TO_SHARE = 128;

  private static final int SAMPLE_ROWS = 64;
  private static final int MIN_ROWS_FOR_LOOP = 4;

  /**
   * A call may take milliseconds, so a whole batch is too long to keep a thread or put off a
   * cancel.
   */
  private static final int ROWS_BETWEEN_PAUSES = 32;

  /** Each call with an argument of more characters, bytes or elements gets a pause. */
  private static final int LONG_VALUE = 4096;

  private final ScalarFunction function;
  private final List<Evaluator> arguments;
  private final Form form;

  /** The only argument that differs between rows, or -1. */
  private final int varying;

  BoxedCall(ScalarFunction function, List<Evaluator> arguments) {
    this.function = function;
    this.arguments = arguments;
    this.form = Form.of(function.result());
    int[] varied =
        IntStream.range(0, arguments.size())
            .filter(i -> !(arguments.get(i) instanceof Invariant))
            .toArray();
    this.varying = varied.length == 1 && !function.runsEveryTime() ? varied[0] : -1;
  }

  @Override
  public Vector evaluate(Rows rows, Run run) {
    Vector[] vectors = Evaluator.evaluateAll(arguments, rows, run);
    boolean taped =
        ChancePlaces.isNumbered(function)
            || (Pace.hasEffect(function, arguments.size()) && !SequenceBlock.serves(function));
    if (!taped) {
      return apply(vectors, rows.size(), run, rows.scratch());
    }
    return Tape.through(
        this,
        rows.size(),
        first -> {
          Batch rest = Batches.slice(new Batch(vectors, rows.size()), first, rows.size() - first);
          return apply(rest.columns(), rest.size(), run, Scratch.NONE);
        });
  }

  Vector apply(Vector[] vectors, int size, Run run, Scratch scratch) {
    LongUnaryOperator loop =
        varying >= 0 && size >= MIN_ROWS_FOR_LOOP && vectors[varying] instanceof Vector.Longs
            ? loop(vectors, run)
            : null;
    Vector looped = loop == null ? null : applyLoop(loop, (Vector.Longs) vectors[varying], scratch);
    if (looped != null) {
      return looped;
    }
    if (varying < 0 || size < MIN_ROWS_TO_SHARE || !repeats(vectors[varying])) {
      return applyToEach(vectors, size, run);
    }
    KeyTable distinct = new KeyTable(List.of(function.parameters().get(varying)), true);
    Rows column = new Rows(new Vector[] {vectors[varying]}, size);
    int[] ids = distinct.ids(column, true);
    Vector[] shared = vectors.clone();
    shared[varying] = KeyTable.firstRows(column, ids, 0, distinct.size()).column(0);
    return Vectors.gather(applyToEach(shared, distinct.size(), run), ids, size);
  }

  /**
   * Whether a sample shows few distinct values, in a type whose equal values cannot be told apart.
   */
  private boolean repeats(Vector vector) {
    if (function.parameters().size() != arguments.size()) {
      return false;
    }
    SqlType type = function.parameters().get(varying);
    boolean longs = Form.of(type) == Form.LONGS && vector instanceof Vector.Longs;
    if (!longs && !RowOrder.hasPlainEquality(type)) {
      return false;
    }
    Dictionary sample = Dictionary.of(type, true);
    int[] _ = sample.ids(Vectors.slice(vector, 0, SAMPLE_ROWS), true);
    return sample.size() < SAMPLE_ROWS * 7 / 8;
  }

  private @Nullable LongUnaryOperator loop(Vector[] vectors, Run run) {
    @Nullable Object[] first = Batches.row(new Batch(vectors, 1), 0);
    first[varying] = 0L;
    if (!(function.body() instanceof ScalarFunction.LongBody body)
        || Arrays.asList(first).contains(null)) {
      return null;
    }
    try {
      return body.over(varying, first, run.environment());
    } catch (SqlException _) {
      // The body raises this again if any row is not NULL.
      return null;
    }
  }

  private @Nullable Vector applyLoop(
      LongUnaryOperator loop, Vector.Longs argument, Scratch scratch) {
    long[] values = argument.values();
    boolean[] nulls = argument.nulls();
    if (!LongLoops.within(values, Long.MAX_VALUE - 1, argument.size())) {
      return null;
    }
    long[] results = scratch.longs(argument.size());
    Plateaus.apply(loop, values, nulls, argument.size(), results);
    return form == Form.DECIMALS
        ? new Vector.Decimals(results, 0, nulls, argument.size())
        : new Vector.Longs(results, nulls, argument.size());
  }

  private Vector applyToEach(Vector[] vectors, int size, Run run) {
    VectorBuilder results = new VectorBuilder(form, size);
    ScalarFunction.Body body = function.body();
    Environment environment =
        SequenceBlock.serves(function)
            ? new SequenceBlock(this, run.environment(), size)
            : run.environment();
    ValueMeter meter = new ValueMeter(this);
    @Nullable Object[] values = new Object[vectors.length];
    for (int row = 0; row < size; row++) {
      boolean anyNull = false;
      boolean anyLong = false;
      for (int i = 0; i < values.length; i++) {
        values[i] = vectors[i].get(row);
        anyNull |= values[i] == null;
        anyLong |=
            values[i] instanceof String text
                ? text.length() > LONG_VALUE
                : values[i] instanceof byte[] bytes
                    ? bytes.length > LONG_VALUE
                    : values[i] instanceof List<?> list && list.size() > LONG_VALUE;
      }
      if (anyLong || (row + 1) % ROWS_BETWEEN_PAUSES == 0) {
        environment.checkCancelled();
      }
      Object result = anyNull && function.strict() ? null : body.apply(values, environment);
      results.append(result);
      if (form == Form.BOXED && meter.add(result) > run.resources().maxVectorBytes() && size > 1) {
        throw Reservation.exhausted("the results of " + function.name());
      }
    }
    return results.build();
  }
}
