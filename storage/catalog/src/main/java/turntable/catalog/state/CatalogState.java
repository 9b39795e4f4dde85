package turntable.catalog.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Edition;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Outcome.Rejected;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Room;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.Tails;
import turntable.catalog.state.Command.Result;

/**
 * The state machine. Network threads need its monitor, so that is never held for work on each of
 * many tables. A command holds {@code applying} as well, and may read under that alone. Read points
 * need neither. A command is published to them before the monitor lets anyone else see it.
 */
public final class CatalogState {

  /** Totals for operators. {@code rejections} counts since the cluster was made. */
  public record Totals(
      long position, long horizon, int tables, long tailBytes, Map<Reason, Long> rejections) {}

  private final Object applying = new Object();
  private final LongArrayList changed = new LongArrayList();
  private final PublishedTables published;
  private final TableSet tables;
  private final Entries entries;
  private final IdMemory ids;
  private final LockHistories locks = new LockHistories(this::noteChanged);
  private final Map<Long, Long> counters;
  private final Sequences sequences = new Sequences();
  private final Past past = new Past();
  private final RecentAnnouncements announcements = new RecentAnnouncements();
  private final Map<Reason, Long> rejections = new EnumMap<>(Reason.class);
  private long position;
  private Horizons horizons;
  private byte[] zoneRules = new byte[0];
  private volatile Edition edition = Edition.NONE;
  private StateChunk.@Nullable LongMemory longMemory;

  /** Null in a log that has not set one yet, where nothing is bounded. */
  private @Nullable Room room;

  public CatalogState(Limits limits) {
    this(limits, List.of(new StateChunk.Header(0, 0, 0, Map.of(), Map.of())));
  }

  public CatalogState(Limits limits, List<StateChunk> snapshot) {
    StateChunk.Header header = (StateChunk.Header) snapshot.getFirst();
    KeyBuckets buckets = new KeyBuckets(header.position());
    published = new PublishedTables(buckets, sequences.leases());
    tables = new TableSet(limits, buckets, this::noteChanged);
    entries = new Entries(header.definitionsAt());
    ids = new IdMemory(limits.idPositions());
    counters = new TreeMap<>(header.counters());
    rejections.putAll(header.rejections());
    position = header.position();
    horizons = Horizons.allAt(header.horizon());
    for (StateChunk chunk : snapshot) {
      switch (chunk) {
        case StateChunk.Header _, StateChunk.Absent _ -> {}
        case StateChunk.PastBounds bounds -> past.restore(bounds);
        case StateChunk.TickRun run -> past.restore(run);
        case StateChunk.FormerEntryRun run -> run.entries().forEach(past.restoring()::add);
        case StateChunk.FormerTableRun run -> run.tables().forEach(past.restoring()::add);
        case StateChunk.Bounds bounds -> room = bounds.room();
        case StateChunk.InForce inForce -> {
          edition = inForce.edition();
          zoneRules = inForce.zoneRules();
        }
        case StateChunk.HorizonsApart apart -> horizons = horizons.atLeast(apart.horizons());
        case StateChunk.LastAnnounced last -> announcements.restore(last);
        case StateChunk.LongMemory memory -> lengthenMemory(memory);
        case StateChunk.EntryRun run -> run.entries().forEach(entries::restore);
        case StateChunk.TableRun run -> run.tables().forEach(tables::put);
        case StateChunk.LockRun run -> run.tables().forEach(locks::put);
        case StateChunk.TotalRun run -> run.rows().forEach(tables.totals()::put);
        case StateChunk.KeyRun run -> run.writes().forEach(tables.recentKeys()::add);
        case StateChunk.OutcomeRun run -> run.outcomes().forEach(ids::add);
        case StateChunk.SequenceRun run -> run.sequences().forEach(sequences::put);
        case StateChunk.TurnRun run -> run.turns().forEach(sequences::put);
        case StateChunk.LeaseRun run -> run.sequences().forEach(sequences.leases()::put);
        case StateChunk.OriginRun run -> run.origins().forEach(sequences::put);
        case StateChunk.AlterationRun run -> run.counts().forEach(sequences::put);
      }
    }
    publish();
    published.forgetOldChanges();
  }

