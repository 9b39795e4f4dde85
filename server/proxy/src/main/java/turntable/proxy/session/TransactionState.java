package turntable.proxy.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.Rebase;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.dispatch.Effect;
import turntable.proxy.dispatch.RetryBudget;
import turntable.proxy.dispatch.Runner;
import turntable.proxy.dispatch.SequenceUse;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.QualifiedName;

/**
 * A session's transaction, as PostgreSQL's clients see it. Outside a block it is implicit, and
 * lasts until the next Sync or the end of a simple query.
 */
final class TransactionState {
  /** psql and pgJDBC can set one before each statement of a long transaction. */
  private static final int MAX_SAVEPOINTS = 100_000;

  /** What happens to a new table at the commit: it is flipped, or else dropped. */
  record Deferred(long tableId, @Nullable Engine flipTo) {}

  private enum Block {
    NONE,
    OPEN,
    FAILED
  }

  private record Savepoint(
      String name,
      Transaction.Savepoint work,
      int staged,
      int deferred,
      Settings.State settings,
      long portals,
      int truncated,
      int reads,
      int definitionLocks,
      int pastSnapshot,
      boolean readOnly,
      DeferredChecks checks,
      SessionMemory.Mark memory,
      int advisory) {}

  private final Services services;
  private final Settings settings;
  private final Portals portals;
  private final SessionMemory memory;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final StagedDefinitions staged =
      new StagedDefinitions(renewed -> work().restage(renewed));
  private long filling;
  private final List<Deferred> atCommit = new ArrayList<>();
  private final List<QualifiedName> truncated = new ArrayList<>();
  private final RelationsRead reads = new RelationsRead();
  private final DefinitionLocks definitionLocks;

  /** The tables whose rows its schema changes checked or rewrote in a state after its snapshot. */
  private final List<Long> pastSnapshot = new ArrayList<>();

  private boolean onNewestRows;

  private DeferredChecks checks = DeferredChecks.NONE;

  /**
   * By the number of savepoints then open, what the first SET CONSTRAINTS replaced. As in
   * PostgreSQL, RELEASE forgets it, so that an outer savepoint does not undo that statement.
   */
  private final SortedMap<Integer, DeferredChecks> timingBefore = new TreeMap<>();

  /** The session's, once it has used any. */
  private @Nullable AdvisoryLocks advisory;

  /** Begun when the transaction first names a sequence. */
  private volatile @Nullable SequenceUse sequences;

  private Block block = Block.NONE;
  private String isolation = "";
  private boolean readOnly;
  private boolean deferrable;
  private boolean queried;

  /** Whether its statements come from one string of several, which counts as a block of a kind. */
  private boolean implicitBlock;

  private boolean endsWithStatement;

  /** How many statements have begun in this transaction. */
  private long statements;

  /** Zero between transactions. Read by other threads too. */
  private volatile long startTime;

  /** Begun only when needed, so that a lone statement commits in one round. */
  private volatile @Nullable Transaction work;

  /** Whether the work was begun only for the locks of a statement that commits by itself. */
  private boolean loneStatement;

  /** Under REPEATABLE READ, once a statement has taken the snapshot. */
  private @Nullable SnapshotDefinitions snapshot;

  TransactionState(Services services, Settings settings, Portals portals) {
    this.services = services;
    this.settings = settings;
    this.portals = portals;
    this.definitionLocks = new DefinitionLocks(services, this);
    this.memory = new SessionMemory(services.memory(), settings);
  }

  char status() {
    return switch (block) {
      case NONE -> 'I';
      case OPEN -> 'T';
      case FAILED -> 'E';
    };
  }

  boolean inBlock() {
    return block != Block.NONE;
  }

  /** Also true within a string of several statements. */
  boolean inAnyBlock() {
    return inBlock() || implicitBlock;
  }

  /** Whether the present statement is one that shares its transaction with no other. */
  boolean endsWithStatement() {
    return endsWithStatement;
  }

  boolean failed() {
    return block == Block.FAILED;
  }

  long startTime() {
    return startTime;
  }

  String isolation() {
    return isolation;
  }

  void noteQueried() {
    queried = true;
  }

  boolean deferrable() {
    return deferrable;
  }

  boolean readOnly() {
    return readOnly;
  }

  boolean changesSchema() {
    return !staged.isEmpty();
  }

  boolean repeatable() {
    return isolation.equals("repeatable read");
  }

  /** Whether a statement that is the last before a Sync has the transaction to itself. */
  boolean untouched() {
    return block == Block.NONE && (work == null || loneStatement);
  }

