package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Applying;
import turntable.sql.SqlState;

/** Applies a run of whole source transactions in one of this cluster's, with their position. */
final class Applier {
  /** Hears of each change that is applied, by the source's numbers for both. */
  interface Tracker {
    void note(long table, int transaction, boolean leavesRow);
  }

  private final Source source;
  private final Sql target;
  private final Progress progress;
  private final long oneByOneUntil;
  private final boolean stopsAtDoubt;
  private final Tracker tracker;

  // All by the tables' ids on the source.
  private final Map<Long, Output.Relation> relations = new HashMap<>();
  private final Map<Long, NetChanges> tables = new HashMap<>();
  private final Set<Long> newlyDescribed = new HashSet<>();
  private final Set<Long> skipped = new HashSet<>();
  private final Set<Long> suspected = new HashSet<>();
  final Set<Long> truncated = new HashSet<>();
  private final Map<Long, Long> rootsOfWrittenPartitions = new HashMap<>();
  private long lastDescribed;
  private long beingWritten;

  /** Since the last commit. */
  private final Set<NetChanges> written = new HashSet<>();

  /** The same, with the position of the last change to each table that is not followed. */
  private final Map<Long, Long> skippedUntil = new HashMap<>();

  private long transaction;
  private int transactionNumber;
  private @Nullable Applying announced;

  /**
   * @param oneByOneUntil up to this position, no change is gathered with another
   * @param stopsAtDoubt whether it starts over at a table that needs a comparison
   */
  Applier(
      Source source,
      Sql target,
      Progress progress,
      long oneByOneUntil,
      boolean stopsAtDoubt,
      Tracker tracker) {
    this.tracker = tracker;
    this.source = source;
    this.target = target;
    this.progress = progress;
    this.oneByOneUntil = oneByOneUntil;
    this.stopsAtDoubt = stopsAtDoubt;
  }

  /** The position of the commit of the newest transaction that has begun. */
  long transaction() {
    return transaction;
  }

  boolean isOfOneMoment() {
    return progress.isOfOneMoment();
  }

  boolean goesOneByOne() {
    return transaction <= oneByOneUntil;
  }

  private Applying usually() {
    return goesOneByOne() ? Applying.ONE_BY_ONE : Applying.GATHERED;
  }

  private void announce(Applying now) throws SQLException {
    if (now != announced) {
      target.run("SET " + Applying.SETTING + " = '" + now + "'");
      announced = now;
    }
  }

  void take(Output message) throws SQLException {
    switch (message) {
      case Output.Begin begin -> {
        transaction = begin.commitPosition();
        transactionNumber = begin.transaction();
        lastDescribed = 0;
        if (transaction >= progress.position()) {
          announce(usually());
        }
      }
      case Output.Relation relation -> {
        newlyDescribed.add(relation.id());
        lastDescribed = relation.id();
        if (!relation.equals(relations.put(relation.id(), relation))) {
          flush();
          tables.remove(relation.id());
        }
      }
      case Output.Change change -> {
        NetChanges table = tableFor(change.relation());
        // Before a partition's first change under its root's id, the source describes the
        // partition.
        if (table != null && lastDescribed != 0 && lastDescribed != change.relation()) {
          rootsOfWrittenPartitions.put(lastDescribed, change.relation());
        }
        lastDescribed = 0;
        if (table != null) {
          tracker.note(change.relation(), transactionNumber, change.after() != null);
        }
        if (table != null && goesOneByOne()) {
          beingWritten = change.relation();
          table.writer.write(change);
          beingWritten = 0;
        } else if (table != null) {
          table.add(change);
        }
      }
      case Output.Oversized change -> {
        NetChanges table = tableFor(change.relation());
        if (table != null) {
          beingWritten = change.relation();
          throw BoundedMessages.tooLarge(table.writer.layout.table().name(), change.bytes());
        }
      }
      case Output.Truncate truncate -> truncate(truncate);
      case Output.Commit _, Output.Remark _ -> {}
    }
  }

