package turntable.catalog.api;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.catalog.api.CatalogStatus.Health.DOWN;
import static turntable.catalog.api.CatalogStatus.Health.STUCK;
import static turntable.catalog.api.CatalogStatus.Health.SUSPECT;
import static turntable.catalog.api.CatalogStatus.Health.UP;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.CatalogStatus.Health;
import turntable.net.Address;

class CatalogStatusTest {
  private static final Absences SECOND_EXCUSED = new Absences(List.of(at(1)), List.of(at(1)));

  private static Address at(int index) {
    return new Address("member", index + 1);
  }

  private static List<Address> awaitedAfterRestartOfFirst(Absences absences, Health... health) {
    List<CatalogStatus.Seat> seats =
        IntStream.range(0, health.length)
            .mapToObj(i -> new CatalogStatus.Seat(at(i), health[i], 0))
            .toList();
    return new CatalogStatus(null, 0, 0, 0, 0, 0, Map.of(), seats, absences)
        .awaitedAfterRestartOf(at(0));
  }

  @Test
  void aRestartWaitsForAStuckDiskUnlessAMajorityIsLeftWithoutIt() {
    assertThat(awaitedAfterRestartOfFirst(Absences.NONE, UP, STUCK, UP)).containsExactly(at(1));
    assertThat(awaitedAfterRestartOfFirst(Absences.NONE, UP, STUCK, DOWN, UP, UP))
        .containsExactlyInAnyOrder(at(1), at(2));
    assertThat(awaitedAfterRestartOfFirst(Absences.NONE, UP, STUCK, UP, UP, UP)).isEmpty();
    assertThat(awaitedAfterRestartOfFirst(Absences.NONE, STUCK, UP, UP)).isEmpty();
    assertThat(awaitedAfterRestartOfFirst(SECOND_EXCUSED, UP, STUCK, UP)).isEmpty();
  }

  @Test
  void aRestartBesideASuspectWaitsForTheMemberThatIsExcused() {
    assertThat(awaitedAfterRestartOfFirst(SECOND_EXCUSED, UP, DOWN, SUSPECT))
        .containsExactly(at(1));
    assertThat(awaitedAfterRestartOfFirst(SECOND_EXCUSED, UP, DOWN, UP)).isEmpty();
  }
}