  /** Whether a statement is one of several in its transaction. */
  boolean sharesWork(boolean last) {
    return !last || inAnyBlock() || !untouched();
  }

  boolean mayHoldLocks() {
    return work != null || advisoryOwnerId() != 0;
  }

  long ownerId() {
    Transaction open = work;
    return open == null ? 0 : open.ownerId();
  }

  /** The id that the session holds advisory locks under, or zero. */
  long advisoryOwnerId() {
    return advisory == null ? 0 : advisory.locks().ownerId();
  }

  AdvisoryLocks advisory(Session session) {
    if (advisory == null) {
      advisory = new AdvisoryLocks(session);
      if (work != null) {
        work.guardWith(advisory.locks());
      }
    }
    return advisory;
  }

  SequenceUse sequences() {
    if (sequences == null) {
      sequences =
          services
              .dispatcher()
              .sequences()
              .begin(() -> LongStream.of(ownerId(), advisoryOwnerId()));
    }
    return sequences;
  }

  /** For any thread. */
  boolean waitsForSequence() {
    SequenceUse use = sequences;
    return use != null && use.isWaiting();
  }

  List<EntryChange> sequenceRequirements() {
    return sequences == null ? List.of() : sequences.requirements();
  }

  void unlockSessionLocks() {
    if (advisory != null) {
      advisory.unlockAll();
    }
  }

  /** A client sends a refused statement again, and a refused implicit transaction as a whole. */
  void beginStatement() {
    if (advisory != null && (inBlock() || startTime == 0)) {
      advisory.keepChanges();
    }
  }

