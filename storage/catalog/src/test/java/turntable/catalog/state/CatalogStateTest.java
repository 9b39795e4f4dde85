package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.catalog.Commits.A;
import static turntable.catalog.Commits.B;
import static turntable.catalog.Commits.createTable;
import static turntable.catalog.Commits.link;
import static turntable.catalog.Commits.part;
import static turntable.catalog.Commits.table;
import static turntable.catalog.Commits.write;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Addition;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Corrected;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Outcome.Committed;
import turntable.catalog.api.Outcome.Reason;
import turntable.catalog.api.Outcome.Rejected;
import turntable.catalog.api.Part;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.catalog.state.Command.Result;
import turntable.net.codec.Codec;

class CatalogStateTest {
  private static final Limits LIMITS = new Limits(20, 4, 2_000, 3_000);
  private static final byte[] NONE = {};

  private CatalogState state = new CatalogState(LIMITS);
  private long unique;

  @BeforeEach
  void createTables() {
    commit(createTable(id(), 1));
    commit(createTable(id(), 2));
  }

  private CommitId id() {
    return new CommitId(state.position(), ++unique);
  }

  private TableHead head(long table) {
    return state.allTables().tables().get(table);
  }

  private Outcome run(Command command) {
    return ((Result.Ended) state.apply(command, 0)).outcome();
  }

  private Outcome commit(Commit commit) {
    return run(new Command.Write(commit));
  }

  private Outcome commit(Part... parts) {
    return commit(write(id(), parts));
  }

  private Outcome change(EntryChange... changes) {
    return commit(new Commit(id(), List.of(), List.of(changes)));
  }

  private void flip(Engine to, boolean distrust) {
    run(new Command.Flip(id(), new long[] {1}, to, distrust));
  }

  private boolean swap(byte[] expected, long version, byte[] next, long oldestFile) {
    return ((Result.Swapped)
            state.apply(new Command.SwapCheckpoint(1, expected, version, next, oldestFile), 0))
        .done();
  }

