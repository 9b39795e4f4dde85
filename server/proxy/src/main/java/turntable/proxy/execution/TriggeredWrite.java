package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.TriggerEvent;
import turntable.proxy.trigger.EventQueue;
import turntable.proxy.trigger.Firing;
import turntable.proxy.trigger.WriteTriggers;
import turntable.proxy.trigger.WriteTriggers.Change;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Trigger;

/**
 * A write that may fire triggers. Each row is locked, goes through its BEFORE triggers, and waits
 * to be sent with others. They are all sent before any routine looks at their table.
 */
final class TriggeredWrite implements ChangeSink {
  /** A change that its triggers have let through, also as the writer takes it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Passed(
      Change change,
      Trigger.Event meant,
      @Nullable Object[] forWriter,
      int sentColumns,
      Traces traces)
      implements PiecedWrite.Unsent {
    @Override
    public @Nullable Object[] asSent() {
      return Arrays.copyOf(forWriter, sentColumns);
    }
  }

  private final StatementHost host;
  private final PiecedWrite write;
  private final WriteTriggers triggers;
  private final List<Definition.TableColumn> columns;
  private final Program.@Nullable OnConflict<Plan> onConflict;
  private final WaitingRows<Passed> unsent;
  private final boolean upserts;
  private final @Nullable EventQueue ownEvents;

  /** The rows that an upsert has written, which must not be in the way of its later ones. */
  private final Set<List<?>> upserted = new HashSet<>();

  private long count;

  /** {@code shared} is the statement's queue, or null for a write that can fire no trigger. */
  TriggeredWrite(StatementHost host, PiecedWrite write, @Nullable EventQueue shared) {
    EventQueue events = shared != null ? shared : new EventQueue(host);
    this.ownEvents = shared != null ? null : events;
    Entries entries = write.confirmed.entries();
    this.host = host;
    this.write = write;
    this.unsent = new WaitingRows<>(host, this::writeLot);
    this.triggers =
        new WriteTriggers(
            new Firing(host, entries, write.plan.formulas(entries), write::onSnapshot),
            Objects.requireNonNullElse(
                write.program.fires(), new Program.Fires(write.table.id(), List.of(), List.of())),
            events,
            write.view());
    this.columns = write.table.definition().columns();
    this.onConflict = write.program.onConflict();
    this.upserts = onConflict != null && onConflict.update() != null;
    if (write.program.command() == Program.Command.MERGE) {
      write.lockForUpdate(change ->
          eventOf(change) == Trigger.Event.DELETE
              && triggers.firesBefore(changeOf(change, oldRowOf(change))));
    }
  }

  @Override
  public void begin() {
    triggers.beforeStatement();
  }

  /** No row waits that is not locked. */
  @Override
  public void lock() {}

  @Override
  public long end() {
    triggers.afterStatement();
    return count;
  }

  @Override
  public void close() {
    unsent.close();
    if (ownEvents != null) {
      ownEvents.endStatement();
    }
  }

  @Override
  public void take(List<@Nullable Object[]> lot) {
    if (write.table.definition() instanceof Definition.View) {
      lot.forEach(this::leaveToTriggers);
      return;
    }
    write.forEachLocked(
        lot,
        write::asWritten,
        (change, requireUntouched) -> {
          Passed passed = pass(change, oldRowOf(change), requireUntouched);
          if (passed != null) {
            hold(passed);
          }
        });
  }

  private void leaveToTriggers(@Nullable Object[] change) {
    Change done = triggers.insteadOf(changeOf(change, oldRowOf(change)));
    if (done != null) {
      count++;
      write.keep(withExtras(withRow(change, done)), Traces.now(host));
    }
  }

  /** It follows the new row. */
  private @Nullable Object[] oldRowOf(@Nullable Object[] change) {
    return Arrays.copyOfRange(write.rowOf(change), columns.size(), 2 * columns.size());
  }

  /** The new row, and what RETURNING needs besides. That follows any old row. */
  private @Nullable Object[] withExtras(@Nullable Object[] change) {
    @Nullable Object[] row = write.rowOf(change);
    if (write.program.command() == Program.Command.INSERT) {
      return row;
    }
    int width = columns.size();
    System.arraycopy(row, 2 * width, row, width, row.length - 2 * width);
    return Arrays.copyOf(row, row.length - width);
  }

  private static Trigger.Event eventOf(@Nullable Object[] change) {
    return Trigger.Event.valueOf(
        Program.Action.values()[((Long) requireNonNull(change[PiecedWrite.ACTION])).intValue()]
            .name());
  }

  private Change changeOf(@Nullable Object[] change, @Nullable Object[] stored) {
    Trigger.Event event = eventOf(change);
    return new Change(
        event == Trigger.Event.INSERT ? null : Arrays.copyOf(stored, columns.size()),
        event == Trigger.Event.DELETE ? null : Arrays.copyOf(write.rowOf(change), columns.size()));
  }

  private @Nullable Object[] withRow(@Nullable Object[] change, Change decided) {
    @Nullable Object[] changed = change.clone();
    System.arraycopy(decided.row(), 0, changed, write.firstColumn(), columns.size());
    if (decided.newRow() == null) {
      changed[PiecedWrite.ACTION] = (long) Program.Action.DELETE.ordinal();
    }
    return changed;
  }

