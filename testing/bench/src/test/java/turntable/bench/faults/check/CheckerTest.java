package turntable.bench.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Call.Outcome;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Commit;
import turntable.bench.faults.history.Event.End;
import turntable.bench.faults.history.Event.Fault;
import turntable.bench.faults.history.Event.Flip;
import turntable.bench.faults.history.Event.Read;
import turntable.bench.faults.history.Event.Route;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
import turntable.bench.faults.history.Event.Serial;
import turntable.bench.faults.history.Event.Touch;
import turntable.bench.faults.history.Event.Trail;
import turntable.bench.faults.history.Event.Write;
import turntable.bench.faults.history.History;
import turntable.bench.faults.history.Ledger;

/** Small histories of keys 1 and 2, each right or broken in one way. A write's amount is its id. */
class CheckerTest {
  private static final long SECOND = 1_000_000;

  private static Call call(int session, long start, long end, Outcome outcome, String state) {
    return new Call("test", session, "proxy", start, start, end, end - start, outcome, state, "");
  }

  private static Write write(int id, long start, long end, Outcome outcome, long... keys) {
    return new Write(
        call(id, start, end, outcome, ""),
        id,
        LongStream.of(keys)
            .mapToObj(key -> new Touch(Ledger.TALLIES, key, id, Touch.ANYWHERE))
            .toList());
  }

  private static Write claiming(int id, int place) {
    return new Write(
        call(id, 0, 9, Outcome.DONE, ""), id, List.of(new Touch(Ledger.TALLIES, 1, id, place)));
  }

  private static Seen seen(long key, long... ids) {
    return new Seen(key, ids.length, ids[ids.length - 1], LongStream.of(ids).sum(), 1);
  }

  private static Read read(int session, long start, long end, Seen... found) {
    return new Read(
        call(session, start, end, Outcome.DONE, ""),
        List.of(new Scan(Ledger.TALLIES, 1, 2, List.of(found))));
  }

  private static Trail trail(long key, long... ids) {
    return new Trail(Ledger.TALLIES, seen(key, ids), LongStream.of(ids).boxed().toList());
  }

  private static Commit commit(long version, String operation, String engine, long epoch) {
    return new Commit(operation, new Route("t", version, engine, epoch));
  }

  private static Set<Promise> broken(Event... events) {
    return Checker.check(Stream.concat(Stream.of(events), Stream.of(new End())).toList()).broken();
  }

  @Test
  void acceptsARightHistoryReadBackFromItsFile(@TempDir Path directory) throws IOException {
    List<Event> events =
        List.of(
            write(1, 0, 10, Outcome.DONE, 1, 2),
            read(7, 2, 3),
            read(7, 4, 5, seen(1, 1), seen(2, 1)),
            write(2, 11, 12, Outcome.UNKNOWN, 1),
            write(3, 11, 12, Outcome.UNKNOWN, 1, 2),
            write(4, 11, 12, Outcome.NO_EFFECT, 2),
            read(7, 20, 21, seen(1, 1), seen(2, 1)),
            read(7, 30, 31, seen(1, 1, 2), seen(2, 1)),
            trail(1, 1, 2),
            trail(2, 1),
            commit(1, "insert", "a", 1),
            commit(2, "route", "b", 2),
            commit(3, "update", "b", 2),
            new End());
    try (History history = new History(directory.resolve("history"))) {
      events.forEach(history::add);
    }
    assertThat(History.read(directory.resolve("history"))).isEqualTo(events);
    assertThat(Checker.check(events).broken()).isEmpty();
  }

  @Test
  void catchesASerialValueThatRepeatsOrIsNotTheOneTold() {
    assertThat(broken(new Serial(1, 7, 7), new Serial(2, 8, 8))).isEmpty();
    assertThat(broken(new Serial(1, 7, 7), new Serial(2, 7, 7))).containsExactly(Promise.SEQUENCE);
    assertThat(broken(new Serial(1, 8, 7))).containsExactly(Promise.SEQUENCE);
  }

