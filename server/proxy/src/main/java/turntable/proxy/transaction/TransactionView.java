package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.wire.ConnectionEnded;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Which definitions a transaction sees, and whether a plan fits what it has seen before. */
public final class TransactionView {
  record Mark(int reads, int pastSnapshot) {}

  private final ClusterAccess cluster;
  private final TransactionState transaction;
  private final RelationsRead reads = new RelationsRead();

  /** The tables whose rows its schema changes checked or rewrote in a state after its snapshot. */
  private final List<Long> pastSnapshot = new ArrayList<>();

  /** The followed tables that were current when they were first read at its snapshot. */
  private final Set<Long> currentAtSnapshot = new HashSet<>();

  private Sight sight = Sight.ISOLATED;
  private long filling;

  /** Under REPEATABLE READ, once a statement has taken the snapshot. */
  private @Nullable SnapshotDefinitions snapshot;

  private @Nullable Entries rewound;

  TransactionView(ClusterAccess cluster, TransactionState transaction) {
    this.cluster = cluster;
    this.transaction = transaction;
  }

  public Entries entriesAt(ReadPoint point) {
    if (cluster.mirror().current().definitionsAt() < point.definitionsAt()) {
      RetryBudget.waitFor(deadline -> cluster.mirror().atLeast(point, deadline));
    }
    return soundEntries();
  }

  /** Rights are read from these, so nothing staged may stand in for a later revocation. */
  public Entries soundEntries() {
    Entries entries = transaction.entries();
    requireStillThere(cluster.mirror().current());
    if (transaction.staged().overtaken()) {
      throw new StalePlanException();
    }
    return entries;
  }

  public Entries confirmedEntries() {
    RetryBudget.waitFor(deadline -> cluster.mirror().confirmed(deadline));
    return soundEntries();
  }

  /** The entries that the catalogs show, with this transaction's changes; null for the newest. */
  public @Nullable Entries olderEntries() {
    Entries older =
        snapshot == null || exactly(snapshot).equals(cluster.mirror().current())
            ? null
            : exactly(snapshot).with(transaction.staged().changes());
    return filling == 0
        ? older
        : (older == null ? transaction.entries() : older)
            .with(List.of(new EntryChange.Drop(filling, 0)));
  }

  /** As {@link #olderEntries}, but also for the past. */
  public @Nullable Entries shownEntries() {
    return transaction.past().isEntered() ? transaction.past().shown() : olderEntries();
  }

  /** Without any change that was committed while the snapshot was being taken. */
  private Entries exactly(SnapshotDefinitions taken) {
    if (taken.entries().definitionsAt() <= taken.position()) {
      return taken.entries();
    }
    if (rewound == null) {
      rewound =
          RetryBudget.waitFor(deadline -> cluster.mirror().asAt(taken.position(), deadline))
              .orElseThrow(Conflicts::definitionChanged);
    }
    return rewound;
  }

  /** Runs the query for a new table, whose snapshot is from before that was made. */
  public <T> T filling(Item table, Supplier<T> query) {
    filling = table.id();
    try {
      return query.get();
    } finally {
      filling = 0;
    }
  }

  /** Under REPEATABLE READ, makes this the snapshot unless there is one. */
  public void pin(ReadPoint point) {
    if (needsSnapshot()) {
      transaction.modes().noteQueried();
      transaction.work().pin(point);
      snapshot =
          new SnapshotDefinitions(
              point.position(),
              RetryBudget.waitFor(deadline -> cluster.mirror().atLeast(point, deadline)));
    }
  }

  /** For a statement that takes the snapshot though it reads no table. */
  public void pinNow() {
    if (needsSnapshot()) {
      pin(transaction.work().readPoint(new long[0]));
    }
  }

  /** Under REPEATABLE READ. */
  public long snapshotPosition() {
    pinNow();
    return requireNonNull(snapshot).position();
  }

  public boolean hasSnapshot() {
    return snapshot != null;
  }

  public RelationsRead reads() {
    return reads;
  }

