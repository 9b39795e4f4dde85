package turntable.catalog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Edition;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Sighting;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.Tails;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.net.Address;
import turntable.net.codec.Codec;

/** What a member answers. */
public sealed interface Reply {
  /** Not the leader, not caught up or too busy. A Submit may have been applied all the same. */
  record Unavailable() implements Reply {}

  /** A reply that says how far the log had come. An earlier release does not. */
  interface Stamped {
    @Nullable Sighting sighting();
  }

  record Confirmable(
      int term,
      List<Address> members,
      ReadPoint point,
      Edition edition,
      @Nullable Sighting sighting)
      implements Reply, Stamped {}

  record Updates(EntryUpdates updates) implements Reply {}

  /** The updates are too many for one reply, and must be fetched page by page. */
  record Paged(Request.Copy copy, int pages) implements Reply {}

  record NoSuchCopy() implements Reply {}

  record Found(@Nullable Entry entry) implements Reply {}

  record FormerEntries(@Nullable List<Entry> entries) implements Reply {}

  record Log(@Nullable TableLog log) implements Reply {}

  /** A log of so many versions that neither end's network thread may encode or decode them. */
  record LongLog(byte[] packed) implements Reply {
    private static final Codec<TableLog> CODEC = Codec.tagged(TableLog.class);

    public static LongLog of(TableLog log) {
      return new LongLog(CODEC.toBytes(log));
    }

    public TableLog unpack() {
      return CODEC.fromBytes(packed);
    }
  }

  /** For each pull a Log, or Unavailable if it must be asked for by itself. */
  record Logs(List<Reply> logs) implements Reply {}

  /** {@code chunk} is null if the member does not hold the copy that was asked for. */
  record Exported(int chunks, @Nullable StateChunk chunk) implements Reply {}

  /** If some of the commands are {@code forgotten}, there are no batches. */
  record Batches(boolean forgotten, List<AppliedBatch> batches, long nowMillis) implements Reply {}

  record Tables(Tails tails) implements Reply {}

  record Announced(Announcements announcements) implements Reply {}

  /** {@code earlier} answers PositionBefore, unless an earlier release does. */
  record Position(long position, @Nullable Earlier earlier, @Nullable Horizons open)
      implements Reply {
    public Position(long position) {
      this(position, null, null);
    }

    public Position(Horizons open) {
      this(open.least(), null, open);
    }

    public Position(Earlier earlier) {
      this(earlier.position(), earlier, null);
    }
  }

  /** The time-zone rules, and the position at which they were set. */
  record ZoneRules(long at, byte[] rules) implements Reply {}

  record Results(List<Command.Result> results, @Nullable Sighting sighting)
      implements Reply, Stamped {}

  /** {@code update} is null if the sender's fleet is current. */
  record Alive(
      @Nullable FleetUpdate update,
      int nextHeartbeatMillis,
      Edition edition,
      @Nullable Sighting sighting)
      implements Reply, Stamped {}

  /**
   * The log of {@code now} has the entries of the term that was {@code seen} through {@code end}.
   */
  record Accounted(Sighting seen, long end, Sighting now) implements Reply {
    public boolean shows(Sighting earlier, Sighting later) {
      return seen.isOfSameTermAs(earlier) && earlier.index() <= end && now.isOfSameTermAs(later);
    }
  }

  record Description(Standing standing, CatalogState.Totals totals) implements Reply {}

  /** An operator's request was carried out, unless there is a refusal. */
  record Done(@Nullable String refusal) implements Reply {}
}
