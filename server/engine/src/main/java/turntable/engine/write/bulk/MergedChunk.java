package turntable.engine.write.bulk;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.apply.Constraints;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Snapshot;

/**
 * What a chunk of an upsert or a MERGE does if none of its rows bears on another, and no other
 * transaction touches them. It is computed a batch at a time, with no locks. Any other chunk goes
 * row by row, which also finds the error that PostgreSQL would meet first.
 *
 * @param lockedRows those that DO UPDATE locks and then leaves alone, under a new stamp
 * @param seenKeys deletes the rows that DO NOTHING has found, and is never committed
 * @param metIds of the stored rows that a MERGE changes
 */
record MergedChunk(
    Change change, Change lockedRows, Change seenKeys, long count, long rowDelta, LongList metIds) {

  static boolean suits(WriteRun run) {
    Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
    return run.layout().hasPrimaryKey()
        && run.layout().constraints() == 1
        && run.program().returning() == null
        && !run.keyLog().watches()
        && (onConflict == null
            ? run.program().command() == Program.Command.MERGE
            : onConflict.update() == null || !onConflict.update().hasEffects());
  }

  /** Null if the chunk must go row by row. */
  static @Nullable MergedChunk of(WriteRun run, List<Batch> proposals, @Nullable MetRows earlier) {
    try (Merger merger = new Merger(run, earlier)) {
      return proposals.stream().allMatch(merger::add) ? merger.finish() : null;
    } catch (SqlException _) {
      run.job().checkCancelled();
      return null;
    }
  }

  /** Has every key whose state the chunk depends on. */
  Change footprint() {
    return new Change.Several(List.of(seenKeys, lockedRows, change));
  }

  private static final class Merger implements AutoCloseable {
    private final WriteRun run;
    private final Layout layout;
    private final @Nullable MetRows earlier;
    private final MetRows met;
    private final LongList metIds = new LongArrayList();
    private final ChangeWriter changed;
    private final ChangeWriter leftAlone;
    private long count;
    private long rowDelta;

    Merger(WriteRun run, @Nullable MetRows earlier) {
      this.run = run;
      this.layout = run.layout();
      this.earlier = earlier;
      this.met = new MetRows(run.job().memory());
      this.changed = run.changes().writer(run.position());
      this.leftAlone = run.changes().writer(run.position());
    }

    /** This and its helpers return false at a row that they cannot take. */
    boolean add(Batch proposals) {
      run.job().checkCancelled();
      long mark = WorkMemory.mark();
      try {
        Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
        return onConflict == null ? merge(proposals) : upsert(proposals, onConflict.update());
      } finally {
        WorkMemory.forgetValuesSince(mark);
      }
    }

    private boolean merge(Batch proposals) {
      Batch inserts = having(proposals, Program.Action.INSERT);
      Batch updates = having(proposals, Program.Action.UPDATE);
      Batch deletes = having(proposals, Program.Action.DELETE);
      if (inserts.size() + updates.size() + deletes.size() < proposals.size()
          || !areFirstMet(updates)
          || !areFirstMet(deletes)
          || find(inserts, run.view().own()).rows().size() > 0
          // A claim cannot show a key that the transaction has added and then removed.
          || find(deletes, run.view().own().onlyStaged()).rows().size() > 0) {
        return false;
      }
      check(inserts);
      insert(inserts);
      write(deletes, deletes.columns()[Proposal.ID], true);
      rowDelta -= deletes.size();
      return update(updates);
    }

    private boolean areFirstMet(Batch proposals) {
      for (int row = 0; row < proposals.size(); row++) {
        long id = longAt(proposals, Proposal.ID, row);
        if (!met.add(id) || (earlier != null && earlier.contains(id))) {
          return false;
        }
        metIds.add(id);
      }
      return true;
    }

    private boolean upsert(Batch proposals, @Nullable PlannedQuery onConflict) {
      if (having(proposals, Program.Action.INSERT).size() < proposals.size()) {
        return false;
      }
      check(proposals);
      Snapshot.Found stored = find(proposals, run.view().own());
      insert(where(proposals, row -> !stored.keys().get(row)));
      if (onConflict == null) {
        leftAlone.add(stored.rows(), true);
        return true;
      }
      return stored.rows().size() == 0
          || resolve(onConflict, stored.rows(), where(proposals, stored.keys()::get));
    }

    private boolean resolve(PlannedQuery onConflict, Batch stored, Batch proposals) {
      int idField = layout.columns();
      int stampField = idField + 1;
      if (IntStream.range(0, stored.size())
          .anyMatch(row -> longAt(stored, stampField, row) == run.stamp())) {
        return false;
      }
      Vector[] excluded =
          Arrays.copyOf(BulkDraft.changedOf(proposals, layout).columns(), layout.columns());
      Batch conflicts = Batches.beside(stored, new Batch(excluded, stored.size()));
      List<Batch> updates =
          Batches.drain(
              run.execution()
                  .open(onConflict, Source.Role.CONFLICTS, new MemorySource(List.of(conflicts))));
      if (updates.stream().mapToInt(Batch::size).sum() < stored.size()) {
        LongSet updated = new LongOpenHashSet();
        for (Batch some : updates) {
          IntStream.range(0, some.size())
              .forEach(row -> updated.add(longAt(some, Proposal.ID, row)));
        }
        Batch rest = where(stored, row -> !updated.contains(longAt(stored, idField, row)));
        Vector[] fields = rest.columns().clone();
        fields[stampField] =
            Vectors.constant(SqlType.INT8, run.services().ids().next(), rest.size());
        leftAlone.add(new Batch(fields, rest.size()), false);
      }
      return updates.stream().allMatch(this::update);
    }

    private Snapshot.Found find(Batch proposals, Snapshot table) {
      Batch rows = BulkDraft.changedOf(proposals, layout);
      return table.findEach(Batches.select(rows, layout.keyColumns(RowKey.PRIMARY)));
    }

    private void insert(Batch proposals) {
      int size = proposals.size();
      if (size > 0) {
        long first = run.services().ids().range(size);
        long[] ids = LongStream.range(first, first + size).toArray();
        write(proposals, new Vector.Longs(ids, null, size), false);
        rowDelta += size;
      }
    }

    private boolean update(Batch proposals) {
      check(proposals);
      write(proposals, proposals.columns()[Proposal.ID], false);
      return BulkDraft.keepPrimaryKeys(proposals, layout);
    }

    private void check(Batch proposals) {
      if (proposals.size() > 0) {
        Constraints.check(run, BulkDraft.changedOf(proposals, layout), 0);
      }
    }

    private void write(Batch proposals, Vector ids, boolean deletes) {
      changed.add(BulkDraft.fieldsOf(proposals, layout, ids, run.stamp()), deletes);
      count += proposals.size();
    }

    @Nullable MergedChunk finish() {
      Change change = changed.finish();
      Change alone = leftAlone.finish();
      Program.OnConflict<PlannedQuery> onConflict = run.program().onConflict();
      if (onConflict != null && onConflict.update() == null) {
        return new MergedChunk(change, Changes.NONE, alone, count, rowDelta, metIds);
      }
      return alone.equals(Changes.NONE) || run.changes().areApart(change, alone)
          ? new MergedChunk(change, alone, Changes.NONE, count, rowDelta, metIds)
          : null;
    }

    @Override
    public void close() {
      changed.close();
      leftAlone.close();
      met.release();
    }
  }

  private static Batch having(Batch proposals, Program.Action action) {
    return where(proposals, row -> Proposal.actionOf(longAt(proposals, 0, row)) == action);
  }

  private static Batch where(Batch batch, IntPredicate test) {
    int[] rows = IntStream.range(0, batch.size()).filter(test).toArray();
    return rows.length == batch.size() ? batch : Batches.gather(batch, rows, rows.length);
  }

  private static long longAt(Batch batch, int column, int row) {
    return (Long) requireNonNull(batch.columns()[column].get(row));
  }
}