  /** Null if a trigger skips it. */
  private @Nullable Passed pass(
      @Nullable Object[] change, @Nullable Object[] stored, Runnable requireUntouched) {
    Change decided = triggers.before(changeOf(change, stored), onConflict == null);
    if (decided == null) {
      return null;
    }
    requireUntouched.run();
    @Nullable Object[] forWriter = withRow(change, decided);
    write.requireChecks(forWriter, this::flush);
    requireUntouched.run();
    write.noteChanged(change);
    return passed(decided, eventOf(change), forWriter);
  }

  private Passed passed(Change change, Trigger.Event meant, @Nullable Object[] forWriter) {
    return new Passed(
        change, meant, forWriter, write.firstColumn() + columns.size(), Traces.now(host));
  }

  private void hold(Passed passed) {
    boolean alone =
        write.rowByRow || (upserts ? !write.upsertsInLots : triggers.goesAlone(passed.change()));
    if (alone) {
      flush();
    }
    unsent.add(passed, passed.forWriter());
    if (alone) {
      flush();
    }
  }

  @Override
  public void flush() {
    unsent.flush();
  }

  private void writeLot(List<Passed> lot) {
    if (upserts) {
      upsert(lot);
      return;
    }
    write.write(lot, (part, result) -> noteSent(part, ValueRows.of(result).all()));
  }

  private void noteSent(List<Passed> lot, List<@Nullable Object[]> inserted) {
    if (onConflict == null) {
      lot.forEach(this::noteWritten);
    } else {
      Iterator<Traces> traces = write.tracesOf(lot, inserted).iterator();
      for (@Nullable Object[] row : inserted) {
        // The extra columns are the same for every row of an insert.
        Change made = new Change(null, row);
        @Nullable Object[] change = withRow(lot.getFirst().forWriter(), made);
        noteWritten(
            new Passed(
                made, Trigger.Event.INSERT, change, lot.getFirst().sentColumns(), traces.next()));
      }
    }
  }

  private List<@Nullable Object[]> send(int piece, List<Passed> lot) {
    return ValueRows.of(
            write.send(piece, lot.stream().<@Nullable Object[]>map(Passed::asSent).toList()))
        .all();
  }

  /** The writer inserts each row, or else locks and returns the one that is in its way. */
  private void upsert(List<Passed> lot) {
    List<@Nullable Object[]> stored = send(write.pieces.write(), lot);
    Set<Object> met = new HashSet<>();
    int from = 0;
    for (int i = 0; i < lot.size(); i++) {
      Object id = stored.get(i)[columns.size()];
      if (id != null && !met.add(id)) {
        // It matters what became of the row the first time.
        resolve(lot.subList(from, i), stored.subList(from, i));
        from = i;
      }
    }
    resolve(lot.subList(from, lot.size()), stored.subList(from, lot.size()));
  }

  /**
   * {@code stored} has a row for each insert. Only one that was in the way has an id and a stamp.
   */
  private void resolve(List<Passed> inserts, List<@Nullable Object[]> stored) {
    int width = columns.size();
    Map<@Nullable Object, @Nullable Object[]> conflicts = new LinkedHashMap<>();
    for (int i = 0; i < inserts.size(); i++) {
      @Nullable Object[] row = stored.get(i);
      if (row[width + 1] instanceof Long stamp) {
        if (upserted.contains(Firing.imageOf(row, columns))
            || write.hasChanged(row[width])
            || write.hasWritten(stamp)) {
          throw PiecedWrite.affectedTwice("ON CONFLICT DO UPDATE");
        }
        @Nullable Object[] both = Arrays.copyOf(row, row.length + width);
        System.arraycopy(inserts.get(i).change().row(), 0, both, row.length, width);
        conflicts.put(row[width], both);
      }
    }
    UntouchedRows untouched = new UntouchedRows(write);
    Map<@Nullable Object, Passed> updates = new LinkedHashMap<>();
    for (@Nullable Object[] change : write.onConflict(List.copyOf(conflicts.values()))) {
      Runnable requireUntouched = () -> untouched.requireFirstOf(Collections.singletonList(change));
      requireUntouched.run();
      Passed update =
          pass(change, requireNonNull(conflicts.get(change[PiecedWrite.ROW_ID])), requireUntouched);
      if (update != null) {
        updates.put(change[PiecedWrite.ROW_ID], update);
      }
    }
    if (!updates.isEmpty()) {
      var _ = send(write.pieces.update(), List.copyOf(updates.values()));
    }
    for (int i = 0; i < inserts.size(); i++) {
      Object id = stored.get(i)[width];
      Passed written = id == null ? inserts.get(i) : updates.get(id);
      if (written != null) {
        noteUpserted(written);
      }
    }
  }

  private void noteUpserted(Passed passed) {
    upserted.add(Firing.imageOf(passed.change().row(), columns));
    write.hold(3 * TriggerEvent.bytesOf(passed.change().row()));
    noteWritten(passed);
  }

  private void noteWritten(Passed passed) {
    write.requireIndexRights(passed.change(), triggers);
    triggers.after(passed.change(), passed.meant());
    if (passed.change().newRow() != null || passed.meant() == Trigger.Event.DELETE) {
      count++;
      write.keep(withExtras(passed.forWriter()), passed.traces());
    }
  }
}