  @Test
  void catchesAReadOfOwnChangesOverHalfOfAnothersCommit() {
    Seen own = seen(1, 1, 9).before(new Touch(Ledger.TALLIES, 1, 9, Touch.ANYWHERE), " 1 9");
    assertThat(own).isEqualTo(seen(1, 1));
    assertThat(
            broken(
                write(1, 0, 1, Outcome.DONE, 1),
                write(2, 2, 9, Outcome.DONE, 1, 2),
                read(9, 2, 9, own, seen(2, 2)),
                trail(1, 1, 2),
                trail(2, 2)))
        .containsExactly(Promise.SNAPSHOT);
  }

  /** Writes 1 and 2 change both keys, in seconds 10 and 20. */
  private static Set<Promise> brokenAsOf(long micros, Seen... found) {
    Read later = read(9, 60 * SECOND, 61 * SECOND, found);
    return broken(
        write(1, 10 * SECOND, 10 * SECOND, Outcome.DONE, 1, 2),
        write(2, 20 * SECOND, 20 * SECOND, Outcome.DONE, 1, 2),
        new Event.PastRead(later.call(), micros, micros, later.scans()),
        trail(1, 1, 2),
        trail(2, 1, 2));
  }

  @Test
  void catchesAPastThatIsMixedOrOverASecondOff() {
    assertThat(brokenAsOf(9 * SECOND, seen(1, 1), seen(2, 1))).isEmpty();
    assertThat(brokenAsOf(21 * SECOND, seen(1, 1), seen(2, 1))).isEmpty();
    assertThat(brokenAsOf(9 * SECOND - 1, seen(1, 1), seen(2, 1))).containsExactly(Promise.PAST);
    assertThat(brokenAsOf(21 * SECOND + 1, seen(1, 1), seen(2, 1))).containsExactly(Promise.PAST);
    assertThat(brokenAsOf(20 * SECOND, seen(1, 1), seen(2, 1, 2))).containsExactly(Promise.PAST);
    assertThat(brokenAsOf(15 * SECOND, seen(1, 2), seen(2, 2))).containsExactly(Promise.PAST);
    assertThat(brokenAsOf(15 * SECOND)).containsExactly(Promise.PAST);
  }

  @Test
  void catchesALostWrite() {
    assertThat(broken(write(1, 0, 1, Outcome.DONE, 1))).containsExactly(Promise.DURABLE);
  }

  @Test
  void catchesATriggerThatIsSkippedOrRepeatedOrOutlivesItsWrite() {
    assertThat(broken(new Event.Firings("audit", 2, 2, 2))).isEmpty();
    assertThat(broken(new Event.Firings("audit", 2, 1, 1))).containsExactly(Promise.TRIGGERS);
    assertThat(broken(new Event.Firings("audit", 2, 3, 2))).containsExactly(Promise.TRIGGERS);
    assertThat(broken(new Event.Firings("audit", 2, 3, 3))).containsExactly(Promise.TRIGGERS);
    assertThat(broken(new Event.Firings("audit", 2, 2, 1))).containsExactly(Promise.TRIGGERS);
  }

  @Test
  void catchesAWriteAppliedTwice() {
    assertThat(broken(write(1, 0, 1, Outcome.UNKNOWN, 1), trail(1, 1, 1)))
        .containsExactly(Promise.DURABLE);
  }

  @Test
  void catchesARefusedWriteThatApplied() {
    assertThat(broken(write(1, 0, 1, Outcome.NO_EFFECT, 1), trail(1, 1)))
        .containsExactly(Promise.NO_EFFECT);
  }

  @Test
  void catchesAChangeThatOutlivedItsSavepoint() {
    assertThat(broken(write(1, 0, 1, Outcome.DONE, 1), trail(1, 1), trail(2, 1)))
        .contains(Promise.NO_EFFECT);
  }

  @Test
  void catchesHalfAWrite() {
    assertThat(broken(write(1, 0, 1, Outcome.UNKNOWN, 1, 2), trail(1, 1)))
        .containsExactly(Promise.ATOMIC);
  }

