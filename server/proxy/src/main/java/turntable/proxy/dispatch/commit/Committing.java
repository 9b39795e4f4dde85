package turntable.proxy.dispatch.commit;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Notice;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableHead;
import turntable.engineapi.CatalogFull;
import turntable.engineapi.PendingFinish;
import turntable.engineapi.Reply;
import turntable.engineapi.SequenceClient;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.readset.ReadSet;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.dispatch.staged.ReadRedefinedException;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;
import turntable.sql.schema.StoredObject;

/**
 * Submits a transaction's parts as one entry, with a trace of its locks. Each table's present
 * writer seals any that were not sealed as they were staged, and all after a rejection.
 */
public final class Committing {

  private final Links links;
  private final LockOwner owner;
  private final StagedWork work;
  private final RetryBudget budget;
  private final List<StagedTable> tables;
  private final List<StagedTable> locked;
  private final @Nullable ReadCheck reads;
  private List<EntryChange> changes;

  public Committing(Links links, LockOwner owner, StagedWork work, RetryBudget budget) {
    this.links = links;
    this.owner = owner;
    this.work = work;
    this.budget = budget;

    this.tables = work.written();
    this.locked = work.locked();
    ReadSet read = work.reads();
    this.reads = read == null ? null : new ReadCheck(links, owner, read, budget);
    this.changes = RoomExemption.settle(work.changes());
  }

  /** Returns the commit's position, having told the writers. */
  public long commit() {
    if (links.positions().fresh() == 0 || !areLocksAtWriters()) {
      refresh();
    }
    while (true) {
      if (reads != null) {
        reads.quietenBusyTables(tables);
      }
      int unsealed = owner.step();
      boolean someAhead = tables.stream().anyMatch(StagedTable::isSealedAhead);
      List<Reply.Sealed> seals = new Sealer(links, owner, work, budget).seal(tables);
      if (seals != null) {
        boolean contended = isContended(seals);
        PendingFinish finish = finishOf(seals, contended);
        boolean writesAll = writesAllItLocks();
        List<Notice> notices = contended && changes.isEmpty() ? noticesOf(finish) : List.of();
        Outcome outcome =
            reads == null
                ? submit(seals, notices, List.of())
                : reads.submit(conditions -> submit(seals, notices, conditions));
        if (outcome instanceof Outcome.Committed committed) {
          owner.committed(finish.after(committed), writesAll);
          return committed.position();
        }
        requireWorthRetrying((Outcome.Rejected) outcome);
      }
      // A large commit keeps its tables, or a stream of short ones could overtake it for ever.
      boolean keeps = !someAhead && seals != null && isLarge(seals);
      if (tables.size() > 1 && !keeps) {
        // The next attempt must take the tables in order again.
        owner.releaseAfter(unsealed);
      }
      budget.backOff("the transaction could not be committed in time");
      refresh();
    }
  }

  private boolean areLocksAtWriters() {
    return locked.stream().allMatch(table -> table.locks().areAt(table.writerAmong(links.nodes())));
  }

  private boolean isContended(List<Reply.Sealed> seals) {
    return isLarge(seals)
        || locked.stream().anyMatch(table -> links.written().isContended(table.id()));
  }

  private boolean writesAllItLocks() {
    return new HashSet<>(tables).containsAll(locked)
        && locked.stream().allMatch(StagedTable::writesAllItLocks);
  }

  /**
   * Makes the first attempt of {@link #commit} without waiting, for work that {@link
   * StagedWork#hasOnlyAFewRows}. Null if a writer or the catalog would have to be asked first.
   */
  public @Nullable Submitted submitIfSealed() {
    long position = links.positions().fresh();
    if (position == 0
        || tables.isEmpty()
        || !areLocksAtWriters()
        || !tables.stream().allMatch(StagedTable::isSealedAhead)) {
      return null;
    }
    List<Reply.Sealed> seals =
        tables.stream().map(StagedTable::takeSeal).filter(Objects::nonNull).toList();
    return seals.size() == tables.size() ? new Submitted(seals, position) : null;
  }

  /** An attempt that is on its way. If it is rejected, the transaction may try again. */
  public final class Submitted {
    private final CommitId id;
    private final PendingFinish finish;
    private final boolean writesAll = writesAllItLocks();
    private final CompletableFuture<Outcome> outcome;

    private Submitted(List<Reply.Sealed> seals, long position) {
      boolean contended = isContended(seals);
      Commit commit = commitOf(seals, List.of(), position);
      id = commit.id();
      finish = finishOf(seals, contended);
      outcome =
          links
              .catalog()
              .commit(
                  commit,
                  traces(),
                  contended ? noticesOf(finish) : List.of(),
                  budget.deadline().atMost(TimeLimits.COMMIT));
    }

    public CompletableFuture<?> outcome() {
      return outcome;
    }

    /** Tells the writers, if it has committed and that needs no wait. Returns whether it did. */
    public boolean finishAtOnce() {
      return outcome.state() == Future.State.SUCCESS
          && outcome.resultNow() instanceof Outcome.Committed committed
          && owner.committedAtOnce(finish.after(committed), writesAll);
    }

    /** Waits until it has committed and the writers are told, or else can never commit. */
    public boolean settle() {
      Outcome ended;
      try (RetryBudget step = RetryBudget.resume()) {
        ended = outcome.join();
        ended = ended instanceof Outcome.Unknown ? links.outcomeOf(id, step) : ended;
      } catch (RuntimeException failure) {
        owner.inDoubt();
        throw failure;
      }
      if (ended instanceof Outcome.Committed committed) {
        owner.committed(finish.after(committed), writesAll);
      }
      return ended instanceof Outcome.Committed;
    }
  }

