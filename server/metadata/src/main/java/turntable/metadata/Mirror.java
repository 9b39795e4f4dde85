package turntable.metadata;

import com.github.benmanes.caffeine.cache.Interner;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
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
    final AtomicReference<@Nullable CountDownLatch> pulling = new AtomicReference<>();
    final AtomicLong keptBytes = new AtomicLong();
    final FormerItems former = new FormerItems();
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
      CountDownLatch own = new CountDownLatch(1);
      CountDownLatch underWay = copy.pulling.compareAndExchange(null, own);
      if (underWay == null) {
        pull(point.definitionsAt(), own, deadline);
      } else {
        // All wake together. Behind a lock, each would also wait for every later pull before it.
        CatalogTurns.await(deadline, underWay::await);
      }
    }
    return current();
  }

  /** Entries that include every change acknowledged before this call. */
  public Entries confirmed(Deadline deadline) {
    return atLeast(Overdue.await(catalog.readPoint(new long[0], deadline)), deadline);
  }

  /** As {@link #confirmed}, with the {@linkplain EntryChange.Quiet quiet} entries too. */
  public Entries confirmedWithQuiet(Deadline deadline) {
    return fetch(Overdue.await(catalog.readPoint(new long[0], deadline)).position(), deadline)
        .in(database);
  }

  public FormerItems former() {
    return copy.former;
  }

  /** See {@link Catalog#find}. */
  public Earlier find(Instant time, Deadline deadline) {
    return Overdue.await(catalog.find(time.toEpochMilli(), deadline));
  }

  /**
   * Entries with the definitions of an earlier position, unless the catalog has forgotten those.
   */
  public Optional<Entries> asAt(long position, Deadline deadline) {
    return rewound(position, false, deadline);
  }

  /** As {@link #asAt} with empty temporary schemas, whose past the catalog forgets sooner. */
  public Optional<Entries> lastingAt(long position, Deadline deadline) {
    return rewound(position, true, deadline).flatMap(Entries::withoutTemporary);
  }

  private Optional<Entries> rewound(long position, boolean onlyLasting, Deadline deadline) {
    // These come first, so that the answer covers every change that they have.
    Entries today = confirmed(deadline);
    return Overdue.await(catalog.formerEntries(position, onlyLasting, deadline))
        .map(former -> today.rewound(position, former.stream().map(copy.former::itemOf).toList()));
  }

  private void pull(long position, CountDownLatch ended, Deadline deadline) {
    try {
      if (copy.current.definitionsAt() < position) {
        copy.current = fetch(position, deadline);
      }
    } finally {
      copy.pulling.set(null);
      ended.countDown();
    }
  }

  private Entries fetch(long position, Deadline deadline) {
    Entries known = copy.current;
    return known.updated(
        Overdue.await(catalog.entriesSince(known.definitionsAt(), position, deadline)),
        copy::itemOf);
  }
}
