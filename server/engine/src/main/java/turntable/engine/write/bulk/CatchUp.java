package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.Constraints;
import turntable.engine.write.Layout;
import turntable.engine.write.Proposal;
import turntable.engine.write.WriteRun;
import turntable.engine.write.chain.Head;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Locking;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.NewestRows;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.lock.WrittenRegion;
import turntable.engine.write.seal.Expectations;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * The second phase of a large write. It revisits only those rows of its draft that others have
 * changed, in rounds that shrink, each of which lays a patch over the draft. Only for the last
 * round does it lock its rows.
 */
public final class CatchUp implements WrittenRegion {
  /**
   * A round over so few versions takes about a millisecond, so the next one may hold writers back.
   */
  private static final int SHORT_ROUND_VERSIONS = 32;

  /** Rounds that stop shrinking end here. */
  private static final int MAX_ROUNDS = 12;

  private final WriteRun run;
  private final Locking locking;
  private final Layout layout;
  private final Change draft;
  private final Snapshot before;
  private final Snapshot after;
  private final List<Change> patched = new ArrayList<>();

  /** For each row that was revisited, the key that it was last seen at. */
  private final Map<Long, RowKey> revisited = new HashMap<>();

  /** Those rows as they were read, if the write joins or the table is partitioned. */
  private final Map<Long, Row> originals = new HashMap<>();

  private final Set<Long> droppedOut = new HashSet<>();

  /** Keys outside the draft that one of its rows has moved to. Other threads test them. */
  private final Set<RowKey> movedTo = ConcurrentHashMap.newKeySet();

  private final Set<RowKey> vacant = new HashSet<>();
  private long caughtUpTo;

  public CatchUp(WriteRun run, Locking locking, Change draft) {
    this.run = run;
    this.locking = locking;
    this.layout = run.layout();
    this.draft = draft;
    // An insert has all its keys, also those that other rows had at its snapshot.
    this.before = inserts() ? run.changes().only(List.of()) : run.view().own();
    this.after = before.with(draft);
    this.caughtUpTo = run.view().committed().version();
    patched.add(draft);
  }

  public Reply.Written finish(long draftRows) {
    Head head = locking.writer().head();
    Version base = head.version();
    if (!inserts() || layout.hasPrimaryKey() || layout.constraints() > 1) {
      for (int rounds = 0;
          rounds < MAX_ROUNDS && head.version().number() - caughtUpTo > SHORT_ROUND_VERSIONS;
          rounds++) {
        round(head.version(), true);
      }
      if (inserts()) {
        round(head.version(), true);
      }
      // A round may find that rows have moved to keys which the claim did not have when it was
      // granted.
      int claimedMoves;
      do {
        claimedMoves = movedTo.size();
        base = locking.claim(this);
        round(base, false);
      } while (movedTo.size() > claimedMoves);
    }
    // A patch that deletes where the base has no row would otherwise look like no write at all.
    Expectations expectations = new Expectations();
    vacant.forEach(key -> expectations.expect(key, 0));
    long count = draftRows - droppedOut.size();
    Change change = patched.size() == 1 ? draft : new Change.Several(List.copyOf(patched));
    return new Reply.Written(
        count,
        Reply.Rows.NONE,
        locking.keep(
            run.stage(
                StagedPart.Kind.BULK, base, change, expectations, rowDelta(run.program(), count)),
            vacant.stream().collect(Collectors.toMap(key -> key, _ -> LockMode.CHANGE_KEY)),
            false,
            true));
  }

  public static long rowDelta(Program.Write<PlannedQuery> program, long count) {
    if (program.command() == Program.Command.UPDATE) {
      return 0;
    }
    return program.command() == Program.Command.INSERT ? count : -count;
  }

  private boolean inserts() {
    return run.program().command() == Program.Command.INSERT;
  }

  @Override
  public boolean covers(RowKey key) {
    return (key.primary() || inserts()) && (movedTo.contains(key) || key.changes(before, after));
  }

  @Override
  public LockMode modeAt(RowKey key) {
    return run.program().command() == Program.Command.UPDATE
        ? LockMode.CHANGE
        : LockMode.CHANGE_KEY;
  }

  @Override
  public boolean isApartFrom(Change other) {
    return movedTo.isEmpty() && run.changes().areApart(draft, other);
  }

  @Override
  public boolean overlaps(Locks.Region other) {
    if (other instanceof WrittenRegion written && written.isApartFrom(draft)) {
      return false;
    }
    return run.changes().any(draft, row -> layout.keys(row).stream().anyMatch(other::covers));
  }

