package turntable.catalog.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.net.Address;

class FleetTest {
  private static final int TABLES = 40_000;

  private static Fleet of(int nodes) {
    return new Fleet(
        1,
        IntStream.rangeClosed(1, nodes)
            .mapToObj(number ->
                new Member(
                    "engine-a-" + number,
                    Member.Role.ENGINE_A,
                    new Address("host", number),
                    "zone",
                    1))
            .toList());
  }

  @Test
  void aNewNodeTakesItsShareOfWritersAndNoOthersMove() {
    Fleet before = of(99);
    Fleet after = of(100);
    List<Member> moved =
        LongStream.range(0, TABLES)
            .filter(table ->
                !Objects.equals(before.writer(Engine.A, table), after.writer(Engine.A, table)))
            .mapToObj(table -> after.writer(Engine.A, table))
            .toList();
    assertThat(moved).containsOnly(after.members().getLast()).hasSizeBetween(320, 480);
  }

  @Test
  void aJoiningNodeGetsItsTablesInWavesUnlessItIsTheLast() {
    Fleet whole = of(2);
    Member joining = whole.members().getFirst();
    List<Long> last = List.of();
    for (int share = 0; share <= Fleet.WHOLE_SHARE; share++) {
      Fleet fleet = new Fleet(1, whole.members(), List.of(), Map.of(joining.key(), share));
      List<Long> own =
          LongStream.range(0, 3_200)
              .filter(table -> joining.equals(fleet.writer(Engine.A, table)))
              .boxed()
              .toList();
      assertThat(own).hasSizeBetween(70 * share, 130 * share);
      assertThat(last).allMatch(own::contains);
      assertThat(own).allMatch(table -> joining.equals(whole.writer(Engine.A, table)));
      assertThat(fleet.writer(Engine.A, share, joining::equals)).isEqualTo(joining);
      last = own;
    }
  }

  @Test
  void theTablesOfALostNodeGoToManyOthers() {
    Fleet fleet = of(100);
    Member lost = fleet.members().getFirst();
    assertThat(
            LongStream.range(0, TABLES)
                .filter(table -> lost.equals(fleet.writer(Engine.A, table)))
                .mapToObj(table -> fleet.writer(Engine.A, table, node -> !node.equals(lost)))
                .distinct()
                .toList())
        .doesNotContain(lost)
        .hasSizeGreaterThan(90);
  }
}