  /**
   * Unlike other errors, a refusal leaves the session's advisory locks as they were. Returns what
   * the client is to be told.
   */
  SqlException takeBackSessionLocks(SqlException error) {
    boolean refused = error.state() == SqlState.SERIALIZATION_FAILURE;
    if (advisory == null
        || !(refused || error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
        || advisory.takeBackChanges()
        || !refused) {
      return error;
    }
    return new SqlException(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the statement freed an advisory lock, and was then refused")
        .with('D', String.valueOf(error.getMessage()));
  }

  /** Starts an implicit transaction if none is under way. */
  void touch(long now) {
    if (startTime == 0) {
      startTime = now;
      isolation = settings.values().defaultIsolation();
      readOnly = settings.values().defaultReadOnly();
      deferrable = settings.values().defaultDeferrable();
    }
  }

  void openBlock() {
    block = Block.OPEN;
  }

  void openImplicitBlock() {
    implicitBlock = true;
  }

  void setIsolation(String level) {
    if (!level.equals(isolation)) {
      requireModesOpen("SET TRANSACTION ISOLATION LEVEL must be called");
      isolation = level;
      if (work != null) {
        work.setIsolation(isolationOfWork());
      }
    }
  }

  void setReadOnly(boolean value) {
    if (readOnly && !value) {
      requireModesOpen("transaction read-write mode must be set");
    }
    readOnly = value;
  }

  /** It matters only to SERIALIZABLE transactions, so it is merely shown. */
  void setDeferrable(boolean value) {
    requireModesOpen("SET TRANSACTION [NOT] DEFERRABLE must be called");
    deferrable = value;
  }

  private void requireModesOpen(String rule) {
    if (queried || !savepoints.isEmpty()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          rule + (queried ? " before any query" : " outside any subtransaction"));
    }
  }

  /** For dropping temporary objects, which even a read-only transaction may do. */
  <T> T evenIfReadOnly(Supplier<T> change) {
    boolean was = readOnly;
    readOnly = false;
    try {
      return change.get();
    } finally {
      readOnly = was;
    }
  }

  void countStatement() {
    statements++;
  }

  void requireWritable(String command) {
    if (readOnly) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /** No other statement may share its transaction, so that ends with it even if no Sync follows. */
  void requireAlone(String command) {
    if (inAnyBlock() || statements > 1) {
      throw insideBlock(command);
    }
    // A Parse may have begun some, with nothing in it.
    discardWork();
    endsWithStatement = true;
  }

  /** Statements that changed nothing may come before it. */
  void requireUntouched(String command, boolean last) {
    if (!last || (!untouched() && (inBlock() || work().holdsLocks() || work().hasChanges()))) {
      throw insideBlock(command);
    }
  }

  private static SqlException insideBlock(String command) {
    return new SqlException(
        SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
  }

  /** What runs a statement. {@code last} says that an implicit transaction ends with it. */
  Runner runner(boolean writes, boolean last) {
    queried = true;
    boolean alone = last && block == Block.NONE;
    boolean needsWork = repeatable() ? writes || !alone : writes && !alone;
    return mayHoldLocks() || needsWork ? work() : services.dispatcher();
  }

  Transaction work() {
    if (work == null) {
      return use(services.dispatcher().begin(isolationOfWork()));
    }
    return work;
  }

  private Transaction use(Transaction begun) {
    work = begun;
    if (advisory != null) {
      begun.guardWith(advisory.locks());
    }
    return begun;
  }

  /** For the locks that a statement takes before it runs. */
  Transaction workForLocks(boolean last) {
    loneStatement |= last && untouched();
    return work();
  }

  /** Takes over the lock that a statement without a transaction has waited for. */
  void adopt(Transaction holder) {
    use(holder);
    loneStatement = true;
  }

  /** Whatever it has left uncommitted is now an ordinary implicit transaction. */
  void endLoneStatement() {
    loneStatement = false;
  }

  boolean hasTaken(long relationId, LockMode mode) {
    return (mode.onlyReads() && reads.has(relationId))
        || (work != null && work.holds(relationId, mode));
  }

  private Transaction.Isolation isolationOfWork() {
    return repeatable()
        ? Transaction.Isolation.REPEATABLE_READ
        : Transaction.Isolation.READ_COMMITTED;
  }

  /** The newest entries heard of, with this transaction's changes. */
  Entries entries() {
    return staged.over(services.mirror().current());
  }

  List<EntryChange> stagedChanges() {
    return staged.changes();
  }

  /** Gives some of the first {@code count} staged changes others in their place. */
  void renew(int count, Map<EntryChange, EntryChange> renewed) {
    Set<EntryChange> first = Collections.newSetFromMap(new IdentityHashMap<>());
    first.addAll(staged.changes().subList(0, count));
    staged.restage(change ->
        first.contains(change) && Rebase.entryOf(change) == null
            ? renewed.getOrDefault(change, change)
            : change);
  }

  Entries entriesAt(ReadPoint point) {
    if (services.mirror().current().definitionsAt() < point.definitionsAt()) {
      RetryBudget.waitFor(deadline -> services.mirror().atLeast(point, deadline));
    }
    return soundEntries();
  }

  /** Rights are read from these, so nothing staged may stand in for a later revocation. */
  Entries soundEntries() {
    Entries entries = entries();
    Database.requireStillThere(services.mirror().current());
    if (staged.overtaken()) {
      throw new StalePlanException();
    }
    return entries;
  }

  /** Under REPEATABLE READ, makes this the snapshot unless there is one. */
  void pin(ReadPoint point) {
    if (snapshot == null && work != null && repeatable()) {
      queried = true;
      work.pin(point);
      snapshot =
          new SnapshotDefinitions(
              point.position(),
              RetryBudget.waitFor(deadline -> services.mirror().atLeast(point, deadline)));
    }
  }

  /** For a statement that takes the snapshot though it reads no table. */
  void pinNow() {
    if (snapshot == null && work != null && repeatable()) {
      pin(work.readPoint(new long[0]));
    }
  }

  DefinitionLocks definitionLocks() {
    return definitionLocks;
  }

  RelationsRead reads() {
    return reads;
  }

  /** Refuses a plan that is right for the newest entries, but not for what this has seen. */
  void requireSuitable(CachedPlan plan) {
    if (onNewestRows) {
      return;
    }
    if (!readsSuit(plan)) {
      throw Errors.readOvertaken();
    }
    if (snapshot != null && !snapshot.suit(plan, services.mirror().current())) {
      throw Errors.definitionChanged();
    }
    if (!pastSnapshot.isEmpty()
        && LongStream.of(plan.statement().tableIds()).anyMatch(pastSnapshot::contains)) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
          .with('H', "Lock the table before the transaction's first query.");
    }
  }

  boolean readsSuit(CachedPlan plan) {
    return plan.statement().tableIds().length == 0 || readsAreIntact();
  }

  /** As far as this proxy has heard. */
  boolean readsAreIntact() {
    return reads.areIntact(services.mirror().current());
  }

  void requireReadsIntact() {
    if (reads.count() > 0 && !reads.areIntact(RetryBudget.waitFor(services.mirror()::confirmed))) {
      throw Errors.readOvertaken();
    }
  }

  /** For a schema change's own statements on tables that it has locked. */
  <T extends @Nullable Object> T onNewestRows(List<Item> tables, Supplier<T> statements) {
    for (Item table : tables) {
      if (!work().isAsAtSnapshot(table.id())) {
        // The snapshot's rows may not fit the new definition.
        pastSnapshot.add(table.id());
      }
    }
    onNewestRows = true;
    try {
      return work().pastSnapshot(statements);
    } finally {
      onNewestRows = false;
    }
  }

  /** The entries that the catalogs show, with this transaction's changes; null for the newest. */
  @Nullable Entries olderEntries() {
    Entries older =
        snapshot == null || snapshot.entries().equals(services.mirror().current())
            ? null
            : snapshot.entries().with(staged.changes());
    return filling == 0
        ? older
        : (older == null ? entries() : older).with(List.of(new EntryChange.Drop(filling, 0)));
  }

  /** Runs the query for a new table, whose snapshot is from before that was made. */
  <T> T filling(Item table, Supplier<T> query) {
    filling = table.id();
    try {
      return query.get();
    } finally {
      filling = 0;
    }
  }

  Entries confirmedEntries() {
    RetryBudget.waitFor(deadline -> services.mirror().confirmed(deadline));
    return soundEntries();
  }

  /** For a statement that takes no read point of its own. Throws if a lock has been lost. */
  void confirmLocks(Cancellation cancellation) {
    if (work != null && work.holdsLocks()) {
      work.prepareFor(null, cancellation);
      work.readPoint(new long[0]);
    }
  }

  /** See {@link Transaction#awaitTurns}. */
  void awaitTurns(Cancellation cancellation) {
    Transaction open = work;
    if (open != null) {
      open.awaitTurns(cancellation);
    }
  }

  SessionMemory memory() {
    return memory;
  }

  void stage(EntryChange change) {
    memory.chargeStaged(Rebase.entryOf(change));
    Entries committed = services.mirror().current();
    work().stage(change);
    staged.add(change, committed);
  }

  /** Between statements only, as it knows of no {@link #undoPoint}. */
  void thinOutStaged() {
    if (staged.isWorthThinning()) {
      memory.freeStaged(
          staged.thinOut(savepoints.stream().map(Savepoint::staged).collect(Collectors.toSet())));
    }
  }

  List<Long> alterationsOf(long sequenceId) {
    return staged.alterationsOf(sequenceId);
  }

  void noteTruncated(List<QualifiedName> tables) {
    truncated.addAll(tables);
  }

  /**
   * Whether the table was created or truncated since the last savepoint, as COPY FREEZE requires.
   */
  boolean isFresh(long tableId, Predicate<QualifiedName> namesIt) {
    Savepoint last = savepoints.isEmpty() ? null : savepoints.getLast();
    return truncated.stream().skip(last == null ? 0 : last.truncated()).anyMatch(namesIt)
        || staged.changes().stream()
            .skip(last == null ? 0 : last.staged())
            .anyMatch(change ->
                change instanceof EntryChange.Create create && create.entry().id() == tableId);
  }

  /** The tables that get a new or changed index at the commit. */
  List<Long> newlyIndexed() {
    return staged.indexedTables();
  }

  DeferredChecks checks() {
    return checks;
  }

  void setChecks(DeferredChecks changed) {
    checks = changed;
  }

  /** For SET CONSTRAINTS. */
  void setTiming(DeferredChecks changed) {
    timingBefore.putIfAbsent(savepoints.size(), checks);
    checks = changed;
  }

  List<Deferred> atCommit() {
    return atCommit;
  }

  void savepoint(String name) {
    if (savepoints.size() >= MAX_SAVEPOINTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can hold at most " + MAX_SAVEPOINTS + " savepoints");
    }
    memory.chargeSavepoint(savepoints.isEmpty() ? null : savepoints.getLast().memory());
    savepoints.add(here(name));
  }

  void release(String name) {
    readOnly = savepoints.get(indexOf(name)).readOnly();
    savepoints.subList(indexOf(name), savepoints.size()).clear();
    timingBefore.tailMap(savepoints.size() + 1).clear();
    memory.keepSavepointsTo(savepoints.isEmpty() ? null : savepoints.getLast().memory());
    work().releaseAfter(savepoints.isEmpty() ? null : savepoints.getLast().work());
  }

  void rollbackTo(String name) {
    savepoints.subList(indexOf(name) + 1, savepoints.size()).clear();
    undoToLastSavepoint();
    block = Block.OPEN;
    work().releaseAfter(savepoints.getLast().work());
  }

  private void undoToLastSavepoint() {
    SortedMap<Integer, DeferredChecks> undone = timingBefore.tailMap(savepoints.size());
    DeferredChecks timing = undone.isEmpty() ? checks : undone.firstEntry().getValue();
    undone.clear();
    undoTo(savepoints.getLast());
    checks = checks.withTimingOf(timing);
  }

  /** Gives an action that undoes whatever is staged from now on. */
  Runnable undoPoint() {
    Savepoint here = here("");
    return () -> undoTo(here);
  }

  /** As {@link #undoPoint}, but the locks are freed only by what the action returns. */
  Supplier<Runnable> undoPointKeepingLocks() {
    Savepoint here = here("");
    return () -> undoKeepingLocks(here);
  }

  boolean hasSnapshot() {
    return snapshot != null;
  }

  /** After an error. As in PostgreSQL, the failed work's locks are freed at once. */
  void fail() {
    if (block == Block.NONE) {
      rollback();
      return;
    }
    block = Block.FAILED;
    if (savepoints.isEmpty()) {
      discardWork();
    } else {
      undoToLastSavepoint();
    }
  }

  void commit() {
    boolean committed = false;
    try {

      if (work != null || (advisory != null && advisory.locks().needTrace())) {
        commitStaged();
      }
      committed = true;
    } finally {
      end(committed);
    }
  }

  void rollback() {
    end(false);
  }

  private void end(boolean committed) {
    portals.endTransaction(committed);
    discardWork();
    settings.endTransaction(committed);
    memory.endTransaction();
    savepoints.clear();
    atCommit.clear();
    truncated.clear();
    block = Block.NONE;
    queried = false;
    implicitBlock = false;
    endsWithStatement = false;
    statements = 0;
    startTime = 0;
  }

  /** Commits what a lone statement has staged, and leaves its portal open. */
  void commitWork() {
    if (work != null) {
      commitStaged();
      discardWork();
    }
  }

  private void commitStaged() {
    completeChanges();
    work().require(sequenceRequirements());
    boolean protect = reads.count() > 0 && work().hasChanges();
    Runnable lockReads =
        protect ? () -> new RelationLocks(services, this).protectReads(work()) : () -> {};
    if (Effect.committing(() -> work().commit(lockReads, this::rebase)) != 0) {
      Effect.noteMade();
    }
  }

  private void completeChanges() {
    if (!staged.isEmpty()) {
      staged.thinOut(Set.of());
    }
    List<Long> locked = work().heldExclusively();
    if (!locked.isEmpty() || !staged.isEmpty()) {
      ExclusiveCommits.recording(locked, staged.changes(), services).forEach(work()::stage);
    }
    if (!staged.isEmpty()) {
      rebase();
      staged.forEachRoleUse(work()::stage);
      staged.replacedTables().stream()
          .filter(id -> !work().holds(id, LockMode.SHARE))
          .forEach(id -> work().stage(new EntryChange.SameRows(id)));
    }
  }

  private void rebase() {
    staged.over(RetryBudget.waitFor(services.mirror()::confirmed));
  }

  void discardWork() {
    checks = DeferredChecks.NONE;
    timingBefore.clear();
    reads.forgetAfter(0);
    definitionLocks.forgetAfter(0);
    loneStatement = false;
    pastSnapshot.clear();
    if (work != null) {
      work.rollback();
      work = null;
      snapshot = null;
      unstageFrom(0);
    }
    if (sequences != null) {
      sequences.end();
      sequences = null;
    }
    if (advisory != null) {
      advisory.unlockSince(0);
    }
  }

  private Savepoint here(String name) {
    return new Savepoint(
        name,
        work().savepoint(),
        staged.changes().size(),
        atCommit.size(),
        settings.save(),
        portals.mark(),
        truncated.size(),
        reads.count(),
        definitionLocks.count(),
        pastSnapshot.size(),
        readOnly,
        checks,
        memory.mark(),
        advisory == null ? 0 : advisory.mark());
  }

  private void undoTo(Savepoint savepoint) {
    undoKeepingLocks(savepoint).run();
  }

  private Runnable undoKeepingLocks(Savepoint savepoint) {
    portals.closeSince(savepoint.portals());
    Runnable release = work().rollbackKeepingLocks(savepoint.work());
    unstageFrom(savepoint.staged());
    memory.undoTo(savepoint.memory());
    atCommit.subList(savepoint.deferred(), atCommit.size()).clear();
    truncated.subList(savepoint.truncated(), truncated.size()).clear();
    reads.forgetAfter(savepoint.reads());
    definitionLocks.forgetAfter(savepoint.definitionLocks());
    pastSnapshot.subList(savepoint.pastSnapshot(), pastSnapshot.size()).clear();
    settings.restore(savepoint.settings());
    checks = savepoint.checks();
    if (advisory != null) {
      advisory.unlockSince(savepoint.advisory());
    }
    readOnly = savepoint.readOnly();
    return release;
  }

  private void unstageFrom(int count) {
    staged.keepFirst(count, alteration -> sequences().endAlteration(alteration));
  }

  private int indexOf(String name) {
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(name)) {
        return i;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }
}
