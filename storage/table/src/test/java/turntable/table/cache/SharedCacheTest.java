package turntable.table.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.table.cache.SharedCache.Handle;

/** What the cache keeps under its budget. */
class SharedCacheTest {
  private static final int BUDGET = 1_000_000;
  private static final int PAGE = 10_000;

  private final SharedCache cache = new SharedCache(BUDGET);

  private List<Handle<String>> places(int count) {
    return Stream.generate(Handle<String>::new).limit(count).toList();
  }

  /** Returns how many were missing. */
  private long read(List<Handle<String>> places) {
    long missing = 0;
    for (Handle<String> place : places) {
      if (place.use() == null) {
        cache.fill(place, "page", PAGE);
        missing++;
      }
    }
    return missing;
  }

  @Test
  void aScanFarLargerThanTheCacheLeavesUsedPagesAlone() {
    List<Handle<String>> used = places(60);
    List<Handle<String>> scanned = places(5000);
    read(used);
    read(used);
    read(scanned);
    assertThat(read(used)).isZero();
    assertThat(scanned.stream().filter(place -> place.glance() != null).count() + used.size())
        .isLessThanOrEqualTo(BUDGET / PAGE);
  }

  @Test
  void newWorkDisplacesWhatIsNoLongerUsed() {
    List<Handle<String>> old = places(95);
    List<Handle<String>> fresh = places(70);
    for (int round = 0; round < 5; round++) {
      read(old);
    }
    for (int round = 0; round < 5; round++) {
      read(fresh);
    }
    assertThat(read(fresh)).isZero();
  }

  @Test
  void aValueLargerThanTheBudgetEvictsNothing() {
    List<Handle<String>> small = places(10);
    read(small);
    Handle<String> huge = new Handle<>();
    cache.fill(huge, "huge", 2L * BUDGET);
    assertThat(huge.glance()).isNull();
    assertThat(read(small)).isZero();
  }
}
