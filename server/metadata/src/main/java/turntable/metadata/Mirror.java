package turntable.metadata;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.sql.memory.Overdue;
import turntable.sql.schema.Definition;

/** Keeps the entries up to date by pulling changes when a read point shows that there are some. */
public final class Mirror {
  private final Catalog catalog;
  private final long database;
  private final Copy copy;

  /** What the mirrors of all databases share. */
  private static final class Copy {
    static final long KEPT_BYTES = Runtime.getRuntime().maxMemory() / 128;

    final UnaryOperator<List<Definition.TableColumn>> share =
        Interner.<List<Definition.TableColumn>>newWeakInterner()::intern;
    final CatalogTurns pulling = new CatalogTurns();
    final AtomicLong keptBytes = new AtomicLong();
    volatile Entries current = Entries.EMPTY;

    /** The first entries stay decoded, so a catalog of modest size is never decoded twice. */
    Item itemOf(Entry entry) {
      return new Item(entry, share, keptBytes.addAndGet(entry.definition().length) < KEPT_BYTES);
    }
  }

  public Mirror(Catalog catalog) {
    this(catalog, Entries.FIRST_DATABASE, new Copy());
  }

  private Mirror(Catalog catalog, long database, Copy copy) {
    this.catalog = catalog;
    this.database = database;
    this.copy = copy;
  }

  /** The same mirror, whose entries look names up in another database. */
  public Mirror in(long other) {
    return new Mirror(catalog, other, copy);
  }

  /** The newest entries heard of. Never blocks. */
  public Entries current() {
    return copy.current.in(database);
  }

  /** Entries at least as new as the read point. Callers that wait together share one request. */
  public Entries atLeast(ReadPoint point, Deadline deadline) {
    while (copy.current.definitionsAt() < point.definitionsAt()) {
      var _ = copy.pulling.take(deadline, () -> pull(point.definitionsAt(), deadline));
    }
    return current();
  }

  /** Entries that include every change acknowledged before this call. */
  public Entries confirmed(Deadline deadline) {
    return atLeast(Overdue.await(catalog.readPoint(new long[0], deadline)), deadline);
  }

  private Entries pull(long position, Deadline deadline) {
    Entries known = copy.current;
    if (known.definitionsAt() < position) {
      copy.current =
          known.updated(
              Overdue.await(catalog.entriesSince(known.definitionsAt(), position, deadline)),
              copy::itemOf);
    }
    return current();
  }
}
