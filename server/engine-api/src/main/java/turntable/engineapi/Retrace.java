package turntable.engineapi;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;

/**
 * A call's part in finding how far PostgreSQL would have got with the steps of a statement that
 * fails. Only from cluster version 7.
 */
public sealed interface Retrace {
  /** The call runs as usual, and its last reply has its {@link Trail}. */
  record Later() implements Retrace {}

  /**
   * The call runs again, row by row, without locks or effects.
   *
   * @param rows it stops once it has returned so many
   * @param width how many of their columns go into the digest
   * @param counted the parameters that have the rows of earlier steps
   */
  record Now(Trail trail, long rows, int width, List<Integer> counted) implements Retrace {}

  /** All that a second run needs, to get the values of the first. */
  record Trail(List<DrawLog.Run> draws, List<ChanceLog.Entry> chances) {}

  /**
   * Where a second run has ended.
   *
   * @param untaken by sequence, how many of the trail's values it did not come to
   * @param asked by parameter, as {@code CountedRows} counts
   * @param digest of the rows that it has returned
   */
  record Tally(
      Map<Long, Long> untaken,
      Map<Integer, Integer> asked,
      long digest,
      Reply.@Nullable Failed failure) {
    public static final Codec<Tally> CODEC = Codec.tagged(Tally.class);

    public static long digest(long before, List<?> row) {
      return 1_000_003 * before + Arrays.hashCode(Values.encode(new ArrayList<>(row))) + 1;
    }
  }
}
