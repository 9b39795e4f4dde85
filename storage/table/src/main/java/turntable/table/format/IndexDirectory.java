package turntable.table.format;

import java.util.Arrays;

/**
 * The end of an index file: where its pages are, and what they hold.
 *
 * @param starts of each page, and then of this directory
 * @param before the count of the entries before each page, and then of all
 * @param separators for each page, at its place in {@code separatorStarts}, bytes that are above
 *     the earlier pages' entries and not above its own
 * @param filter a Bloom filter of the keys, or empty
 */
public record IndexDirectory(
    int[] starts,
    int[] rawLengths,
    int[] before,
    byte[] separators,
    int[] separatorStarts,
    byte[] filter) {
  public static final Envelope<IndexDirectory> STORED =
      new Envelope<>(IndexDirectory.class, "index directory");

  public int pages() {
    return rawLengths.length;
  }

  /** The page in which these bytes would have their place. */
  public int pageOf(byte[] key) {
    return KeyOrder.countWhile(
            1,
            pages(),
            page ->
                Arrays.compareUnsigned(
                        separators,
                        separatorStarts[page],
                        separatorStarts[page + 1],
                        key,
                        0,
                        key.length)
                    <= 0)
        - 1;
  }

  public long weight() {
    return 200 + 16L * pages() + separators.length + filter.length;
  }
}
