package turntable.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the query needs of one field of a source. A NULL satisfies no restriction. */
public sealed interface Restriction {
  int field();

  /** The field is one of these values, which are sorted and distinct. */
  record OneOf(int field, List<Object> values) implements Restriction {}

  /**
   * The field lies in this range; a null end is open. It also matches the LIKE pattern {@code
   * like}, if there is one.
   */
  record Range(
      int field,
      @Nullable Object low,
      boolean lowIncluded,
      @Nullable Object high,
      boolean highIncluded,
      @Nullable String like)
      implements Restriction {
    public Range(
        int field,
        @Nullable Object low,
        boolean lowIncluded,
        @Nullable Object high,
        boolean highIncluded) {
      this(field, low, lowIncluded, high, highIncluded, null);
    }
  }
}
