package turntable.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HiccupsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 900, 1000, false",
    "2, 400, 500, true",
    "8, 40, 100, true",
    "50, 20, 70, false",
    "10, 400, 2000, false",
    "10, 60, 500, false"
  })
  void onlyRepeatedStopsThatAddUpStandOut(int count, long lost, long every, boolean standsOut) {
    Hiccups hiccups = new Hiccups();
    for (int i = 0; i < count; i++) {
      hiccups.note(i * every * 1_000_000, lost * 1_000_000);
    }

    assertThat(hiccups.read().standsOutFrom(25)).isEqualTo(standsOut);
  }
}
