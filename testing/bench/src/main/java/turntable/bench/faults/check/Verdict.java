package turntable.bench.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The promises that a history breaks, each with a count and its first few examples. */
public final class Verdict {
  private static final int EXAMPLES = 5;
  private static final int EXAMPLE_CHARACTERS = 1_200;

  private final Map<Promise, List<String>> examples;
  private final Map<Promise, Integer> counts;
  private final UnaryOperator<Promise> blamed;

  Verdict() {
    this(new EnumMap<>(Promise.class), new EnumMap<>(Promise.class), UnaryOperator.identity());
  }

  private Verdict(
      Map<Promise, List<String>> examples,
      Map<Promise, Integer> counts,
      UnaryOperator<Promise> blamed) {
    this.examples = examples;
    this.counts = counts;
    this.blamed = blamed;
  }

  /** A view that adds every finding under this one promise. */
  Verdict under(Promise promise) {
    return new Verdict(examples, counts, _ -> promise);
  }

  void add(Promise found, String evidence) {
    Promise promise = blamed.apply(found);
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
