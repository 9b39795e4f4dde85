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
  private final Interner<List<Definition.TableColumn>> columns = Interner.newWeakInterner();
  private final CatalogTurns pulling = new CatalogTurns();
  private volatile Entries current = Entries.EMPTY;

  public Mirror(Catalog catalog) {
    this.catalog = catalog;
  }

  /** The newest entries heard of. Never blocks. */
  public Entries current() {
    return current;
  }

  /** Entries at least as new as the read point. Callers that wait together share one request. */
  public Entries atLeast(ReadPoint point, Deadline deadline) {
    while (current.definitionsAt() < point.definitionsAt()) {
      var _ = pulling.take(deadline, () -> pull(point.definitionsAt(), deadline));
    }
    return current;
  }

  /** Entries that include every change acknowledged before this call. */
  public Entries confirmed(Deadline deadline) {
    return atLeast(Transport.await(catalog.readPoint(new long[0], deadline)), deadline);
  }

  private Entries pull(long position, Deadline deadline) {
    Entries known = current;
    if (known.definitionsAt() < position) {
      current =
          known.updated(
              Transport.await(catalog.entriesSince(known.definitionsAt(), position, deadline)),
              columns::intern);
    }
    return current;
  }
}
