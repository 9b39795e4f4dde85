package turntable.bench.work;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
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

  /** Adds to {@code sums} the part of {@code total} that falls to each item. */
  static <T> void spread(double total, List<T> byRank, Map<T, Double> sums) {
    double all = IntStream.rangeClosed(1, byRank.size()).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= byRank.size(); rank++) {
      sums.merge(byRank.get(rank - 1), total / all / rank, Double::sum);
    }
  }

  /** A popular id, with the popular ones spread over the whole table. */
  static long id(RandomGenerator random, LedgerTable table) {
    return (rank(random, table.rows()) * SCATTER + table.salt()) % table.rows() + 1;
  }
}
