package turntable.parquet;

import java.util.ArrayList;
import java.util.List;

/** Rows or bytes from {@code start} up to {@code end}. */
public record Span(long start, long end) {
  public static final Span ALL = new Span(0, Long.MAX_VALUE);

  public long length() {
    return end - start;
  }

  /** What is in both lists, each of which is in order and without overlaps. */
  static List<Span> common(List<Span> left, List<Span> right) {
    List<Span> both = new ArrayList<>();
    for (int i = 0, k = 0; i < left.size() && k < right.size(); ) {
      Span a = left.get(i);
      Span b = right.get(k);
      if (Math.max(a.start, b.start) < Math.min(a.end, b.end)) {
        both.add(new Span(Math.max(a.start, b.start), Math.min(a.end, b.end)));
      }
      if (a.end < b.end) {
        i++;
      } else {
        k++;
      }
    }
    return both;
  }
}
