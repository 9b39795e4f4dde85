package turntable.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.BatchStream;

/** The rows in one slot of a running query. Safe for several threads. */
public interface DataSource {
  long estimatedRows();

  /** A guess at how many distinct values a field has. It may read a few pages. */
  default double distinctValues(int field) {
    return (double) estimatedRows();
  }

  /**
   * Reads the given fields, in the order of the source's key. The streams cover consecutive key
   * ranges and may run side by side. A source may return rows outside the restrictions, but never
   * leaves out one inside them. Restrictions on a prefix of the key make it seek, so a look-up by
   * key is a scan too.
   */
  List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams);

  /** Whether it wants keys one by one even if they lie close together. */
  default boolean onlySeeks() {
    return false;
  }

  default IndexOffer indexes() {
    return IndexOffer.NONE;
  }

  /**
   * As {@link #scan}, in the order of an index; null if none has the order, or a scan is cheaper.
   */
  default @Nullable OrderedRows scanInOrder(
      int[] fields, List<Restriction> restrictions, OrderedRows.Wanted wanted) {
    return null;
  }
}
