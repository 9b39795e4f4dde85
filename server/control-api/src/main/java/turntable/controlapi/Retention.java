package turntable.controlapi;

import java.time.Duration;
import java.util.Optional;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.IdSource;
import turntable.net.Deadline;
import turntable.sql.memory.Overdue;

/** How long a version stays readable after a newer one replaced it. */
public record Retention(long minutes) {
  private static final RecordType<Retention> TYPE = new RecordType<>("retention", Retention.class);
  private static final String KEY = "fleet";
  public static final Entry.Name NAME = TYPE.name(KEY);
  private static final long MAX_MINUTES = Duration.ofDays(3650).toMinutes();
  private static final Retention DEFAULT = new Retention(60);

  public Retention {
    if (minutes < 1 || minutes > MAX_MINUTES) {
      throw new IllegalArgumentException(
          "the retention must be from 1 to " + MAX_MINUTES + " minutes");
    }
  }

  public static Retention of(Catalog catalog) {
    return in(stored(catalog));
  }

  public static Retention in(Optional<Entry> stored) {
    return stored.map(TYPE::read).orElse(DEFAULT);
  }

  public Duration duration() {
    return Duration.ofMinutes(minutes);
  }

  /** False if someone else changed it at the same time. */
  public boolean save(Catalog catalog) {
    RecordWriter writer = new RecordWriter(catalog, new IdSource(catalog));
    return writer.commit(
        stored(catalog)
            .map(old -> TYPE.replace(old, this))
            .orElseGet(() -> TYPE.create(KEY, writer.newId(), this)));
  }

  private static Optional<Entry> stored(Catalog catalog) {
    return Overdue.await(catalog.entry(NAME, Deadline.after(Duration.ofSeconds(8))));
  }
}
