package turntable.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What went wrong in a run: counts, and the first few of each kind in full. */
final class Findings {
  private static final int EXAMPLES = 5;

  /**
   * WRONG fails a run, and so does FAILED: an error that PostgreSQL would not give. The others are
   * errors that clients must expect.
   */
  enum Kind {
    WRONG,
    FAILED,
    REFUSED,
    IN_DOUBT,
    UNSERVED
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void add(Kind kind, @Nullable String message) {
    if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES) {
      examples.add(kind + ": " + message);
    }
  }

  synchronized long count(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