  @Test
  void catchesABatchWithRowsMissing() {
    Write batch =
        new Write(call(1, 0, 1, Outcome.DONE, ""), 1, List.of(new Touch(Ledger.BATCHES, 1, 1, 1)));
    assertThat(broken(batch, new Trail(Ledger.BATCHES, new Seen(1, 1, 1, 1, 4_999), List.of(1L))))
        .containsExactly(Promise.ATOMIC);
  }

  @Test
  void catchesAPayoutMadeTwice() {
    assertThat(broken(claiming(1, 1), claiming(2, 1), trail(1, 1, 2)))
        .containsExactly(Promise.ISOLATED);
  }

  @Test
  void catchesATransactionBlindToItsOwnWrite() {
    assertThat(broken(claiming(1, Touch.MISSED), trail(1, 1))).containsExactly(Promise.SESSION);
  }

  @Test
  void catchesAStaleRead() {
    assertThat(broken(write(1, 0, 1, Outcome.DONE, 1), read(7, 2, 3), trail(1, 1)))
        .containsExactly(Promise.VISIBLE);
    assertThat(broken(write(1, 0, 1, Outcome.DONE, 1), read(1, 2, 3), trail(1, 1)))
        .containsExactly(Promise.SESSION);
  }

  @Test
  void catchesASessionGoingBackward() {
    assertThat(
            broken(
                write(1, 0, 9, Outcome.UNKNOWN, 1),
                read(7, 2, 3, seen(1, 1)),
                read(7, 4, 5),
                trail(1, 1)))
        .containsExactly(Promise.SESSION);
  }

  @Test
  void catchesAReadOfHalfATransfer() {
    assertThat(
            broken(
                write(1, 0, 9, Outcome.DONE, 1, 2),
                read(7, 2, 3, seen(1, 1)),
                trail(1, 1),
                trail(2, 1)))
        .containsExactly(Promise.SNAPSHOT);
  }

  @Test
  void catchesAReadThatMixesTwoVersions() {
    assertThat(
            broken(
                write(1, 1, 2, Outcome.DONE, 1),
                write(2, 3, 4, Outcome.DONE, 2),
                read(7, 0, 9, seen(2, 2)),
                trail(1, 1),
                trail(2, 2)))
        .containsExactly(Promise.VISIBLE);
  }

  @Test
  void catchesAReadOfWhatNeverCommitted() {
    assertThat(broken(write(1, 0, 9, Outcome.UNKNOWN, 1), read(7, 2, 3, seen(1, 1))))
        .containsExactly(Promise.SNAPSHOT);
  }

  @Test
  void catchesAStaleCommit() {
    assertThat(broken(commit(1, "route", "b", 2), commit(2, "update", "a", 2)))
        .containsExactly(Promise.FENCED);
    assertThat(
            broken(
                commit(1, "update", "a", 1),
                commit(2, "route", "b", 2),
                commit(3, "route", "a", 3),
                commit(4, "update", "a", 1)))
        .containsExactly(Promise.FENCED);
  }

  @Test
  void catchesALostFlip() {
    assertThat(
            broken(
                new Flip(call(1, 0, 1, Outcome.DONE, ""), List.of(new Route("t", 1, "b", 2))),
                commit(1, "update", "a", 1)))
        .containsExactly(Promise.FENCED);
  }

  @Test
  void catchesALongWaitUnlessItsOwnProxyWasFrozen() {
    Read slow = read(7, 0, 11 * SECOND);
    assertThat(
            broken(
                slow,
                new Fault("freeze", "proxy", List.of(), 0, 12 * SECOND, List.of("other"), true)))
        .containsExactly(Promise.PROMPT);
    assertThat(
            broken(
                slow,
                new Fault("isolate", "proxy", List.of(), 0, 12 * SECOND, List.of("proxy"), false)))
        .containsExactly(Promise.PROMPT);
    assertThat(
            broken(
                slow,
                new Fault("freeze", "proxy", List.of(), 0, 12 * SECOND, List.of("proxy"), true)))
        .isEmpty();
  }

