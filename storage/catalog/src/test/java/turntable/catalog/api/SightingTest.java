package turntable.catalog.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SightingTest {
  @Test
  void aForcedRecoveryMayChangeTheDrawButNotTheSource() {
    Sighting seen = new Sighting(new Origin(1, 2), 3, 4, 5, 6);
    assertThat(seen.fateIn(new Sighting(new Origin(1, 9), Sighting.TERM_LEAP, 7, 2, 2)))
        .isEqualTo(Sighting.Fate.GIVEN_UP);
    assertThat(seen.fateIn(new Sighting(new Origin(8, 9), Sighting.TERM_LEAP, 7, 2, 2)))
        .isEqualTo(Sighting.Fate.FOREIGN);
  }
}
