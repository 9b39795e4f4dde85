package turntable.proxy.transaction;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.Applying;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.QuickSteps;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.sequence.SequenceUse;
import turntable.proxy.notify.Mailbox;
import turntable.proxy.notify.Outbox;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;

/**
 * A session's transaction, as PostgreSQL's clients see it. Outside a block it is implicit, and
 * lasts until the next Sync or the end of a simple query.
 */
public final class TransactionState {
  private enum Block {
    NONE,
    OPEN,
    FAILED
  }

  private final ClusterAccess cluster;
  private final Settings settings;
  private final OpenCursors cursors;
  private final SessionMemory memory;
  private final RelationLocks locks;
  private final DefinitionLocks definitionLocks;
  private final ModesTaken modesTaken = new ModesTaken();
  private final TransactionModes modes;
  private final TransactionView view;
  private final StagedChanges staged;
  private final Savepoints savepoints;
  private final PastReading past;
  private final Outbox outbox;

  private DeferredChecks checks = DeferredChecks.NONE;

  /** The session's, once it has used any. */
  private @Nullable AdvisoryLocks advisory;

  /** Begun when the transaction first names a sequence. */
  private volatile @Nullable SequenceUse sequences;

  private Block block = Block.NONE;

  /** Whether its statements come from one string of several, which counts as a block of a kind. */
  private boolean implicitBlock;

  private boolean endsWithStatement;

  /** How many transactions have ended. */
  private long number;

  /** How many statements have begun in this transaction. */
  private long statements;

  /** Counts the moments at which its writes so far came into the sight of its later statements. */
  private long showings;

  /** Zero between transactions. Read by other threads too. */
  private volatile long startTime;

  /** Begun only when needed, so that a lone statement commits in one round. */
  private volatile @Nullable Transaction work;

  /**
   * Has the locks of a read that is a transaction by itself, which runs as if it had none. It
   * becomes the {@link #work} if that is needed after all.
   */
  private @Nullable Transaction loneRead;

  public TransactionState(
      ClusterAccess cluster,
      MemoryAccount account,
      Settings settings,
      OpenCursors cursors,
      Mailbox mailbox,
      Supplier<@Nullable String> temporarySchema) {
    this.outbox = new Outbox(mailbox, account);
    this.cluster = cluster;
    this.settings = settings;
    this.cursors = cursors;
    this.locks = new RelationLocks(cluster, this);
    this.definitionLocks = new DefinitionLocks(cluster, this);
    this.memory = new SessionMemory(account, settings);
    this.modes = new TransactionModes(this);
    this.past = new PastReading(cluster, this, settings, temporarySchema);
    this.view = new TransactionView(cluster, this);
    this.staged = new StagedChanges(cluster, this);
    this.savepoints = new Savepoints(this, settings, cursors, memory);
  }

  /** Whether its writes come from another server, which has enforced their foreign keys. */
  public boolean isReplica() {
    return settings.values().isReplica();
  }

  public @Nullable Applying applying() {
    return settings.values().applying();
  }

  public RelationLocks locks() {
    return locks;
  }

  public TransactionModes modes() {
    return modes;
  }

  public TransactionView view() {
    return view;
  }

  public PastReading past() {
    return past;
  }

  public StagedChanges staged() {
    return staged;
  }

  public Savepoints savepoints() {
    return savepoints;
  }

  public Outbox outbox() {
    return outbox;
  }

  /** For adding to it. No later statement then commits by itself. */
  public Outbox openOutbox() {
    work();
    return outbox;
  }

  public char status() {
    return switch (block) {
      case NONE -> 'I';
      case OPEN -> 'T';
      case FAILED -> 'E';
    };
  }

  public boolean inBlock() {
    return block != Block.NONE;
  }

  /** Also true within a string of several statements. */
  public boolean inAnyBlock() {
    return inBlock() || implicitBlock;
  }

  /** Whether the present statement is one that shares its transaction with no other. */
  public boolean endsWithStatement() {
    return endsWithStatement;
  }

