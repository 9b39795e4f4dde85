package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.controlapi.Flip;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The fleet's quarantine as this proxy's mirror has it. The mirror is at least as new as any
 * statement's read point.
 */
public final class Quarantines {
  private static final Entry.Name NAME = Quarantine.TYPE.name(Quarantine.KEY);
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);

  private record Decoded(long definitionsAt, Quarantine quarantine, long changedAt) {}

  private final Mirror mirror;
  private final RecordWriter writer;
  private volatile Decoded last = new Decoded(-1, Quarantine.EMPTY, 0);

  public Quarantines(Mirror mirror, RecordWriter writer) {
    this.mirror = mirror;
    this.writer = writer;
  }

  public static @Nullable Item recordIn(Entries entries) {
    return entries.byName(NAME);
  }

  public static Quarantine in(Entries entries) {
    Item item = recordIn(entries);
    return item == null ? Quarantine.EMPTY : Quarantine.TYPE.read(item.entry());
  }

  /** Brings the mirror up to date, for work that has no read point of its own. */
  Quarantine confirmed() {
    return in(mirror.confirmed(Deadline.after(MAX_WAIT)));
  }

  /** For a statement that has taken a new read point since it was planned. */
  void catchUpTo(ReadPoint point) {
    if (mirror.current().definitionsAt() < point.definitionsAt()) {
      RetryBudget.waitFor(deadline -> mirror.atLeast(point, deadline));
    }
  }

  Entries entries() {
    return mirror.current();
  }

  Quarantine current() {
    return decoded().quarantine();
  }

  /** The position of its last change. */
  long changedAt() {
    return decoded().changedAt();
  }

  private Decoded decoded() {
    Entries entries = mirror.current();
    Decoded decoded = last;
    if (decoded.definitionsAt() != entries.definitionsAt()) {
      Item record = recordIn(entries);
      decoded =
          new Decoded(
              entries.definitionsAt(),
              in(entries),
              record == null ? 0 : record.entry().definedAt());
      last = decoded;
    }
    return decoded;
  }

  /**
   * Applies the change to the newest quarantine, with other changes in the same commit. Nothing is
   * committed if it changes nothing.
   */
  public void update(UnaryOperator<Quarantine> change, EntryChange... also) {
    for (Deadline deadline = Deadline.after(MAX_WAIT); !deadline.passed(); ) {
      Entries entries = mirror.confirmed(deadline);
      Item item = entries.byName(NAME);
      Quarantine next = change.apply(in(entries));
      if (next.equals(in(entries))) {
        return;
      }
      EntryChange own =
          item == null
              ? Quarantine.TYPE.create(Quarantine.KEY, writer.newId(), next)
              : Quarantine.TYPE.replace(item.entry(), next);
      if (writer.commit(
          Stream.concat(Stream.of(own), Stream.of(also)).toArray(EntryChange[]::new))) {
        try {
          mirror.confirmed(deadline);
        } catch (RpcException _) {
          // The change is made, and the next read point brings it to the mirror.
        }
        return;
      }
    }
    throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the quarantine keeps changing");
  }

  /**
   * Stores the report and its ban. A write's table goes back to engine A, and what B has under way
   * on it can never commit.
   */
  void open(LongFunction<DriftReport> withId, long[] writtenOnB) {
    long entryId = writer.newId();
    DriftReport report = withId.apply(entryId);
    update(
        quarantine ->
            quarantine.banOn(report.shape(), List.of()).isPresent()
                ? quarantine
                : quarantine.with(
                    new Quarantine.Ban(report.id(), report.shape(), report.suspectRule())),
        DriftReport.TYPE.create(String.valueOf(report.id()), entryId, report));
    if (writtenOnB.length > 0) {
      // The report is its record so far: nothing may come between a ban and this flip.
      writer.flip(writtenOnB, Engine.A, true);
      writer.note(
          Engine.A,
          writtenOnB,
          requireNonNull(report.names()),
          Flip.AUTOMATIC,
          "drift report " + report.id(),
          Deadline.after(MAX_WAIT));
    }
  }
}
