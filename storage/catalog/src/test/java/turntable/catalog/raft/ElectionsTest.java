package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;

class ElectionsTest {
  @Test
  void aFollowerWithSlowLinksStandsLast() {
    assertThat(orderOfFollowers(200, 1, 1, 1)).containsExactly(2, 3, 4, 1);
  }

  @Test
  void itKeepsItsTurnIfTheQuickOnesAreNoMajority() {
    assertThat(orderOfFollowers(200, 200, 1, 1)).containsExactly(1, 2, 3, 4);
    assertThat(orderOfFollowers(200, 1)).containsExactly(1, 2);
  }

  /** Member 0 leads. Each of the others takes so long to reach a majority. */
  private static List<Integer> orderOfFollowers(int... millis) {
    List<Address> members =
        IntStream.rangeClosed(0, millis.length).mapToObj(i -> new Address("host", i)).toList();
    List<Standing> all =
        members.stream()
            .map(each -> standing(each, each.port() == 0 ? 0 : millis[each.port() - 1], members))
            .toList();
    return all.stream()
        .filter(each -> !each.leads())
        .sorted(
            Comparator.comparingLong(each ->
                Elections.turn(each, all.stream().filter(other -> !other.equals(each)).toList())))
        .map(each -> each.address().port())
        .toList();
  }

  private static Standing standing(Address self, int millis, List<Address> members) {
    return new Standing(
        self,
        1,
        Standing.Trust.TRUSTED,
        true,
        1,
        members.getFirst(),
        1,
        1,
        0,
        new Lag(0, millis),
        members,
        null,
        null,
        0,
        List.of(),
        List.of(),
        false,
        false,
        List.of());
  }
}
