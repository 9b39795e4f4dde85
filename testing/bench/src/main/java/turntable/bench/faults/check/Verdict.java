package turntable.bench.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The promises that a history breaks, each with a count and its first few examples. */
public final class Verdict {
  private static final int EXAMPLES = 5;
  private static final int EXAMPLE_CHARACTERS = 1_200;

  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);

  void add(Promise promise, String evidence) {
    if (counts.merge(promise, 1, Integer::sum) <= EXAMPLES) {
      examples
          .computeIfAbsent(promise, _ -> new ArrayList<>())
          .add(evidence.substring(0, Math.min(evidence.length(), EXAMPLE_CHARACTERS)));
    }
  }

  public Set<Promise> broken() {
    return Set.copyOf(counts.keySet());
  }

  public String text() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      text.append(
              counts.containsKey(promise) ? "BROKEN " + counts.get(promise) + " times: " : "kept: ")
          .append(promise.text())
          .append('\n');
      examples
          .getOrDefault(promise, List.of())
          .forEach(example -> text.append("    ").append(example).append('\n'));
    }
    return text.toString();
  }
}