  /** Under its claim it is not {@code patient}, as the holder of a row may want that row's keys. */
  private void round(Version through, boolean patient) {
    if (through.number() <= caughtUpTo) {
      return;
    }

    Set<RowKey> keys = new HashSet<>();
    Predicate<Row> note =
        row -> {
          run.job().checkCancelled();
          layout.keys(row).stream().filter(key -> covers(key) && !isOwn(key)).forEach(keys::add);
          return false;
        };
    boolean emptied =
        movedTo.isEmpty()
            ? run.changes().anyMeeting(draft, caughtUpTo, through, note)
            : run.changes().anyBetween(caughtUpTo, through, note);
    if (inserts()) {
      NewestRows rows = new NewestRows(run, locking);
      keys.stream()
          .filter(key -> rows.isTaken(key, patient))
          .findFirst()
          .ifPresent(key -> {
            throw Constraints.duplicate(run, key);
          });
    } else if (!keys.isEmpty()) {
      run.noteConcurrentChange();
      patch(keys, run.changes().at(through), through);
    }
    if (emptied) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to concurrent truncation");
    }
    caughtUpTo = through.number();
  }

  /**
   * A change under the transaction's own row means that a lock was lost, which the commit will
   * find.
   */
  private boolean isOwn(RowKey key) {
    return key.primary() && run.hasWritten(key);
  }

  private void patch(Set<RowKey> keys, Snapshot newest, Version through) {
    Set<Long> ids = locate(keys, through);
    Map<RowKey, Row> patch = new HashMap<>();
    List<Row> candidates = new ArrayList<>();
    for (RowKey key : keys) {
      // Undo the draft at this key, by writing what is there now.
      Row row = key.findIn(newest);
      if (row == null) {
        vacant.add(key);
        patch.put(key, deletionAt(key));
      } else {
        vacant.remove(key);
        patch.put(key, new Row(row.id(), run.stamp(), false, row.values()));
        if (ids.contains(row.id())) {
          candidates.add(row);
        }
      }
    }
    droppedOut.addAll(ids);
    List<Proposal> proposals =
        recheck(candidates).filter(proposal -> droppedOut.remove(proposal.id())).toList();
    Constraints.check(run, proposals);
    for (Proposal proposal : proposals) {
      Row row = proposal.toRow(proposal.id(), run.stamp(), layout);
      if (!layout
          .keys(row)
          .equals(layout.keys(requireNonNull(patch.put(proposal.oldKey(), row))))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to concurrent update of a key");
      }
    }
    patched.add(run.changes().of(List.copyOf(patch.values()), run.position()));
  }

  /**
   * The draft has not kept what its rows were joined to, so their first states are joined again.
   */
  private Stream<Proposal> recheck(List<Row> newest) {
    if (newest.isEmpty()) {
      return Stream.empty();
    }
    if (run.request().partitions() != null) {
      newest.forEach(row -> run.requireSamePartition(requireNonNull(originals.get(row.id())), row));
    }
    if (run.program().recheck() == null) {
      return run.changesOver(run.changes().only(newest)).stream();
    }
    List<Row> first = newest.stream().map(row -> requireNonNull(originals.get(row.id()))).toList();
    return run.recheck(run.changesOver(run.changes().only(first)), newest).stream()
        .filter(Objects::nonNull);
  }

  /**
   * Finds the draft's rows that were at these keys, and adds to {@code keys} the ones that they
   * have moved to.
   */
  private Set<Long> locate(Set<RowKey> keys, Version through) {
    Set<Long> ids = new HashSet<>();
    for (RowKey key : keys) {
      Row original = key.findIn(before);
      if (original != null && key.differs(before, after)) {
        revisited.putIfAbsent(original.id(), key);
        if (run.program().recheck() != null || run.request().partitions() != null) {
          originals.put(original.id(), original);
        }
      }
    }
    revisited.forEach((id, key) -> {
      if (keys.contains(key)) {
        ids.add(id);
      }
    });
    if (layout.hasPrimaryKey()) {
      run.changes()
          .visitBetween(
              caughtUpTo,
              through,
              row -> {
                if (!row.deleted() && ids.contains(row.id())) {
                  revisited.put(row.id(), layout.primaryKey(row));
                }
              });
    }
    for (Long id : ids) {
      RowKey key = requireNonNull(revisited.get(id));
      if (keys.add(key)) {
        movedTo.add(key);
      }
    }
    return ids;
  }

  private Row deletionAt(RowKey key) {
    @Nullable Object[] values = new Object[layout.columns()];
    int[] columns = layout.keyColumns(RowKey.PRIMARY);
    for (int i = 0; i < columns.length; i++) {
      values[columns[i]] = key.values().get(i);
    }
    return new Row(
        layout.hasPrimaryKey() ? 0 : (Long) key.values().getFirst(), run.stamp(), true, values);
  }
}