  private void noteChanged(long tableId) {
    // A commit changes its table's locks and then its rows.
    if (changed.isEmpty() || changed.topLong() != tableId) {
      changed.add(tableId);
    }
  }

  private void publish() {
    changed.forEach(id -> published.stage(position, id, tables.get(id), locks));
    changed.clear();
    published.publish(position, entries.definitionsAt());
  }

  /** {@code timeMillis} is only recorded, for history. */
  public Result apply(Command command, long timeMillis) {
    synchronized (applying) {
      TableSet.PreparedFlip flip =
          switch (command) {
            case Command.Flip plain -> prepare(plain, false, timeMillis);
            case Command.ForceFlip(CommitId id, long[] tableIds, Engine to) ->
                prepare(new Command.Flip(id, tableIds, to, true), true, timeMillis);
            case Command.WriteAndFlip(
                    Commit commit,
                    long[] tableIds,
                    Engine to,
                    boolean distrust) ->
                prepare(
                    new Command.Flip(commit.id(), tableIds, to, distrust), distrust, timeMillis);
            default -> null;
          };
      Result result;
      synchronized (this) {
        result =
            apply(
                command,
                () -> new Outcome.Committed(position, Objects.requireNonNull(flip).takeEffect()),
                timeMillis);
        if (flip != null) {
          changed.addElements(changed.size(), flip.undrafted());
        }
        publish();
      }
      published.forgetOldChanges();
      return result;
    }
  }

  private Result apply(Command command, Supplier<Outcome> flip, long timeMillis) {
    position++;
    if (edition.version() >= Past.SINCE_VERSION) {
      past.advance(position, timeMillis);
    }
    return switch (command) {
      case Command.Write(Commit commit) ->
          new Result.Ended(write(commit, List.of(), List.of(), timeMillis));
      case Command.WriteUnderLocks(Commit commit, List<LockTrace> traces) ->
          new Result.Ended(write(commit, traces, List.of(), timeMillis));
      case Command.WriteAdding(Commit commit, List<LockTrace> traces, List<Addition> additions) ->
          new Result.Ended(write(commit, traces, additions, timeMillis));
      case Command.Resolve(CommitId id) ->
          new Result.Ended(once(id, () -> new Rejected(Reason.CANCELLED, 0)));
      case Command.RefuseRows(CommitId id, Map<Long, Long> chains) -> {
        Outcome outcome = once(id, () -> new Rejected(Reason.DISK_FULL, 0));
        if (outcome instanceof Rejected) {
          chains.forEach(this::endChain);
        }
        yield new Result.Ended(outcome);
      }
      case Command.Flip plain -> new Result.Ended(once(plain.id(), flip));
      case Command.ForceFlip forced -> new Result.Ended(once(forced.id(), flip));
      case Command.WriteAndFlip both ->
          new Result.Ended(
              once(both.commit().id(), () -> writeAndFlip(both.commit(), flip, timeMillis)));
      case Command.SwapCheckpoint swap -> new Result.Swapped(swap(swap));
      case Command.Reserve(long counter, long count) -> reserve(counter, count);
      case Command.UseSequence(SequenceRequest request) ->
          new Result.OfSequence(use(request, false));
      case Command.UseCountedSequence(SequenceRequest request) ->
          new Result.OfSequence(use(request, true));

      case Command.UseSequenceIf(SequenceRequest request, List<EntryChange> conditions) ->
          new Result.OfSequence(
              checkTables(conditions) == null && entries.apply(conditions, position, room) == null
                  ? use(request, true)
                  : new SequenceReply.Moved());
      case Command.SetRoom set -> {
        room = set.room();
        yield new Result.Value(position);
      }
      case Command.RaiseVersion(int version) -> {
        if (edition.version() < Past.SINCE_VERSION && version >= Past.SINCE_VERSION) {
          past.advance(position, timeMillis);
        }
        edition = new Edition(Math.max(version, edition().version()), edition().zoneRulesAt());
        yield new Result.Value(edition.version());
      }
      case Command.SetZoneRules(long expectedAt, byte[] rules) -> {
        if (expectedAt == edition.zoneRulesAt()) {
          zoneRules = rules;
          edition = new Edition(edition().version(), position);
        }
        yield new Result.Value(edition.zoneRulesAt());
      }
      case Command.LengthenMemory _ -> {
        lengthenMemory(new StateChunk.LongMemory(ids.oldestUsable(position)));
        yield new Result.Value(position);
      }
      case Command.AdvanceHorizon(long wanted) ->
          new Result.Value(advanceTo(Horizons.allAt(wanted)).least());
      case Command.AdvanceHorizons(Horizons wanted) -> new Result.Reached(advanceTo(wanted));
    };
  }

