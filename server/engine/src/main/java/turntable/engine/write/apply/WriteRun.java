package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Recomputations;
import turntable.engine.run.Services;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.PartitionBounds;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/** One run of a write: its queries, and what it sees of its target. */
public record WriteRun(
    Services services,
    Job job,
    Request.Write request,
    Execution execution,
    Program.Write<PlannedQuery> program,
    Layout layout,
    Changes changes,
    Execution.View view,
    long stamp,
    KeyLog keyLog) {

  Relation table() {
    return execution.relation(program.target());
  }

  public long position() {
    return request.call().position();
  }

  public long epoch() {
    return request.input() instanceof Draft draft
        ? draft.epoch()
        : request.target().head().route().epoch();
  }

  /** Whether a client supplies its rows, as for COPY. They may be in a draft by now. */
  public boolean isSupplied() {
    return execution.statement().sources().stream()
        .anyMatch(each -> each.role() == Source.Role.SUPPLIED);
  }

  /** If a client supplies the rows, says which of them broke a constraint. */
  public SqlException blame(SqlException error, long row) {
    return isSupplied() && error.state().code().startsWith("23")
        ? EngineProtocol.Supply.blame(error, row)
        : error;
  }

  /** Whether an earlier statement or chunk has written or deleted the row at a primary key. */
  public boolean hasWritten(RowKey key) {
    return view.staged() && view.own().hasStaged(key.values());
  }

  boolean locksOnly() {
    return program.command().locksOnly();
  }

  /** How its locking clause locks a row. */
  public LockMode strength() {
    return switch (program.strength()) {
      case KEY_SHARE -> LockMode.FOR_KEY_SHARE;
      case SHARE -> LockMode.FOR_SHARE;
      case NO_KEY_UPDATE -> LockMode.FOR_NO_KEY_UPDATE;
      case UPDATE -> LockMode.FOR_UPDATE;
    };
  }

  public String operation() {
    return locksOnly() ? StagedPart.LOCK : program.command().name().toLowerCase(Locale.ROOT);
  }

  /** Runs the {@code changes} query at the read point. */
  public BatchStream open() {
    if (!(request.input() instanceof EngineProtocol.Supply supply)) {
      return execution.open(program.changes());
    }
    Source source =
        execution.statement().sources().stream()
            .filter(each -> each.role() == Source.Role.SUPPLIED)
            .findFirst()
            .orElseThrow();
    return execution.open(
        program.changes(),
        Source.Role.SUPPLIED,
        new SuppliedRows(services.transport(), job, source.types(), supply));
  }

  Snapshot without(Collection<RowKey> keys, Snapshot table) {
    List<Row> deletions =
        keys.stream()
            .map(key -> key.findIn(table))
            .filter(Objects::nonNull)
            .map(row -> new Row(row.id(), stamp, true, row.values()))
            .toList();
    Snapshot rest = table.with(new Change.Rows(deletions));
    Recomputations list = job.recomputations();
    if (list != null) {
      list.noteView(rest, table, deletions);
    }
    return rest;
  }

  /** From now on it computes what a {@link Preview} at its snapshot does not. */
  public void noteBeyondSnapshot() {
    Recomputations list = job.recomputations();
    if (list != null) {
      list.begin();
    }
  }

  /** For an upsert that has found this at one of its keys. */
  void noteOccupant(RowKey key, @Nullable Row row) {
    if (request.attempt().verified()
        && RowKey.stampOf(row)
            != RowKey.stampOf(key.findIn(execution.view(program.target()).own()))) {
      noteBeyondSnapshot();
    }
  }

  /** Whether it must not commit before its proxy has compared the engines again. */
  public boolean awaitsComparison() {
    Recomputations list = job.recomputations();
    return list != null && list.hasBegun();
  }

  /** What the write would do if its target held these rows. Other tables stay at the read point. */
  public List<Proposal> changesOver(DataSource target) {
    noteBeyondSnapshot();
    return proposals(execution.open(program.changes(), Source.Role.TARGET, target));
  }

  /** For {@link SubqueryLocks}: the changes to these rows, among some that only lock them. */
  BatchStream changesTo(List<Row> picked) {
    noteBeyondSnapshot();
    return execution.openFirst(
        requireNonNull(program.recheck()),
        Map.of(
            Source.Role.TARGET,
            changes.only(picked),
            Source.Role.JOINED,
            new MemorySource(List.of())));
  }

  /**
   * What becomes of each of these proposals, given the newest states of their rows. Null for one
   * that no longer applies.
   */
  public List<@Nullable Proposal> recheck(List<Proposal> outdated, List<Row> newest) {
    if (program.lateTies() != null
        && outdated.stream().allMatch(each -> each.action() == Program.Action.LOCK)) {
      Map<Long, Row> byId = newest.stream().collect(Collectors.toMap(Row::id, row -> row));
      return outdated.stream()
          .<@Nullable Proposal>map(each -> recheckLock(each, byId.get(each.id())))
          .toList();
    }
    PlannedQuery query = Objects.requireNonNullElse(program.recheck(), program.changes());
    DataSource target = changes.only(newest);
    List<@Nullable Proposal> revised =
        Arrays.<@Nullable Proposal>asList(new Proposal[outdated.size()]);
    // With a locking subquery, only the rows that it locks have pairs.
    boolean bySubquery = program.subqueryLock() != null;
    DataSource pairs =
        pairsOf(
            outdated.stream()
                .filter(each -> !bySubquery || each.action() == Program.Action.LOCK)
                .toList(),
            execution);
    Map<Source.Role, DataSource> given =
        pairs == null
            ? Map.of(Source.Role.TARGET, target)
            : Map.of(Source.Role.TARGET, target, Source.Role.JOINED, pairs);
    if (pairs != null && !bySubquery) {
      proposals(execution.open(query, given)).forEach(now -> revised.set(now.pairNumber(), now));
    } else if (!newest.isEmpty()) {
      Map<List<?>, Deque<Proposal>> byRow = new HashMap<>();
      proposals(execution.open(query, given))
          .forEach(
              now -> byRow.computeIfAbsent(now.rowAndUse(), _ -> new ArrayDeque<>(1)).add(now));
      for (int i = 0; i < outdated.size(); i++) {
        Deque<Proposal> left = byRow.get(outdated.get(i).rowAndUse());
        revised.set(i, left == null ? null : left.poll());
      }
    }
    return revised;
  }

  /**
   * It stops at the row's lock, so that the change which follows is not computed before its time.
   */
  private @Nullable Proposal recheckLock(Proposal outdated, @Nullable Row newest) {
    if (newest == null) {
      return null;
    }
    Map<Source.Role, DataSource> given =
        Map.of(
            Source.Role.TARGET,
            changes.only(List.of(newest)),
            Source.Role.JOINED,
            Objects.requireNonNullElse(
                pairsOf(List.of(outdated), execution), new MemorySource(List.of())));
    try (BatchStream rows = execution.open(requireNonNull(program.recheck()), given)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (Proposal now : proposals(Batches.stream(List.of(batch)))) {
          if (now.action() == Program.Action.LOCK) {
            return now;
          }
        }
      }
    }
    return null;
  }

  /** The proposals as the JOINED slot holds them. Null if the write has none. */
  static @Nullable DataSource pairsOf(List<Proposal> proposals, Execution execution) {
    List<SqlType> types = execution.typesOf(Source.Role.JOINED);
    if (types.isEmpty()) {
      return null;
    }
    List<@Nullable Object[]> pairs = new ArrayList<>(proposals.size());
    proposals.forEach(each -> pairs.add(each.asPair(pairs.size(), types.size())));
    return MemorySource.ofRows(types, pairs);
  }

  /** What ON CONFLICT DO UPDATE does to a stored row; null if its condition fails. */
  @Nullable Proposal resolve(PlannedQuery update, Row stored, Proposal proposed) {

    List<Proposal> updates =
        proposals(
            execution.open(
                update,
                Source.Role.CONFLICTS,
                Collections.singletonList(proposed.meeting(stored, layout))));
    return updates.isEmpty() ? null : updates.getFirst();
  }

  public List<Proposal> proposals(BatchStream stream) {
    try (stream) {
      return toProposals(Batches.rows(stream));
    }
  }

  public List<Proposal> toProposals(List<@Nullable Object[]> rows) {
    List<Proposal> proposals = new ArrayList<>(rows.size());
    rows.forEach(row -> proposals.add(Proposal.of(row, layout)));
    return proposals;
  }

  /**
   * What the client gets for these changed rows. All of it is computed now, so that an error in any
   * row fails the write.
   */
  public List<Batch> returned(List<@Nullable Object[]> changed) {
    PlannedQuery query = program.returning();
    if (query == null || (changed.isEmpty() && !program.enclosed())) {
      return List.of();
    }
    try (BatchStream rows = execution.open(query, Source.Role.CHANGED, changed)) {
      return Batches.drain(rows);
    }
  }

  public Reply.Rows answer(List<Batch> returned) {
    return returned.isEmpty()
        ? Reply.Rows.NONE
        : execution.answer(Batches.stream(returned), requireNonNull(program.returning()).types());
  }

  /** The same write, finding its target's rows and keys in {@code table}. */
  public WriteRun against(Snapshot table) {
    return new WriteRun(
        services,
        job,
        request,
        execution,
        program,
        layout,
        changes,
        new Execution.View(view.committed(), table, true),
        stamp,
        keyLog);
  }

  /**
   * A row that the statement read has changed since. Only READ COMMITTED goes on with its new
   * state.
   */
  public void noteConcurrentChange() {
    if (request.mode() == Request.Mode.REPEATABLE_READ) {
      throw SqlException.concurrentUpdate();
    }
    noteBeyondSnapshot();
  }

  /**
   * Another has freed a key since the snapshot, which would have it twice. PostgreSQL allows that.
   */
  public void noteFreedKey() {
    if (request.mode() == Request.Mode.REPEATABLE_READ) {
      throw SqlException.concurrentUpdate().from(SqlException.Origin.TURNTABLE);
    }
  }

  /** As in PostgreSQL, a statement does not follow a row into another partition. */
  public void requireSamePartition(Row read, Row newest) {
    PartitionBounds partitions = request.attempt().partitions();
    if (!partitions.isEmpty()
        && !partitions.together(read.values(), newest.values(), layout.definition())) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "tuple to be locked was already moved to another partition due to concurrent update")
          .from(SqlException.Origin.POSTGRES);
    }
  }

  public StagedPart stage(
      StagedPart.Kind kind, Version base, Change change, Expectations expectations, long rowDelta) {
    return new StagedPart(
        stamp,
        kind,
        epoch(),
        base.number(),
        base.position(),
        changes.encode(change),
        expectations.toBytes(),
        rowDelta,
        operation(),
        request.call().shape(),
        null);
  }

  /** Stages a change to a table that the transaction has to itself. */
  public StagedPart stageAlone(Change change, long rowDelta) {
    StagedPart.Kind kind =
        request.mode() == Request.Mode.REPLACE ? StagedPart.Kind.REPLACE : StagedPart.Kind.ALONE;
    return stage(kind, Version.of(request.target()), change, new Expectations(), rowDelta);
  }
}
