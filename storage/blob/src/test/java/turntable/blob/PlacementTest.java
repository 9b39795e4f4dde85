package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.api.Member;
import turntable.net.Address;

/** Placements of hundreds of nodes, without the nodes. */
final class PlacementTest {
  private static Member member(int number, int zones) {
    return new Member(
        "blob-" + number,
        Member.Role.BLOB,
        new Address("127.0.0.1", 1),
        "zone" + number % zones,
        1);
  }

  private static Placement first(int nodes, int zones) {
    return Placement.first(IntStream.range(0, nodes).mapToObj(i -> member(i, zones)).toList());
  }

  /** Runs the moves to their end, and returns each group as it was while it moved. */
  private static Placement settle(Placement start, List<Placement.Group> moves) {
    Placement map = start;
    for (Optional<Placement> next = map.advance(_ -> true);
        next.isPresent();
        next = map.advance(_ -> true)) {
      map = next.get();
      map.groups().stream().filter(Placement.Group::isMoving).forEach(moves::add);
      assertThat(map.version() - start.version()).isLessThan(20);
    }
    return map;
  }

  private static Placement without(Placement map, String name) {
    Placement.Node node = map.node(name).orElseThrow();
    return map.with(new Placement.Node(name, node.zone(), node.address(), true));
  }

  private static long share(Placement map, String name) {
    return map.groups().stream().filter(group -> group.members().contains(name)).count();
  }

  private static void assertEvenAndSpread(Placement map) {
    Map<String, String> zones =
        map.nodes().stream().collect(Collectors.toMap(Placement.Node::name, Placement.Node::zone));
    assertThat(map.groups())
        .allMatch(group ->
            group.members().stream().map(zones::get).distinct().count() == Placement.COPIES);
    // With three zones each holds one copy of everything, so only the nodes within a zone can be
    // even.
    boolean byZone = Set.copyOf(zones.values()).size() == Placement.COPIES;
    assertThat(
            map.nodes().stream()
                .collect(
                    Collectors.groupingBy(
                        node -> byZone ? node.zone() : "",
                        Collectors.summarizingLong(node -> share(map, node.name()))))
                .values())
        .allMatch(shares -> shares.getMax() - shares.getMin() <= 2);
  }

  @ParameterizedTest
  @CsvSource({"30, 3", "300, 3", "300, 1000", "600, 5"})
  void onlyTheShareOfANodeThatComesOrGoesMoves(int nodes, int zones) {
    Placement map = first(nodes, zones);
    List<Placement.Group> joins = new ArrayList<>();
    Placement grown = settle(map.with(Placement.Node.of(member(nodes, zones))), joins);
    List<Placement.Group> leaves = new ArrayList<>();
    Placement shrunk = settle(without(grown, "blob-7"), leaves);
    long helpers = leaves.stream().flatMap(group -> group.members().stream()).distinct().count();

    Stream.of(map, grown, shrunk).forEach(PlacementTest::assertEvenAndSpread);
    assertThat(settle(map, new ArrayList<>())).isEqualTo(map);
    assertThat((double) joins.size()).isLessThanOrEqualTo(1.1 * share(grown, "blob-" + nodes));
    assertThat((double) leaves.size()).isLessThanOrEqualTo(1.2 * share(grown, "blob-7"));
    assertThat(shrunk.names()).doesNotContain("blob-7");
    assertThat(helpers).isGreaterThan(Math.min(nodes * 3L / 4, 2 * share(grown, "blob-7")));
  }

  @Test
  void aSmallClusterGrowsLargeWithoutMovingAnObjectForTheNewGroups() {
    Placement map = first(3, 3);
    for (int number = 3; number < 90; number++) {
      Placement before = map;
      Placement added = map.with(Placement.Node.of(member(number, 3)));
      assertThat(IntStream.range(0, 200).mapToObj(i -> "object-" + i))
          .allMatch(name -> added.groupFor(name).equals(before.groupFor(name)));
      map = settle(added, new ArrayList<>());
    }
    assertThat(map.groups()).hasSizeGreaterThan(1_000);
    assertEvenAndSpread(map);
  }

  @Test
  void theFoundersOrderDoesNotMatter() {
    List<Member> founders = IntStream.range(0, 10).mapToObj(i -> member(i, 4)).toList();
    assertThat(Placement.first(founders.reversed()).groups())
        .isEqualTo(Placement.first(founders).groups());
  }

  @Test
  void aNewZoneGetsACopyOfEveryGroup() {
    assertThat(
            share(
                settle(first(6, 2).with(Placement.Node.of(member(8, 3))), new ArrayList<>()),
                "blob-8"))
        .isEqualTo(256);
  }
}