  @Test
  void aRestartMustShowNoError() {
    Fault restart = new Fault("replace", "all", List.of(), 10, 20, List.of(), false);
    for (String state : List.of("40001", "57P01", "08006")) {
      assertThat(broken(restart, new Read(call(1, 9, 11, Outcome.NO_EFFECT, state), List.of())))
          .containsExactly(Promise.UNSEEN);
      assertThat(broken(restart, new Read(call(1, 21, 22, Outcome.NO_EFFECT, state), List.of())))
          .isEmpty();
    }
  }

  @Test
  void aRefusalForAStaleReadIsExcusedOnlyIfTheReadWasStale() {
    Fault restart = new Fault("replace", "all", List.of(), 10, 20, List.of(), false);
    Call refusal =
        new Call(
            "test", 1, "proxy", 9, 9, 15, 6, Outcome.NO_EFFECT, "40001", "read/write dependencies");
    Event rival = new Event.Turn(call(2, 10, 12, Outcome.DONE, ""), 2, Map.of(0, 0L), 0, false);
    Function<Event, Set<Promise>> beside =
        refused -> broken(restart, rival, new Event.TurnsTaken(List.of(2L)), refused);

    assertThat(beside.apply(new Event.Turn(refusal, 1, Map.of(0, 0L, 1, 0L), 1, false))).isEmpty();
    assertThat(
            List.<Event>of(
                new Event.Turn(refusal, 1, Map.of(0, 1L, 1, 0L), 1, false),
                new Event.Turn(refusal, 1, Map.of(0, 0L), Event.Turn.NONE, false),
                new Read(refusal, List.of())))
        .map(beside)
        .containsOnly(Set.of(Promise.UNSEEN));
  }

  @Test
  void aShortFreezeDoesNotExcuseALongWait() {
    assertThat(
            broken(
                read(7, 0, 60 * SECOND),
                new Fault("freeze", "proxy", List.of(), 0, SECOND, List.of("proxy"), true)))
        .containsExactly(Promise.PROMPT);
  }

  private static Event.Change change(long start, Outcome outcome, boolean exists) {
    return new Event.Change(call(1, start, start + 1, outcome, ""), Map.of("index", exists));
  }

  @Test
  void catchesADefinitionThatIsNotAsItsAnswerSaid() {
    Event.Inventory there = new Event.Inventory(List.of("index"));
    Event.Change made = change(0, Outcome.DONE, true);
    assertThat(broken(made, there)).isEmpty();
    assertThat(broken(made)).containsExactly(Promise.DURABLE);
    assertThat(broken(change(0, Outcome.NO_EFFECT, true), there))
        .containsExactly(Promise.NO_EFFECT);
    assertThat(broken(made, change(2, Outcome.DONE, false), there))
        .containsExactly(Promise.DURABLE);
    assertThat(broken(made, change(2, Outcome.NO_EFFECT, false)))
        .containsExactly(Promise.NO_EFFECT);
    assertThat(broken(made, change(2, Outcome.UNKNOWN, false))).isEmpty();
    assertThat(broken(new Event.Mismatch("a parcel twice"))).containsExactly(Promise.SNAPSHOT);
  }

  @Test
  void aDropFollowsItsThingEvenIfItsOperationBeganFirst() {
    Event.Change drop = change(0, Outcome.DONE, false);
    Event.Change made = change(2, Outcome.DONE, true);
    assertThat(broken(drop, made)).isEmpty();
    assertThat(broken(drop, made, new Event.Inventory(List.of("index"))))
        .containsExactly(Promise.DURABLE);
  }

  @Test
  void catchesAnErrorOutsideTheContract() {
    assertThat(broken(new Read(call(1, 0, 1, Outcome.UNKNOWN, "XX000"), List.of())))
        .containsExactly(Promise.SQLSTATE);
  }

  @Test
  void failsAHistoryWithNoEnd() {
    assertThat(Checker.check(List.of()).broken()).containsExactly(Promise.RECOVERS);
  }
}
