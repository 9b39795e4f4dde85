package turntable.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Fleet;

class HomesTest {
  private final Homes homes = new Homes();
  private long now;

  private void pass(int ticks) {
    for (int i = 0; i < ticks; i++) {
      homes.tick(++now);
    }
  }

  private void joinAndSettle(long... tables) {
    homes.join(tables, now);
    pass(2 * Homes.NOTICE_TICKS);
  }

  @Test
  void aMoveIsAnnouncedBeforeItTakesEffect() {
    homes.join(new long[] {1, 2}, now);
    pass(Homes.NOTICE_TICKS - 1);
    assertThat(homes.all()).isEqualTo(Map.of(2L, new Fleet.Home(2, 1)));
    pass(1);
    assertThat(homes.all()).isEqualTo(Map.of(2L, new Fleet.Home(1, 2)));
  }

  @Test
  void theSmallerGroupMoves() {
    joinAndSettle(5, 6);
    joinAndSettle(1, 6);
    assertThat(homes.all()).isEqualTo(Map.of(6L, new Fleet.Home(5, 6), 1L, new Fleet.Home(5, 1)));
  }

  @Test
  void aGroupStopsGrowing() {
    LongStream.rangeClosed(2, 40).forEach(table -> joinAndSettle(1, table));
    assertThat(homes.all()).hasSize(Homes.MAX_GROUP - 1);
  }

  @Test
  void theOldestTableGoesBackWhenThereAreTooMany() {
    LongStream.rangeClosed(1, Homes.MAX_TABLES + 1).forEach(i -> joinAndSettle(2 * i, 2 * i + 1));
    assertThat(homes.all()).hasSize(Homes.MAX_TABLES).doesNotContainKey(3L);
  }
}
