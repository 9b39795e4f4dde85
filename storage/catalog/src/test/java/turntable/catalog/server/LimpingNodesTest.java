package turntable.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Request;
import turntable.net.Address;

class LimpingNodesTest {
  private static final int LEADER = 6;

  /** A second process of n5. */
  private static final int SUCCESSOR = 12;

  private final LimpingNodes limping = new LimpingNodes();
  private long tick;
  private int processes = 12;
  private Set<Integer> busy = Set.of();
  private Set<Integer> lossy = Set.of();
  private Lag toMajority = Lag.NONE;
  private Set<Integer> away = Set.of();
  private Set<Integer> aside = Set.of();
  private List<Member> missedByProxy = List.of();

  /** Four engine nodes, and eight proxies of which the last four are behind the fourth. */
  private static Member member(int number) {
    return new Member(
        "n" + (number == SUCCESSOR ? 5 : number),
        number < 4 ? Member.Role.ENGINE_A : Member.Role.PROXY,
        new Address("host", number + 1),
        "zone",
        1);
  }

  private List<String> after(int ticks, Set<Integer> slow) {
    for (int i = 0; i < ticks; i++) {
      limping.judge(
          ++tick,
          new LimpingNodes.Leader(member(LEADER).address(), toMajority),
          IntStream.range(0, processes)
              .filter(number -> !away.contains(number))
              .mapToObj(number ->
                  new LimpingNodes.Report(
                      new Request.Beat(
                          member(number),
                          0,
                          slow.contains(number)
                              ? new Lag(200, 400)
                              : lossy.contains(number) ? new Lag(1, 205, 4) : new Lag(1, 5),
                          Lag.NONE,
                          busy.contains(number) ? new Lag(60, 90, 4) : Lag.NONE,
                          number == 4 ? missedByProxy : List.of(),
                          aside.contains(number) ? 0 : Fleet.WHOLE_SHARE,
                          0,
                          null,
                          null),
                      number < 8 ? "" : "n7"))
              .toList());
    }
    return limping.names();
  }

  @Test
  void anEngineNodeThatAProxyCannotReachLimpsUnlessItReachesFew() {
    missedByProxy = List.of(member(0), member(1), member(2));
    assertThat(after(1, Set.of())).isEmpty();
    missedByProxy = List.of(member(1));
    assertThat(after(500, Set.of())).containsExactly("n1");
    missedByProxy = List.of();
    assertThat(after(201, Set.of())).isEmpty();
  }

  @Test
  void aReplacedProcessThatLingersNeitherMakesNorEndsItsSuccessorsLimp() {
    assertThat(after(1, Set.of())).isEmpty();
    processes++;
    assertThat(after(5, Set.of(5))).isEmpty();
    assertThat(after(5, Set.of(5, SUCCESSOR))).containsExactly("n5");
    assertThat(after(100, Set.of())).containsExactly("n5");
    assertThat(after(101, Set.of())).isEmpty();
  }

  @Test
  void soItIsForANewLeaderThatHearsOfTheReplacedOneLast() {
    processes++;
    aside = Set.of(5);
    away = Set.of(5);
    assertThat(after(1, Set.of())).isEmpty();
    away = Set.of();
    assertThat(after(5, Set.of(5))).isEmpty();
    assertThat(after(5, Set.of(SUCCESSOR))).containsExactly("n5");
  }

  @Test
  void anAdoptedVerdictOutlastsWordFromTheReplacedProcess() {
    processes++;
    aside = Set.of(5);
    away = Set.of(SUCCESSOR);
    limping.adopt(member(SUCCESSOR));
    assertThat(after(1, Set.of())).containsExactly("n5");
  }

  @Test
  void noNodeLimpsWhileAllItsPeersAreAsSlow() {
    assertThat(besidePeer(1, new Lag(1, 400))).isEmpty();
    // So it looks when the peer has just changed its way to the leader.
    assertThat(besidePeer(20, Lag.NONE)).isEmpty();
    assertThat(besidePeer(40, Lag.NONE)).containsExactly("n0");
  }

  private List<String> besidePeer(long at, Lag ofPeer) {
    limping.judge(
        at,
        new LimpingNodes.Leader(member(LEADER).address(), toMajority),
        List.of(
            report(member(0), new Lag(200, 400), ""),
            report(member(1), ofPeer, ""),
            report(member(4), Lag.NONE, ""),
            report(member(5), Lag.NONE, "")));
    return limping.names();
  }

  @Test
  void loadOnEitherEndOfAHeartbeatIsNoLimp() {
    busy = Set.of(0);
    assertThat(after(1, Set.of(0))).isEmpty();
    busy = Set.of(LEADER);
    assertThat(after(1, Set.of(0))).isEmpty();
    busy = Set.of(7);
    assertThat(after(1, Set.of(8))).isEmpty();
    busy = Set.of(1, 4);
    missedByProxy = List.of(member(2));
    assertThat(after(1, Set.of(0))).containsExactly("n0");
  }