  private Horizons advanceTo(Horizons wanted) {
    long before = horizons.least();
    horizons = horizons.atLeast(wanted.atMost(Horizons.allAt(position - 1)));
    long least = horizons.least();
    if (least > before) {
      sequences.forgetDroppedBefore(least);
      past.forgetBefore(least);
    }
    return horizons;
  }

  private long horizonOf(long tableId) {
    return horizonOf(tableId, horizons, entries::get);
  }

  /** A table that no entry shows, as one that is being made, may be in any database. */
  private static long horizonOf(long tableId, Horizons among, LongFunction<@Nullable Entry> byId) {
    if (among.held().isEmpty()) {
      return among.rest();
    }
    Entry table = byId.apply(tableId);
    Entry schema = table == null ? null : byId.apply(table.name().parent());
    return schema != null && schema.kind() == Entry.Kind.SCHEMA
        ? among.of(schema.name().parent())
        : among.least();
  }

  private synchronized Optional<Entry> entryById(long id) {
    return Optional.ofNullable(entries.get(id));
  }

  private void lengthenMemory(StateChunk.LongMemory memory) {
    if (longMemory == null) {
      longMemory = memory;
      ids.lengthen(memory.oldestIdPosition());
      tables.lengthenMemory();
    }
  }

  public Edition edition() {
    return edition;
  }

  public synchronized StateChunk.InForce inForce() {
    return new StateChunk.InForce(edition, zoneRules);
  }

  public synchronized boolean hasLongMemory() {
    return longMemory != null;
  }

  private Outcome once(CommitId id, Supplier<Outcome> attempt) {
    Outcome outcome = ids.find(id, position);
    if (outcome == null) {
      outcome = attempt.get();
      ids.add(new IdMemory.Remembered(id.unique(), position, outcome));
      if (outcome instanceof Rejected rejected) {
        rejections.merge(rejected.reason(), 1L, Long::sum);
      }
    }
    return outcome;
  }

  private Outcome write(
      Commit commit, List<LockTrace> traces, List<Addition> additions, long timeMillis) {
    Outcome outcome = once(commit.id(), () -> attempt(commit, traces, additions, timeMillis));
    if (outcome instanceof Rejected) {
      commit.parts().forEach(part -> endChain(part.tableId(), part.chain()));
    }
    return outcome;
  }

  private void endChain(long tableId, long chain) {
    tables.updateIfPresent(tableId, table -> table.withChainEnded(chain));
  }

