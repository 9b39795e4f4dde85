package turntable.kernel.eval;

import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.Environment;

/**
 * Serves a batch's calls of nextval from one request, for exactly as many steps as the batch has
 * rows.
 */
final class SequenceBlock implements Environment.Forwarding {
  private final Environment base;
  private final int rows;
  private long first;
  private int used;

  SequenceBlock(Environment base, int rows) {
    this.base = base;
    this.rows = rows;
  }

  /** Whether it is nextval, whose first argument is a constant that names the sequence. */
  static boolean serves(ScalarFunction function) {
    return function.equals(Functions.nextValue());
  }

  @Override
  public long takeFromSequence(long sequenceId, int count) {
    if (count != 1 || used == rows) {
      throw new IllegalStateException("a row takes one step");
    }
    if (used == 0) {
      first = base.takeFromSequence(sequenceId, rows);
    }
    return first + used++;
  }

  @Override
  public Environment base() {
    return base;
  }
}