  /** Refuses a plan that is right for the newest entries, but not for what this has seen. */
  public void requireSuitable(CachedPlan plan) {
    if (sight == Sight.OF_SCHEMA_CHANGE || transaction.past().isEntered()) {
      return;
    }
    if (!readsSuit(plan)) {
      throw Conflicts.readOvertaken();
    }
    if (snapshot != null && !snapshot.suit(plan, cluster.mirror().current())) {
      throw Conflicts.definitionChanged();
    }
    if (!pastSnapshot.isEmpty()
        && LongStream.of(plan.statement().tableIds()).anyMatch(pastSnapshot::contains)) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
          .with('H', "Lock the table before the transaction's first query.");
    }
  }

  /** Refuses to read a followed table that has stopped, except as it was at an earlier time. */
  public void requireSourcesFollowed(CachedPlan plan) {
    long[] followed = plan.followedIds();
    if (followed.length == 0 || transaction.past().isEntered()) {
      return;
    }
    cluster
        .sources()
        .requireCurrent(
            LongStream.of(followed).filter(id -> !currentAtSnapshot.contains(id)).toArray(),
            transaction.entries());
    if (snapshot != null) {
      LongStream.of(followed).forEach(currentAtSnapshot::add);
    }
  }

  /**
   * PostgreSQL has no conflict over a row that TRUNCATE or a rewrite has taken since the snapshot.
   */
  public SqlException withOrigin(SqlException error, CachedPlan plan) {
    SnapshotDefinitions taken = snapshot;
    return taken != null
            && error.state() == SqlState.SERIALIZATION_FAILURE
            && LongStream.of(plan.statement().tableIds())
                .anyMatch(id ->
                    ExclusiveCommits.anyAfter(taken.position(), id, cluster.mirror().current()))
        ? error.from(SqlException.Origin.TURNTABLE)
        : error;
  }

  /**
   * Whether a plan may read the rows of an older snapshot, though its tables have changed since.
   */
  public boolean suitsRowsAt(long position, CachedPlan plan) {
    return RetryBudget.waitFor(deadline -> cluster.mirror().asAt(position, deadline))
        .filter(
            then -> new SnapshotDefinitions(position, then).suit(plan, cluster.mirror().current()))
        .isPresent();
  }

  public boolean readsSuit(CachedPlan plan) {
    return plan.statement().tableIds().length == 0 || readsAreIntact();
  }

  /** As far as this proxy has heard. */
  public boolean readsAreIntact() {
    return areIntact(cluster.mirror().current());
  }

  /** Whether no failure has let a reader and a holder of ACCESS EXCLUSIVE pass each other. */
  private boolean areIntact(Entries committed) {
    Transaction work = transaction.workIfBegun();
    return reads.areIntact(committed) && (work == null || work.isStillAnnounced(committed));
  }

  public void requireReadsIntact() {
    Entries committed =
        reads.count() > 0
            ? RetryBudget.waitFor(cluster.mirror()::confirmed)
            : cluster.mirror().current();
    if (!areIntact(committed)) {
      throw Conflicts.readOvertaken();
    }
  }

  /** For a schema change's own statements on tables that it has locked. */
  public <T extends @Nullable Object> T onNewestRows(List<Item> tables, Supplier<T> statements) {
    for (Item table : tables) {
      if (!transaction.work().isAsAtSnapshot(table.id())) {
        // The snapshot's rows may not fit the new definition.
        pastSnapshot.add(table.id());
      }
    }
    return seeing(Sight.OF_SCHEMA_CHANGE, statements);
  }

  /** Rows that are newer than the snapshot stay so in the table that they are copied to. */
  public void noteCopy(List<Item> from, Item to) {
    if (from.stream().map(Item::id).anyMatch(pastSnapshot::contains)) {
      pastSnapshot.add(to.id());
    }
  }

  /** Which rows a statement sees. */
  public enum Sight {
    /** Those that the isolation level shows. */
    ISOLATED,
    NEWEST,
    /** The newest, under the newest definitions too. */
    OF_SCHEMA_CHANGE
  }

  public Sight sight() {
    return sight;
  }

  /** Runs statements as under READ COMMITTED, whatever the isolation. */
  public <T extends @Nullable Object> T pastSnapshot(Supplier<T> statements) {
    return seeing(sight == Sight.ISOLATED ? Sight.NEWEST : sight, statements);
  }

  public <T extends @Nullable Object> T seeing(Sight wanted, Supplier<T> statements) {
    Sight outer = sight;
    if (wanted == outer) {
      return statements.get();
    }
    sight = wanted;
    try {
      return transaction.work().pastSnapshot(wanted != Sight.ISOLATED, statements);
    } finally {
      sight = outer;
    }
  }

  Mark mark() {
    return new Mark(reads.count(), pastSnapshot.size());
  }

  void undoTo(Mark mark) {
    reads.forgetAfter(mark.reads());
    pastSnapshot.subList(mark.pastSnapshot(), pastSnapshot.size()).clear();
  }

  void clear() {
    reads.forgetAfter(0);
    pastSnapshot.clear();
    currentAtSnapshot.clear();
    snapshot = null;
    rewound = null;
  }

  private boolean needsSnapshot() {
    return snapshot == null
        && !transaction.past().isEntered()
        && transaction.workIfBegun() != null
        && transaction.modes().repeatable();
  }

  /** Ends a session that DROP DATABASE WITH (FORCE) could not reach. */
  private static void requireStillThere(Entries entries) {
    if (entries.databaseIsDropped()) {
      throw new ConnectionEnded(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN, "terminating connection because its database was dropped"));
    }
  }
}
