package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a full machine gathers commands, 1, 10, 3, 0, 2500, 1000",
    "hurried ones leave first, 1, 10, 3, 1000, 1500, 0",
    "a nearly full one holds those for less long, 0.825, 10, 3, 0, 2500, 500",
    "and not at all while work finds a processor, 0.65, 10, 3, 0, 2500, 0",
    "a half-full one has shorter turns, 0.4, 10, 3, 0, 1250, 0",
    "an idle machine adds no wait, 0.15, 10, 3, 0, 0, 0",
    "nor one that a timer would outlast, 0.18, 10, 3, 0, 0, 0",
    "nor does one whose load is unknown, -1, 10, 3, 0, 0, 0",
    "a lone client has no one to wait for, 1, 0, 1, 0, 0, 0",
    "two clients wait only briefly, 1, 1, 1, 0, 500, 500",
    "an entry waits for its last command, 1, 100, 15, 0, 2500, 1000",
    "a full entry goes at once, 1, 100, 16, 0, 0, 0",
    "so does the first after a pause, 1, 10, 1, 2500, 0, 0"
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
}
