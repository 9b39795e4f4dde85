package turntable.system.transactions.generated;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** Counts what took place, which says how much a clean run is worth. */
final class Tally {
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  long add(String event) {
    return counts.merge(event, 1L, Long::sum);
  }

  long of(String event) {
    return counts.getOrDefault(event, 0L);
  }

  @Override
  public String toString() {
    return counts.entrySet().stream()
        .map(count -> "%9d %s".formatted(count.getValue(), count.getKey()))
        .collect(Collectors.joining("\n"));
  }
}
