package turntable.catalog.api;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/**
 * A position for each database: how far clean-up has come, or how far open work lets it go.
 *
 * @param rest that of every database that is not {@code held}
 * @param held those that are further back, by the database's id
 */
public record Horizons(long rest, Map<Long, Long> held) {
  /** The cluster version from which databases are cleaned up apart. */
  public static final int SINCE_VERSION = 7;

  public Horizons {
    held = new TreeMap<>(held);
    held.values().removeIf(position -> position >= rest);
  }

  public static Horizons allAt(long position) {
    return new Horizons(position, Map.of());
  }

  public long of(long databaseId) {
    return held.getOrDefault(databaseId, rest);
  }

  public long least() {
    return held.values().stream().reduce(rest, Math::min);
  }

  public Horizons atMost(Horizons other) {
    return combine(other, Math::min);
  }

  public Horizons atLeast(Horizons other) {
    return combine(other, Math::max);
  }

  private Horizons combine(Horizons other, LongBinaryOperator choice) {
    Map<Long, Long> both = new TreeMap<>();
    Stream.concat(held.keySet().stream(), other.held.keySet().stream())
        .forEach(id -> both.put(id, choice.applyAsLong(of(id), other.of(id))));
    return new Horizons(choice.applyAsLong(rest, other.rest), both);
  }
}
