package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.Constraints;
import turntable.engine.write.apply.NewestRows;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.chain.Head;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.WrittenRegion;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.RowMemory;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.Locking;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.ValueSizes;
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

  /** A moved row has two keys, and a place in several maps. */
  private static final int BYTES_PER_MOVE = 600;

  /** With more in a round, the write goes over its snapshot again in chunks, which need less. */
  private static final int MAX_MOVES = 20_000;

  private final WriteRun run;
  private final Locking locking;
  private final Layout layout;
  private final Change draft;
  private final Snapshot before;
  private final Snapshot after;
  private final Patches patches;

  /** For what is kept of each row that has moved. */
  private final RowMemory memory = new RowMemory();

  /** By id, the draft's rows that another has given a new key. */
  private final Map<Long, Moved> moved = new HashMap<>();

  /** A row's key in the draft, and where it was last seen. */
  private record Moved(RowKey from, RowKey at) {}

  /** Keys that one of its rows has moved to. Other threads test them. */
  private final Set<RowKey> movedTo = ConcurrentHashMap.newKeySet();

  /** The table at the end of the present round, once that needs it. */
  private @Nullable Snapshot newest;

  private long caughtUpTo;
  private long rowsVisited;

  public CatchUp(WriteRun run, Locking locking, Change draft, long draftRows) {
    this.run = run;
    this.locking = locking;
    this.layout = run.layout();
    this.draft = draft;
    // An insert has all its keys, also those that other rows had at its snapshot.
    this.before = inserts() ? run.changes().only(List.of()) : run.view().own();
    this.after = before.with(draft);
    this.caughtUpTo = run.view().committed().version();
    this.patches = new Patches(run, draft, draftRows);
  }

  public Reply.Written finish() {
    try (memory) {
      return stage(catchUp());
    } finally {
      moved.clear();
      newest = null;
      patches.release();
    }
  }

  /** Returns the version from which on it has its rows locked. */
  private Version catchUp() {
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
    return base;
  }

  private Reply.Written stage(Version base) {
    Set<RowKey> vacant = patches.vacantKeys();
    // A patch that deletes where the base has no row would otherwise look like no write at all.
    Expectations expectations = new Expectations();
    vacant.forEach(key -> expectations.expect(key, 0));
    long count = patches.rows();
    Change change = patches.result(() -> run.changes().at(base));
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
    if (movedTo.stream().anyMatch(other::covers)) {
      return true;
    }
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
    boolean emptied = inserts() ? requireVacant(through, patient) : patch(through);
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

  /**
   * Visits its keys that others have written since the last round. True if one emptied the table.
   */
  private boolean forEachWritten(Version through, Consumer<RowKey> visitor) {
    Predicate<Row> visit =
        row -> {
          run.job().checkCancelled();
          if (++rowsVisited % ChunkedWrite.FIRST_RESUMED_ROWS == 0) {
            stopIfOvertaken();
          }
          layout.keys(row).stream().filter(key -> covers(key) && !isOwn(key)).forEach(visitor);
          return false;
        };
    return movedTo.isEmpty()
        ? run.changes().anyMeeting(draft, caughtUpTo, through, visit)
        : run.changes().anyBetween(caughtUpTo, through, visit);
  }

  /**
   * The next writer would catch up from the start, so flips that come faster than that would never
   * let it end. At the second it goes over to chunks, which keep their progress.
   */
  private void stopIfOvertaken() {
    if (locking.writer().locks().retired()) {
      boolean again = run.request() instanceof BulkWrite write && write.overtaken();
      throw again && !inserts() && ChunkedWrite.suits(run.program())
          ? new BulkDraft.KeysChange()
          : AgainException.overtaken();
    }
  }

  private boolean requireVacant(Version through, boolean patient) {
    NewestRows rows = new NewestRows(run, locking);
    return forEachWritten(
        through,
        key -> {
          if (rows.isTaken(key, patient)) {
            throw Constraints.duplicate(run, key);
          }
        });
  }

  /**
   * History has files in key order, so the rows are patched as they come. One that is still at its
   * key, or is gone, takes a bit of memory at most. Only those that have moved are kept.
   */
  private boolean patch(Version through) {
    newest = null;
    Set<RowKey> ofMoves = new LinkedHashSet<>();
    MetRows met = new MetRows(run.job().memory());
    MetRows missing = new MetRows(run.job().memory());
    try {
      boolean emptied =
          forEachWritten(
              through,
              key -> {
                run.noteConcurrentChange();
                Row original = movedTo.contains(key) ? null : key.findIn(before);
                if (original == null || moved.containsKey(original.id())) {
                  keep(ofMoves, key);
                } else if (met.add(original.id())) {
                  patches.drop(original.id());
                  Row now = newestAt(key, through);
                  if (now != null && now.id() == original.id()) {
                    patches.redo(key, now, original);
                  } else {
                    missing.add(original.id());
                    patches.redo(key, now, null);
                  }
                }
              });
      patches.flush();
      if (!emptied && layout.hasPrimaryKey() && (missing.size() > 0 || !ofMoves.isEmpty())) {
        followMoves(ofMoves, missing, through);
      }
      return emptied;
    } finally {
      met.release();
      missing.release();
    }
  }

  private void keep(Set<RowKey> keys, RowKey key) {
    if (keys.add(key)
        && (keys.size() > MAX_MOVES
            || !memory.addOrSpill(0, BYTES_PER_MOVE + ValueSizes.of(key.values())))) {
      throw new BulkDraft.KeysChange();
    }
  }

  /**
   * Patches {@code keys}, which moves have reached before, and those that rows are now at which had
   * moved before or are {@code missing} at their own.
   */
  private void followMoves(Set<RowKey> keys, MetRows missing, Version through) {
    Map<Long, RowKey> arrived = new HashMap<>();
    run.changes()
        .visitBetween(
            caughtUpTo,
            through,
            row -> {
              run.job().checkCancelled();
              if (!row.deleted() && (missing.contains(row.id()) || moved.containsKey(row.id()))) {
                RowKey key = layout.primaryKey(row);
                Row now = newestAt(key, through);
                if (now != null && now.id() == row.id()) {
                  keep(keys, key);
                  arrived.put(row.id(), key);
                }
              }
            });
    moved.forEach((id, row) -> {
      if (keys.contains(row.at())) {
        patches.drop(id);
      }
    });
    if (!moved.keySet().containsAll(arrived.keySet())) {
      forEachWritten(
          through,
          key -> {
            Row original = key.findIn(before);
            if (original != null && arrived.containsKey(original.id())) {
              moved.putIfAbsent(original.id(), new Moved(key, key));
            }
          });
    }
    arrived.forEach((id, key) -> {
      moved.put(id, new Moved(requireNonNull(moved.get(id)).from(), key));
      movedTo.add(key);
    });
    for (RowKey key : keys) {
      Row now = newestAt(key, through);
      Moved row = now == null ? null : moved.get(now.id());
      patches.redo(key, now, row == null ? null : row.from().findIn(before));
    }
    patches.flush();
  }

  private @Nullable Row newestAt(RowKey key, Version through) {
    if (newest == null) {
      newest = run.changes().at(through);
    }
    return key.findIn(newest);
  }
}
