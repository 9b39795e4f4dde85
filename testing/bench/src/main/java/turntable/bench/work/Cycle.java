package turntable.bench.work;

import java.util.function.ToIntFunction;
import turntable.bench.data.LedgerTable.Row;

/**
 * Something small about a row that depends only on its noise modulo a period, worked out ahead.
 * Looking it up has no branch, which random rows would mispredict.
 */
final class Cycle {
  /** With noise and periods below 2^20, a product shifted so far is the exact quotient. */
  private static final int SHIFT = 40;

  private final byte[] values;
  private final long reciprocal;

  Cycle(int period, ToIntFunction<Row> value) {
    values = new byte[period];
    reciprocal = (1L << SHIFT) / period + 1;
    for (int noise = 0; noise < period; noise++) {
      values[noise] = (byte) value.applyAsInt(new Row(noise));
    }
  }

  int at(int noise) {
    return values[noise - (int) ((noise * reciprocal) >>> SHIFT) * values.length];
  }
}
