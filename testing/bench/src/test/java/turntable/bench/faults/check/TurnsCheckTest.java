package turntable.bench.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Call.Outcome;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Heard;
import turntable.bench.faults.history.Event.Turn;

/** Small histories of turns and listeners. Turns 1, 2 and 3 are stored in the end. */
class TurnsCheckTest {
  private static final Call LISTEN = call(0, 1, Outcome.DONE);

  private static Call call(long start, long end, Outcome outcome) {
    return new Call("test", 1, "proxy", start, start, end, 0, outcome, "", "");
  }

  private static Turn turn(long id, Outcome outcome, long first, long second, int raised) {
    return new Turn(
        call(2, 9, outcome), id, Map.of(0, first, 1, second), raised, raised != Turn.NONE);
  }

  private static Turn sent(long id, long start) {
    return new Turn(call(start, start + 5, Outcome.DONE), id, Map.of(), Turn.NONE, true);
  }

  private static Heard heard(Long... ids) {
    return new Heard(LISTEN, 0, List.of(ids), List.of());
  }

  private static Set<Promise> broken(Event... events) {
    Stream<Event> end = Stream.of(new Event.TurnsTaken(List.of(1L, 2L, 3L)), new Event.End());
    return Checker.check(Stream.concat(Stream.of(events), end).toList()).broken();
  }

  @Test
  void writeSkewIsFoundOnlyIfBothCommitted() {
    Turn first = turn(1, Outcome.DONE, 0, 0, 0);
    assertThat(broken(first, turn(2, Outcome.DONE, 1, 0, 1))).isEmpty();
    assertThat(broken(first, turn(4, Outcome.UNKNOWN, 0, 0, 1))).isEmpty();
    assertThat(broken(first, turn(2, Outcome.UNKNOWN, 0, 0, 1))).containsExactly(Promise.SERIAL);
    assertThat(broken(first, turn(2, Outcome.DONE, 0, 0, 0))).containsExactly(Promise.SERIAL);
  }

  @Test
  void aReaderMustFitTheOrderToo() {
    Turn first = turn(1, Outcome.DONE, 0, 0, 0);
    Turn second = turn(2, Outcome.DONE, 1, 0, 1);
    assertThat(broken(first, second, turn(9, Outcome.DONE, 1, 0, Turn.NONE))).isEmpty();
    assertThat(broken(first, second, turn(9, Outcome.DONE, 0, 1, Turn.NONE)))
        .containsExactly(Promise.SERIAL);
    assertThat(broken(first, turn(9, Outcome.DONE, 2, 0, Turn.NONE)))
        .containsExactly(Promise.SERIAL);
  }

  @Test
  void aTurnIsStoredAsItsAnswerSaid() {
    assertThat(broken(turn(4, Outcome.DONE, 0, 0, 0))).containsExactly(Promise.DURABLE);
    assertThat(broken(turn(1, Outcome.NO_EFFECT, 0, 0, 0))).containsExactly(Promise.NO_EFFECT);
  }

  @Test
  void aListenerHearsAnUnbrokenStretch() {
    for (Heard right : List.of(heard(), heard(1L), heard(1L, 2L, 3L))) {
      assertThat(broken(sent(1, 10), sent(2, 20), sent(3, 30), right)).isEmpty();
    }
    for (Heard wrong :
        List.of(
            heard(1L, 3L),
            heard(2L, 3L),
            heard(2L, 1L, 3L),
            heard(1L, 1L),
            heard(1L, 4L),
            new Heard(LISTEN, 99, List.of(1L, 2L), List.of()),
            new Heard(LISTEN, 0, List.of(1L), List.of(1L)))) {
      assertThat(broken(sent(1, 10), sent(2, 20), sent(3, 30), wrong))
          .as("%s", wrong)
          .containsExactly(Promise.NOTIFIED);
    }
  }

  @Test
  void overlappingCommitsHaveOneOrder() {
    assertThat(broken(sent(1, 10), sent(2, 10), heard(2L, 1L))).isEmpty();
    assertThat(broken(sent(1, 10), sent(2, 10), sent(3, 30), heard(2L, 1L, 3L), heard(1L, 2L, 3L)))
        .containsExactly(Promise.NOTIFIED);
    assertThat(
            broken(turn(1, Outcome.DONE, 0, 0, 0), turn(2, Outcome.DONE, 1, 0, 0), heard(2L, 1L)))
        .containsExactly(Promise.NOTIFIED);
  }
}