  /** All other commits to such a part's table wait for it. */
  private static boolean isLarge(List<Reply.Sealed> seals) {
    return seals.stream().anyMatch(seal -> seal.part().keys() == null);
  }

  private PendingFinish finishOf(List<Reply.Sealed> seals, boolean contended) {
    return new PendingFinish(
        owner.id(),
        seals.stream().mapToLong(seal -> seal.part().tableId()).toArray(),
        seals.stream().mapToLong(Reply.Sealed::id).toArray(),
        contended
            ? locked.stream().map(table -> table.locks().unbroken(table.id())).toList()
            : List.of());
  }

  /** Has the leader tell the writers too, as its word reaches their queues a message sooner. */
  private List<Notice> noticesOf(PendingFinish finish) {
    byte[] note = PendingFinish.CODEC.toBytes(finish);
    return locked.stream()
        .map(table -> table.writerAmong(links.nodes()))
        .filter(Objects::nonNull)
        .distinct()
        .map(writer -> new Notice(writer.address(), note))
        .toList();
  }

  private Outcome submit(
      List<Reply.Sealed> seals, List<Notice> notices, List<EntryChange> unwritten) {
    // A seal that stores files may outlast any position that was fresh before it.
    long position = links.positions().fresh();
    position = position != 0 ? position : links.readPoint(new long[0], budget).position();
    Commit commit = commitOf(seals, unwritten, position);
    List<LockTrace> traces = traces();
    NamedLocks guard = work.guard();
    try {
      return links.submit(
          commit.id(),
          deadline -> links.catalog().commit(commit, traces, notices, deadline),
          budget);
    } catch (SqlException failure) {
      if (failure.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        owner.inDoubt();
        if (guard != null) {
          guard.noteCommitInDoubt();
        }
      }
      throw failure;
    }
  }

  private EntryChange storable(EntryChange change) {
    return switch (change) {
      case EntryChange.Create(Entry entry, var engine) ->
          new EntryChange.Create(storable(entry), engine);
      case EntryChange.Replace(Entry entry, long at) ->
          new EntryChange.Replace(storable(entry), at);
      default -> change;
    };
  }

  private Entry storable(Entry entry) {
    return entry.kind() == Entry.Kind.RECORD
        ? entry
        : new Entry(
            entry.name(),
            entry.id(),
            entry.kind(),
            entry.definedAt(),
            StoredObject.storable(entry.definition(), links.catalog().version()));
  }

  private Commit commitOf(List<Reply.Sealed> seals, List<EntryChange> unwritten, long position) {
    return new Commit(
        new CommitId(position, links.newId()),
        seals.stream().map(Reply.Sealed::part).toList(),
        Stream.of(
                changes.stream().map(this::storable).toList(),
                work.requirements(),
                work.premises(),
                work.readConditions(),
                unwritten,
                work.announcements())
            .flatMap(List::stream)
            .toList());
  }

  private List<LockTrace> traces() {
    NamedLocks guard = work.guard();
    return Stream.of(
            locked.stream().map(StagedTable::trace),
            Stream.ofNullable(work.ungranted()),
            guard == null ? Stream.<LockTrace>empty() : guard.traces().stream())
        .flatMap(each -> each)
        .toList();
  }

  private void requireWorthRetrying(Outcome.Rejected rejected) {
    switch (rejected.reason()) {
      case FENCE, ROWS, FLOOR, ORDER, TAIL_FULL, LOCKS, CANCELLED, READS -> {}
      case DISTRUSTED -> throw StagedTable.distrusted();
      case NO_ROOM, DISK_FULL -> throw CatalogFull.error(rejected.reason());
      case FILES ->
          throw RetryBudget.refusal("the transaction's files are older than clean-up allows");
      case NAME_TAKEN -> throw new StalePlanException();
      case NOT_EMPTY ->
          throw work.readConditions().isEmpty()
              ? new StalePlanException()
              : new ReadRedefinedException();
      case SCHEMA -> {
        if (!work.readConditions().isEmpty()) {
          throw new ReadRedefinedException();
        }
        if (work.requirements().stream()
            .anyMatch(each ->
                each instanceof EntryChange.Require mark && mark.id() == rejected.subject())) {
          throw new LockLostException();
        }
        if (!work.premises().isEmpty()) {
          throw new StalePlanException();
        }
        if (work.requirements().stream()
                .anyMatch(each ->
                    each instanceof EntryChange.RequireUnaltered(long id, long _)
                        && id == rejected.subject())
            && work.changes().isEmpty()) {
          throw SequenceClient.passed();
        }
        Optional<List<EntryChange>> renewed =
            Outlines.renewed(changes, rejected.subject(), this::newest);
        if (renewed.isPresent()) {
          changes = renewed.get();
          return;
        }
        // Without changes to entries, the next read point shows which table was redefined.
        if (!work.changes().isEmpty()
            && (!Outlines.requiring(changes, rejected.subject()).isEmpty()
                || locked.stream()
                    .noneMatch(table -> table.id() == rejected.subject() && canFollow(table)))) {
          throw new StalePlanException();
        }
      }
    }
  }

  /** Whether the table has been redefined in a way that the locks on it may have allowed. */
  private boolean canFollow(StagedTable table) {
    if (!table.outlastsDefinition()) {
      return false;
    }
    TableHead head = links.readPoint(new long[] {table.id()}, budget).tables().get(table.id());
    return head == null || head.definedAt() != table.target().head().definedAt();
  }

  private Optional<Entry> newest(Entry.Name name) {
    try {
      return Overdue.await(links.catalog().entry(name, budget.deadline()));
    } catch (RpcException _) {
      throw new StalePlanException();
    }
  }

  private void refresh() {
    new LockCheck(links, owner, work).readPoint(new long[0], locked, budget);
  }
}
