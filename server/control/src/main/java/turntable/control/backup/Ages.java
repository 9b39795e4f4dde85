package turntable.control.backup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import turntable.control.backup.Archive.BaseName;
import turntable.net.codec.Codec;

/**
 * How long each base has been kept at least, by the steady clocks of the runs that saw it. So a
 * wall clock that is ahead expires nothing. Time in which no run worked does not count.
 */
public final class Ages {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  record Stored(Map<String, Long> millisByBase, long retentionMinutes) {}

  private final Archive archive;
  private final Duration retention;
  private final LongSupplier nanoTime;
  private long countedAtNanos;

  Ages(Archive archive, Duration retention, LongSupplier nanoTime) {
    this.retention = retention;
    this.archive = archive;
    this.nanoTime = nanoTime;
    countedAtNanos = nanoTime.getAsLong();
    var _ = count();
  }

  /** That of the last run, so that a stop and a start do not shorten it. */
  public static Optional<Duration> retentionOf(Archive archive) {
    return Archive.ifSound(() -> archive.read(Archive.AGES, CODEC))
        .map(stored -> Duration.ofMinutes(stored.retentionMinutes()));
  }

  /** The time from which the backup must be kept. No base that is too young lies before it. */
  long firstKeptMillis(long nowMillis) {
    return count().entrySet().stream()
        .filter(base -> base.getValue() < retention.toMillis())
        .mapToLong(base -> base.getKey().millis() - 1)
        .reduce(nowMillis - retention.toMillis(), Math::min);
  }

  /** A failure loses the time since the last count, and never counts it twice. */
  private Map<BaseName, Long> count() {
    long since = countedAtNanos;
    countedAtNanos = nanoTime.getAsLong();
    long passed = Duration.ofNanos(countedAtNanos - since).toMillis();
    Map<String, Long> before =
        Archive.ifSound(() -> archive.read(Archive.AGES, CODEC).millisByBase()).orElse(Map.of());
    Map<BaseName, Long> ages = new HashMap<>();
    Map<String, Long> stored = new HashMap<>();
    for (BaseName base : new Timeline(archive).bases()) {
      String name = base.in(Archive.BASES);
      long age = before.getOrDefault(name, -passed) + passed;
      ages.put(base, age);
      stored.put(name, age);
    }
    archive.write(Archive.AGES, CODEC, new Stored(stored, retention.toMinutes()));
    return ages;
  }
}