  @Test
  void aFewLongDelaysAreALimpUnlessLoadOrTheLeaderExplainsThem() {
    lossy = Set.of(0, 1, 2, 3, 4, 5);
    assertThat(after(1, Set.of())).isEmpty();
    lossy = Set.of(0, 1, 2);
    assertThat(after(1, Set.of())).isEmpty();
    lossy = Set.of(0);
    busy = Set.of(0);
    assertThat(after(1, Set.of())).isEmpty();
    busy = Set.of(LEADER);
    assertThat(after(1, Set.of())).isEmpty();
    busy = Set.of();
    assertThat(after(1, Set.of())).containsExactly("n0");
  }

  @Test
  void aLeaderThatIsFarFromItsMajorityBlamesNoOne() {
    toMajority = new Lag(1, 200, 2);
    lossy = Set.of(1);
    assertThat(after(1, Set.of(0))).isEmpty();
  }

  @Test
  void anEarlierLeadersVerdictsGiveWayToThisOnes() {
    limping.adopt(member(2));
    limping.adopt(member(3));
    assertThat(after(1, Set.of(2))).containsExactly("n2", "n3");
    assertThat(after(1, Set.of(0))).containsExactly("n0", "n2");
    limping.adopt(member(3));
    assertThat(after(1, Set.of(0))).containsExactly("n0", "n2");
  }

  @Test
  void eachRelapseDoublesTheWait() {
    assertThat(after(1, Set.of(0))).containsExactly("n0");
    assertThat(after(200, Set.of())).containsExactly("n0");
    assertThat(after(1, Set.of())).isEmpty();
    assertThat(after(1, Set.of(0))).containsExactly("n0");
    assertThat(after(400, Set.of())).containsExactly("n0");
    assertThat(after(1, Set.of())).isEmpty();
  }

  @Test
  void nodesAreNotBlamedForASlowLeaderOrRelay() {
    assertThat(after(1, Set.of(0, 1, 2, 4, 5, 6))).isEmpty();
    assertThat(after(1, Set.of(8, 9, 10, 11))).isEmpty();
    assertThat(after(1, Set.of(8))).containsExactly("n8");
  }

  @Test
  void aSlowRelayIsBlamedBeforeAllItsNodesHaveNoticed() {
    assertThat(after(1, Set.of(7, 8))).containsExactly("n7");
  }

  @Test
  void aNodeThatIsAloneBehindAMemberIsComparedWithTheLeadersCallers() {
    Member follower = new Member("c", Member.Role.CATALOG, new Address("host", 99), "zone", 1);
    Lag quick = new Lag(1, 5);
    limping.judge(
        1,
        new LimpingNodes.Leader(member(LEADER).address(), toMajority),
        List.of(
            report(follower, quick, ""),
            report(member(1), quick, ""),
            report(member(0), new Lag(200, 400), "c")));

    assertThat(limping.names()).containsExactly("n0");
  }

  private static LimpingNodes.Report report(Member member, Lag travel, String via) {
    return new LimpingNodes.Report(
        new Request.Beat(
            member, 0, travel, Lag.NONE, Lag.NONE, List.of(), Fleet.WHOLE_SHARE, 0, null, null),
        via);
  }

  @Test
  void halfOfARoleKeepsItsWork() {
    assertThat(after(1, Set.of(0, 1, 2))).hasSize(2);
  }

  @Test
  void aLimpingNodeWritesOnlyIfNoOtherCan() {
    Fleet fleet = new Fleet(1, List.of(member(0), member(1)), List.of("n0"), Map.of());
    for (long table = 0; table < 20; table++) {
      assertThat(fleet.writer(Engine.A, table)).isEqualTo(member(1));
      assertThat(fleet.writer(Engine.A, table, node -> !node.equals(member(1))))
          .isEqualTo(member(0));
    }
  }

  @Test
  void onePauseIsNoLag() {
    Lag.Meter meter = new Lag.Meter();
    IntStream.range(0, 3).forEach(_ -> meter.add(900_000_000));
    assertThat(meter.read()).isEqualTo(new Lag(0, 900, 3));
    meter.add(60_000_000);
    assertThat(meter.read().standsOutFrom(1)).isTrue();
  }

  @Test
  void aProxyThatWasCutOffBlamesNoOneWhileItReconnects() {
    after(1, Set.of());
    away = Set.of(4);
    after(160, Set.of());
    away = Set.of();
    missedByProxy = List.of(member(1));
    assertThat(after(20, Set.of())).isEmpty();
    assertThat(after(60, Set.of())).containsExactly("n1");
  }

  @Test
  void aProxyOnALossyLinkBlamesNoOne() {
    missedByProxy = List.of(member(1));
    assertThat(after(100, Set.of(4))).containsExactly("n4");
  }
}