  private Outcome attempt(
      Commit commit, List<LockTrace> traces, List<Addition> additions, long timeMillis) {
    Rejected rejected = checkParts(commit, additions);
    if (rejected == null) {
      rejected = checkLocks(traces);
    }
    if (rejected == null) {
      rejected = checkTables(commit.changes());
    }
    if (rejected == null) {
      rejected = sequences.check(commit.changes());
    }
    Collection<Entry> replaced = entries.replacedBy(commit.changes());
    Set<Long> temporary =
        replaced.isEmpty()
            ? Set.of()
            : replaced.stream()
                .filter(this::isTemporary)
                .map(Entry::id)
                .collect(Collectors.toSet());
    if (rejected == null) {
      rejected = entries.apply(commit.changes(), position, room);
    }
    if (rejected != null) {
      return rejected;
    }
    for (EntryChange change : commit.changes()) {
      if (change instanceof EntryChange.Create(Entry entry, Engine engine)
          && entry.kind() == Entry.Kind.TABLE) {
        tables.put(TableState.created(entry.id(), engine, position));
      }
    }
    Set<EntryChange> sameRows =
        commit.changes().isEmpty()
            ? Set.of()
            : commit.changes().stream()
                .filter(EntryChange.SameRows.class::isInstance)
                .collect(Collectors.toSet());
    for (Entry old : replaced) {
      boolean stays = entries.get(old.id()) != null;
      TableState rows =
          stays && sameRows.contains(new EntryChange.SameRows(old.id()))
              ? null
              : tables.get(old.id());
      // A schema that has only moved to another proxy must still show how old it is.
      if (temporary.contains(old.id()) || (old.isTemporarySchema() && !stays)) {
        past.noteTemporary(old, rows, position);
      } else {
        past.noteReplaced(old, rows, position);
      }
    }
    locks.note(commit.parts(), traces, position);
    sequences.commit(commit.changes(), position);
    long[] versions = new long[commit.parts().size()];
    for (int i = 0; i < versions.length; i++) {
      versions[i] = tables.commit(commit.parts().get(i), additions, position, timeMillis);
    }

    for (EntryChange change : commit.changes()) {
      switch (change) {
        case EntryChange.Replace(Entry entry, long _) -> {
          if (!sameRows.contains(new EntryChange.SameRows(entry.id()))) {
            tables.updateIfPresent(entry.id(), table -> table.redefined(position));
          }
        }
        case EntryChange.Drop drop -> {
          tables.remove(drop.id());
          locks.remove(drop.id());
        }
        case EntryChange.Announce(byte[] message) -> announcements.add(position, message);
        case EntryChange.Create _,
            EntryChange.Require _,
            EntryChange.RequireNoChildren _,
            EntryChange.RequireUnchanged _,
            EntryChange.RequireUnaltered _,
            EntryChange.RequireName _,
            EntryChange.RequireFree _,
            EntryChange.RequireTrusted _,
            EntryChange.RequireEpoch _,
            EntryChange.Draw _,
            EntryChange.RequireLineage _,
            EntryChange.RequireUnwritten _,
            EntryChange.RequireUnchangedUnder _,
            EntryChange.BeyondRoom _,
            EntryChange.Quiet _,
            EntryChange.SameRows _,
            EntryChange.KeepSequence _ -> {}
      }
    }
    return new Outcome.Committed(position, versions);
  }

  private boolean isTemporary(Entry entry) {
    Entry schema = entries.get(entry.name().parent());
    return schema != null && schema.isTemporarySchema();
  }

  private @Nullable Rejected checkParts(Commit commit, List<Addition> additions) {
    Set<Long> seen = commit.parts().size() > 1 ? new HashSet<>() : null;
    for (Part part : commit.parts()) {
      TableState table = tables.get(part.tableId());
      if (table == null) {
        table = createdBy(commit, part.tableId());
      }
      if (table == null) {
        return new Rejected(Reason.SCHEMA, part.tableId());
      }
      // Two parts for one table would not be checked against each other.
      Reason reason =
          seen == null || seen.add(part.tableId())
              ? tables.check(part, additions, table, horizonOf(part.tableId()), room)
              : Reason.ORDER;
      if (reason != null) {
        return new Rejected(reason, part.tableId());
      }
    }
    return null;
  }

  private @Nullable Rejected checkLocks(List<LockTrace> traces) {
    for (LockTrace trace : traces) {
      Reason reason = locks.check(trace, tables.get(trace.tableId()));
      if (reason != null) {
        return new Rejected(reason, trace.tableId());
      }
    }
    return null;
  }

