package turntable.kernel.eval;

import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;

/**
 * Serves a batch's calls of nextval from one request, for exactly as many values as the batch has
 * rows.
 */
final class SequenceBlock implements Environment.Forwarding {
  private final Object call;
  private final Environment base;
  private int rowsLeft;
  private SequenceRef.Drawn block = new SequenceRef.Drawn(0, 0, 0);
  private int used;

  SequenceBlock(Object call, Environment base, int rows) {
    this.call = call;
    this.base = base;
    this.rowsLeft = rows;
  }

  /** Whether it is nextval, whose first argument is a constant that names the sequence. */
  static boolean serves(ScalarFunction function) {
    return function.equals(Functions.nextValue());
  }

  @Override
  public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
    if (count != 1 || rowsLeft == 0) {
      throw new IllegalStateException("a row takes one value");
    }
    if (used == block.count()) {
      block = Tape.draw(call, sequence, rowsLeft, base);
      used = 0;
    }
    rowsLeft--;
    return new SequenceRef.Drawn(block.value(used++), block.increment(), 1);
  }

  @Override
  public Environment base() {
    return base;
  }
}
