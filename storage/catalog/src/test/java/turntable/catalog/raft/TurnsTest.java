package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a full machine gathers commands, 1, 10, 3, 0, 4000, 1000",
    "hurried ones leave first, 1, 10, 3, 1000, 3000, 0",
    "a nearly full one holds those for less long, 0.825, 10, 3, 0, 4000, 500",
    "and not at all while work finds a processor, 0.65, 10, 3, 0, 4000, 0",
    "a busy one has whole turns, 0.4, 10, 3, 0, 4000, 0",
    "a less busy one has shorter turns, 0.275, 10, 3, 0, 2000, 0",
    "an idle machine adds no wait, 0.15, 10, 3, 0, 0, 0",
    "nor one that a timer would outlast, 0.16, 10, 3, 0, 0, 0",
    "nor does one whose load is unknown, -1, 10, 3, 0, 0, 0",
    "a lone client has no one to wait for, 1, 0, 1, 0, 0, 0",
    "two clients wait only briefly, 1, 1, 1, 0, 500, 500",
    "and not once both are here, 1, 1, 2, 0, 0, 0",
    "five of eight wait for the others, 1, 7, 5, 0, 3500, 1000",
    "six do not wait for stragglers, 1, 7, 6, 0, 0, 0",
    "an entry waits for its last command, 1, 100, 63, 0, 4000, 1000",
    "a full entry goes at once, 1, 100, 64, 0, 0, 0",
    "so does the first after a pause, 1, 10, 1, 4000, 0, 0"
  })
  void commandsWaitOnlyWhereThatPays(
      String name,
      double load,
      int company,
      int waiting,
      long microsIntoTurn,
      long microsLeft,
      long hurriedMicrosLeft) {
    Turns turns = new Turns();
    turns.machineIs(load);
    for (int i = 0; i < 1000; i++) {
      turns.arrived(company);
    }
    turns.begin(0);
    assertThat(
            Stream.of(false, true)
                .map(hurried ->
                    Math.round(turns.nanosLeft(1000 * microsIntoTurn, waiting, hurried) / 1e3)))
        .as(name)
        .containsExactly(microsLeft, hurriedMicrosLeft);
  }

  @Test
  void aFewClientsDoNotWaitForACrowdThatHasLeft() {
    Turns turns = new Turns();
    turns.machineIs(1);
    turns.arrived(100_000);
    for (int i = 0; i < 2000; i++) {
      turns.arrived(i % 4);
    }
    turns.begin(0);
    assertThat(turns.nanosLeft(0, 2, false)).isPositive();
    assertThat(turns.nanosLeft(0, 3, false)).isZero();
  }
}