  private static void committed(Outcome outcome, long... versions) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Committed.class, each -> assertThat(each.versions()).containsExactly(versions));
  }

  private static void rejected(Outcome outcome, Reason reason) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Rejected.class, each -> assertThat(each.reason()).isEqualTo(reason));
  }

  private static Part resealed(Part part, Route route, long oldestFile) {
    return new Part(
        part.tableId(),
        route.engine(),
        route.epoch(),
        part.computedEpoch(),
        part.definedAt(),
        part.baseVersion(),
        0,
        0,
        part.keys(),
        oldestFile,
        0,
        "update",
        0,
        NONE);
  }

  @Test
  void aSnapshotKeepsThePastAndARestoreGivesItUp() {
    state.apply(new Command.RaiseVersion(Past.SINCE_VERSION), 100);
    state.apply(new Command.Write(write(id(), part(head(1), 5))), 200);
    long then = state.position();
    EntryChange drop = new EntryChange.Drop(1, head(1).definedAt());
    state.apply(new Command.Write(new Commit(id(), List.of(), List.of(drop))), 300);
    Codec<StateChunk> codec = Codec.of(StateChunk.class);
    state =
        new CatalogState(
            LIMITS, state.snapshot().stream().map(codec::toBytes).map(codec::fromBytes).toList());

    assertThat(state.find(250, 250).position()).isEqualTo(then);
    assertThat(state.find(350, 350).position()).isEqualTo(then + 1);
    assertThat(state.formerEntries(then, false).orElseThrow()).hasSize(1);
    assertThat(state.formerLog(1, then).orElseThrow().head().version()).isEqualTo(1);

    state.apply(new Command.AdvanceHorizon(state.position()), 0);
    state.apply(new Command.Reserve(1, 1), 900);
    assertThat(state.find(350, 350).position()).as("between the backup and its restore").isZero();
    assertThat(state.find(950, 950).position()).isEqualTo(state.position());
    assertThat(state.formerLog(1, then)).isEmpty();
  }

  @Test
  void theFenceHoldsAfterFlippingBack() {
    Part stale = part(head(1), 5);
    flip(B, false);
    rejected(commit(stale), Reason.FENCE);
    flip(A, false);
    rejected(commit(stale), Reason.FENCE);
    committed(commit(resealed(stale, head(1).route(), Long.MAX_VALUE)), 3);
    assertThat(state.totals().rejections()).isEqualTo(Map.of(Reason.FENCE, 2L));
  }

  @Test
  void aForcedFlipToTheOwnerDistrustsEarlierWork() {
    Part earlier = part(head(1), 5);
    run(new Command.ForceFlip(id(), new long[] {1}, A));
    rejected(commit(resealed(earlier, head(1).route(), Long.MAX_VALUE)), Reason.DISTRUSTED);
  }

  private Outcome add(TableHead base, long rowId, int column, String amount, String result) {
    return add(
        base,
        new Addition(1, 5, rowId, List.of(new Addition.Amount(column, amount, result)), 0, 0));
  }

  private Outcome add(TableHead base, Addition addition) {
    return run(new Command.WriteAdding(write(id(), part(base)), List.of(), List.of(addition)));
  }

  private List<Corrected.Value> lastCorrections() {
    return Corrected.fromBytes(state.tableLog(1, 0).orElseThrow().tail().getLast().change())
        .values();
  }

  @Test
  void additionsBuildOnEachOtherThroughASnapshotUntilTheRowIsWritten() {
    TableHead base = head(1);
    committed(add(base, 9, 0, "1.50", "11.50"), 1);
    assertThat(lastCorrections()).isEmpty();
    Codec<StateChunk> codec = Codec.of(StateChunk.class);
    state =
        new CatalogState(
            LIMITS, state.snapshot().stream().map(codec::toBytes).map(codec::fromBytes).toList());
    committed(add(base, 9, 1, "2", "2"), 2);
    assertThat(lastCorrections()).containsExactly(new Corrected.Value(9, 0, "11.50"));
    committed(add(base, 9, 0, "-4.00", "6.00"), 3);
    assertThat(lastCorrections())
        .containsExactly(new Corrected.Value(9, 0, "7.50"), new Corrected.Value(9, 1, "2"));
    rejected(commit(part(base, 5)), Reason.ROWS);

    TableHead beforeWrite = head(1);
    committed(commit(part(beforeWrite, 5)), 4);
    rejected(add(beforeWrite, 9, 0, "1.00", "8.50"), Reason.ROWS);
    committed(add(head(1), 9, 0, "1.00", "1.00"), 5);
    assertThat(lastCorrections()).isEmpty();
  }

  @Test
  void anAdditionInTurnAppliesOnlyStraightAfterTheOneThatItFollows() {
    TableHead base = head(1);
    List<Addition.Amount> one = List.of(new Addition.Amount(0, "1", "1"));
    rejected(add(base, new Addition(1, 5, 9, one, 72, 71)), Reason.ORDER);
    committed(add(base, new Addition(1, 5, 9, one, 71, 0)), 1);
    rejected(add(base, new Addition(1, 5, 9, one, 73, 72)), Reason.ORDER);
    committed(add(base, new Addition(1, 5, 9, one, 72, 71)), 2);
  }

  @Test
  void aBarrierPassesAdditionsAndRejectsThoseBasedBeforeIt() {
    TableHead base = head(1);
    committed(add(base, 9, 0, "1", "1"), 1);
    committed(add(base, new Addition(1, 5, 0, List.of(), 0, 0)), 2);
    rejected(add(base, 9, 0, "1", "1"), Reason.ROWS);
  }

  private Outcome commitLocks(long tenure, long since) {
    LockTrace trace = new LockTrace(1, head(1).definedAt(), 1, tenure, since, true);
    return run(new Command.WriteUnderLocks(new Commit(id(), List.of(), List.of()), List.of(trace)));
  }

  @Test
  void locksAreRefusedOnceACommitUnderAnotherTenureHasFollowedThem() {
    long granted = state.position();
    committed(commitLocks(7, granted));
    committed(commitLocks(7, granted));
    rejected(commitLocks(8, granted), Reason.LOCKS);
    committed(commitLocks(8, state.position()));
    rejected(commitLocks(7, granted), Reason.LOCKS);

    long reclaimed = state.position();
    committed(commit(part(head(1), 5)), 1);
    rejected(commitLocks(8, reclaimed), Reason.LOCKS);
  }

  @Test
  void aFlipToTheOwnerChangesNothing() {
    TableHead before = head(1);
    flip(A, true);
    assertThat(head(1)).isEqualTo(before);
  }

  @Test
  void distrustedWorkCannotBeHandedOver() {
    Part old = part(head(1), 5);
    flip(B, true);
    flip(A, false);
    rejected(commit(resealed(old, head(1).route(), Long.MAX_VALUE)), Reason.DISTRUSTED);
  }

  @Test
  void onlyTheSameKeyOfTheSameTableConflicts() {
    TableHead base = head(1);
    committed(commit(part(base, 5), part(head(2), 6)), 1, 1);
    committed(commit(part(base, 6)), 2);
    rejected(commit(part(head(2), 7), part(base, 5)), Reason.ROWS);
    assertThat(head(2).version()).isEqualTo(1);
  }

  @Test
  void aChainsOwnWriteDoesNotHideAnotherWriters() {
    TableHead old = head(1);
    commit(part(old, 5));
    committed(commit(link(head(1), 9, 0, 5)), 2);
    rejected(commit(link(old, 9, 1, 5)), Reason.ROWS);
  }

  @Test
  void aRejectionOrCancelEndsTheChainButARepeatDoesNot() {
    TableHead base = head(1);
    Commit first = write(id(), link(base, 9, 0, 5));
    committed(commit(first), 1);
    committed(commit(first), 1);
    committed(commit(link(base, 9, 1, 5)), 2);
    Commit cancelled = write(id(), link(base, 9, 2, 5));
    rejected(run(new Command.Resolve(cancelled.id())), Reason.CANCELLED);
    rejected(commit(cancelled), Reason.CANCELLED);
    rejected(commit(link(base, 9, 2, 5)), Reason.ORDER);
    rejected(commit(link(base, 9, 3, 5)), Reason.ORDER);
  }

  @Test
  void twoPartsForOneTableAreRefused() {
    rejected(commit(part(head(1), 5), part(head(1), 5)), Reason.ORDER);
  }

  @Test
  void forgottenKeysRaiseTheFloor() {
    TableHead base = head(1);
    commit(part(base, 5));
    commit(part(head(2), 1, 2, 3, 4));
    rejected(commit(part(base, 6)), Reason.FLOOR);
    committed(commit(part(head(1), 5)), 2);
  }

  @Test
  void aPartWithoutKeysNeedsTheHeadAndRaisesTheFloor() {
    TableHead old = head(1);
    commit(part(old, 5));
    rejected(commit(link(old, 0, 0, (long[]) null)), Reason.ROWS);
    TableHead base = head(1);
    committed(commit(link(base, 0, 0, (long[]) null)), 2);
    rejected(commit(part(base, 6)), Reason.FLOOR);
  }

  @Test
  void anIdThatMayHaveBeenForgottenNeverApplies() {
    Commit done = write(id(), part(head(1)));
    commit(done);
    for (int i = 0; i <= LIMITS.idPositions(); i++) {
      run(new Command.Resolve(id()));
    }
    assertThat(commit(done)).isEqualTo(new Outcome.Unknown());
    assertThat(run(new Command.Resolve(done.id()))).isEqualTo(new Outcome.Unknown());
    assertThat(head(1).version()).isEqualTo(1);
  }

  @Test
  void filesBehindTheHorizonAreRefused() {
    assertThat(state.apply(new Command.AdvanceHorizon(Long.MAX_VALUE), 0))
        .isEqualTo(new Result.Value(2));
    assertThat(state.apply(new Command.AdvanceHorizon(1), 0)).isEqualTo(new Result.Value(2));
    rejected(commit(resealed(part(head(1)), head(1).route(), 1)), Reason.FILES);
    committed(commit(resealed(part(head(1)), head(1).route(), 2)), 1);
    assertThat(swap(NONE, 1, new byte[] {1}, 1)).isFalse();
  }

  @Test
  void aFullTailRefusesCommitsUntilItIsFlushedButNeverAFlip() {
    while (commit(part(head(1))) instanceof Committed) {
      assertThat(head(1).version()).isLessThan(20);
    }
    flip(B, false);
    rejected(commit(part(head(1))), Reason.TAIL_FULL);
    while (commit(part(head(2))) instanceof Committed) {
      assertThat(head(2).version()).isLessThan(5);
    }
    assertThat(state.largestTails(5).tableIds()).containsExactly(1, 2);
    TableHead full = head(1);
    assertThat(swap(NONE, full.version() - 1, new byte[] {1}, 9)).isTrue();
    assertThat(swap(NONE, full.version() - 1, new byte[] {1}, 9)).isTrue();
    assertThat(swap(NONE, full.version(), new byte[] {2}, 9)).isFalse();
    assertThat(state.tableLog(1, 0).orElseThrow().tail())
        .extracting(TableLog.Version::operation)
        .containsExactly("route");
    committed(commit(part(full)), full.version() + 1);
  }

  @Test
  void oneCommitCreatesAndFillsOrRedefinesAndRewrites() {
    TableHead unborn = new TableHead(3, 0, 0, new Route(A, 1, 1), 0);
    committed(
        commit(new Commit(id(), List.of(part(unborn, 1)), createTable(id(), 3).changes())), 1);
    TableHead before = head(3);
    committed(
        commit(
            new Commit(
                id(),
                List.of(part(before, 1)),
                List.of(new EntryChange.Replace(table(3, "renamed"), before.definedAt())))),
        2);
    rejected(commit(part(before, 2)), Reason.SCHEMA);
    committed(change(new EntryChange.Drop(3, head(3).definedAt())));
    rejected(commit(part(before, 2)), Reason.SCHEMA);
    assertThat(state.totals().tailBytes()).isZero();
  }

  @Test
  void changesApplyTogetherOrNotAtAll() {
    EntryUpdates before = state.entriesSince(0);
    rejected(
        change(
            new EntryChange.Drop(1, 1),
            new EntryChange.Create(table(3, "t1"), A),
            new EntryChange.Create(table(4, "t2"), A)),
        Reason.NAME_TAKEN);
    rejected(change(new EntryChange.Drop(1, 1), new EntryChange.Require(2, 99)), Reason.SCHEMA);
    assertThat(state.entriesSince(0).put()).containsExactlyInAnyOrderElementsOf(before.put());
    assertThat(state.entry(table(0, "t1").name()).orElseThrow().id()).isEqualTo(1);
    committed(change(new EntryChange.Drop(1, 1), new EntryChange.Create(table(3, "t1"), A)));
    EntryUpdates updates = state.entriesSince(before.definitionsAt());
    assertThat(updates.put()).extracting(Entry::id).containsExactly(3L);
    assertThat(updates.dropped()).containsExactly(1);
  }

  @Test
  void aQuietEntryMovesNoReadPointAndStillReachesEveryCopy() {
    long known = state.readPoint(new long[0]).definitionsAt();
    Entry note =
        new Entry(new Entry.Name(Entry.Space.RECORD, 0, "n"), 9, Entry.Kind.RECORD, 0, new byte[0]);
    committed(change(new EntryChange.Create(note, A), new EntryChange.Quiet()));
    committed(change(new EntryChange.RequireUnchanged(known)));
    for (CatalogState member : List.of(state, new CatalogState(LIMITS, state.snapshot()))) {
      assertThat(member.readPoint(new long[0]).definitionsAt()).isEqualTo(known);
      assertThat(member.entriesSince(known).put()).extracting(Entry::id).containsExactly(9L);
    }
  }

  @Test
  void aParentOutlivesItsChildren() {
    Entry schema =
        new Entry(new Entry.Name(Entry.Space.SCHEMA, 0, "s"), 8, Entry.Kind.SCHEMA, 0, NONE);
    Entry view =
        new Entry(new Entry.Name(Entry.Space.RELATION, 8, "v"), 9, Entry.Kind.VIEW, 0, NONE);
    rejected(change(new EntryChange.Create(view, A)), Reason.SCHEMA);
    long at =
        ((Committed) change(new EntryChange.Create(schema, A), new EntryChange.Create(view, A)))
            .position();
    rejected(change(new EntryChange.Drop(8, at)), Reason.NOT_EMPTY);
    committed(change(new EntryChange.Drop(9, at), new EntryChange.Drop(8, at)));
  }

  @Test
  void aCopyThatIsCutLaterHoldsTheStateOfItsOwnPosition() {
    commit(part(head(1), 5));
    add(head(2), 9, 0, "1", "1");
    Codec<StateChunk> codec = Codec.of(StateChunk.class);
    List<byte[]> expected = state.snapshot().stream().map(codec::toBytes).toList();
    StateCopy copy = state.copy();
    commit(part(head(1), 6));
    add(head(2), 9, 0, "1", "2");
    flip(Engine.B, false);
    commit(createTable(id(), 3));
    committed(change(new EntryChange.Drop(2, head(2).definedAt())));
    assertThat(copy.chunks().stream().map(codec::toBytes)).containsExactlyElementsOf(expected);
  }

  @Test
  void aFlipTakesInWhatItsCommitDidAndAppliesOnce() {
    Commit commit = new Commit(id(), List.of(part(head(1), 5)), createTable(id(), 3).changes());
    Command both = new Command.WriteAndFlip(commit, new long[] {1, 1, 3, 4}, Engine.B, true);
    committed(run(both), 2, 3, 1, 0);
    committed(run(both), 2, 3, 1, 0);
    committed(commit(part(head(1), 6)), 4);
    assertThat(state.tableLog(1, 0).orElseThrow().tail())
        .extracting(TableLog.Version::operation)
        .containsExactly("insert", "route", "route", "insert");
    assertThat(state.totals()).isEqualTo(new CatalogState(LIMITS, state.snapshot()).totals());
  }

  @Test
  void aLargeFlipIsNoDifferent() {
    long[] many = LongStream.rangeClosed(1, 500).toArray();
    Command first = new Command.Flip(id(), many, Engine.B, false);
    Part stale = part(head(1), 4);
    run(first);
    rejected(
        run(new Command.WriteAndFlip(write(id(), stale), many, Engine.A, false)), Reason.FENCE);
    assertThat(head(2).route()).isEqualTo(new Route(Engine.B, 2, 1));
    Commit commit = new Commit(id(), List.of(part(head(1), 5)), createTable(id(), 3).changes());
    committed(
        run(new Command.WriteAndFlip(commit, many, Engine.A, true)),
        Arrays.copyOf(new long[] {3, 2, 1}, many.length));
    run(first);
    assertThat(head(2).route()).isEqualTo(new Route(Engine.A, 3, 3));
    assertThat(state.tableLog(1, 0).orElseThrow().tail())
        .extracting(TableLog.Version::operation)
        .containsExactly("route", "insert", "route");
    assertThat(state.totals()).isEqualTo(new CatalogState(LIMITS, state.snapshot()).totals());
  }

  @Test
  void aCounterNeverWraps() {
    assertThat(state.apply(new Command.Reserve(1, Long.MAX_VALUE), 0))
        .isEqualTo(new Result.Value(0));
    assertThat(state.apply(new Command.Reserve(1, 1), 0)).isInstanceOf(Result.Invalid.class);
  }

  @Test
  void aSnapshotKeepsIdsKeysAndChainsAndIgnoresLaterCommits() {
    TableHead base = head(1);
    Commit first = write(id(), link(base, 9, 0, 5));
    commit(first);
    List<StateChunk> snapshot = state.snapshot();
    commit(link(base, 9, 1, 5));
    Codec<StateChunk> codec = Codec.of(StateChunk.class);
    state =
        new CatalogState(
            LIMITS, snapshot.stream().map(chunk -> codec.fromBytes(codec.toBytes(chunk))).toList());
    committed(commit(first), 1);
    rejected(commit(part(base, 5)), Reason.ROWS);
    committed(commit(link(base, 9, 1, 5)), 2);
    assertThat(state.entriesSince(1).complete()).isTrue();
  }
}
