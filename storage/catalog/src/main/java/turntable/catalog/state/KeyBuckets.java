package turntable.catalog.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import turntable.catalog.api.ReadPoint;

/**
 * About when each key was last written, for read points. Keys share buckets, so an answer may be
 * too late, but never too early. No outcome depends on it, so it is not stored, and members may
 * differ. Any thread may ask.
 */
final class KeyBuckets {
  private static final int COUNT = 1 << 16;

  private final AtomicLongArray writtenAt = new AtomicLongArray(COUNT);
  private final long knownAfter;

  /** Any key may have been written up to the position {@code knownAfter}. */
  KeyBuckets(long knownAfter) {
    this.knownAfter = knownAfter;
  }

  void note(long tableId, long keyHash, long position) {
    writtenAt.setRelease(bucketOf(ReadPoint.aboutKey(tableId, keyHash)), position);
  }

  /** For a {@link ReadPoint#aboutKey question}: a position after which no part listed the key. */
  long lastWritten(long question) {
    return Math.max(knownAfter, writtenAt.get(bucketOf(question)));
  }

  private static int bucketOf(long question) {
    return (int) HashCommon.murmurHash3(question) & (COUNT - 1);
  }
}