  public boolean failed() {
    return block == Block.FAILED;
  }

  public long startTime() {
    return startTime;
  }

  public boolean changesSchema() {
    return !staged.isEmpty();
  }

  /**
   * The place of a client's statement that is about to start. {@code last} says that it ends its
   * request, and that no cursor waits to be read at the commit.
   */
  public PlaceInTransaction placeOfNext(boolean last) {
    if (!last) {
      return PlaceInTransaction.FOLLOWED;
    }
    return block == Block.NONE && hasNothingToKeep()
        ? PlaceInTransaction.ALONE
        : PlaceInTransaction.LAST;
  }

  /** Whether {@link #discardWork} would lose no more than the locks of a Parse or a Bind. */
  private boolean hasNothingToKeep() {
    boolean unused =
        statements == 0 ? work == null || !work.hasChanges() : work == null && sequences == null;
    return unused
        && checks.equals(DeferredChecks.NONE)
        && outbox.isEmpty()
        && (advisory == null || advisory.mark() == 0);
  }

  /** Whether a statement is one of several in its transaction. */
  public boolean sharesWork(PlaceInTransaction place) {
    return inAnyBlock() || !place.isAlone();
  }

  /** Tells the session's transactions apart. */
  public long number() {
    return number;
  }

  /**
   * Whether it has read, drawn, locked and changed nothing, and can only commit or roll back whole.
   */
  public boolean isBlank() {
    return !failed()
        && savepoints.isEmpty()
        && sequences == null
        && staged.isEmpty()
        && outbox.isEmpty()
        && view.reads().count() == 0
        && loneRead == null
        && ownerId() == 0
        && advisoryOwnerId() == 0;
  }

  /**
   * Whether it has done no more than read tables and lock or change a few rows, and each statement
   * has its own snapshot.
   */
  public boolean isPlain() {
    return hasNothingBesideWork()
        && savepoints.isEmpty()
        && checks.equals(DeferredChecks.NONE)
        && (work == null
            || work.isBlank()
            || (inBlock() && staged.atCommit().isEmpty() && work.quickSteps() != null))
        && !(inBlock() && modes.repeatable());
  }

  /** Whether its later statements rest on nothing of the earlier ones but their readers' locks. */
  public boolean mayGoOnAsPiece() {
    return hasNothingBesideWork() && (work == null || work.isBlank()) && !view.hasSnapshot();
  }

  private boolean hasNothingBesideWork() {
    return !failed()
        && sequences == null
        && staged.isEmpty()
        && outbox.isEmpty()
        && loneRead == null
        && advisoryOwnerId() == 0;
  }

  /** For when a piece has done all the rest. No savepoint could undo a part of that. */
  public void endWorkAfterPiece() {
    savepoints.clear();
    discardWork();
  }

  /** For one that {@link #isPlain}. Null unless it has locked or changed rows. */
  public @Nullable QuickSteps writtenSteps() {
    Transaction open = work;
    return open == null || open.isBlank() ? null : open.quickSteps();
  }

  /** Submits one that has {@link #writtenSteps}. Null if that could mean a wait. */
  public Committing.@Nullable Submitted submitAtOnce() {
    QuickSteps steps = writtenSteps();
    List<EntryChange> conditions =
        view.reads().count() == 0 ? List.of() : locks.protectReadsAtOnce(work());
    return steps == null || conditions == null ? null : steps.commit(conditions);
  }

  /** For one that was submitted so, and has committed. */
  public void endCommitted() {
    end(true);
  }

  /** Ends one that {@link #isPlain} and has only read, unless that could mean a wait. */
  public boolean endAtOnce(boolean committed) {
    if (work != null && !work.freeLocksIfOnlyHere()) {
      return false;
    }
    end(committed);
    return true;
  }

  /** For any thread. An error outside all savepoints ends the work, and its snapshot with it. */
  public boolean hasWork() {
    return work != null;
  }

  public boolean mayHoldLocks() {
    return work != null || advisoryOwnerId() != 0;
  }

  long ownerId() {
    Transaction open = work;
    return open == null ? 0 : open.ownerId();
  }

