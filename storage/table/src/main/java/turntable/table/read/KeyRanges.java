package turntable.table.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.table.format.KeyOrder;

/**
 * One or more ranges, in order and apart: {@code first}, then those of {@code all} from {@code
 * restAt}.
 */
public record KeyRanges(KeyRange first, List<KeyRange> all, int restAt) {
  public static KeyRanges of(KeyRange only) {
    return new KeyRanges(only, List.of(), 0);
  }

  static @Nullable KeyRanges of(List<KeyRange> ranges) {
    return startingAt(ranges, 0);
  }

  private static @Nullable KeyRanges startingAt(List<KeyRange> all, int index) {
    return index == all.size() ? null : new KeyRanges(all.get(index), all, index + 1);
  }

  boolean isOneRange() {
    return restAt == all.size();
  }

  public @Nullable KeyRanges afterFirst() {
    return startingAt(all, restAt);
  }

  /** From the start of the first range to the end of the last. */
  public KeyRange hull() {
    return isOneRange() ? first : first.to(all.getLast().high(), all.getLast().highIncluded());
  }

  /** What is left from a whole key on. */
  public @Nullable KeyRanges from(Object[] key, boolean included) {
    KeyRanges left =
        first.isAbove(key)
            ? startingAt(
                all, KeyOrder.countWhileNear(restAt, all.size(), i -> all.get(i).isAbove(key)))
            : this;
    return left == null || left.first.isBelow(key)
        ? left
        : new KeyRanges(left.first.from(key, included), all, left.restAt);
  }
}
