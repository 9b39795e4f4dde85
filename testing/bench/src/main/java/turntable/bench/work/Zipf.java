package turntable.bench.work;

import java.util.random.RandomGenerator;
import turntable.bench.data.LedgerTable;

/** Zipf 1.0 over any range, with no table of weights. */
final class Zipf {
  /** A prime above any row count, so that multiplying by it permutes the ids. */
  private static final long SCATTER = 2_147_483_647L;

  private Zipf() {}

  /**
   * A rank from 1 to {@code count}: draws from the density 1/x, then rejects the excess over
   * 1/rank.
   */
  static long rank(RandomGenerator random, long count) {
    while (true) {
      long rank = Math.min(count, (long) Math.pow(count + 1.0, random.nextDouble()));
      if (random.nextDouble() * rank * Math.log1p(1.0 / rank) <= Math.log(2)) {
        return rank;
      }
    }
  }

  /** A popular id, with the popular ones spread over the whole table. */
  static long id(RandomGenerator random, LedgerTable table) {
    return (rank(random, table.rows()) * SCATTER + table.salt()) % table.rows() + 1;
  }
}