  /** The id that the session holds advisory locks under, or zero. */
  public long advisoryOwnerId() {
    return advisory == null ? 0 : advisory.locks().ownerId();
  }

  public AdvisoryLocks advisory(AdvisoryLocks.Holder holder) {
    if (advisory == null) {
      advisory = new AdvisoryLocks(cluster, this, holder);
      if (work != null) {
        work.guardWith(advisory.locks());
      }
    }
    return advisory;
  }

  @Nullable AdvisoryLocks advisoryIfUsed() {
    return advisory;
  }

  public SequenceUse sequences() {
    if (sequences == null) {
      sequences =
          cluster.dispatcher().sequences().begin(() -> LongStream.of(ownerId(), advisoryOwnerId()));
    }
    return sequences;
  }

  /** For any thread. */
  public boolean waitsForSequence() {
    SequenceUse use = sequences;
    return use != null && use.isWaiting();
  }

  public List<EntryChange> sequenceRequirements() {
    return sequences == null ? List.of() : sequences.requirements();
  }

  public void unlockSessionLocks() {
    if (advisory != null) {
      advisory.unlockAll();
    }
  }

  /** A client sends a refused statement again, and a refused implicit transaction as a whole. */
  public void beginStatement() {
    if (advisory != null && (inBlock() || startTime == 0)) {
      advisory.keepChanges();
    }
  }

