package turntable.bench.work;

import java.util.function.ToIntFunction;
import turntable.bench.data.LedgerTable.Row;

/**
 * Something small about a row that depends only on its noise modulo a period, worked out ahead.
 * Looking it up has no branch, which random rows would mispredict.
 */
@SuppressWarnings(
    "ArrayRecordComponent") // As a record's, its fields are constants to the compiler.
record Cycle(byte[] values, long reciprocal) {
  /** With noise and periods below 2^20, a product shifted so far is the exact quotient. */
  private static final int SHIFT = 40;

  Cycle(int period, ToIntFunction<Row> value) {
    this(new byte[period], (1L << SHIFT) / period + 1);
    for (int noise = 0; noise < period; noise++) {
      values[noise] = (byte) value.applyAsInt(new Row(noise));
    }
  }

  int at(int noise) {
    return values[noise - (int) ((noise * reciprocal) >>> SHIFT) * values.length];
  }

  /** Sets its bits in the slot of each row. */
  void markIn(byte[] slots, int from, int[] noise, int count) {
    if (values.length > 1 || values[0] != 0) {
      for (int i = 0; i < count; i++) {
        slots[from + i] |= (byte) at(noise[i]);
      }
    }
  }
}