  private @Nullable Rejected checkTables(List<EntryChange> changes) {
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.RequireTrusted(long tableId, long epoch)) {
        TableState table = tables.get(tableId);
        if (table != null && epoch < table.head().route().trustedSince()) {
          return new Rejected(Reason.DISTRUSTED, tableId);
        }
      } else if (change instanceof EntryChange.RequireEpoch(long tableId, long epoch)) {
        TableHead table = headOf(tableId);
        if (table == null || table.route().epoch() != epoch) {
          return new Rejected(Reason.FENCE, tableId);
        }
      } else if (change instanceof EntryChange.RequireUnwritten read && !tables.holds(read)) {
        return new Rejected(Reason.READS, read.tableId());
      }
    }
    return null;
  }

  private static @Nullable TableState createdBy(Commit commit, long tableId) {
    for (EntryChange change : commit.changes()) {
      if (change instanceof EntryChange.Create(Entry entry, Engine engine)
          && entry.id() == tableId
          && entry.kind() == Entry.Kind.TABLE) {
        return TableState.created(tableId, engine, 0);
      }
    }
    return null;
  }

  private Outcome writeAndFlip(Commit commit, Supplier<Outcome> flip, long timeMillis) {
    Outcome outcome = attempt(commit, List.of(), List.of(), timeMillis);
    return outcome instanceof Rejected ? outcome : flip.get();
  }

  private TableSet.PreparedFlip prepare(Command.Flip flip, boolean evenIfThere, long timeMillis) {
    TableSet.PreparedFlip prepared =
        tables.prepareFlip(flip, evenIfThere, position + 1, timeMillis);
    prepared.forEachDrafted(
        table -> published.stage(position + 1, table.head().id(), table, locks));
    return prepared;
  }

  private boolean swap(Command.SwapCheckpoint swap) {
    TableState table = tables.get(swap.tableId());
    if (table == null) {
      return false;
    }
    if (Arrays.equals(table.checkpoint(), swap.expected())
        && swap.oldestFilePosition() >= horizonOf(swap.tableId())
        && swap.version() >= table.checkpointVersion()
        && swap.version() <= table.head().version()) {
      tables.put(table.withCheckpoint(swap.version(), swap.checkpoint()));
      return true;
    }
    // A request that was sent twice finds its own checkpoint in place.
    return table.checkpointVersion() == swap.version()
        && Arrays.equals(table.checkpoint(), swap.checkpoint());
  }

  private SequenceReply use(SequenceRequest request, boolean counting) {
    return sequences.apply(
        request,
        edition().version(),
        counting,
        counters.getOrDefault(request.id(), 0L),
        (id, action) ->
            once(
                id,
                () -> {
                  action.run();
                  return new Outcome.Committed(position, new long[0]);
                }));
  }

  private Result reserve(long counter, long count) {
    long before = counters.getOrDefault(counter, 0L);
    if (count < 0 || count > Long.MAX_VALUE - before) {
      return new Result.Invalid("counter " + counter + " cannot grow by " + count);
    }
    counters.put(counter, before + count);
    return new Result.Value(before);
  }

  public synchronized long position() {
    return position;
  }

  public ReadPoint readPoint(long[] tableIds) {
    return published.readPoint(tableIds);
  }

  /** For a copy that founds another cluster, which must not turn to this one's nodes. */
  public synchronized void seizeLeases() {
    sequences.seizeLeases();
  }

  private @Nullable TableHead headOf(long tableId) {
    TableState table = tables.get(tableId);
    return table == null ? null : table.head();
  }

  public ReadPoint allTables() {
    ReadPoint empty;
    Stream<TableState> all;
    synchronized (this) {
      empty = readPoint(new long[0]);
      all = tables.all();
    }
    Map<Long, TableHead> heads = new HashMap<>();
    all.forEach(table -> heads.put(table.head().id(), table.head()));
    return new ReadPoint(empty.position(), empty.definitionsAt(), heads);
  }

  public synchronized Optional<Entry> entry(Entry.Name name) {
    return entries.find(name);
  }

  public EntryUpdates entriesSince(long definitionsAt) {
    Supplier<EntryUpdates> updates;
    synchronized (this) {
      updates = entries.since(definitionsAt);
    }
    return updates.get();
  }

  public synchronized Optional<TableLog> tableLog(long tableId, long afterVersion) {
    return Optional.ofNullable(tables.get(tableId))
        .map(table ->
            table.logAt(
                position,
                Objects.requireNonNull(entries.get(tableId)).definition(),
                afterVersion,
                horizonOf(tableId)));
  }

  public synchronized Announcements announcementsAfter(long after) {
    return announcements.between(after, position);
  }

  /** These three are as in {@link turntable.catalog.api.Catalog}. */
  public Earlier find(long millis, long nowMillis) {
    Supplier<Earlier> found;
    synchronized (this) {
      found = past.find(millis, position, nowMillis);
    }
    return found.get();
  }

  public Optional<List<Entry>> formerEntries(long at, boolean onlyLasting) {
    Supplier<Optional<List<Entry>>> found;
    synchronized (this) {
      found = onlyLasting ? past.lastingEntriesAt(at) : past.entriesAt(at);
    }
    return found.get();
  }

  public Optional<TableLog> formerLog(long tableId, long at) {
    Supplier<Optional<Past.FormerTable>> found;
    LongFunction<Optional<Entry>> replaced;
    Horizons now;
    synchronized (this) {
      found = past.tableAfter(tableId, at);
      replaced = past.entriesById();
      now = horizons;
    }
    LongFunction<@Nullable Entry> byId =
        id -> entryById(id).or(() -> replaced.apply(id)).orElse(null);
    return found
        .get()
        .map(former ->
            former
                .table()
                .logAt(former.until() - 1, new byte[0], 0, horizonOf(tableId, now, byId)));
  }

  public Tails largestTails(int limit) {
    Stream<TableState> all;
    long totalBytes;
    synchronized (this) {
      all = tables.all();
      totalBytes = tables.tailBytes();
    }
    List<TableState> largest =
        all.filter(table -> table.tailBytes() > 0)
            .sorted(Comparator.comparingLong(TableState::tailBytes).reversed())
            .limit(Math.max(0, limit))
            .toList();
    return new Tails(
        totalBytes,
        largest.stream().mapToLong(table -> table.head().id()).toArray(),
        largest.stream().mapToLong(TableState::tailBytes).toArray());
  }

  public synchronized Totals totals() {
    return new Totals(
        position, horizons.least(), tables.size(), tables.tailBytes(), new EnumMap<>(rejections));
  }

  public List<StateChunk> snapshot() {
    return copy().chunks();
  }

  public synchronized StateCopy copy() {
    List<StateChunk> chunks = new ArrayList<>();
    chunks.add(
        new StateChunk.Header(
            position,
            entries.definitionsAt(),
            horizons.least(),
            new TreeMap<>(counters),
            new EnumMap<>(rejections)));
    if (longMemory != null) {
      chunks.add(longMemory);
    }
    if (!edition.equals(Edition.NONE)) {
      chunks.add(inForce());
    }
    if (room != null) {
      chunks.add(new StateChunk.Bounds(room));
    }
    if (!horizons.held().isEmpty()) {
      chunks.add(new StateChunk.HorizonsApart(horizons));
    }
    announcements.last().ifPresent(chunks::add);
    StateCopy copy = new StateCopy(chunks);
    copy.add(entries.all(), StateChunk.EntryRun::new);
    copy.add(tables.totals().all(), StateChunk.TotalRun::new);
    copy.add(locks.all(), StateChunk.LockRun::new);
    copy.addRuns(tables.recentKeys().runs(), StateChunk.KeyRun::new);
    copy.addRuns(ids.runs(), StateChunk.OutcomeRun::new);
    copy.add(sequences.counts(), StateChunk.AlterationRun::new);
    copy.add(sequences.origins(), StateChunk.OriginRun::new);
    copy.add(sequences.turns(), StateChunk.TurnRun::new);
    copy.add(sequences.leases().all(), StateChunk.LeaseRun::new);
    copy.add(sequences.all(), StateChunk.SequenceRun::new);
    copy.add(tables.all(), StateChunk.TableRun::new);
    past.addTo(copy);
    return copy;
  }
}
