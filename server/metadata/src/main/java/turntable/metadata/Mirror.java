package turntable.metadata;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.List;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.schema.Definition;

/** Keeps the entries up to date by pulling changes when a read point shows that there are some. */
public final class Mirror {
  private final Catalog catalog;
  private final long database;
  private final Copy copy;

  /** What the mirrors of all databases share. */
  private static final class Copy {
    final Interner<List<Definition.TableColumn>> columns = Interner.newWeakInterner();
    final CatalogTurns pulling = new CatalogTurns();
    volatile Entries current = Entries.EMPTY;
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
    return atLeast(Transport.await(catalog.readPoint(new long[0], deadline)), deadline);
  }

  private Entries pull(long position, Deadline deadline) {
    Entries known = copy.current;
    if (known.definitionsAt() < position) {
      copy.current =
          known.updated(
              Transport.await(catalog.entriesSince(known.definitionsAt(), position, deadline)),
              copy.columns::intern);
    }
    return current();
  }
}