  /**
   * Unlike other errors, a refusal leaves the session's advisory locks as they were. Returns what
   * the client is to be told.
   */
  public SqlException takeBackSessionLocks(SqlException error) {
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
  public void touch(long now) {
    if (startTime == 0) {
      startTime = now;
      modes.begin(settings.values());
      outbox.begin();
    }
  }

  public void openBlock() {
    block = Block.OPEN;
  }

  public void openImplicitBlock() {
    implicitBlock = true;
  }

  /**
   * Gives an action that hides what is written from now on, until {@link #showOwnWrites}. In
   * PostgreSQL a write whose portal is suspended stays hidden until some statement has completed.
   */
  public Runnable hidingPoint() {
    Transaction.Savepoint before = work().savepoint();
    long shown = showings;
    return () -> {
      if (showings == shown) {
        work().hideAfter(before);
      }
    };
  }

  /** For the end of a statement, a Parse, a Sync, and the start of a statement inside another. */
  public void showOwnWrites() {
    showings++;
    if (work != null) {
      work.hideAfter(null);
    }
  }

  public void countStatement() {
    statements++;
  }

  /** No other statement may share its transaction, so that ends with it even if no Sync follows. */
  public PlaceInTransaction requireAlone(String command) {
    if (inAnyBlock() || statements > 1) {
      throw insideBlock(command);
    }
    // A Parse may have begun some, with nothing in it.
    discardWork();
    endsWithStatement = true;
    return PlaceInTransaction.ALONE;
  }

  /** Statements that changed nothing may come before it. */
  public void requireUntouched(String command, PlaceInTransaction place) {
    if (!place.isLast()
        || (!place.isAlone() && (inBlock() || work().holdsLocks() || work().hasChanges()))) {
      throw insideBlock(command);
    }
  }

  private static SqlException insideBlock(String command) {
    return new SqlException(
        SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
  }

  /** What runs a statement. */
  public Runner runner(boolean writes, PlaceInTransaction place) {
    modes.noteQueried();
    if (past.isEntered()) {
      if (writes) {
        past.requireAbsent("change or lock rows");
      }
      return work();
    }
    boolean alone = place.isAlone();
    boolean needsWork =
        modes.repeatable() ? writes || !alone : writes && (!alone || loneRead != null);
    // Readers' locks make no difference to a read, which may then be cached.
    boolean asIfAlone = !writes && !modes.repeatable() && work != null && work.isBlank();
    return (mayHoldLocks() && !asIfAlone) || needsWork ? work() : cluster.dispatcher();
  }

  public Transaction work() {
    if (work == null) {
      Transaction begun = loneRead();
      loneRead = null;
      return use(begun);
    }
    return work;
  }

  Transaction loneRead() {
    if (loneRead == null) {
      loneRead = cluster.dispatcher().begin(modes.isolationOfWork());
    }
    return loneRead;
  }

  @Nullable Transaction workIfBegun() {
    return work;
  }

  private Transaction use(Transaction begun) {
    work = begun;
    past.applyTo(begun);
    if (advisory != null) {
      begun.guardWith(advisory.locks());
    }
    return begun;
  }

  /** Takes over the lock that a statement without a transaction has waited for. */
  public void adopt(Transaction holder) {
    use(holder);
  }

  public boolean hasTaken(long relationId, LockMode mode) {
    return (mode.onlyReads() && view.reads().has(relationId))
        || (work != null && work.holds(relationId, mode));
  }

  /** The newest entries heard of, with this transaction's changes. */
  public Entries entries() {
    return past.isEntered() ? past.entries() : staged.entries();
  }

  ModesTaken modesTaken() {
    return modesTaken;
  }

  public DefinitionLocks definitionLocks() {
    return definitionLocks;
  }

  /** For a statement that takes no read point of its own. Throws if a lock has been lost. */
  public void confirmLocks() {
    if (work != null) {
      work.confirmLocks();
    }
  }

  /** See {@link Transaction#settleLocks}. */
  public void settleLocks() {
    if (work != null) {
      work.settleLocks();
    }
  }

  public SessionMemory memory() {
    return memory;
  }

  public DeferredChecks checks() {
    return checks;
  }

  public void setChecks(DeferredChecks changed) {
    checks = changed;
  }

  /** After an error. As in PostgreSQL, the failed work's locks and settings go at once. */
  public void fail() {
    if (block == Block.NONE) {
      rollback();
      return;
    }
    block = Block.FAILED;
    if (savepoints.isEmpty()) {
      discardWork();
      settings.endTransaction(false);
    } else {
      savepoints.undoToLast();
    }
  }

  public void commit() {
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

  public void rollback() {
    end(false);
  }

  private void end(boolean committed) {
    cursors.endTransaction(committed);
    discardWork();
    settings.endTransaction(committed);
    past.endTransaction();
    memory.endTransaction();
    savepoints.clear();
    staged.endTransaction();
    block = Block.NONE;
    modes.end();
    implicitBlock = false;
    endsWithStatement = false;
    statements = 0;
    number++;
    startTime = 0;
  }

  /** Commits what a lone statement has staged, and leaves its portal open. */
  public void commitWork() {
    if (work != null) {
      commitStaged();
      discardWork();
    }
  }

  private void commitStaged() {
    if (!checks.waiting().isEmpty()) {
      throw new IllegalStateException("a commit would skip deferred checks");
    }
    staged.complete();
    work().require(sequenceRequirements());
    boolean protect = view.reads().count() > 0 && work().hasChanges();
    Transaction.ReadGuard reads = first -> protect ? locks.protectReads(work(), first) : List.of();
    if (outbox.isEmpty()) {
      submit(reads);
    } else {
      outbox.message().ifPresent(work()::announce);
      outbox.commit(
          () -> cluster.dispatcher().readPoint(new long[0]).position(), () -> submit(reads));
    }
  }

  private long submit(Transaction.ReadGuard reads) {
    long position = Effect.committing(() -> work().commit(reads, staged::rebase));
    if (position != 0) {
      Effect.noteMade();
    }
    return position;
  }

  public void discardWork() {
    checks = DeferredChecks.NONE;
    savepoints.forgetTimings();
    outbox.clear();
    view.clear();
    definitionLocks.forgetAfter(0);
    modesTaken.forgetAfter(0);
    if (loneRead != null) {
      loneRead.rollback();
      loneRead = null;
    }
    if (work != null) {
      work.rollback();
      work = null;
      staged.unstageFrom(0);
    }
    if (sequences != null) {
      sequences.end();
      sequences = null;
    }
    if (advisory != null) {
      advisory.unlockSince(0);
    }
  }
}
