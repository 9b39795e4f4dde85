package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a full machine gathers commands, 1, 10, 3, 1000, 1500",
    "a half-full one for less long, 0.4, 10, 3, 1000, 250",
    "an idle machine adds no wait, 0.1, 10, 3, 0, 0",
    "nor does one whose load is unknown, -1, 10, 3, 0, 0",
    "a lone client has no one to wait for, 1, 0, 1, 0, 0",
    "two clients wait only briefly, 1, 1, 1, 0, 500",
    "a full entry goes at once, 1, 100, 16, 0, 0",
    "so does the first after a pause, 1, 10, 1, 2500, 0"
  })
  void commandsWaitOnlyWhereThatPays(
      String name, double load, int company, int waiting, long microsIntoTurn, long microsLeft) {
    Turns turns = new Turns();
    turns.machineIs(load);
    for (int i = 0; i < 1000; i++) {
      turns.arrived(company);
    }
    turns.begin(0);
    assertThat(Math.round(turns.nanosLeft(1000 * microsIntoTurn, waiting, false) / 1e3))
        .as(name)
        .isEqualTo(microsLeft);
    assertThat(turns.nanosLeft(load < 1 ? 0 : 1_000_000, waiting, true)).isZero();
  }
}