  /** Some commands change rows and are followed by no message. */
  int requireAllFollowed() throws SQLException {
    // A commit can arrive before the source's other sessions see the table that it made.
    Set<Long> ids = new HashSet<>(skipped);
    ids.addAll(progress.followedIds());
    ids.addAll(source.partitionsBeside(progress.followedIds()));
    for (long id : source.unlogged()) {
      Progress.Copy copy = progress.copyOf(id);
      if (copy != null && target.has(copy.name())) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s is unlogged on the source, which sends none of its changes",
            copy.name());
      }
    }
    return requireFollowed(ids);
  }

  /** Only while nothing else is uncommitted. */
  void advanceHorizons(SentWrites sent) throws SQLException {
    sent.advanceHorizons(source, target, progress);
  }

  /** Returns how many of them are published and followed. */
  private int requireFollowed(Collection<Long> ids) throws SQLException {
    List<Published> published = Published.among(source, ids);
    // Only the whole list says whether a partition is published by itself or by its root.
    if (published.stream().anyMatch(this::needsAttention)
        && source.published().stream().anyMatch(this::needsAttention)) {
      throw new StartOver("a table must be copied or compared");
    }
    return (int) published.stream().filter(progress::follows).count();
  }

  private boolean needsAttention(Published table) {
    return !progress.follows(table)
        || progress.hasNewColumns(table)
        || (stopsAtDoubt && (progress.doubts(table) || progress.hasOnlyGrown(table)));
  }

  void giveUpIfOnlyACopyCures(SQLException failure) throws SQLException {
    if (comesOfMissedRows(failure) || isUnstorableInEmptiedTable(failure)) {
      progress.giveUp(target, beingWritten);
      throw new StartOver("a table must be copied again");
    }
  }

  /** Whether a row is missing or in the way, and that may come from unsent changes. */
  private boolean comesOfMissedRows(SQLException failure) throws SQLException {
    return Sql.is(failure, SqlState.UNIQUE_VIOLATION, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
        && Published.among(source, List.of(beingWritten)).stream()
            .anyMatch(table -> table.complete() && progress.doubts(table));
  }

  /**
   * The source's log keeps such a row even once it is mended there, so only a later copy gets past
   * it. Triggers would miss the changes up to that copy.
   */
  private boolean isUnstorableInEmptiedTable(SQLException failure) throws SQLException {
    Progress.Copy copy = progress.copyOf(beingWritten);
    return copy != null
        && String.valueOf(failure.getSQLState()).matches("22...|54...|53200|0A000")
        && target.isEmpty(copy.name())
        && !Table.firesTriggers(target, copy.name());
  }

  /** Null if this cluster has the transaction's changes to it already, or does not want them. */
  private @Nullable NetChanges tableFor(long id) throws SQLException {
    if (transaction < progress.position()) {
      return null;
    }
    // The source describes a table before its first change, and again after any command on it.
    if (newlyDescribed.remove(id)) {
      requireFollowed(List.of(id));
    }
    Progress.Copy copy = progress.copyOf(id);
    if (copy == null) {
      skipped.add(id);
      skippedUntil.put(id, transaction);
    }
    if (copy == null || transaction < copy.position()) {
      return null;
    }
    if (!tables.containsKey(id)) {
      if (!target.has(copy.name()) && Published.among(source, List.of(id)).isEmpty()) {
        progress.giveUp(target, id);
        return null;
      }
      Layout layout = Layout.of(source, requireNonNull(relations.get(id)), target, copy);
      if (layout.misnamed()) {
        suspected.add(id);
      }
      tables.put(id, new NetChanges(new RowWriter(target, layout)));
    }
    NetChanges table = requireNonNull(tables.get(id));
    written.add(table);
    return table;
  }

  private void truncate(Output.Truncate truncate) throws SQLException {
    flush();
    lastDescribed = 0;
    List<String> names = new ArrayList<>();
    boolean inPart = false;
    for (long id : truncate.relations()) {
      NetChanges table = tableFor(id);
      inPart |= table == null || table.writer.layout.isPartition();
      if (table != null) {
        truncated.add(id);
        names.add(table.writer.layout.table().name());
      }
    }
    if (!names.isEmpty()) {
      announce(inPart ? Applying.PART_OF_TRUNCATE : usually());
      target.run(
          "TRUNCATE "
              + String.join(", ", names)
              + (truncate.restartsIdentity() ? " RESTART IDENTITY" : ""));
      announce(usually());
    }
  }

  void flush() throws SQLException {
    requireNoTriggerMissed();
    for (NetChanges table : tables.values()) {
      table.flush();
    }
  }

  /** The proxy refuses a gathered write that meets a trigger, but cannot see one never sent. */
  private void requireNoTriggerMissed() throws SQLException {
    List<Table> merged = new ArrayList<>();
    for (NetChanges table : tables.values()) {
      if (table.takeWhetherAnyWasHidden()) {
        merged.add(table.writer.layout.table());
      }
    }
    if (!merged.isEmpty() && Table.anyFiresTriggers(target, merged)) {
      throw Sql.refusal(
          SqlState.TRIGGER_PROTOCOL_VIOLATED, "a trigger needs each change by itself");
    }
  }

  /** A partition that has come and gone leaves the stamp as it was, and its rows here. */
  private void doubtRootsOfVanishedPartitions() throws SQLException {
    for (Map.Entry<Long, Long> each : rootsOfWrittenPartitions.entrySet()) {
      for (Published root : Published.among(source, List.of(each.getValue()))) {
        if (!root.relatives().contains(each.getKey()) || progress.doubts(root)) {
          progress.doubt(target, root);
        }
      }
    }
    rootsOfWrittenPartitions.clear();
  }

  /** For a while, a publication may have sent a followed partition's changes as its root's. */
  private void suspectRelativesOfSkippedTables() throws SQLException {
    if (skippedUntil.isEmpty()) {
      return;
    }
    for (Published table : Published.among(source, progress.followedIds())) {
      long copiedAt = requireNonNull(progress.copyOf(table.id())).position();
      if (table.relatives().stream()
          .anyMatch(id -> id != table.id() && skippedUntil.getOrDefault(id, -1L) >= copiedAt)) {
        suspected.add(table.id());
      }
    }
    skippedUntil.clear();
  }

  /** Only between the source's transactions, when all before {@code position} have been taken. */
  void commit(long position, History history) throws SQLException {
    flush();
    // Only now that their locks are held is the answer sure.
    for (NetChanges table : written) {
      if (!table.writer.layout.table().hasSameColumnsOn(target)) {
        throw new StartOver("a table was altered here");
      }
    }
    written.clear();
    doubtRootsOfVanishedPartitions();
    suspectRelativesOfSkippedTables();
    for (long id : suspected) {
      progress.suspect(target, id);
    }
    progress.advance(target, position, history);
    target.connection().commit();
    if (stopsAtDoubt && !suspected.isEmpty()) {
      throw new StartOver("a table must be compared");
    }
    suspected.clear();
  }
}
