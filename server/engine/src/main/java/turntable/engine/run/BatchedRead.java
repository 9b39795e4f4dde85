package turntable.engine.run;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Call;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.engineapi.ReadBatch.Outcome;
import turntable.engineapi.Reply;
import turntable.engineapi.Values;
import turntable.kernel.vector.BatchStream;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.table.Snapshot;

/** One read of a {@link ReadBatch}. Whatever goes wrong with it only declines it. */
public final class BatchedRead {
  /** Thrown through a read that outgrows a batch. */
  public static final class TooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TooLargeException() {
      super(null, null, false, false);
    }
  }

  private record Surroundings(
      ZoneId timeZone,
      IntervalStyle intervalStyle,
      long transactionTime,
      long statementTime,
      long memoryLimit,
      Runnable pause)
      implements Environment {
    @Override
    public void checkCancelled() {
      pause.run();
    }
  }

  private final Services services;
  private final ReadBatch batch;
  private final int place;
  private final ReadBatch.Read read;
  private final Runnable pause;

  /** {@code pause} is called now and then while it works. */
  public BatchedRead(Services services, ReadBatch batch, int place, Runnable pause) {
    this.services = services;
    this.batch = batch;
    this.place = place;
    this.read = batch.reads().get(place);
    this.pause = pause;
  }

  /** {@code workedNanos} tells how long it has worked. */
  public Answer run(LongSupplier workedNanos) {
    try {
      return answer(workedNanos);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      Throwable cause = failure instanceof Effort.Stopped stopped ? stopped.reason() : failure;
      return Answer.declined(
          place, cause instanceof TooLargeException ? Outcome.TOO_LARGE : Outcome.FAILED);
    }
  }

  private Answer answer(LongSupplier workedNanos) {
    Relation[] tables = new Relation[read.slots().size()];
    for (int slot = 0; slot < tables.length; slot++) {
      Relation table = services.plans().relationIn(read.slots().get(slot));
      if (table == null) {
        return Answer.declined(place, Outcome.UNKNOWN_TABLE);
      }
      tables[slot] = table;
    }
    Compiled plan = services.plans().find(read.plan());
    if (plan == null || !(plan.program() instanceof Program.Read<PlannedQuery>(var query))) {
      return Answer.declined(place, Outcome.UNKNOWN_PLAN);
    }
    Snapshot[] rows = new Snapshot[tables.length];
    long[] versions = new long[batch.position() == 0 ? tables.length : 0];
    for (int slot = 0; slot < tables.length; slot++) {
      Snapshot snapshot = snapshotOf(tables[slot], read.slots().get(slot).version());
      if (snapshot == null) {
        return Answer.declined(place, Outcome.NOT_LOADED);
      }
      rows[slot] = snapshot;
    }
    Arrays.setAll(versions, slot -> rows[slot].version());
    Reply.Rows all = encode(query, rows);
    return all.more()
        ? Answer.declined(place, Outcome.TOO_LARGE)
        : new Answer(
            place,
            Outcome.ANSWERED,
            all.dataRows(),
            (int) all.count(),
            versions,
            (int) (workedNanos.getAsLong() / 1_000));
  }

  private @Nullable Snapshot snapshotOf(Relation table, long version) {
    Definition.Table definition = (Definition.Table) table.definition();
    return version == Call.Table.NEWEST
        ? services.tables().newestSeen(table.id(), definition)
        : services.tables().at(table.id(), version, batch.position(), definition);
  }

  /** No proxy counts an answer that is as short as this allows. */
  private Reply.Rows encode(PlannedQuery query, Snapshot[] rows) {
    ReadBatch.Manner manner = batch.manners().get(read.manner());
    ZoneId zone = SessionZones.of(manner.zone());
    BatchStream stream =
        query.open(
            slot -> rows[slot],
            Values.decode(read.parameters()),
            surroundings(manner, services.zoneOfQueries(zone)));
    try (DataRows encoded =
        new DataRows(stream, query.codecs(), read.binary(), false, surroundings(manner, zone))) {
      return encoded.next(WorkMemory.LARGE_BYTES);
    }
  }

  private Environment surroundings(ReadBatch.Manner manner, ZoneId zone) {
    return new Surroundings(
        zone,
        manner.intervalStyle(),
        read.transactionTime(),
        read.statementTime(),
        manner.memoryBytes(),
        pause);
  }
}
